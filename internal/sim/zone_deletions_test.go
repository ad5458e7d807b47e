package sim_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// Each operation supersedes the objects of "key" without changing its acknowledged value.
var supersedingOperations = map[string]struct {
	isFlushed bool
	run       func(resetScript)
}{
	"flush":      {true, func(s resetScript) { s.startRewrite(s.getLeader(), 0) }},
	"relocation": {true, func(s resetScript) { s.startRewrite(s.getLeader(), s.newWrite("").ID.GetTimestamp()) }},
	"relocation without a result": {true, func(s resetScript) {
		worker := s.getNonMembers()[0]
		results := dropMessages(s.fixture, func(sent message, _ *wire.Result) bool { return sent.to == worker })
		s.startRewrite(worker, s.newWrite("").ID.GetTimestamp())
		s.RunFor(5 * time.Second)
		s.removeRules(results)
	}},
	"unacknowledged write": {false, func(s resetScript) {
		s.via = s.getLeader()
		_, err := s.write(s.newWrite("key"))
		s.require(err != nil, "a write was saved in one zone")
	}},
}

// The only member outside the large zone is isolated, while the other nodes of its zone store and delete copies.
func TestObjectsAreDeletedOnlyAfterAZoneConfirmation(t *testing.T) {
	t.Parallel()
	for name, operation := range supersedingOperations {
		for outcome, isZoneLost := range map[string]bool{"zone lost": true, "member returns": false} {
			t.Run(name+"/"+outcome, func(t *testing.T) {
				s, others := startDisjointGroups(t, 1)
				members, survivor, value := s.getMembers(), s.getFollowers()[0], bytes.Repeat([]byte("v"), objectSize)
				s.setSmallZone(survivor, others[0], others[1], others[2])
				s.saveValue("key", value)
				if operation.isFlushed {
					s.waitForReply(s.startRewrite(s.getLeader(), 0))
					s.saveValue("other", []byte("v"))
				}
				initialCopies := s.listCopies()
				s.Isolate(survivor)
				operation.run(s)
				s.RunFor(40 * time.Second)
				if !isZoneLost {
					s.Heal()
					s.RunFor(time.Minute)
					remainingCopies := s.listCopies()
					for object := range initialCopies {
						if len(remainingCopies[object]) == 0 {
							return
						}
					}
					t.Fatal("no superseded object was deleted")
				}
				s.Crash(excludeNodes(members, survivor)...)
				s.Heal()
				s.RunFor(5 * time.Second)
				generation := s.removeNodesAndReset(excludeNodes(members, survivor))
				// The reset group must confirm no deletion of the lost one.
				s.RunFor(time.Minute)
				salvage := s.restoreKeys(generation)
				s.require(len(salvage.LostRanges) == 0, "the restore lost the ranges %+v", salvage.LostRanges)
				s.requireValue("key", value)
			})
		}
	}
}

// The worker of a relocation restarts while its deletions wait for the isolated member outside the large zone.
func TestNearlyFullNodeKeepsUnconfirmedDeletionsAcrossARestart(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"member returns", "restart before a reset", "restart after a reset", "restart during a reset"} {
		t.Run(outcome, func(t *testing.T) {
			s, others := startDisjointGroups(t, 1)
			survivor, worker, value := s.getFollowers()[0], others[3], bytes.Repeat([]byte("v"), objectSize)
			lostMembers := excludeNodes(s.getMembers(), survivor)
			s.setSmallZone(survivor, others[0], others[1], others[2])
			s.saveValue("key", value)
			s.flush()
			initialCopies := s.listCopies()
			s.GetMachine(worker).Disk.IsNearlyFull = true
			s.Isolate(survivor)
			s.requireRewriteResult(s.startRewrite(worker, s.newWrite("").ID.GetTimestamp()), true)
			s.RunFor(time.Second)
			s.Crash(worker)
			if outcome == "member returns" || outcome == "restart before a reset" {
				s.Restart(worker)
			}
			s.RunFor(40 * time.Second)
			if outcome == "member returns" {
				s.Heal()
				s.RunFor(90 * time.Second)
				remainingCopies := s.listCopies()
				for object := range initialCopies {
					s.require(len(remainingCopies[object]) == 0, "nodes %v keep the superseded object %x", remainingCopies[object], object)
				}
			} else {
				s.Crash(lostMembers...)
				s.Heal()
				s.RunFor(5 * time.Second)
				generation := s.removeNodesAndReset(lostMembers, worker)
				if outcome == "restart during a reset" {
					// The worker stores the new descriptor, and gets no result that would discard its queue.
					results := dropMessages(s.fixture, func(sent message, _ *wire.Result) bool { return sent.to == worker })
					s.Restart(worker)
					s.RunFor(2 * time.Second)
					s.GetMachine(worker).CrashKeepingWrites(math.MaxInt)
					s.removeRules(results)
				}
				if outcome != "restart before a reset" {
					s.Restart(worker)
				}
				s.RunFor(90 * time.Second)
				salvage := s.restoreKeys(generation)
				s.require(len(salvage.LostRanges) == 0, "the restore lost the ranges %+v", salvage.LostRanges)
				s.requireValue("key", value)
			}
			storedKeys := s.SaveDiskImage(worker).ListKeys("y")
			s.require(len(storedKeys) == 0, "the worker still stores %d deletions", len(storedKeys))
		})
	}
}

func TestFullClusterCollectsAValueAfterACrashAtItsDelete(t *testing.T) {
	for _, hasCriticalZone := range []bool{false, true} {
		if err := checkCollectionAfterCrash(t, hasCriticalZone, 0, time.Second); err != nil {
			t.Errorf("with hasCriticalZone %t and a crash 1 s after the commit, %v", hasCriticalZone, err)
		}
		if err := checkCollectionAfterCrash(t, hasCriticalZone, 0, 0); err != nil {
			t.Errorf("with hasCriticalZone %t and a value that is in the feed, %v", hasCriticalZone, err)
		}
	}
	knownbug.ExpectFailure(t, "bug-restart-loses-zone-deletions", checkCollectionAfterCrash(t, true, time.Minute, 0))
}

// checkCollectionAfterCrash restarts the leader crashDelay after it has saved the delete of one of two values. The sync that
// follows the commit takes 100 ms. The disks are full for fullDuration before the delete, which expires the feed.
func checkCollectionAfterCrash(t *testing.T, hasCriticalZone bool, fullDuration, crashDelay time.Duration) error {
	f := startFixture(t, newCopiesConfig(3))
	leader := f.getLeader()
	if hasCriticalZone {
		f.setSmallZone(f.getFollowers()[0])
	}
	f.putKeys(2, objectSize)
	f.RunFor(time.Second)
	f.setSpaceLevel(env.SpaceLow, f.ListNodes())
	f.RunFor(fullDuration)
	write, disk := f.NewDelete(0), f.GetMachine(leader).Disk
	syncCount, isSaved := disk.SyncCount, false
	f.StartAttempt(leader, write, func(_ api.WriteResult, err error) { isSaved = err == nil })
	f.waitUntil("the sync of the log entry", func() bool { return disk.SyncCount > syncCount })
	disk.Conditions.SyncLatency = simenv.Latency{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond}
	f.waitUntil("the result of the delete", func() bool { return isSaved })
	f.RunFor(crashDelay)
	f.GetMachine(leader).CrashKeepingWrites(0)
	f.Restart(leader)
	f.SetLayoutFrozen(false)
	f.RunFor(2 * time.Minute)
	f.requireValue(leader, 0, write)
	if valueCount := f.countStoredValues(); valueCount != 1 {
		return fmt.Errorf("the full disks have %d values after 2 minutes, expected 1", valueCount)
	}
	return nil
}
