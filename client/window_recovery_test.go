package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
)

func TestQueuedWritesWithShortTimeoutAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 100
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
			return respondAfter(5*millisecond, sendOutcome(protocol.OutcomeSaved))
		})
		var savedCount atomic.Int64
		var writers sync.WaitGroup
		for range writeCount {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 500*millisecond)
				defer cancel()
				if _, err := network.client.Put(ctx, "key", nil); err == nil {
					savedCount.Add(1)
				}
			})
		}
		if writers.Wait(); savedCount.Load() != writeCount {
			t.Errorf("%d of %d writes were saved", savedCount.Load(), writeCount)
		}
	})
}

func TestNetworkErrorsDoNotLowerBaseLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDown atomic.Bool
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			if isDown.Load() {
				return dropConnection
			}
			return respondAfter(300*millisecond, sendValue)
		})
		network.runReads(1000, 5*millisecond)
		isDown.Store(true)
		network.runReads(200, 5*millisecond)
		isDown.Store(false)
		if answeredCount := len(network.runReads(4000, 5*millisecond)); answeredCount != 4000 {
			t.Errorf("%d of 4000 reads were answered in the 20 s after the outage", answeredCount)
		}
	})
}
