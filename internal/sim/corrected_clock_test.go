package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// runWithUncorrectedLeader sets all clocks 5 minutes ahead, and then corrects all but the leader's.
func runWithUncorrectedLeader(t *testing.T, test func(f *fixture, via wire.NodeID)) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 3, 3
	f := startFixture(t, config)
	for _, node := range f.ListNodes() {
		f.GetMachine(node).ClockOffset = 5 * time.Minute
	}
	f.RunFor(12 * time.Second)
	followers := f.getFollowers()
	for _, node := range followers {
		f.GetMachine(node).ClockOffset = 0
	}
	f.RunFor(8 * time.Second)
	test(f, followers[0])
}

func TestUncorrectedLeaderSavesACurrentWriteID(t *testing.T) {
	runWithUncorrectedLeader(t, func(f *fixture, via wire.NodeID) {
		result, err := f.Attempt(via, f.NewPut(0, inlineSize))
		f.require(result.Outcome == api.OutcomeSaved, "the write returned %+v and %v", result, err)
	})
}

func TestUncorrectedLeaderSavesAWriteWithoutAnID(t *testing.T) {
	runWithUncorrectedLeader(t, func(f *fixture, via wire.NodeID) {
		result, err := f.sendWithoutID(via)
		f.require(result.Outcome == api.OutcomeSaved, "the write returned %+v and %v", result, err)
	})
}

func TestLateProposalKeepsItsResultFor15Minutes(t *testing.T) {
	f := startFixture(t, newConfig())
	via := f.getNonMembers()[0]
	proposals, write := f.holdProposals(via), f.NewPut(0, inlineSize)
	_, err := f.Attempt(via, write)
	f.require(err != nil, "a write without a proposal was saved")
	f.RunFor(17 * time.Minute)
	f.require(f.propose(f.waitForCommand(proposals)) == wire.StatusApplied, "the late proposal was rejected")
	f.RunFor(15 * time.Minute)
	f.rotate(1)
	f.RunFor(time.Minute)
	f.requireResolution(f.getLeader(), write, api.OutcomeSaved)
}
