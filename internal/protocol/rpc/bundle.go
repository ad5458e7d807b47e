package rpc

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// maxBundleSize keeps a bundle below the size at which the transport uses a stream.
const maxBundleSize = 48 << 10

// bundle holds the messages for one node until the end of the event batch.
type bundle struct {
	payloads  [][]byte
	calls     []*call
	byteCount int
}

// CallBundled is Call for a request that shares datagrams with this event batch's other bundled messages to the node.
func (r *Race) CallBundled(to wire.NodeID, body wire.Value, onReply func(wire.Value)) {
	r.startCall(&call{to: to, latency: r.Latency, onReply: onReply, isBundled: true}, body)
}

// ReplyBundled is Reply for a request from CallBundled.
func (c Caller) ReplyBundled(body wire.Value) {
	if c.requestID != 0 {
		c.endpoint.sendBundled(c.Node, wire.Envelope{Class: c.Class, IsReply: true, RequestID: c.requestID, Body: body})
	}
}

// sendBundled adds envelope to the node's bundle, which has the class of its first message.
func (e *Endpoint) sendBundled(to wire.NodeID, envelope wire.Envelope, calls ...*call) {
	if to == e.Self {
		e.SendEnvelope(to, envelope)
		return
	}
	if e.bundles == nil {
		e.bundles = map[wire.NodeID]*bundle{}
	}
	payload, pending := e.encodeMessage(envelope), e.bundles[to]
	if pending == nil || pending.byteCount+len(payload) > maxBundleSize {
		pending = new(bundle)
		e.bundles[to] = pending
		e.Clock.RunAfterBatch(func() {
			if delete(e.bundles, to); len(pending.payloads) == 1 {
				e.sendMessage(&envelope, outgoingMessage{to: to, payload: payload, calls: pending.calls})
			} else {
				e.sendEnvelope(to, wire.Envelope{Class: envelope.Class, IsReply: envelope.IsReply, Body: &wire.Bundle{Payloads: pending.payloads}}, pending.calls...)
			}
		})
	}
	pending.payloads, pending.calls, pending.byteCount = append(pending.payloads, payload), append(pending.calls, calls...), pending.byteCount+len(payload)
}
