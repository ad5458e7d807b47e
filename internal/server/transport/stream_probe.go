package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxPeerProbeCount leaves room for one stream in each direction, beside the probes of both ends.
const maxPeerProbeCount = (maxPeerConnectionCount - 2) / 2

// streamProbe is a stream that closes after its handshakes. Transport.mutex guards callbacks.
type streamProbe struct{ callbacks []func() }

// ProbeStream implements env.Network, except that a transport goroutine calls onOpen. It needs a session with the peer.
// While maxPeerProbeCount probes of the peer run, the call shares the newest one.
func (t *Transport) ProbeStream(to wire.NodeID, onOpen func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[to]
	if p == nil || p.current == nil {
		return
	}
	if len(p.probes) < maxPeerProbeCount {
		probe, s := new(streamProbe), p.current
		p.probes = append(p.probes, probe)
		t.goroutines.Go(func() { t.runProbe(p, s, probe) })
	}
	newest := p.probes[len(p.probes)-1]
	newest.callbacks = append(newest.callbacks, onOpen)
}

// newPaddedClient adds 9 KiB of ALPN names, which the listener ignores, to the ClientHello. That exceeds a jumbo frame,
// so the handshake fails on a path that drops full-size segments. It fits the initial congestion window.
func newPaddedClient(socket net.Conn, configuration *tls.Config) *tls.Conn {
	// The ClientHello fills a segment of this size without padding, which would only load slow links.
	const standardSegmentSize = 1460
	if getMaxSegmentSize(socket) > standardSegmentSize {
		configuration.NextProtos = slices.Repeat([]string{strings.Repeat("0", 255)}, 36)
	}
	return tls.Client(socket, configuration)
}

func (t *Transport) runProbe(p *peer, s *session, probe *streamProbe) {
	setup, cancelSetup := context.WithTimeout(t.lifetime, streamSetupTimeout)
	defer cancelSetup()
	connection, err := t.dialStream(setup, p, s, newPaddedClient)
	t.mutex.Lock()
	p.probes = slices.DeleteFunc(p.probes, func(other *streamProbe) bool { return other == probe })
	t.mutex.Unlock()
	if err != nil {
		return
	}
	t.unregisterConnection(p, connection)
	for _, callback := range probe.callbacks {
		callback()
	}
}
