package simenv

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// The CPU costs are fitted to real processes. See journal/state-transfer.md.
const (
	batchCPUTime    = 40 * time.Microsecond
	eventCPUTime    = 10 * time.Microsecond
	datagramCPUTime = 8 * time.Microsecond
	// A message is lost if it would wait behind maxQueuedByteCount on a link, or behind maxInboxLength events.
	maxQueuedByteCount = 4 << 20
	maxInboxLength     = 8192
	// datagramOverhead is the size of the IP, UDP and transport headers.
	datagramOverhead = 64
)

// Capacity limits a machine. A zero field sets no limit.
type Capacity struct {
	// CoreShare replaces Machine.BatchLatency with the batch's CPU time on that share of one core.
	CoreShare float64
	// BytesPerSecond applies to each direction.
	BytesPerSecond int
}

func countDatagrams(message Message) int { return max(1, env.GetFragmentCount(len(message.Payload))) }

// reserveLink returns the time until byteCount bytes have passed a link that is busy until idleAt.
func (m *Machine) reserveLink(idleAt *time.Duration, byteCount int) (delay time.Duration, hasRoom bool) {
	rate := time.Duration(m.Capacity.BytesPerSecond)
	if rate == 0 {
		return 0, true
	}
	if delay = max(0, *idleAt-m.world.now); delay > maxQueuedByteCount*time.Second/rate {
		return 0, false
	}
	delay += time.Duration(byteCount) * time.Second / rate
	*idleAt = m.world.now + delay
	return delay, true
}

// applyBandwidth passes a transmission through the links of its sender and its receiver.
func (n *Network) applyBandwidth(message Message, sent transmission) transmission {
	sender, receiver := n.world.machines[message.From], n.world.machines[message.To]
	byteCount := len(message.Payload) + sent.resentCount*env.FragmentSize
	sender.SentByteCount += byteCount
	byteCount += (countDatagrams(message) + sent.resentCount) * datagramOverhead
	var inboundDelay time.Duration
	outboundDelay, hasRoom := sender.reserveLink(&sender.outboundIdleAt, byteCount)
	if sent.isDelivered = sent.isDelivered && hasRoom; sent.isDelivered {
		inboundDelay, sent.isDelivered = receiver.reserveLink(&receiver.inboundIdleAt, byteCount)
	}
	sent.extraDelay += max(outboundDelay, inboundDelay)
	return sent
}

func (p *Process) isInboxFull() bool {
	return p.machine.Capacity.CoreShare > 0 && len(p.inbox) >= maxInboxLength
}

func (p *Process) chargeDatagrams(message Message) {
	p.batchCPUTime += time.Duration(countDatagrams(message)) * datagramCPUTime
}

// takeBatchDuration returns the time for which the batch that has just run occupies the process.
func (p *Process) takeBatchDuration() time.Duration {
	machine, cpuTime := p.machine, p.batchCPUTime+batchCPUTime
	machine.CPUTime, p.batchCPUTime = machine.CPUTime+cpuTime, 0
	if machine.Capacity.CoreShare == 0 {
		return machine.BatchLatency.Draw(p.world.Random)
	}
	return time.Duration(float64(cpuTime) / machine.Capacity.CoreShare)
}

// ChargeCPU adds duration to the CPU time of the running batch, for work that does not follow from its messages.
func (m *Machine) ChargeCPU(duration time.Duration) { m.process.batchCPUTime += duration }
