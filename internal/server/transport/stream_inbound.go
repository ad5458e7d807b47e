package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxUnauthenticatedCount limits the sockets that have not sent a preamble. The oldest is closed first,
	// so unresponsive connections cannot exclude a peer, whose preamble follows its connect immediately.
	maxUnauthenticatedCount = 256
	maxInboundStreamCount   = 1024
	// maxPeerConnectionCount allows for connections that the peer has closed and that still hold data.
	maxPeerConnectionCount = 8
	acceptRetryInterval    = 100 * time.Millisecond
)

func (t *Transport) acceptStreams() {
	for !t.isClosed() {
		socket, err := t.listener.AcceptTCP()
		if err == nil {
			t.admitSocket(socket)
			continue
		}
		// The process may be out of descriptors.
		select {
		case <-time.After(acceptRetryInterval):
		case <-t.lifetime.Done():
		}
	}
}

func (t *Transport) admitSocket(socket *net.TCPConn) {
	remoteAddress, _ := socket.RemoteAddr().(*net.TCPAddr)
	sourceIP := unmapAddress(remoteAddress.AddrPort()).Addr()
	var rejected net.Conn
	t.mutex.Lock()
	if _, isPeerIP := t.peerIPs[sourceIP]; !isPeerIP {
		t.counters.addDrops(DropUnknownSource, 1)
		rejected = socket
	} else {
		if len(t.streams.unauthenticated) == maxUnauthenticatedCount {
			t.counters.addDrops(DropQueueFull, 1)
			rejected = t.streams.unauthenticated[0]
			t.streams.removeUnauthenticated(rejected)
		}
		t.streams.unauthenticated = append(t.streams.unauthenticated, socket)
		t.goroutines.Go(func() { t.serveStream(socket, sourceIP) })
	}
	t.mutex.Unlock()
	if rejected != nil {
		closeSocket(rejected)
	}
}

func (s *streamState) removeUnauthenticated(socket net.Conn) {
	s.unauthenticated = slices.DeleteFunc(s.unauthenticated, func(other net.Conn) bool { return other == socket })
}

func (t *Transport) serveStream(socket net.Conn, sourceIP netip.Addr) {
	defer closeSocket(socket)
	defer context.AfterFunc(t.lifetime, func() { closeSocket(socket) })()
	p, s := t.identifyStream(socket, sourceIP)
	if s == nil {
		return
	}
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.streams.inboundCount--
	}()
	connection, err := t.authenticateStream(socket, p, s, tls.Server)
	if err != nil {
		t.counters.addDrops(DropAuthentication, 1)
		return
	}
	defer t.unregisterConnection(p, connection)
	t.counters.streamsIn.Add(1)
	for t.receiveStreamMessage(p.id, connection) {
	}
}

// identifyStream reads the preamble, and writes nothing. If it returns a session, it has incremented
// inboundCount.
func (t *Transport) identifyStream(socket net.Conn, sourceIP netip.Addr) (*peer, *session) {
	// SetDeadline fails only on a closed socket, and then so does the read.
	_ = socket.SetDeadline(time.Now().Add(streamSetupTimeout))
	sender, id, err := readStreamPreamble(socket)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streams.removeUnauthenticated(socket)
	p := t.peers[sender]
	switch {
	case err != nil:
		t.counters.addDrops(DropMalformed, 1)
	case p == nil || p.address.Addr() != sourceIP:
		t.counters.addDrops(DropUnknownSource, 1)
	case p.findSession(id) == nil:
		t.counters.addDrops(DropUnknownSession, 1)
	case t.streams.inboundCount == maxInboundStreamCount || len(p.connections) >= maxPeerConnectionCount:
		t.counters.addDrops(DropQueueFull, 1)
	default:
		t.streams.inboundCount++
		return p, p.findSession(id)
	}
	return nil, nil
}

// receiveStreamMessage delivers one message, and reports whether the connection is still usable.
func (t *Transport) receiveStreamMessage(from wire.NodeID, connection *streamConnection) bool {
	// The timeout exceeds the sender's, so that the sender never writes to a stream that was closed as idle.
	if connection.tls.SetReadDeadline(time.Now().Add(2*streamIdleTimeout)) != nil {
		return false
	}
	size, err := readMessageSize(connection.tls)
	if err != nil {
		return false
	}
	// While this waits, TCP's flow control delays the sender.
	waiting, cancel := context.WithTimeout(t.lifetime, streamProgressTimeout)
	defer cancel()
	reservedSize := int64(min(size, t.limits.inboundBytes))
	if t.inboundBytes.Acquire(waiting, reservedSize) != nil {
		t.counters.addDrops(DropQueueFull, 1)
		return false
	}
	defer t.inboundBytes.Release(reservedSize)
	payload := make([]byte, size)
	if connection.readPayload(payload) != nil {
		return false
	}
	t.counters.bytesIn.Add(uint64(size))
	t.deliver([]Message{{From: from, Payload: payload}})
	return true
}
