package failover

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type testConnection struct {
	net.Conn
	address string
}

func (testConnection) Close() error { return nil }

// newTestDialer returns a dialer for a name with three addresses. Packets to blockedAddress are dropped.
func newTestDialer(lookupDuration time.Duration, blockedAddress string) (_ *Dialer, lookupCount *atomic.Int32) {
	lookupCount = new(atomic.Int32)
	return Network{
		Resolver: &Resolver{Lookup: func(context.Context, string) ([]netip.Addr, error) {
			lookupCount.Add(1)
			time.Sleep(lookupDuration)
			return []netip.Addr{netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2"), netip.MustParseAddr("127.0.1.3")}, nil
		}},
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == blockedAddress {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return testConnection{address: address}, nil
		},
	}.NewDialer(&url.URL{Scheme: "http", Host: "kv.test"}), lookupCount
}

func requireDial(t *testing.T, dialer *Dialer, expectedAddress string, expectedDuration time.Duration) {
	t.Helper()
	startedAt := time.Now()
	connection, err := dialer.Dial(t.Context())
	if err != nil || connection.(testConnection).address != expectedAddress || time.Since(startedAt) != expectedDuration {
		t.Fatalf("got %v and error %v after %v, expected %s after %v", connection, err, time.Since(startedAt), expectedAddress, expectedDuration)
	}
}

func TestDialerPassesABlockedAddressAndKeepsToTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, _ := newTestDialer(0, "127.0.1.1:80")
		requireDial(t, dialer, "127.0.1.2:80", addressInterval)
		requireDial(t, dialer, "127.0.1.2:80", 0)
		dialer.AvoidAddress("127.0.1.2:80")
		requireDial(t, dialer, "127.0.1.3:80", 0)
	})
}

func TestSlowLookupDelaysOnlyTheFirstConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		dialer, lookupCount := newTestDialer(lookupDuration, "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := dialer.Dial(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, expected a timeout", err)
		}
		requireDial(t, dialer, "127.0.1.1:80", lookupDuration-time.Second)
		time.Sleep(refreshAge)
		requireDial(t, dialer, "127.0.1.1:80", 0)
		time.Sleep(lookupDuration + maxResultAge)
		requireDial(t, dialer, "127.0.1.1:80", lookupDuration)
		if lookupCount.Load() != 3 {
			t.Errorf("got %d lookups, expected the first, a refresh and one after the expiry", lookupCount.Load())
		}
	})
}
