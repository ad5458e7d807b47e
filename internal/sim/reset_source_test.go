package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestResetDoesNotUndoACompletedRestore(t *testing.T) {
	for _, test := range []struct{ deletesExtraKeys, hasAppliedClose bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s, _ := startDisjointGroups(t, 1)
			extraValue := []byte("e")
			s.saveValue("key", []byte("forged"))
			s.saveValue("extra", extraValue)
			members, survivor := s.getMembers(), s.getFollowers()[0]
			var generation wire.Generation
			if test.hasAppliedClose {
				generation = s.closeShard()
				s.RunFor(2 * time.Second)
			}
			stopped := s.stopReplication(survivor)
			if !test.hasAppliedClose {
				generation = s.closeShard()
			}
			s.restoreKeys(generation, "key")
			if test.deletesExtraKeys {
				extraValue = nil
				s.saveValue("extra", nil)
			}
			s.recordRestore(generation, test.deletesExtraKeys)
			s.Crash(excludeNodes(members, survivor)...)
			s.RunFor(time.Second)
			s.removeRules(stopped)
			s.restoreKeys(s.removeNodesAndReset(excludeNodes(members, survivor)), "key")
			s.requireValue("key", backupValue)
			s.requireValue("extra", extraValue)
		})
	}
}

func (s resetScript) recordRestore(generation wire.Generation, deletesExtraKeys bool) {
	record := wire.Restore{MaxGeneration: generation, Generation: generation}
	record.AdvancePhase(wire.RestoreOpening, deletesExtraKeys)
	record.AdvancePhase(wire.RestoreEnded, deletesExtraKeys)
	s.updateCatalog(api.CatalogUpdate{Restore: &record})
}

// A run advances only while the catalog has its ID.
func TestResetStopsARestoreThatHasNotStoredEveryKey(t *testing.T) {
	for phase, isStopped := range map[wire.RestorePhase]bool{wire.RestoreClosing: true, wire.RestoreImporting: true, wire.RestoreOpening: false} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s, _ := startDisjointGroups(t, 1)
			generation, members := s.closeShard(), s.getMembers()
			run := wire.Restore{MaxGeneration: generation, Generation: generation, RunID: "overwrite-id", Job: "job", Phase: phase}
			s.updateCatalog(api.CatalogUpdate{Restore: &run})
			s.Crash(members[:3]...)
			s.removeNodesAndReset(members[:3])
			catalog, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
			record := catalog.Restore
			s.require(err == nil && (record.RunID != run.RunID) == isStopped, "the run ID is %q with error %v, and isStopped is %t", record.RunID, err, isStopped)
			isRepeatable := strings.HasPrefix(record.RunID, run.RunID) && record.Generation == generation && record.Job == run.Job && record.Phase == phase
			s.require(isRepeatable, "the record is %+v, expected the generation, job, phase and ID prefix of %+v", record, run)
		})
	}
}

func TestResetKeepsWritesAfterACompletedRestore(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	generation, members := s.closeShard(), s.getMembers()
	s.restoreKeys(generation, "key")
	s.recordRestore(generation, true)
	s.saveValue("key", []byte("later"))
	s.Crash(members[:3]...)
	s.restoreKeys(s.removeNodesAndReset(members[:3]), "key")
	s.requireValue("key", []byte("later"))
}

func TestResetRefusesAStateFromDuringTheBackup(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	version, lost := s.saveValue("key", []byte("kept")), s.getMembers()[:3]
	s.Crash(lost...)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
	resetShard := func(endVersion wire.Version, isDryRun bool) (wire.Generation, error) {
		request := api.ResetRequest{Shard: dataShard, TokenHash: s.Genesis.Tokens[0].Hash, BackupVersion: version, BackupEndVersion: endVersion, IsDryRun: isDryRun}
		return callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Generation, error)) {
			operations.ResetShard(request, done)
		})
	}
	_, err := resetShard(version+1, false)
	s.require(errors.Is(err, api.ErrBackupOrderUnknown), "ResetShard returned %v, expected ErrBackupOrderUnknown", err)
	generation, err := resetShard(version, true)
	s.require(err == nil && generation == 0, "the dry run returned generation %d and error %v", generation, err)
	generation, err = resetShard(version, false)
	s.require(err == nil, "ResetShard with an earlier backup: %v", err)
	s.restoreKeys(generation, "key")
	s.requireValue("key", []byte("kept"))
}

func TestRepeatedResetKeepsTheStateOfAnotherSurvivor(t *testing.T) {
	// The seed decides whether the lagging survivor is a member of the first reset group.
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, _ := startDisjointGroups(t, seed)
			s.saveValue("key", []byte("saved"))
			followers := s.getFollowers()
			lagging, source := followers[0], followers[1]
			lost, stopped := excludeNodes(s.getMembers(), lagging, source), s.stopReplication(lagging)
			s.saveValue("last", []byte("l"))
			s.Crash(lost...)
			transfers := dropMessages(s.fixture, func(message, *wire.StateReply) bool { return true })
			s.RunFor(time.Second)
			s.removeRules(stopped)
			s.removeNodesAndReset(lost)
			s.RunFor(30 * time.Second)
			s.Crash(source)
			s.WipeDisk(source)
			s.Restart(source)
			s.RunFor(5 * time.Second)
			s.removeRules(transfers)
			generation, err := s.reset(dataShard)
			s.require(err == nil, "the second reset returned %v", err)
			s.restoreKeys(generation, "key")
			s.requireValue("key", []byte("saved"))
		})
	}
}

func TestResetWithoutSurvivorsRestoresOnlyTheBackup(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	keys := []string{"changed", "deleted", "unchanged"}
	s.restoreKeys(s.closeShard(), keys...)
	s.backupVersion = s.getStatus().Version
	s.saveValue("deleted", nil)
	s.saveValue("created", []byte("c"))
	version, members := s.saveValue("changed", []byte("c")), s.getMembers()
	s.Crash(members...)
	salvage := s.restoreKeys(s.removeNodesAndReset(members), keys...)
	s.require(!salvage.HasResetSource && !salvage.KeepsRecords, "the restore reported %+v", salvage)
	s.SetLayoutFrozen(false)
	s.RunFor(3 * time.Minute)
	for _, key := range keys {
		s.require(s.requireValue(key, backupValue) > version, "the version of %q is not above %d", key, version)
	}
	s.requireValue("created", nil)
	s.saveValue("changed", []byte("new"))
	s.requireValue("changed", []byte("new"))
}

func TestResetRenewsLargeValuesOverSlowLinks(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	keys, value, lost := []string{"a", "b", "c", "d", "e"}, bytes.Repeat([]byte("v"), 1<<20), s.getMembers()[:3]
	for _, key := range keys {
		s.saveValue(key, value)
	}
	for _, node := range s.ListNodes() {
		s.GetMachine(node).Capacity.BytesPerSecond = 1_000_000
	}
	s.Crash(lost...)
	s.restoreKeys(s.removeNodesAndReset(lost))
	for _, key := range keys {
		s.requireValue(key, value)
	}
}

// The lost group is not established, so the members of its predecessor still have a state.
func TestRepeatedResetKeepsTheStateOfThePredecessor(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("key", []byte("saved"))
	var system []wire.NodeID
	// One member of each later group receives no Raft message, so none of those groups is established.
	firstEpoch, laggingNodes := s.getEpoch(), map[wire.GroupAddress]wire.NodeID{}
	dropMessages(s.fixture, func(sent message, body *wire.RaftMessage) bool {
		if _, exists := laggingNodes[body.Group]; !exists {
			laggingNodes[body.Group] = sent.to
		}
		return body.Group.Shard == dataShard && body.Group.Epoch > firstEpoch && body.Group.Epoch.GetGeneration() == 0 && sent.to == laggingNodes[body.Group]
	})
	for system == nil || len(excludeNodes(system, s.getMembers()...)) < len(system) {
		s.rotate(1)
		system = s.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
	}
	s.via = system[0]
	members := s.getMembers()
	s.Crash(members[:4]...)
	transfers := dropMessages(s.fixture, func(message, *wire.StateReply) bool { return true })
	s.removeNodesAndReset(members[:4])
	s.WipeDisk(members[4])
	s.Restart(members[4])
	s.RunFor(5 * time.Second)
	s.removeRules(transfers)
	generation, err := s.reset(dataShard)
	s.require(err == nil, "the second reset returned %v", err)
	s.require(s.restoreKeys(generation, "key").KeepsRecords, "the second reset kept no state")
	s.requireValue("key", []byte("saved"))
}

// A majority is cut off, and rotates without the survivor. The descriptor of its last group reaches the survivor through
// another node, once the survivor has the catalog with the drain of those nodes, or with their removal.
func TestResetKeepsTheStateOfAGroupBeforeARotationAmongLostNodes(t *testing.T) {
	for _, rotationCount := range []wire.Epoch{1, 2} {
		for _, knowsRemoval := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d rotations, knowsRemoval %t", rotationCount, knowsRemoval), func(t *testing.T) {
				s, others := startDisjointGroups(t, 1)
				survivor := s.getFollowers()[0]
				s.saveValue("key", []byte("saved"))
				s.RunFor(time.Second)
				lost, lastEpoch := append(excludeNodes(s.getMembers(), survivor), others[0]), s.getEpoch()+rotationCount
				s.separateNodes(lost)
				updates := recordMessages(s.fixture, func(_ message, update *wire.DirectoryUpdate) bool {
					return slices.ContainsFunc(update.Descriptors, func(descriptor *wire.Descriptor) bool {
						return descriptor.Group.Shard == dataShard && descriptor.Group.Epoch == lastEpoch && descriptor.IsEstablished
					})
				})
				s.rotate(rotationCount)
				update := s.waitForMessage("the last group is established", updates)
				s.Crash(lost...)

				var drain api.CatalogUpdate
				for _, id := range lost {
					node := s.GetNode(s.via).GetNodeStatus().Nodes[id]
					node.IsDraining = true
					drain.PutNodes = append(drain.PutNodes, node)
				}
				removal := api.CatalogUpdate{DeleteNodes: lost}
				if s.updateCatalog(drain); knowsRemoval {
					s.updateCatalog(removal)
				}
				s.RunFor(10 * time.Second)
				update.from, update.to = s.via, survivor
				s.deliver(update)
				s.RunFor(30 * time.Second)
				s.require(s.GetNode(s.via).GetNodeStatus().Directory[dataShard].Epoch == lastEpoch, "node %d has not learned epoch %d", s.via, lastEpoch)
				// The state must also be on the survivor's disk.
				s.Crash(survivor)
				s.Restart(survivor)
				if s.RunFor(5 * time.Second); !knowsRemoval {
					s.updateCatalog(removal)
				}
				// A node that was never a member needs a waiver, but no removal.
				s.Crash(others[1])
				s.requireResetAwaits(others[1])
				generation, err := s.reset(dataShard, others[1])
				s.require(err == nil, "ResetShard: %v", err)
				s.Restart(others[1])
				s.restoreKeys(generation, "key")
				s.requireValue("key", []byte("saved"))
			})
		}
	}
}

// The replies carry the digests of the previous format version, as if the nodes were upgraded just after the reset.
func TestResetInstallsASourceWithTheDigestOfAnEarlierFormat(t *testing.T) {
	const formatVersionStep = 1 << 56
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("key", []byte("saved"))
	lost := s.getMembers()[:4]
	s.Crash(lost...)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
	replies := dropMessages(s.fixture, func(_ message, reply *wire.SurvivorReply) bool { return len(reply.Source.Nodes) > 0 })
	var reset future[wire.Generation]
	sim.StartCall(s.Cluster, s.via, func(operations api.Operations, done func(wire.Generation, error)) {
		operations.ResetShard(api.ResetRequest{Shard: dataShard, TokenHash: s.Genesis.Tokens[0].Hash}, done)
	}, reset.complete)
	reply := s.waitForMessage("the survivor replies", replies)
	reply.Body.(*wire.SurvivorReply).Source.Checkpoint.Digest -= formatVersionStep
	s.deliver(reply)
	generation, err := reset.wait(s.fixture)
	s.require(err == nil, "ResetShard: %v", err)
	s.restoreKeys(generation, "key")
	s.requireValue("key", []byte("saved"))
}
