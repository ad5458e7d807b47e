package listener

import "github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"

// This file serves the tests that use the public handler, which must be outside the package because that handler imports it.

const (
	MaxHeaderSize           = maxHeaderSize
	MaxStreamsPerConnection = maxStreamsPerConnection
	TransferTimeout         = transferTimeout
	EventTurnSize           = eventTurnSize
	IdleTimeout             = idleTimeout
)

func (listener *Listener) SetStreamLimit(streamCount int) {
	listener.netHTTP.streams = admission.NewPool[ClientAddress, *Connection](streamCount)
}

func (listener *Listener) SetPacers(newPacer func() *admission.Pacer[ClientAddress]) {
	listener.connections.pacers = &pacers{newPacer(), newPacer(), newPacer(), newPacer(), newPacer(), newPacer(), newPacer()}
}

func (listener *Listener) GetPacers() (handshakes, anonymousRequests, tokenRequests *admission.Pacer[ClientAddress]) {
	pacers := listener.connections.pacers
	return pacers.handshakes, pacers.anonymousRequests, pacers.tokenRequests
}

func (listener *Listener) GetRefusedHandshakeCount() uint64 {
	return listener.connections.refusedHandshakeCount.Load()
}

// EvictFirstConnection returns the connection that it has evicted.
func (listener *Listener) EvictFirstConnection() *Connection {
	table := listener.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	evicted := table.connections[0]
	table.evict(evicted)
	return evicted
}

func CountAcceptors() int { return countAcceptors() }

func (listener *Listener) SetFramePacer(pacer *admission.Pacer[ClientAddress]) {
	listener.connections.pacers.firstStreams, listener.connections.pacers.furtherFrames = pacer, pacer
}
