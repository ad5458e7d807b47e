package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sendWithoutID sends a delete through via.
func (f *fixture) sendWithoutID(via wire.NodeID) (api.WriteResult, error) {
	return resetScript{fixture: f, via: via}.write(api.WriteRequest{Key: "key", IsDelete: true, TokenHash: f.Genesis.Tokens[0].Hash})
}

// A copy of the request at another node would get an ID from another hour, and miss the first result.
func TestUnverifiedClockDecidesNoWriteWithoutAnID(t *testing.T) {
	config := newConfig()
	config.NodeCount = 5
	f := startFixture(t, config)
	f.Crash(0, 4)
	f.StepClock(0, time.Hour)
	f.StepClock(1, time.Hour)
	f.Restart(0)
	f.RunFor(10 * time.Second)
	f.saveVia(0, f.NewPut(0, inlineSize))
	result, err := f.sendWithoutID(0)
	f.require(result.Outcome == api.OutcomeNotAttempted && errors.Is(err, api.ErrNoClusterTime), "node 0 returned %+v and %v", result, err)

	// Node 1 measured the time before its clock stepped, so a correct node must find its result.
	result, err = f.sendWithoutID(1)
	f.require(err == nil, "node 1 returned %+v and %v", result, err)
	script := resetScript{fixture: f, via: 2}
	script.saveValue("key", []byte("later"))
	for _, via := range []wire.NodeID{1, 2} {
		result, err = f.sendWithoutID(via)
		f.require(errors.Is(err, api.ErrWriteIDRequired), "a copy at node %d returned %+v and %v", via, result, err)
	}
	script.requireValue("key", []byte("later"))
}

// Two clocks that differ by over a second determine no cluster time.
func TestSmallClockErrorsFailNoWriteWithoutAnID(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 2, 2, 2
	f := startFixture(t, config)
	f.Crash(0, 1)
	f.StepClock(0, 100*time.Second)
	f.Restart(0, 1)
	f.RunFor(5 * time.Second)
	for _, via := range f.ListNodes() {
		result, err := f.sendWithoutID(via)
		f.require(err == nil, "node %d returned %+v and %v", via, result, err)
	}
}

// The wrong clocks are a minority of the roster, and a majority of the system shard's members.
func TestSystemShardDecidesNoTimeWhileMostNodesAnswer(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 9, 7, time.Hour
	f := newFixture(t, config)
	f.RunFor(20 * time.Second)
	members := f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
	others := slices.DeleteFunc(f.ListNodes(), func(node wire.NodeID) bool { return slices.Contains(members, node) })
	f.Crash(others[0], others[1], members[0])
	for _, member := range members[:4] {
		f.StepClock(member, time.Hour)
	}
	f.Restart(members[0])
	f.RunFor(5 * time.Second)
	result, err := f.sendWithoutID(members[0])
	f.require(errors.Is(err, api.ErrNoClusterTime), "a node with a wrong clock returned %+v and %v", result, err)
}
