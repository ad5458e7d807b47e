package node

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type countingNetwork struct {
	env.Network
	sentCount int
}

func (n *countingNetwork) Send(wire.NodeID, []byte) { n.sentCount++ }

func TestResumedNodeSendsNoMessage(t *testing.T) {
	for name, test := range map[string]struct {
		state         machineState
		suspendedTime time.Duration
		isResumed     bool
	}{
		"new generation":   {state: machineState{generation: 1}, isResumed: true},
		"jump ahead":       {state: machineState{wallClockOffset: time.Minute}, isResumed: true},
		"jump after sleep": {state: machineState{wallClockOffset: time.Hour}, suspendedTime: time.Minute, isResumed: true},
		"sleep":            {state: machineState{wallClockOffset: time.Hour}, suspendedTime: time.Hour},
		"small correction": {state: machineState{wallClockOffset: maxWallClockJump}},
		"jump back":        {state: machineState{wallClockOffset: -time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			var state machineState
			var suspendedTime time.Duration
			peers := new(countingNetwork)
			network := batchedNetwork{Network: peers}
			network.resumption = newResumptionDetector(func() machineState { return state }, func() time.Duration { return suspendedTime })
			state, suspendedTime = test.state, test.suspendedTime
			for range 2 {
				network.Send(1, nil)
				network.releaseMessages()
			}
			hasFailed := len(network.resumption.failures) > 0 && errors.Is(<-network.resumption.failures, ErrResumed)
			if hasFailed != test.isResumed || (peers.sentCount == 0) != test.isResumed {
				t.Errorf("hasFailed = %t and sentCount = %d, with isResumed = %t", hasFailed, peers.sentCount, test.isResumed)
			}
		})
	}
}
