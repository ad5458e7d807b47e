package dialing

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

func TestZoneAtItsSocketLimitFailsFurtherDials(t *testing.T) {
	address, dialer := newPoolFixture(t, 1).server.Listener.Addr().String(), &Dialer{Zone: new(Zone)}
	requireDial := func(address string, expectsSuccess bool) net.Conn {
		t.Helper()
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		if (err == nil) != expectsSuccess {
			t.Fatalf("the dial of %s returned %v, expectsSuccess=%t", address, err, expectsSuccess)
		}
		if err == nil {
			t.Cleanup(func() { _ = connection.Close() })
		}
		return connection
	}
	requireDial("no port", false)
	connection := requireDial(address, true)
	dialer.Zone.SetIsolation(Isolation{MaxSocketCount: 1, LimitedUntil: math.MaxInt64})
	requireDial(address, false)
	_, _ = connection.Close(), connection.Close()
	requireDial(address, true)
	requireDial(address, false)
	dialer.Zone.SetIsolation(Isolation{MaxSocketCount: 1, LimitedUntil: timing.GetHistoryTime()})
	requireDial(address, true)
	if count := dialer.FileLimitCount.Load(); count != 2 {
		t.Errorf("FileLimitCount is %d, expected 2", count)
	}
}

func TestDialOfAnUnreachableNodeWaitsForTheNextSYN(t *testing.T) {
	address, zone := newPoolFixture(t, 1).server.Listener.Addr().String(), new(Zone)
	pool := NewPool(&Dialer{Zone: zone}, 1, 1)
	zone.SetIsolation(Isolation{UnreachablePrefixes: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := pool.dialer.DialContext(ctx, "tcp", address); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the dial returned %v, expected a timeout", err)
	}
	startedAt := time.Now()
	time.AfterFunc(synInterval/2, func() {
		if pooledCount, socketCount := pool.openCount.Load(), zone.socketCount.Load(); pooledCount+socketCount > 0 {
			t.Errorf("a waiting dial counts as %d connections and %d sockets", pooledCount, socketCount)
		}
		zone.SetIsolation(Isolation{})
	})
	connection, err := pool.DialContext(t.Context(), "tcp", address)
	if err != nil || time.Since(startedAt) < synInterval {
		t.Fatalf("the dial returned %v after %v, expected a connection after %v", err, time.Since(startedAt), synInterval)
	}
	_ = connection.Close()
}
