package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func newThreeNodeConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 3, 3
	return config
}

func TestTombstoneIsFlushedForAFullFollower(t *testing.T) {
	for _, level := range []env.SpaceLevel{env.SpaceLow, env.SpaceVeryLow} {
		f := startFixture(t, newConfig())
		writes := f.putKeys(20, objectSize)
		f.flush()
		f.setSpaceLevel(level, excludeNodes(f.ListNodes(), f.getLeader()))
		f.save(f.NewDelete(0))
		f.SetLayoutFrozen(false)
		f.requireObjectCount(len(writes))
	}
}

func TestFullDisksRefuseSmallValuesButNotDeletes(t *testing.T) {
	for _, freeRole := range []string{"none", "coordinator", "leader"} {
		f := startFixture(t, newThreeNodeConfig())
		via := f.getFollowers()[0]
		f.setSpaceLevel(env.SpaceLow, f.ListNodes())
		f.setSpaceLevel(env.SpaceSufficient, map[string][]wire.NodeID{"coordinator": {via}, "leader": {f.getLeader()}}[freeRole])
		_, err := f.Attempt(via, f.NewPut(0, inlineSize))
		f.require(errors.Is(err, api.ErrDiskFull), "with free space on %s, the write returned %v", freeRole, err)
		f.saveVia(via, f.NewDelete(0))
	}
}

func TestSmallValuesAreRefusedWhileNoPageCanBeFlushed(t *testing.T) {
	config := newThreeNodeConfig()
	config.Tuning.RecentBudget = 20 * inlineSize
	f := startFixture(t, config)
	f.setSpaceLevel(env.SpaceLow, f.getFollowers())
	for key := range history.KeyIndex(300) {
		_, _ = f.Attempt(f.getLeader(), f.NewPut(key, inlineSize))
		f.RunFor(100 * time.Millisecond)
	}
	f.require(f.getStatus().RecentCount < 30, "recent has %d records", f.getStatus().RecentCount)
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	f.save(f.NewPut(0, inlineSize))
}

func TestOneFullNodeStopsNeitherSmallWritesNorRotation(t *testing.T) {
	f := startFixture(t, newThreeNodeConfig())
	f.setSpaceLevel(env.SpaceLow, []wire.NodeID{f.getLeader()})
	writes := []*sim.Write{f.save(f.NewPut(0, inlineSize)), f.saveVia(f.getFollowers()[0], f.NewPut(1, inlineSize))}
	f.flush()
	f.rotate(3)
	f.requireValues(writes)
}

func TestThreeNodesRotateWhileOneIsDown(t *testing.T) {
	f := startFixture(t, newThreeNodeConfig())
	f.SetLayoutFrozen(false)
	f.Crash(f.getFollowers()[0])
	epoch := f.getEpoch()
	f.require(f.RunUntil(func() bool { return f.getEpoch() > epoch }, time.Minute), "the shard did not rotate in 30 epochs")
}

func TestThreeNodesRotateWhileOneHasNoSpace(t *testing.T) {
	f := startFixture(t, newThreeNodeConfig())
	f.setSpaceLevel(env.SpaceVeryLow, f.getFollowers()[:1])
	err := f.checkRotation()
	f.require(err == nil, "%v", err)
}

func TestRepeatedWriteKeepsOneValue(t *testing.T) {
	f := startFixture(t, newConfig())
	write := f.save(f.save(f.NewPut(0, objectSize)))
	f.requireObjectCount(1)
	f.flush()
	f.save(write)
	f.requireObjectCount(2)
	f.requireValue(f.getLeader(), 0, write)
}

func TestDuplicateProposalKeepsItsStoredValue(t *testing.T) {
	f := startFixture(t, newConfig())
	proposals := recordMessages(f, func(_ message, request *wire.ProposeRequest) bool { return request.Command.GetKind() == wire.KindWrite })
	write := f.saveVia(f.getNonMembers()[0], f.NewPut(0, objectSize))
	for pageCount := range 2 {
		f.propose(f.waitForCommand(proposals))
		f.requireObjectCount(1 + pageCount)
		f.requireValue(f.getLeader(), 0, write)
		f.flush()
	}
}

func TestValueOfAnUnansweredProposalStaysUntilItsWriteIsSettled(t *testing.T) {
	f := startFixture(t, newConfig())
	via := f.getNonMembers()[0]
	proposals, late, cancelled := f.holdProposals(via), f.NewPut(0, objectSize), f.NewPut(1, objectSize)
	for _, write := range []*sim.Write{late, cancelled} {
		_, err := f.Attempt(via, write)
		f.require(err != nil, "a write without a proposal was saved")
	}
	f.requireObjectCount(2)
	f.require(f.propose(f.waitForCommand(proposals)) == wire.StatusApplied, "the late proposal was rejected")
	f.requireResolution(f.getLeader(), late, api.OutcomeSaved)
	f.requireResolution(f.getLeader(), cancelled, api.OutcomeFailed)
	f.requireObjectCount(1)
	f.requireValue(via, 0, late)
}

func TestClosedShardStoresOneRefusedValueUntilItsIDExpires(t *testing.T) {
	f := startFixture(t, newConfig())
	f.propose(wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 1}})
	for key := range history.KeyIndex(20) {
		_, err := f.Attempt(f.getLeader(), f.NewPut(key, objectSize))
		f.require(errors.Is(err, api.ErrRestoring), "the write returned %v", err)
	}
	f.requireObjectCount(1)
	f.rotate(1)
	for range 8 {
		f.RunFor(3 * time.Minute)
		f.rotate(1)
	}
	f.requireObjectCount(0)
}

func TestRestoreDeletesKeysOnFullDisks(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, script := f.putKeys(2, objectSize), resetScript{fixture: f, via: f.getLeader()}
	script.raiseFloors(&wire.RestoreStart{RestoringGeneration: 1, Version: f.Genesis.GetGenerationStart(1)})
	f.setSpaceLevel(env.SpaceLow, f.ListNodes())
	request := api.ImportRequest{
		ID: script.newWrite("").ID, Entries: []api.ImportEntry{{Key: writes[0].Request.Key}}, IsDelete: true, RestoreGeneration: 1, TokenHash: f.Genesis.Tokens[0].Hash,
	}
	_, err := callNode(f, script.via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
	f.require(err == nil, "Import: %v", err)
	f.require(f.getStatus().PagedKeyCount == 1, "the pages have %d keys, expected 1", f.getStatus().PagedKeyCount)
}
