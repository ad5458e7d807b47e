package rpc

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestStoppingPeerComesLastUntilItReturnsOrItsNoticeExpires(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		p := newFormatPeers(t, firstFormat, firstFormat)
		requireOrder := func(expected ...wire.NodeID) {
			t.Helper()
			if order := p.endpoints[0].OrderSharedCandidates([]wire.NodeID{1, 2}, 0); !slices.Equal(order, expected) {
				t.Errorf("got the order %v, expected %v, and isRestarted is %t", order, expected, isRestarted)
			}
		}
		p.runOn(1, func(e *Endpoint) { e.AnnounceStop([]wire.NodeID{0}, func() {}) })
		p.sendMessage(1) // This is from the process that is stopping.
		p.RunFor(MaxStopDuration)
		requireOrder(2, 1)
		if isRestarted {
			p.sendMessage(1)
		} else {
			p.RunFor(stopNoticeLifetime)
		}
		requireOrder(1, 2)
	}
}
