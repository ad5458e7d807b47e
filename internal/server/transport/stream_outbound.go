package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"
)

const (
	maxOutboundStreamCount = 1024
	// maxRetainedStreamCount is the number of outbound streams above which an idle one closes at once.
	maxRetainedStreamCount = 128
	// maxStreamQueueLength limits one peer's queue, including the message that is being written.
	maxStreamQueueLength = 256
	// pingInterval is the time between the pings that precede a dial.
	pingInterval        = 100 * time.Millisecond
	maxDialAttemptCount = 3
)

// outboundStream is the queue of large messages for one peer. Its goroutine exists while it is in use, so
// a blocked peer delays no other. Transport.mutex guards queue and byteCount.
type outboundStream struct {
	peer      *peer
	lifetime  context.Context
	cancel    context.CancelFunc
	queue     [][]byte
	byteCount int
	// messageSignal has a value after a message was queued.
	messageSignal chan struct{}
	// confirmedSessions receives a session when an authentic datagram arrives on it.
	confirmedSessions chan *session
}

func (o *outboundStream) reportSession(s *session) {
	select {
	case o.confirmedSessions <- s:
	default:
	}
}

// enqueueStreamMessage requires mutex.
func (t *Transport) enqueueStreamMessage(p *peer, payload []byte) {
	if !t.hasStreamCapacity(p.outbound, len(payload)) {
		t.counters.addDrops(DropQueueFull, 1)
		return
	}
	if p.outbound == nil {
		created := &outboundStream{peer: p, messageSignal: make(chan struct{}, 1), confirmedSessions: make(chan *session, 1)}
		created.lifetime, created.cancel = context.WithCancel(t.lifetime)
		p.outbound = created
		t.streams.outboundCount++
		t.goroutines.Go(func() { t.runOutboundStream(created) })
	}
	p.outbound.queue = append(p.outbound.queue, payload)
	p.outbound.byteCount += len(payload)
	t.streams.outboundByteCount += len(payload)
	select {
	case p.outbound.messageSignal <- struct{}{}:
	default:
	}
}

// hasStreamCapacity lets a peer with an empty queue use all of outboundBytes. Others may use three quarters, and
// each of them half, so that the backlogs of unreachable peers leave room for the rest.
func (t *Transport) hasStreamCapacity(stream *outboundStream, size int) bool {
	if stream == nil && t.streams.outboundCount == maxOutboundStreamCount {
		return false
	}
	queuedBytes, limit := t.streams.outboundByteCount, t.limits.outboundBytes
	if stream == nil || len(stream.queue) == 0 {
		return queuedBytes == 0 || queuedBytes+size <= limit
	}
	return len(stream.queue) < maxStreamQueueLength && stream.byteCount+size <= limit/2 && queuedBytes+size <= limit/4*3
}

// removeStreamMessages removes the oldest count messages. The caller holds mutex.
func (t *Transport) removeStreamMessages(stream *outboundStream, count int) {
	for _, payload := range stream.queue[:count] {
		stream.byteCount -= len(payload)
		t.streams.outboundByteCount -= len(payload)
	}
	stream.queue = slices.Delete(stream.queue, 0, count)
}

// runOutboundStream connects for as long as messages are queued. A connection that fails before it has
// written a message discards the queue, which bounds the attempts.
func (t *Transport) runOutboundStream(stream *outboundStream) {
	defer stream.cancel()
	for isRunning := true; isRunning; {
		writtenCount := 0
		if connection, err := t.openStream(stream); err == nil {
			t.counters.streamsOut.Add(1)
			writtenCount = t.writeStreamMessages(stream, connection)
			t.unregisterConnection(stream.peer, connection)
		}
		t.mutex.Lock()
		if writtenCount == 0 {
			t.counters.addDrops(DropStreamFailure, len(stream.queue))
			t.removeStreamMessages(stream, len(stream.queue))
		}
		if isRunning = len(stream.queue) > 0; !isRunning {
			stream.peer.outbound = nil
			t.streams.outboundCount--
		}
		t.mutex.Unlock()
	}
}

// openStream makes several attempts, because pingPeer can mistake a datagram from before a restart of the
// peer for the reply, and the peer then refuses the session.
func (t *Transport) openStream(stream *outboundStream) (*streamConnection, error) {
	setup, cancelSetup := context.WithTimeout(stream.lifetime, streamSetupTimeout)
	defer cancelSetup()
	for attemptCount := 1; ; attemptCount++ {
		s, err := t.pingPeer(setup, stream)
		if err != nil {
			return nil, err
		}
		connection, err := t.dialStream(setup, stream.peer, s, tls.Client)
		if err == nil || attemptCount == maxDialAttemptCount {
			return connection, err
		}
	}
}

// dialStream closes the socket of a failed attempt when setup is cancelled.
func (t *Transport) dialStream(setup context.Context, p *peer, s *session, newClient func(net.Conn, *tls.Config) *tls.Conn) (*streamConnection, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: deferPortSelection}
	if local := t.GetAddress().Addr(); !local.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.AsSlice(), Zone: local.Zone()}
	}
	socket, err := dialer.DialContext(setup, "tcp", p.address.String())
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(setup, func() { closeSocket(socket) })
	if _, err := socket.Write(encodeStreamPreamble(t.nodeID, s.id)); err != nil {
		return nil, err
	}
	connection, err := t.authenticateStream(socket, p, s, newClient)
	if err == nil {
		stopClosing()
	}
	return connection, err
}

// pingPeer returns the session of the next datagram from the peer. This detects a restart of the peer
// before the dial, and spends no socket on an unreachable peer.
func (t *Transport) pingPeer(setup context.Context, stream *outboundStream) (*session, error) {
	select {
	case <-stream.confirmedSessions:
	default:
	}
	for setup.Err() == nil {
		t.mutex.Lock()
		if stream.lifetime.Err() == nil {
			t.enqueueFrame(stream.peer, frame{kind: framePing})
		}
		t.mutex.Unlock()
		t.flushReadyPeers()
		select {
		case s := <-stream.confirmedSessions:
			return s, nil
		case <-time.After(pingInterval):
		case <-setup.Done():
		}
	}
	return nil, setup.Err()
}

// writeStreamMessages returns when connection fails, is closed by the peer, or is idle. A message whose
// write fails stays in the queue.
func (t *Transport) writeStreamMessages(stream *outboundStream, connection *streamConnection) (writtenCount int) {
	closedSignal := make(chan struct{})
	t.goroutines.Go(func() {
		// The peer sends nothing, so any result of the read means that the connection has ended.
		_, _ = connection.tls.Read(make([]byte, 1))
		connection.abort()
		close(closedSignal)
	})
	for {
		var payload []byte
		t.mutex.Lock()
		if len(stream.queue) > 0 {
			payload = stream.queue[0]
		}
		isRetained := t.streams.outboundCount <= maxRetainedStreamCount
		t.mutex.Unlock()
		if payload == nil {
			if isRetained && stream.waitForMessage(closedSignal) {
				continue
			}
			return writtenCount
		}
		if connection.writeMessage(payload) != nil {
			return writtenCount
		}
		writtenCount++
		t.counters.bytesOut.Add(uint64(len(payload)))
		t.mutex.Lock()
		t.removeStreamMessages(stream, 1)
		t.mutex.Unlock()
	}
}

func (o *outboundStream) waitForMessage(closedSignal <-chan struct{}) (isSignaled bool) {
	select {
	case <-o.messageSignal:
		return true
	case <-closedSignal:
	case <-time.After(streamIdleTimeout):
	}
	return false
}
