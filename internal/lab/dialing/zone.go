package dialing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// synInterval is the time after which Linux repeats each of the first SYNs.
const synInterval = time.Second

// Zone is shared by the dialers of one zone. It keeps an isolation from using up the file descriptors of this
// process, which would fail the dials of every zone. See journal/zones-in-the-harness.md. It is safe for concurrent use.
type Zone struct {
	isolation   atomic.Pointer[Isolation]
	socketCount atomic.Int64
}

// Isolation describes a Zone while it, or another zone, is cut off.
type Isolation struct {
	// UnreachablePrefixes are the destinations for which the firewall drops this zone's packets.
	UnreachablePrefixes []netip.Prefix
	// Before LimitedUntil, dials beyond MaxSocketCount fail. The requests of an isolated zone wait for their timeouts, and
	// are all repeated at its return.
	MaxSocketCount int64
	LimitedUntil   history.Time
}

// GetIsolatedSocketLimit returns an Isolation.MaxSocketCount that leaves a pool its budget, and a quarter more for other clients.
func GetIsolatedSocketLimit(zoneCount int) int64 { return int64(connectionBudget / zoneCount * 5 / 4) }

// SetIsolation replaces the previous isolation.
func (z *Zone) SetIsolation(isolation Isolation) { z.isolation.Store(&isolation) }

func (z *Zone) getIsolation() Isolation {
	if z == nil || z.isolation.Load() == nil {
		return Isolation{}
	}
	return *z.isolation.Load()
}

// waitUntilReachable takes as long as a dial whose SYNs the firewall drops, but needs no socket. z may be nil.
func (z *Zone) waitUntilReachable(ctx context.Context, address string) error {
	isUnreachable := func(prefix netip.Prefix) bool {
		destination, err := netip.ParseAddrPort(address)
		return err == nil && prefix.Contains(destination.Addr())
	}
	for slices.ContainsFunc(z.getIsolation().UnreachablePrefixes, isUnreachable) {
		if !timing.SleepUntil(ctx, time.Now().Add(synInterval)) {
			return &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	return nil
}

func (d *Dialer) dialWithinZoneLimit(ctx context.Context, network, address string) (net.Conn, error) {
	zone := d.Zone
	if zone == nil {
		return d.dialWithinFileLimit(ctx, network, address)
	}
	if err := zone.waitUntilReachable(ctx, address); err != nil {
		return nil, err
	}
	releaseSocket := sync.OnceFunc(func() { zone.socketCount.Add(-1) })
	if isolation := zone.getIsolation(); zone.socketCount.Add(1) > isolation.MaxSocketCount && timing.GetHistoryTime() < isolation.LimitedUntil {
		releaseSocket()
		return nil, errTooManyConnections
	}
	connection, err := d.dialWithinFileLimit(ctx, network, address)
	if err != nil {
		releaseSocket()
		return nil, err
	}
	return &countedConnection{connection, releaseSocket}, nil
}

type countedConnection struct {
	net.Conn
	releaseSocket func()
}

func (c *countedConnection) Close() error {
	defer c.releaseSocket()
	return c.Conn.Close()
}
