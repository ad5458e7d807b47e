package hedging

import "time"

// The clients' machine drops work that would wait for longer than maxPacketDelay at its link, or maxProcessorDelay at its processor.
const maxProcessorDelay = time.Second

// A link with resendsPackets queues for up to maxResentPacketDelay. A dropped packet is sent maxResendCount more times.
const maxResentPacketDelay, resendTimeout, maxResendCount = 300 * millisecond, 800 * millisecond, 2

// runClientTimer calls done as late as the processor's queue makes it, but by deadline.
func (r *modelRun) runClientTimer(deadline time.Duration, done func()) {
	if r.isProcessorBound && r.clientsBusyUntil > r.now {
		r.scheduleEvent(min(r.clientsBusyUntil, deadline), done)
	} else {
		done()
	}
}

// runOnClientMachine calls done after the clients' machine has processed packetCount packets, or never.
func (r *modelRun) runOnClientMachine(packetCount float64, done func()) {
	r.sendClientPackets(packetCount, 0, done)
}

func (r *modelRun) sendClientPackets(packetCount float64, resendCount int, done func()) {
	packetRate := r.readRate * clientPacketCount / r.clientUtilization
	if r.hasFault() {
		packetRate *= 1 - r.stolenShare
	}
	maxDelay := maxPacketDelay
	if r.isProcessorBound {
		maxDelay = maxProcessorDelay
	} else if r.resendsPackets {
		maxDelay = maxResentPacketDelay
	}
	if delay := max(r.clientsBusyUntil-r.now, 0); delay <= maxDelay {
		r.clientsBusyUntil = r.now + delay + time.Duration(packetCount/packetRate*float64(time.Second))
		r.scheduleEvent(r.clientsBusyUntil, done)
	} else if r.resendsPackets && resendCount < maxResendCount {
		r.scheduleEvent(r.now+resendTimeout, func() { r.sendClientPackets(packetCount, resendCount+1, done) })
	}
}

// serveSlowClientAttempt passes the handshake, the request and the response through the queue of the clients' machine.
func (r *modelRun) serveSlowClientAttempt(node *modelNode, read *modelRead, kind AttemptKind, isConnected bool, respond func(outcome)) {
	if !isConnected {
		r.runOnClientMachine(handshakePacketCount-synPacketCount, func() {
			if read.isFinished {
				respond(outcomeUnsent)
			} else {
				r.serveSlowClientAttempt(node, read, kind, true, respond)
			}
		})
		return
	}
	r.runOnClientMachine(1, func() {
		r.serveAttempt(node, read, kind, true, func(result outcome) {
			r.runOnClientMachine(clientPacketCount-1, func() { respond(result) })
		})
	})
}
