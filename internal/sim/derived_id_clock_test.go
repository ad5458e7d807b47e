package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// sendWithoutID sends a delete through via, with an ID that is derived from the wall clock of that node.
func (f *fixture) sendWithoutID(via wire.NodeID) (api.WriteRequest, api.WriteResult, error) {
	request := api.WriteRequest{Key: "key", IsDelete: true, IsIDDerived: true, TokenHash: f.Genesis.Tokens[0].Hash}
	wallTime := wire.NewTimestamp(f.GetWallTime().Add(f.GetMachine(via).ClockOffset))
	request.ID = wire.DeriveWriteID(wire.WriteID{15: byte(via)}.WithTimestamp(wallTime), request.Key, request.ComputeFingerprint())
	pending := new(future[api.WriteResult])
	sim.StartCall(f.Cluster, via, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) }, pending.complete)
	result, err := pending.wait(f)
	return request, result, err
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
	for _, via := range []wire.NodeID{0, 1} {
		request, result, err := f.sendWithoutID(via)
		f.require(result.Outcome == api.OutcomeNotAttempted && errors.Is(err, api.ErrNoClusterTime), "node %d returned %+v and %v", via, result, err)
		pending := new(future[api.WriteResult])
		sim.StartCall(f.Cluster, via, func(operations api.Operations, done func(api.WriteResult, error)) {
			operations.Resolve(api.ResolveRequest{Key: request.Key, ID: request.ID, TokenHash: request.TokenHash}, done)
		}, pending.complete)
		result, err = pending.wait(f)
		f.require(result.Outcome == api.OutcomeUnknown, "node %d resolved that ID as %+v and %v", via, result, err)
	}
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
		_, result, err := f.sendWithoutID(via)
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
	_, result, err := f.sendWithoutID(members[0])
	f.require(errors.Is(err, api.ErrNoClusterTime), "a node with a wrong clock returned %+v and %v", result, err)
}
