package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The kernel of a stopped node accepts connections. The fake network has no TLS, so each response takes its round trip too.
func TestColdReadOnASlowLinkHedgesAroundAStoppedNode(t *testing.T) {
	const roundTrip = 400 * millisecond
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			if requestCount.Add(1) == 1 {
				return respondAfter(time.Minute, sendValue)
			}
			return respondAfter(2*roundTrip, sendValue)
		})
		network.getDialDelay = func(int) time.Duration { return roundTrip }
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] > 4*roundTrip {
			t.Errorf("the latencies were %v, expected one of at most %v", latencies, 4*roundTrip)
		}
	})
}
