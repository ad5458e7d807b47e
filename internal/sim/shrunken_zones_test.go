package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// startWithoutThirdZone returns three zones of 8 nodes, and a group of the first two. The third is isolated, and no rotation is scheduled.
func startWithoutThirdZone(t *testing.T) (f *fixture, zones [][]wire.NodeID) {
	const zoneSize = 8
	f = startSpanningFixture(t, 3*zoneSize)
	nodes := slices.Clone(f.Genesis.Nodes)
	for index := range nodes {
		nodes[index].Zone = strings.Repeat("z", 1+index/zoneSize)
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: nodes})
	f.RunFor(10 * time.Second)
	zones = slices.Collect(slices.Chunk(f.ListNodes(), zoneSize))
	f.separateNodes(zones[2])
	f.rotate(3)
	f.require(len(f.getMembers()) == 2*zoneSize, "the members are %v, expected all nodes of two zones", f.getMembers())
	settings := f.Config.Settings
	settings.EpochDuration = time.Hour
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.RunFor(5 * time.Second)
	f.SetLayoutFrozen(false)
	return f, zones
}

func TestGroupOfTwoZonesRotatesWhenTheThirdReturns(t *testing.T) {
	f, zones := startWithoutThirdZone(t)
	write, epoch := f.save(f.NewPut(0, inlineSize)), f.getEpoch()
	f.RunFor(30 * time.Second)
	f.require(f.getEpoch() == epoch, "the shard rotated without the third zone")
	f.setSpaceLevel(env.SpaceVeryLow, zones[2])
	f.Heal()
	f.RunFor(30 * time.Second)
	f.require(f.getEpoch() == epoch, "the shard rotated, although the third zone declines groups")
	f.setSpaceLevel(env.SpaceSufficient, zones[2])
	f.RunFor(5 * time.Second)
	f.Crash(zones[0]...)
	f.RunFor(5 * time.Second)
	f.requireValue(zones[1][0], 0, write)
	f.saveVia(zones[1][0], f.NewPut(0, inlineSize))
}

func TestYoungGroupRotatesWithinSecondsOfTheLossAndOfTheReturnOfAZone(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ZoneCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 48, 3, 17, time.Hour
	config.RoundTrips = sim.NewRoundTripMatrix(3, 30*time.Millisecond, 80*time.Millisecond, 150*time.Millisecond)
	runOnSeeds(t, config, 6, func(f *fixture) {
		f.SetLayoutFrozen(false)
		write := f.save(f.NewPut(0, inlineSize))
		requireRotation := func(event string, timeout time.Duration) {
			epoch, startedAt := f.getEpoch(), f.Now()
			f.require(f.RunUntil(func() bool { return f.getEpoch() > epoch }, timeout), "no rotation within %v of the %s", timeout, event)
			t.Logf("a successor leads %v after the %s", f.Now()-startedAt, event)
		}
		reconnect := f.CutOffZone(0)
		requireRotation("loss of a zone", 10*time.Second)
		reconnect()
		requireRotation("return", 5*time.Second)
		f.CutOffZone(1)
		requireRotation("loss of another zone", 9*time.Second)
		f.requireValue(0, 0, write)
	})
}

// The group tolerates two faults beside the zone. It cannot rotate, so only recoveries restore the votes.
func TestShardSurvivesRestartsInTurnWhileAZoneIsLost(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ZoneCount, config.Tuning.GroupSize = 48, 3, 15
	config.RoundTrips = sim.NewRoundTripMatrix(3, 30*time.Millisecond, 80*time.Millisecond, 150*time.Millisecond)
	runOnSeeds(t, config, 3, func(f *fixture) {
		f.SetLayoutFrozen(true)
		survivors := excludeNodes(f.getMembers(), f.ListZoneNodes(0)...)
		f.CutOffZone(0)
		f.Crash(survivors[0])
		f.RunFor(5 * time.Second)
		for _, member := range survivors[2:] {
			f.Crash(member)
			f.Restart(member)
			f.RunFor(3 * time.Second)
			f.requireValue(survivors[1], 0, f.saveVia(survivors[1], f.NewPut(0, inlineSize)))
		}
	})
}

// Only one node outside the lost zone is down at the end, but the 7 current members are too few to recover the two restarted ones.
func TestShardSurvivesRestartsJustAfterTheLossOfAZone(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ZoneCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 48, 3, 15, time.Hour
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	f.save(f.NewPut(0, inlineSize))
	survivors := excludeNodes(f.getMembers(), f.ListZoneNodes(0)...)
	f.CutOffZone(0)
	f.Crash(survivors[:2]...)
	f.Restart(survivors[:2]...)
	f.Crash(survivors[2])
	f.RunFor(20 * time.Second)
	_, err := f.Get(survivors[3], 0)
	knownbug.ExpectFailure(t, "bug-restarts-after-zone-loss", err)
}

func TestHalfOfAGroupInOneZoneAcknowledgesNoWrite(t *testing.T) {
	f, zones := startWithoutThirdZone(t)
	f.save(f.NewPut(0, inlineSize))
	leader := f.getLeader()
	f.separateNodes(zones[0])
	for _, via := range []wire.NodeID{leader, zones[0][0], zones[1][0]} {
		result, _ := f.Attempt(via, f.NewPut(0, inlineSize))
		f.require(result.Outcome != api.OutcomeSaved, "node %d acknowledged a write in one zone", via)
		f.requireUnavailable(via, 0)
	}
}

func TestShardSurvivesTheLossOfAZoneAsAnotherReturns(t *testing.T) {
	f, zones := startWithoutThirdZone(t)
	f.save(f.NewPut(0, inlineSize))
	f.Heal()
	f.Crash(zones[0]...)
	f.RunFor(15 * time.Second)
	_, err := f.Get(zones[1][0], 0)
	knownbug.ExpectFailure(t, "bug-half-of-group-in-one-zone", err)
}
