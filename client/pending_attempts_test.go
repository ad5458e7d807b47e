package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// One endpoint is a load balancer in front of 10 nodes, of which one is blocked.
func TestLosingAttemptsLeaveConnectionsForOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour {
			if request.index%10 == 0 {
				return dropRequest
			}
			return sendValue
		})
		const readCount = 10_000
		if count := len(network.runReads(readCount, millisecond/2)); count != readCount {
			t.Errorf("%d of %d reads were answered within 2 s", count, readCount)
		}
	})
}

func TestReplacedAttemptsLeaveConnectionsForTheirHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour {
			if request.index%10 == 0 && request.index < 10*maxConnections {
				return dropRequest
			}
			return respondAfter(millisecond, sendValue)
		})
		const readCount = 3000
		if count := len(network.runReads(readCount, 0)); count != readCount {
			t.Errorf("%d of %d reads were answered within 2 s", count, readCount)
		}
	})
}

// expiringConnection discards all writes once isExpired is set, as a NAT does that has lost its mapping.
type expiringConnection struct {
	net.Conn
	isExpired *atomic.Bool
}

func (connection expiringConnection) Write(data []byte) (int, error) {
	if connection.isExpired.Load() {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func TestReadsResumeAfterIdleConnectionsAreDroppedSilently(t *testing.T) {
	for _, interval := range []time.Duration{250 * millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 3, func(receivedRequest) behaviour { return respondAfter(10*millisecond, sendValue) })
			var isExpired atomic.Bool
			network.client.config.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
				connection, err := network.dial(ctx, protocol, address)
				if err != nil || isExpired.Load() {
					return connection, err
				}
				return expiringConnection{connection, &isExpired}, nil
			}
			for range 5 {
				network.runReads(600, 0)
			}
			isExpired.Store(true)
			network.runReads(1, 0)
			if count := len(network.runReads(10, interval)); count != 10 {
				t.Errorf("interval %v: %d of 10 reads were answered, from 2 s after the loss on", interval, count)
			}
		})
	}
}
