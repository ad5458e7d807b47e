package simenv

import "time"

// Host is a virtual machine whose Machines share one packet queue for both directions, such as a tunnel with one thread.
type Host struct {
	// PacketRate is the number of packets that leave the queue each second.
	PacketRate float64
	// MaxQueueDelay is the wait above which a packet is dropped.
	MaxQueueDelay time.Duration
	// PacketCount includes the DroppedCount packets that were dropped.
	PacketCount, DroppedCount int

	world  *World
	idleAt time.Duration
}

// NewHost returns a host without machines. Machine.Host assigns them.
func (w *World) NewHost(packetRate float64, maxQueueDelay time.Duration) *Host {
	return &Host{PacketRate: packetRate, MaxQueueDelay: maxQueueDelay, world: w}
}

// PassPackets calls done once packetCount packets have left the queue, or never if the queue is full.
func (h *Host) PassPackets(packetCount int, done func()) {
	if delay, hasRoom := h.reserveQueue(packetCount); hasRoom {
		h.world.Schedule(delay, done)
	}
}

// PauseQueue delays all later packets by duration.
func (h *Host) PauseQueue(duration time.Duration) { h.idleAt = max(h.idleAt, h.world.now) + duration }

func (h *Host) reserveQueue(packetCount int) (delay time.Duration, hasRoom bool) {
	h.PacketCount += packetCount
	if delay = max(0, h.idleAt-h.world.now); delay > h.MaxQueueDelay {
		h.DroppedCount += packetCount
		return 0, false
	}
	delay += time.Duration(float64(packetCount) / h.PacketRate * float64(time.Second))
	h.idleAt = h.world.now + delay
	return delay, true
}

// passHosts calls done once packetCount packets have passed the queues of from and to, and delay between them.
func passHosts(from, to *Host, packetCount int, delay time.Duration, done func()) {
	if outboundDelay, hasRoom := from.reserveQueue(packetCount); hasRoom {
		from.world.Schedule(outboundDelay+delay, func() { to.PassPackets(packetCount, done) })
	}
}

// transmitBetweenHosts has no shortcut within a host, which a large cluster would rarely take. It charges the queues for a lost
// message too, unless its sender is blocked: a firewall is behind the queue.
func (n *Network) transmitBetweenHosts(message Message, sent transmission) {
	sender, receiver := n.world.machines[message.From], n.world.machines[message.To]
	if sender.LossRate == 1 {
		return
	}
	passHosts(sender.Host, receiver.Host, countDatagrams(message)+sent.resentCount, sent.extraDelay+n.drawLatency(message.From, message.To), func() {
		if sent.isDelivered {
			n.scheduleDelivery(message, 0)
		}
	})
}
