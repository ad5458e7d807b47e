package dialing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// synInterval is the time after which Linux repeats each of the first SYNs.
const synInterval = time.Second

// Zone is shared by the dialers of one zone. It keeps the dials that an isolation drops from using up the file descriptors of
// this process, which would fail the dials of every zone. See journal/zones-in-the-harness.md. It is safe for concurrent use.
type Zone struct {
	unreachablePrefixes atomic.Pointer[[]netip.Prefix]
}

// SetUnreachablePrefixes replaces the destinations for which the firewall drops this zone's packets.
func (z *Zone) SetUnreachablePrefixes(prefixes []netip.Prefix) {
	z.unreachablePrefixes.Store(&prefixes)
}

func (z *Zone) getUnreachablePrefixes() []netip.Prefix {
	if z == nil || z.unreachablePrefixes.Load() == nil {
		return nil
	}
	return *z.unreachablePrefixes.Load()
}

// waitUntilReachable takes as long as a dial whose SYNs the firewall drops, but needs no socket. z may be nil.
func (z *Zone) waitUntilReachable(ctx context.Context, address string) error {
	isUnreachable := func(prefix netip.Prefix) bool {
		destination, err := netip.ParseAddrPort(address)
		return err == nil && prefix.Contains(destination.Addr())
	}
	for slices.ContainsFunc(z.getUnreachablePrefixes(), isUnreachable) {
		if !timing.SleepUntil(ctx, time.Now().Add(synInterval)) {
			return &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	return nil
}
