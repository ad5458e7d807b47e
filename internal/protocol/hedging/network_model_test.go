package hedging

import (
	"math"
	"slices"
	"time"
)

// These constants describe a run of 1,024 real nodes, in which all packets of a machine passed through one queue.
const (
	nodesPerMachine = 20
	// A read costs one client exchange and peerExchangeCount peer exchanges, which are 13 packets.
	clientPacketCount, handshakePacketCount                = 3, 7
	peerExchangeCount, localPacketCount, remotePacketCount = 2, 2, 3
	readPacketCount                                        = clientPacketCount + peerExchangeCount*(localPacketCount+remotePacketCount)
	// Packets that would wait for longer than maxPacketDelay are dropped, and their attempt times out.
	maxPacketDelay = 100 * millisecond
	// Above congestedRoundTrip, hedges among the nodes multiply the packets of a peer exchange by peerHedgeFactor.
	congestedRoundTrip, peerHedgeFactor = 20 * millisecond, 1.25
	// onsetLatency is added in the first second of a fault, in which shards elect leaders and nodes find silent peers.
	onsetLatency  = 100 * millisecond
	onsetDuration = 3 * time.Second
	floodInterval = 10 * millisecond
)

// These constants describe a read limit with a target of 208 ms. The coordinator's target exceeds what this model's queues can
// hold (journal/clients-in-a-congestion.md).
const (
	maxHedgeQueueDelay   = 10 * millisecond
	minReadLimit         = 3
	targetLatency        = 208 * millisecond
	maxLimitedAge        = 3 * targetLatency
	limitDuration        = 2 * time.Second
	provisionalRoundTrip = 3 * millisecond
	provisionalDuration  = 400 * millisecond
	provisionalInterval  = 4 * time.Second
)

// networkNode is the state of a node in a model with a utilization.
type networkNode struct {
	machineIndex int
	// The remaining fields model the coordinator's read limit.
	startTimes                      []time.Duration
	roundTrip                       Latency
	limitedUntil, nextProvisionalAt time.Duration
	answers                         Rate
}

// sendPackets calls done after the packets have passed the machine's queue passCount times, or never.
func (r *modelRun) sendPackets(machineIndex int, packetCount float64, passCount int, done func()) {
	if delay := max(r.machineBusyUntil[machineIndex]-r.now, 0); delay <= maxPacketDelay {
		packetRate := r.readRate * readPacketCount / r.utilization / float64(len(r.machineBusyUntil))
		r.machineBusyUntil[machineIndex] = r.now + delay + time.Duration(packetCount/packetRate*float64(time.Second))
		r.scheduleEvent(r.now+time.Duration(passCount)*delay, done)
	}
}

// sendFlood charges the flood's own packets, and those of the reads that the forwarding budget admits.
func (r *modelRun) sendFlood() {
	forwardedRate := min(r.floodRate, max(100, 2*r.demand.Add(r.now, 0)/float64(r.nodeCount)))
	packetRate := r.floodRate*clientPacketCount + forwardedRate*(readPacketCount-clientPacketCount)
	for machineIndex := range r.machineBusyUntil {
		r.sendPackets(machineIndex, packetRate*r.refusingShare*nodesPerMachine*floodInterval.Seconds(), 0, func() {})
	}
	if r.hasFault() {
		r.scheduleEvent(r.now+floodInterval, r.sendFlood)
	}
}

func (r *modelRun) serveNetworkAttempt(node *modelNode, read *modelRead, kind AttemptKind, isConnected bool, respond func(outcome)) {
	if !isConnected {
		r.sendPackets(node.machineIndex, handshakePacketCount-synPacketCount, 2, func() {
			r.scheduleEvent(r.now+r.roundTrip, func() {
				if read.isFinished {
					respond(outcomeUnsent)
				} else {
					r.serveNetworkAttempt(node, read, kind, true, respond)
				}
			})
		})
		return
	}
	r.sendPackets(node.machineIndex, clientPacketCount, 2, func() {
		result, startedAt := r.admitAttempt(node, kind), r.now
		sendResponse := func() { r.scheduleEvent(r.now+r.roundTrip, func() { respond(result) }) }
		if result != outcomeAnswered {
			sendResponse()
			return
		}
		node.startTimes = append(node.startTimes, startedAt)
		r.exchangeWithPeers(node, peerExchangeCount, func() {
			r.scheduleEvent(r.now+r.drawCorrelatedLatency(node, read), func() {
				node.startTimes = slices.DeleteFunc(node.startTimes, func(at time.Duration) bool { return at == startedAt })
				node.answers.Add(r.now, 1)
				node.recentAnswers.Add(r.now, 1)
				sendResponse()
			})
		})
	})
}

func (r *modelRun) admitAttempt(node *modelNode, kind AttemptKind) outcome {
	if r.hasFault() && node.rank < r.unresponsiveShare+r.refusingShare {
		return outcomeOverloaded
	}
	if r.onsetRefusalShare > 0 && r.hasFault() && r.now < faultStart+onsetDuration {
		if kind == EarlyHedge {
			return outcomeDeclined
		} else if r.random.Float64() < r.onsetRefusalShare {
			return outcomeOverloaded
		}
	}
	if node.isReadLimitFull(r.now) {
		return r.refuseForCongestion(node)
	}
	if kind == EarlyHedge && node.roundTrip.GetMean() > maxHedgeQueueDelay {
		return outcomeDeclined
	}
	if kind == FirstAttempt {
		r.demand.Add(r.now, 1)
	}
	return outcomeAnswered
}

func (n *networkNode) isReadLimitFull(now time.Duration) bool {
	n.startTimes = slices.DeleteFunc(n.startTimes, func(at time.Duration) bool { return now-at > maxLimitedAge })
	switch limit := minReadLimit + int(n.answers.Add(now, 0)*targetLatency.Seconds()); {
	case len(n.startTimes) < limit:
		return false
	case n.roundTrip.GetMean() > congestedRoundTrip:
		n.limitedUntil = now + limitDuration
	case now >= max(n.limitedUntil, n.nextProvisionalAt) && now-n.startTimes[limit-1] > targetLatency && n.roundTrip.GetMean() > provisionalRoundTrip:
		n.limitedUntil, n.nextProvisionalAt = now+provisionalDuration, now+provisionalInterval
	}
	return now < n.limitedUntil
}

func (r *modelRun) exchangeWithPeers(node *modelNode, remainingCount int, done func()) {
	if remainingCount == 0 {
		done()
		return
	}
	factor, sentAt := 1.0, r.now
	if node.roundTrip.GetMean() > congestedRoundTrip {
		factor = peerHedgeFactor
	}
	r.sendPackets(node.machineIndex, factor*localPacketCount, 2, func() {
		r.sendPackets(r.random.IntN(len(r.machineBusyUntil)), factor*remotePacketCount, 2, func() {
			node.roundTrip.Observe(r.now - sentAt)
			r.exchangeWithPeers(node, remainingCount-1, done)
		})
	})
}

// drawCorrelatedLatency has a p99 of 4 times the median. Two thirds of its variance are common to the attempts of a read.
func (r *modelRun) drawCorrelatedLatency(node *modelNode, read *modelRead) time.Duration {
	if read.latencyFactor == 0 {
		read.latencyFactor = math.Exp(0.48 * r.random.NormFloat64())
	}
	latency := time.Duration(read.latencyFactor * float64(r.drawLatency(node)))
	if r.unresponsiveShare+r.refusingShare > 0 && r.hasFault() && r.now < faultStart+time.Second {
		latency += onsetLatency
	}
	return latency
}
