package node

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type countingNetwork struct {
	env.Network
	sentCount int
}

func (n *countingNetwork) Send(wire.NodeID, []byte) { n.sentCount++ }

func TestResumedNodeSendsNoMessage(t *testing.T) {
	for _, isResumed := range []bool{true, false} {
		generation := uint64(7)
		peers := new(countingNetwork)
		network := batchedNetwork{Network: peers, resumption: newResumptionDetector(func() uint64 { return generation })}
		if isResumed {
			generation++
		}
		for range 2 {
			network.Send(1, nil)
			network.releaseMessages()
		}
		hasFailed := len(network.resumption.failures) > 0 && errors.Is(<-network.resumption.failures, ErrResumed)
		if hasFailed != isResumed || (peers.sentCount == 0) != isResumed {
			t.Errorf("hasFailed = %t and sentCount = %d, with isResumed = %t", hasFailed, peers.sentCount, isResumed)
		}
	}
}
