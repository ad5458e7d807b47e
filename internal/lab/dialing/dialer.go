// Package dialing opens the connections of the harness's clients: from many addresses, with a round-trip time, and
// optionally through a pool that many clients share.
package dialing

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// Dialer is safe for concurrent use.
type Dialer struct {
	// Each connection comes from a random one of SourceAddresses, or from the default address if there are none.
	SourceAddresses []netip.Addr
	// RoundTrip is added to TCP's handshake, and to every exchange after it.
	RoundTrip time.Duration
	// TLSConfig is nil if the nodes serve plain HTTP. Only DialNode uses it.
	TLSConfig *tls.Config
	// Zone is nil in a run without zones.
	Zone *Zone

	// AttemptCount counts the dials that got a socket, and the reuses of a pooled connection.
	AttemptCount atomic.Int64
	// FileLimitCount counts the dials that the descriptor limit of this process prevented.
	FileLimitCount atomic.Int64
	// fileLimitReachedAt is nil until that happens.
	fileLimitReachedAt atomic.Pointer[time.Time]
}

// DialContext opens a TCP connection.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if !timing.SleepUntil(ctx, time.Now().Add(d.RoundTrip)) {
		return nil, ctx.Err()
	}
	d.AttemptCount.Add(1)
	if err := d.Zone.waitUntilReachable(ctx, address); err != nil {
		return nil, err
	}
	connection, err := d.dialWithinFileLimit(ctx, network, address)
	if errors.Is(err, errTooManyConnections) {
		d.AttemptCount.Add(-1)
		d.FileLimitCount.Add(1)
	}
	if err != nil {
		return nil, err
	}
	if d.RoundTrip > 0 {
		connection = &delayedConnection{Conn: connection, delay: d.RoundTrip}
	}
	return connection, nil
}

func (d *Dialer) drawSourceAddress() net.Addr {
	if len(d.SourceAddresses) == 0 {
		return nil
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.SourceAddresses[rand.IntN(len(d.SourceAddresses))], 0))
}

// DialNode opens a connection that is ready for HTTP. The first write makes the TLS handshake, if there is one.
func (d *Dialer) DialNode(ctx context.Context, address string, deadline time.Time) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	connection, err := d.DialContext(ctx, "tcp", address)
	if err != nil || d.TLSConfig == nil {
		return connection, err
	}
	return tls.Client(connection, d.TLSConfig), nil
}
