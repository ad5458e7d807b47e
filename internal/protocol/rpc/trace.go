package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// minLongWait is the default of Endpoint.MinReportedWait, and keeps wire.Waits out of nearly all replies.
const minLongWait = 50 * time.Millisecond

// Trace divides the time of one read at one node among the causes of its waits. It names no node.
//
// Each Charge takes the time since the previous one, so the waits never add up to more than the elapsed time. Of two
// concurrent waits, the later one gets only the time by which it outlasts the other. A nil Trace records nothing.
type Trace struct {
	// Route is the relay that the last attempt has used.
	Route                      wire.RelayKind
	AttemptCount, RefusalCount int

	endpoint     *Endpoint
	waits        [wire.WaitCauseCount]time.Duration
	chargedUntil time.Duration
	// replySentAt and replyWaits describe the last request that got a reply.
	replySentAt time.Duration
	replyWaits  wire.Waits
	// currentCause is from BeginWait. reportedCause is from the last notice, or refusal with waits, if hasReport is set.
	currentCause, reportedCause wire.WaitCause
	hasReport                   bool
}

// NewTrace returns the trace of a read that arrived at startedAt.
func (e *Endpoint) NewTrace(startedAt time.Duration) *Trace {
	return &Trace{endpoint: e, chargedUntil: startedAt}
}

func (t *Trace) addWait(cause wire.WaitCause, duration time.Duration) {
	if t != nil && duration > 0 {
		duration = min(duration, t.endpoint.Clock.Now()-t.chargedUntil)
		t.waits[cause] += duration
		t.chargedUntil += duration
	}
}

// ChargeRemainder attributes the time since the last charge to cause.
func (t *Trace) ChargeRemainder(cause wire.WaitCause) { t.addWait(cause, wire.MaxTimeout) }

// ChargeWaits adds the waits of work that was done for this read elsewhere.
func (t *Trace) ChargeWaits(waits wire.Waits) {
	for cause, millis := range waits {
		t.addWait(wire.WaitCause(cause), time.Duration(millis)*time.Millisecond)
	}
}

// ChargeReply must be called while a Race with this trace delivers the reply that ends it. The time before that request
// goes to earlierCause, and the part of its round trip that the responder does not report goes to transitCause.
func (t *Trace) ChargeReply(earlierCause, transitCause wire.WaitCause) {
	if t != nil {
		t.addWait(earlierCause, t.replySentAt-t.chargedUntil)
		t.ChargeWaits(t.replyWaits)
		t.ChargeRemainder(transitCause)
	}
}

// RecordRoute sets Route.
func (t *Trace) RecordRoute(route wire.RelayKind) {
	if t != nil {
		t.Route = route
	}
}

func (t *Trace) recordAttempt() {
	if t != nil {
		t.AttemptCount++
	}
}

func (t *Trace) recordReply(sentAt time.Duration, envelope wire.Envelope) {
	if t == nil {
		return
	}
	t.replySentAt, t.replyWaits = sentAt, envelope.Waits
	if _, isRefusal := envelope.Body.(*wire.Refusal); isRefusal {
		t.RefusalCount++
		if cause := envelope.Waits.GetLongestCause(); time.Duration(envelope.Waits[cause])*time.Millisecond >= minLongWait {
			t.reportedCause, t.hasReport = cause, true
		}
	}
}

// BeginWait names what the read waits for from now on.
func (t *Trace) BeginWait(cause wire.WaitCause) {
	if t != nil {
		t.currentCause = cause
	}
}

// ExplainWait returns the cause of BeginWait. If that is a peer's silence, it prefers what a peer has reported, and then
// refusals if half of the attempts got one.
func (t *Trace) ExplainWait() wire.WaitCause {
	switch {
	case t == nil:
		return wire.WaitQueue
	case t.currentCause != wire.WaitSilentMember && t.currentCause != wire.WaitSilentRelay:
	case t.hasReport:
		return t.reportedCause
	case t.RefusalCount > 0 && 2*t.RefusalCount >= t.AttemptCount:
		return wire.WaitRefusals
	}
	return t.currentCause
}

// ReportWait tells the caller what its request still waits for.
func (c Caller) ReportWait(cause wire.WaitCause) {
	c.endpoint.Notify(c.Node, wire.ClassBackground, &wire.WaitNotice{RequestID: c.requestID, Cause: cause})
}

func (e *Endpoint) handleWaitNotice(caller Caller, notice *wire.WaitNotice) {
	request := e.calls[notice.RequestID]
	if isTraced := request != nil && request.trace != nil; isTraced && request.to == caller.Node && notice.Cause < wire.WaitCauseCount {
		request.trace.reportedCause, request.trace.hasReport = notice.Cause, true
	}
}

// GetWaits returns the waits of at least Endpoint.MinReportedWait.
func (t *Trace) GetWaits() (waits wire.Waits) {
	for cause := 0; t != nil && cause < len(waits); cause++ {
		if wait := t.waits[cause]; wait >= t.endpoint.MinReportedWait {
			waits[cause] = uint16(min(wait, wire.MaxTimeout).Milliseconds())
		}
	}
	return waits
}
