package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// setSmallZone puts smallZone in zone b, and all other nodes in zone a.
func (f *fixture) setSmallZone(smallZone ...wire.NodeID) {
	nodes := slices.Clone(f.Genesis.Nodes)
	for index := range nodes {
		if nodes[index].Zone = "a"; slices.Contains(smallZone, nodes[index].ID) {
			nodes[index].Zone = "b"
		}
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: nodes})
	f.RunFor(10 * time.Second)
}

// Every member loses power at the acknowledgement, and only the one outside the large zone returns.
func TestSavedWriteSurvivesTheLossOfTheMembersInALargeZone(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	members, survivor := s.getMembers(), s.getFollowers()[0]
	s.setSmallZone(survivor)
	request := s.newWrite("key")
	request.Value = []byte("saved")
	_, err := s.write(request)
	s.require(err == nil, "write: %v", err)
	s.GetMachine(survivor).CrashKeepingWrites(0)
	s.Crash(excludeNodes(members, survivor)...)
	s.RunFor(time.Second)
	s.Restart(survivor)
	s.RunFor(2 * time.Second)
	s.restoreKeys(s.removeNodesAndReset(excludeNodes(members, survivor)))
	s.requireValue("key", request.Value)
}

func TestWriteInOneZoneResolvesOnlyOnceAnotherZoneHasIt(t *testing.T) {
	f := startFixture(t, newCopiesConfig(5))
	leader, outside := f.getLeader(), f.getFollowers()[0]
	f.setSmallZone(outside)
	f.Isolate(outside)
	write := f.NewPut(0, inlineSize)
	result, _ := f.Attempt(leader, write)
	f.require(result.Outcome == api.OutcomeUnknown, "the outcome of the write is %q", result.Outcome)
	read, err := f.startGet(leader, 0).wait(f)
	f.require(err == nil && read.Version != 0, "a read of the committed write returned version %d and error %v", read.Version, err)
	result, _ = f.Resolve(leader, write)
	f.require(result.Outcome == api.OutcomeUnknown, "the write resolves to %q", result.Outcome)
	f.Heal()
	f.RunFor(3 * time.Second)
	f.requireResolution(leader, write, api.OutcomeSaved)
}

func TestLargeZoneServesReadsAloneAndWritesAfterADrain(t *testing.T) {
	f := startFixture(t, newCopiesConfig(5))
	leader, outside := f.getLeader(), f.getFollowers()[:2]
	f.setSmallZone(outside...)
	saved, refused := f.save(f.NewPut(0, inlineSize)), f.NewDelete(0)
	f.Crash(outside...)
	f.RunFor(5 * time.Second)
	result, _ := f.Attempt(leader, refused)
	f.require(result.Outcome != api.OutcomeSaved, "a delete was saved in one zone")
	f.requireValue(leader, 0, saved)
	f.requireResolution(leader, refused, api.OutcomeFailed)
	f.drainWithFloor(outside...)
	f.RunFor(5 * time.Second)
	f.requireValue(leader, 0, f.saveVia(leader, f.NewPut(0, inlineSize)))
}

func TestEveryGroupHasAMemberOutsideALargeZone(t *testing.T) {
	config := newConfig()
	config.NodeCount = 60
	f := startFixture(t, config)
	f.setSmallZone(7)
	for range 6 {
		f.rotate(1)
		f.require(slices.Contains(f.getMembers(), 7), "the members %v are all in zone a", f.getMembers())
	}
}

func TestGroupRotatesWithoutTheSmallZoneAndReturnsToIt(t *testing.T) {
	f := startFixture(t, newConfig())
	outside := f.getFollowers()[0]
	f.setSmallZone(outside)
	write := f.save(f.NewPut(0, inlineSize))
	version := f.getStatus().Version
	f.Isolate(outside)
	f.rotate(3)
	f.requireValue(f.getLeader(), 0, write)
	settings := f.Config.Settings
	settings.EpochDuration = time.Hour
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.RunFor(5 * time.Second)
	epoch := f.getEpoch()
	f.SetLayoutFrozen(false)
	f.RunFor(30 * time.Second)
	f.require(f.getEpoch() == epoch, "the shard rotated %d times, although zone b was unreachable", f.getEpoch()-epoch)

	f.freezeLayout()
	f.Heal()
	f.RunFor(20 * time.Second)
	source := f.sendRequest(outside, &wire.SurvivorRequest{Group: f.getDescriptor().Group}).(*wire.SurvivorReply).Source
	f.require(source.Version >= version, "zone b has version %d, expected %d", source.Version, version)
	f.SetLayoutFrozen(false)
	f.RunFor(5 * time.Second)
	result, err := f.Attempt(f.getLeader(), f.NewPut(0, inlineSize))
	f.require(result.Outcome == api.OutcomeSaved, "a write after the return of zone b has error %v", err)
}

// A group of 6 needs every node, but the successor is no smaller than the current group of 5.
func TestGroupReachesAJoinedZoneWhileAMemberIsDown(t *testing.T) {
	config := newCopiesConfig(6)
	config.Tuning.GroupSize = 0
	f := startFixture(t, config)
	f.setDraining(true, 5)
	f.rotate(2)
	f.Crash(f.getFollowers()[0])
	f.setSmallZone(5)
	f.SetLayoutFrozen(false)
	f.RunFor(15 * time.Second)
	f.freezeLayout()
	result, err := f.Attempt(f.getLeader(), f.NewPut(0, inlineSize))
	f.require(result.Outcome == api.OutcomeSaved, "a write has error %v, with the members %v", err, f.getMembers())
}
