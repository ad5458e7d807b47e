package hedging

// synPacketCount of a handshake's packets open its TCP connection. Abandoning that costs resetPacketCount more.
const synPacketCount, resetPacketCount = 2, 1

// openConnection calls done with the node of the first TCP connection that opens for an attempt, or never.
func (r *modelRun) openConnection(read *modelRead, index int, done func(name string)) {
	isConnected, dialedAt := false, r.now
	_, isKnown := read.client.idleCounts[read.call.attempts[index].node]
	dialNode := func(name string) {
		if read.isMeasured {
			r.dialCount++
		}
		r.exchangePackets(read.client, r.nodes[name], synPacketCount, func() {
			if isConnected {
				r.exchangePackets(read.client, r.nodes[name], resetPacketCount, func() {})
				return
			}
			if isConnected = true; !read.isFinished && !r.isBrowser {
				read.call.RecordConnection(index, name, r.now)
			}
			done(name)
		})
	}
	dialNode(read.call.attempts[index].node)
	r.scheduleEvent(r.now+ConnectionRaceDelay, func() {
		r.runClientTimer(read.startedAt+readDeadline, func() {
			switch {
			case read.isFinished:
			case r.isBrowser:
				if name, isFound := read.call.OpenSpare(r.now); isFound {
					r.openSpare(read, name)
				}
			case !isConnected && (!isKnown || r.poolCount > 0):
				for _, name := range read.call.StartConnectionRace(dialedAt, r.now) {
					dialNode(name)
				}
			}
		})
	})
}

// openSpare costs a handshake and a probe, which the model counts at the node's machine.
func (r *modelRun) openSpare(read *modelRead, name string) {
	if read.isMeasured {
		r.dialCount++
		r.handshakeCount++
	}
	client, node := read.client, r.nodes[name]
	r.exchangePackets(client, node, synPacketCount, func() {
		r.exchangePackets(client, node, handshakePacketCount-synPacketCount, func() {
			r.exchangePackets(client, node, clientPacketCount, func() {
				client.idleCounts[name]++
				client.selector.RecordSpare(name)
			})
		})
	})
}

func (r *modelRun) exchangePackets(client *modelClient, node *modelNode, packetCount float64, done func()) {
	propagate := func() { r.scheduleEvent(r.now+r.getRoundTrip(client, node), done) }
	switch {
	case r.isUnreachable(node):
	case r.utilization > 0:
		r.sendPackets(node.machineIndex, packetCount, 2, propagate)
	case r.clientUtilization > 0:
		r.runOnClientMachine(packetCount, propagate)
	default:
		propagate()
	}
}

func (r *modelRun) isUnreachable(node *modelNode) bool {
	isInOutage := r.now >= faultStart && r.now < faultStart+r.outageDuration
	return isInOutage || r.hasFault() && node.rank < r.unresponsiveShare
}
