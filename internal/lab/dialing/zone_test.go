package dialing

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"
)

func TestDialOfAnUnreachableNodeWaitsForTheNextSYN(t *testing.T) {
	address, zone := newPoolFixture(t, 1).server.Listener.Addr().String(), new(Zone)
	pool := NewPool(&Dialer{Zone: zone}, 1, 1)
	zone.SetUnreachablePrefixes([]netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := pool.dialer.DialContext(ctx, "tcp", address); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the dial returned %v, expected a timeout", err)
	}
	startedAt := time.Now()
	time.AfterFunc(synInterval/2, func() {
		if pooledCount := pool.openCount.Load(); pooledCount > 0 {
			t.Errorf("a waiting dial counts as %d connections", pooledCount)
		}
		zone.SetUnreachablePrefixes(nil)
	})
	connection, err := pool.DialContext(t.Context(), "tcp", address)
	if err != nil || time.Since(startedAt) < synInterval {
		t.Fatalf("the dial returned %v after %v, expected a connection after %v", err, time.Since(startedAt), synInterval)
	}
	_ = connection.Close()
}
