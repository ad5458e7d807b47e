// Package rpc matches peer requests with replies, hedges them, and tracks which peers are unresponsive.
package rpc

import (
	"cmp"
	"reflect"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/clustertime"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Endpoint is one process's view of its environment and of its peers. Every protocol package shares it.
// A message to the node itself is delivered without encoding, so no handler may modify a message.
type Endpoint struct {
	env.Env
	*clustertime.Tracker
	Self        wire.NodeID
	Incarnation wire.Incarnation
	Counters    api.Counters
	RoundTrip   RoundTrips
	// MinReportedWait is the shortest wait that replies and logs contain.
	MinReportedWait time.Duration
	// ObserveWrite does nothing, except in the harness.
	ObserveWrite api.WriteObserver

	handlers      map[reflect.Type]func(Caller, wire.Value)
	calls         map[uint64]*call
	nextRequestID uint64
	detector      detector
	stoppingPeers stoppingPeers
	health        selfHealth
	prober        distanceProber
	repeats       hedging.Limiter
	nextPingAt    time.Duration
	activePeers   []wire.NodeID
	bundles       map[wire.NodeID]*bundle
	deferredSync  deferredSyncDisk
	formats       formatState

	writeQueue, maintenanceQueue *bulkQueue
}

// call is a request that has not been answered.
type call struct {
	id     uint64
	to     wire.NodeID
	sentAt time.Duration
	// distance is that of to.
	distance time.Duration
	latency  *hedging.Latency
	trace    *Trace
	race     *Race
	// onReply is nil once the caller has lost interest.
	onReply    func(wire.Value)
	isAnswered bool
	isBundled  bool
	// isWatched is set while the detector waits for the reply.
	isWatched bool
}

// NewEndpoint draws a new incarnation for node self.
func NewEndpoint(environment env.Env, self wire.NodeID) *Endpoint {
	e := &Endpoint{
		Env:           environment,
		Tracker:       clustertime.NewTracker(environment),
		Self:          self,
		Incarnation:   wire.Incarnation(environment.Random.Uint64() | 1),
		RoundTrip:     newRoundTrips(self),
		handlers:      map[reflect.Type]func(Caller, wire.Value){},
		stoppingPeers: stoppingPeers{},
		calls:         map[uint64]*call{},
		// A random origin keeps a reply to an earlier incarnation from matching a request of this one.
		nextRequestID: environment.Random.Uint64()>>1 + 1,
		repeats:       hedging.Limiter{PerCall: repeatsPerCall, PerSecond: repeatsPerSecond, Capacity: maxRepeatBalance, Balance: maxRepeatBalance},
		prober:        distanceProber{budget: hedging.Limiter{PerCall: probesPerDistance, PerSecond: probesPerSecond, Capacity: maxProbeBalance, Balance: maxProbeBalance}},
		health:        selfHealth{isLost: map[wire.NodeID]bool{}},
		formats:       newFormatState(wire.FormatVersion, ""),

		MinReportedWait: minLongWait,
		ObserveWrite:    func(api.WriteRole, time.Duration, time.Duration) {},
	}
	e.deferredSync.Disk, e.Disk = environment.Disk, &e.deferredSync
	e.writeQueue, e.maintenanceQueue = newBulkQueue(e, false), newBulkQueue(e, true)
	Handle(e, e.handleWaitNotice)
	Handle(e, e.handleStopNotice)
	Handle(e, func(caller Caller, request *wire.PingRequest) {
		if len(request.Padding) == 1 {
			e.Network.ProbeStream(caller.Node, func() { caller.Reply(request) })
		} else if len(request.Padding) > 0 {
			caller.Reply(request)
		} else {
			caller.Reply(&wire.Acknowledgement{})
		}
	})
	return e
}

// DrawDuration returns a uniform duration from zero to limit.
func (e *Endpoint) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.Random.Int64N(int64(limit) + 1))
}

// Caller is the sender of a message that is being handled.
type Caller struct {
	Node  wire.NodeID
	Class wire.Class
	// Trace, unless nil, gives the waits that Reply reports.
	Trace     *Trace
	requestID uint64
	endpoint  *Endpoint
	// deadline is zero if the request has none. It is late by the time in transit, so it needs no synchronized clocks.
	deadline time.Duration
}

// GetDeadline returns the time at which the caller stops waiting, or timeout from now if that is earlier.
func (c Caller) GetDeadline(timeout time.Duration) time.Duration {
	limit := c.endpoint.Clock.Now() + timeout
	return min(cmp.Or(c.deadline, limit), limit)
}

// IsExpired reports that the caller has stopped waiting, so a handler should drop the request.
func (c Caller) IsExpired() bool { return c.deadline != 0 && c.endpoint.Clock.Now() >= c.deadline }

// Reply answers the request. It does nothing if the caller expects no reply.
func (c Caller) Reply(body wire.Value) {
	if c.requestID != 0 {
		c.endpoint.SendEnvelope(c.Node, wire.Envelope{Class: c.Class, IsReply: true, RequestID: c.requestID, Waits: c.Trace.GetWaits(), Body: body})
	}
}

// Refuse answers the request with a refusal that has only a reason.
func (c Caller) Refuse(reason wire.RefusalReason) { c.Reply(&wire.Refusal{Reason: reason}) }

// Handle registers the handler for requests and notices of type Body.
func Handle[Body wire.Value](e *Endpoint, handler func(Caller, Body)) {
	e.handlers[reflect.TypeFor[Body]()] = func(caller Caller, body wire.Value) { handler(caller, body.(Body)) }
}

// Notify sends a message that expects no reply.
func (e *Endpoint) Notify(to wire.NodeID, class wire.Class, body wire.Value) {
	e.SendEnvelope(to, wire.Envelope{Class: class, Body: body})
}

// SendEnvelope sends one message.
func (e *Endpoint) SendEnvelope(to wire.NodeID, envelope wire.Envelope) { e.sendEnvelope(to, envelope) }

// sendEnvelope takes the call whose request envelope is, if any.
func (e *Endpoint) sendEnvelope(to wire.NodeID, envelope wire.Envelope, calls ...*call) {
	if to == e.Self {
		e.Clock.RunAfterBatch(func() { e.dispatch(to, envelope) })
		return
	}
	e.sendMessage(&envelope, outgoingMessage{to: to, payload: e.encodeMessage(envelope), calls: calls})
}

// HandleMessage counts and dispatches a message from a peer.
func (e *Endpoint) HandleMessage(from wire.NodeID, payload []byte) {
	e.recordReturn(from)
	if e.formats.isCurrent(payload) || e.handleOtherFormat(from, payload) {
		e.handlePayload(from, payload, false)
	}
}

func (e *Endpoint) handlePayload(from wire.NodeID, payload []byte, isBundled bool) {
	envelope, err := wire.DecodeMessage(payload)
	received, isBundle := envelope.Body.(*wire.Bundle)
	if err != nil || isBundle && isBundled {
		e.Counters.MalformedMessages++
		return
	}
	if isBundle {
		for _, bundled := range received.Payloads {
			e.handlePayload(from, bundled, true)
		}
		return
	}
	e.Counters.InboundBytes += uint64(len(payload))
	if envelope.Class >= wire.ClassMaintenance {
		e.Counters.MaintenanceBytes += uint64(len(payload))
	}
	if !envelope.IsReply && envelope.Class != wire.ClassBackground {
		e.Counters.PeerRequests += countOperations(envelope.Body)
		if envelope.Class == wire.ClassRead {
			e.Counters.PeerReadRequests++
		}
	}
	e.dispatch(from, envelope)
}

func countOperations(body wire.Value) uint64 {
	switch batch := body.(type) {
	case *wire.RaftMessage:
		return uint64(max(1, len(batch.Entries)))
	case *wire.LocateRequest:
		return uint64(len(batch.Keys) + len(batch.Ranges))
	case *wire.SupersededNotice:
		return uint64(len(batch.Objects))
	case *wire.DeleteNotice:
		return uint64(len(batch.Objects))
	}
	return 1
}

func (e *Endpoint) dispatch(from wire.NodeID, envelope wire.Envelope) {
	// Replies cause writes too, such as those of descriptors. Every sender tolerates the loss of a message.
	if e.Disk.IsQueueFull() {
		return
	}
	if envelope.IsReply && envelope.RequestID != 0 {
		e.completeCall(from, envelope)
	} else if handler := e.handlers[reflect.TypeOf(envelope.Body)]; handler != nil {
		caller := Caller{Node: from, Class: envelope.Class, requestID: envelope.RequestID, endpoint: e}
		if envelope.Timeout > 0 {
			caller.deadline = e.Clock.Now() + envelope.Timeout
		}
		handler(caller, envelope.Body)
	}
}

func (e *Endpoint) startCall(request *call, class wire.Class, deadline time.Duration, body wire.Value) {
	e.nextRequestID++
	request.id, request.sentAt, request.distance = e.nextRequestID, e.Clock.Now(), e.RoundTrip.GetDistance(request.to)
	e.calls[request.id] = request
	envelope := wire.Envelope{Class: class, RequestID: request.id, Body: body}
	if timeout := deadline - request.sentAt; timeout <= wire.MaxTimeout {
		envelope.Timeout = max(timeout, time.Millisecond)
	}
	if request.isBundled {
		e.sendBundled(request.to, envelope, request)
	} else {
		e.sendEnvelope(request.to, envelope, request)
	}
}

// recordSentCall starts the measurement of a request that leaves for another node now.
func (e *Endpoint) recordSentCall(request *call) {
	if request.sentAt = e.Clock.Now(); request.latency != nil && request.onReply != nil {
		e.watchCall(request)
	}
}

func (e *Endpoint) completeCall(from wire.NodeID, envelope wire.Envelope) {
	request := e.calls[envelope.RequestID]
	if request == nil || request.to != from {
		return
	}
	delete(e.calls, request.id)
	request.isAnswered, request.race = true, nil
	e.detector.RecordReply(from)
	e.detector.silentZones.recordReply(from)
	now := e.Clock.Now()
	switch _, isRefusal := envelope.Body.(*wire.Refusal); {
	case request.latency == nil || isRefusal:
	case request.latency != &e.RoundTrip.Excess:
		e.limitDistance(from, now-request.sentAt)
		request.latency.Observe(max(0, now-request.sentAt-e.RoundTrip.GetMinDistance(from)))
	case from != e.Self:
		e.observeRoundTrip(from, now-request.sentAt)
	}
	if onReply := request.onReply; onReply != nil {
		request.onReply = nil
		request.trace.recordReply(request.sentAt, envelope)
		onReply(envelope.Body)
	}
}

// abandonCall drops the callback. The detector may still wait for the reply.
func (e *Endpoint) abandonCall(request *call) {
	request.onReply = nil
	if !request.isWatched && !request.isAnswered {
		delete(e.calls, request.id)
	}
}
