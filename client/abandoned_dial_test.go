package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoDialRepeatsItsSYNAfterTheEndOfItsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return sendValue })
		config := network.client.config
		var pendingCount atomic.Int32
		config.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			pendingCount.Add(1)
			defer pendingCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		network.client.Close()
		var err error
		if network.client, err = New(config); err != nil {
			t.Fatal(err)
		}
		// The last round dials 400 ms before the timeout, and TCP repeats a SYN after 1 s.
		network.runReads(1, 0)
		time.Sleep(599 * millisecond)
		if count := pendingCount.Load(); count != 0 {
			t.Errorf("%d dials are pending 599 ms after the timeout, expected none", count)
		}
	})
}
