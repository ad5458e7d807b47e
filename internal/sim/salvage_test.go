package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var backupValue = bytes.Repeat([]byte("b"), objectSize)

func (s resetScript) salvageShard(generation wire.Generation) (salvage wire.Salvage, err error) {
	for step := (api.SalvageResult{}); !step.IsComplete && err == nil; {
		request := api.SalvageRequest{Shard: dataShard, Start: step.NextStart, RestoreGeneration: generation}
		step, err = callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SalvageResult, error)) {
			operations.SalvagePage(request, done)
		})
		step.Salvage.LostRanges = slices.Concat(salvage.LostRanges, step.Salvage.LostRanges)
		salvage = step.Salvage
	}
	return salvage, err
}

// restoreKeys imports backupValue with one request for each key.
func (s resetScript) restoreKeys(generation wire.Generation, keys ...string) wire.Salvage {
	s.t.Helper()
	s.RunFor(5 * time.Second)
	salvage, err := s.salvageShard(generation)
	s.require(err == nil, "SalvagePage: %v", err)
	for _, key := range keys {
		request := api.ImportRequest{
			ID: s.newWrite("").ID, Entries: []api.ImportEntry{{Key: key, Value: backupValue}}, RestoreGeneration: generation, TokenHash: s.Genesis.Tokens[0].Hash,
		}
		_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
		s.require(err == nil, "Import of %q: %v", key, err)
	}
	s.require(!s.getStatus().NeedsSalvage, "NeedsSalvage is still set")
	s.waitForFence()
	s.finishRestore(generation)
	return salvage
}

func (s resetScript) closeShard() wire.Generation {
	generation := s.getStatus().Version.GetGeneration() + 1
	s.raiseFloors(&wire.RestoreStart{Version: s.Genesis.GetGenerationStart(generation), RestoringGeneration: generation})
	return generation
}

// saveValue deletes key if value is nil.
func (s resetScript) saveValue(key string, value []byte) wire.Version {
	s.t.Helper()
	request := s.newWrite(key)
	request.Value, request.IsDelete = value, value == nil
	result, err := s.write(request)
	s.require(err == nil, "write of %q: %v", key, err)
	s.RunFor(2 * time.Second)
	return result.Version
}

// requireValue expects an absent key if expected is nil.
func (s resetScript) requireValue(key string, expected []byte) wire.Version {
	s.t.Helper()
	result, err := s.read(s.via, key)
	s.require(err == nil && bytes.Equal(result.Value, expected) && (result.Version == 0) == (expected == nil),
		"key %q has value %.10q, version %d and error %v, expected %.10q", key, result.Value, result.Version, err, expected)
	return result.Version
}

func (s resetScript) scanKey(key string) api.ScanEntry {
	scan, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ScanResult, error)) {
		operations.Scan(api.ScanRequest{Shard: dataShard, Start: key, Limit: 1}, done)
	})
	s.require(err == nil, "Scan: %v", err)
	return scan.Entries[0]
}

func TestRestoreReplacesALostPage(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.restoreKeys(s.closeShard(), "extra", "restored")
	holders := s.scanKey("restored").PageHolders
	s.saveValue("recent", []byte("r"))
	s.Crash(holders...)
	for _, node := range holders {
		s.WipeDisk(node)
	}
	s.Restart(holders...)
	s.rotate(2)
	salvage, err := s.salvageShard(0)
	s.require(err == nil && len(salvage.LostRanges) == 1, "the dry run returned %+v and %v", salvage, err)
	_, err = s.salvageShard(s.getStatus().Version.GetGeneration())
	s.require(errors.Is(err, api.ErrRestoreEnded), "SalvagePage in an open shard returned %v", err)
	_, err = s.read(s.via, "extra")
	s.require(errors.Is(err, api.ErrUnavailable), "a read of the lost page returned %v", err)
	salvage = s.restoreKeys(s.closeShard(), "restored")
	s.require(len(salvage.LostRanges) == 1, "the restore reported %+v", salvage)
	s.requireValue("restored", backupValue)
	s.requireValue("recent", []byte("r"))
	s.requireValue("extra", nil)
}

func TestRestoreKeepsAPageWithOneSilentHolder(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.restoreKeys(s.closeShard(), "extra")
	holders, generation := s.scanKey("extra").PageHolders, s.closeShard()
	s.via = excludeNodes(s.ListNodes(), holders...)[0]
	s.Crash(holders...)
	for _, node := range holders[1:] {
		s.WipeDisk(node)
	}
	s.Restart(holders[1:]...)
	s.RunFor(10 * time.Second)
	_, err := s.salvageShard(generation)
	s.require(errors.Is(err, api.ErrUnavailable), "SalvagePage returned %v", err)
	s.finishRestore(generation)
	s.Restart(holders[0])
	s.RunFor(5 * time.Second)
	s.requireValue("extra", backupValue)
}

func TestResetKeepsWritesAndDeletionsSinceTheBackup(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			s, _ := startDisjointGroups(t, 1)
			s.restoreKeys(s.closeShard(), "changed", "deleted", "flushed", "unchanged")
			s.saveValue("flushed", nil)
			s.restoreKeys(s.closeShard(), "unchanged")
			value := bytes.Repeat([]byte("n"), 100<<10)
			s.saveValue("deleted", nil)
			version, members := s.saveValue("changed", value), s.getMembers()
			s.RunFor(10 * time.Second)
			s.Crash(members[:3]...)
			restartSurvivors := func() {
				if isRestarted {
					s.Crash(members[3:]...)
					s.Restart(members[3:]...)
				}
			}
			restartSurvivors()
			transfers := dropMessages(s.fixture, func(message, *wire.StateReply) bool { return true })
			generation := s.removeNodesAndReset(members[:3])
			s.RunFor(5 * time.Second)
			restartSurvivors()
			_, err := s.reset(dataShard)
			s.require(errors.Is(err, api.ErrResetInProgress), "a second reset returned %v", err)
			s.removeRules(transfers)
			s.RunFor(10 * time.Second)
			s.require(s.getStatus().NeedsSalvage, "NeedsSalvage is not set")
			salvage := s.restoreKeys(generation, "changed", "deleted", "flushed", "unchanged")
			s.require(salvage.KeepsRecords && len(salvage.LostRanges) == 0, "the restore reported %+v", salvage)
			s.SetLayoutFrozen(false)
			s.RunFor(3 * time.Minute)
			s.require(s.requireValue("changed", value) > version, "the version is not above %d", version)
			s.requireValue("unchanged", backupValue)
			s.requireValue("deleted", nil)
			s.requireValue("flushed", nil)
		})
	}
}

// haveAllObjectsHoldersOutside reports that each page and each recent value has a holder that is not in nodes.
func (f *fixture) haveAllObjectsHoldersOutside(nodes []wire.NodeID) bool {
	view := f.getView()
	isConfined := func(object *wire.Reference) bool {
		return object != nil && len(excludeNodes(object.Holders.GetNodes(), nodes...)) == 0
	}
	return !slices.ContainsFunc(view.Pages, func(page wire.Page) bool { return isConfined(&page.Object) }) &&
		!slices.ContainsFunc(view.Records, func(record wire.Record) bool { return isConfined(record.Value) })
}

// The survivor misses the commits that replace its page and one of its values, so their copies are deleted.
func TestBackupFillsOnlyWhatALaggingSurvivorCannotRead(t *testing.T) {
	for _, isDeletionDelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("delayed deletion ", isDeletionDelayed), func(t *testing.T) {
			s, _ := startDisjointGroups(t, 1)
			keys, large := []string{"a", "b", "changed", "deleted", "large"}, bytes.Repeat([]byte("n"), 100<<10)
			members, survivor := s.getMembers(), s.getFollowers()[0]
			// The crash must leave a copy of the page and of the large value.
			for isPrepared := false; !isPrepared; isPrepared = s.haveAllObjectsHoldersOutside(members) {
				s.restoreKeys(s.closeShard(), keys...)
				s.saveValue("deleted", nil)
				s.saveValue("changed", []byte("c"))
				s.saveValue("large", large)
			}
			stopped := s.stopReplication(survivor)
			deletions := dropMessages(s.fixture, func(message, *wire.DeleteNotice) bool { return isDeletionDelayed })
			s.restoreKeys(s.closeShard(), "large")
			s.RunFor(time.Minute)
			s.Crash(excludeNodes(members, survivor)...)
			s.removeRules(stopped)
			salvage := s.restoreKeys(s.removeNodesAndReset(excludeNodes(members, survivor)), keys...)
			expectedCount := 0
			if !isDeletionDelayed {
				expectedCount, large = 2, backupValue
			}
			s.require(salvage.KeepsRecords && len(salvage.LostRanges) == expectedCount, "the restore reported %+v, expected %d lost ranges", salvage, expectedCount)
			s.removeRules(deletions)
			s.deliver(deletions.messages...)
			s.RunFor(time.Minute)
			s.requireValue("a", backupValue)
			s.requireValue("b", backupValue)
			s.requireValue("changed", []byte("c"))
			s.requireValue("deleted", nil)
			s.requireValue("large", large)
		})
	}
}

// Only the old leader has the entry of a write that the majority has resolved as failed.
func TestResetDoesNotApplyAFailedWrite(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("saved", []byte("s"))
	members, survivor, request := s.getMembers(), s.getLeader(), s.newWrite("failed")
	stopped := s.stopReplication(survivor)
	proposals := dropMessages(s.fixture, func(sent message, _ *wire.ProposeRequest) bool { return sent.to != survivor })
	_, err := s.write(request)
	s.require(err != nil, "the write succeeded")
	s.RunFor(10 * time.Second)
	s.removeRules(proposals)
	result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Resolve(api.ResolveRequest{ID: request.ID, Key: request.Key, TokenHash: request.TokenHash}, done)
	})
	s.require(result.Outcome == api.OutcomeFailed, "Resolve returned %+v and %v", result, err)
	s.Crash(excludeNodes(members, survivor)...)
	s.RunFor(time.Second)
	s.removeRules(stopped)
	salvage := s.restoreKeys(s.removeNodesAndReset(excludeNodes(members, survivor)))
	s.require(salvage.UndecidedCount > 0, "the restore reported %+v", salvage)
	s.requireValue("saved", []byte("s"))
	s.requireValue("failed", nil)
}

func TestResetWaitsForSilentMembersAndPrefersANewerBackup(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("key", []byte("old"))
	members, survivor := s.getMembers(), s.getFollowers()[0]
	s.Crash(survivor)
	request := api.ResetRequest{Shard: dataShard, MinGeneration: 7, TokenHash: s.Genesis.Tokens[0].Hash}
	request.BackupVersion = s.saveValue("key", backupValue)
	s.Crash(excludeNodes(members, survivor)...)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: excludeNodes(members, survivor)})
	startReset := func(operations api.Operations, done func(wire.Generation, error)) {
		operations.ResetShard(request, done)
	}
	_, err := callNode(s.fixture, s.via, startReset)
	s.require(errors.Is(err, api.ErrSurvivorsSilent), "ResetShard returned %v", err)
	s.Restart(survivor)
	s.RunFor(2 * time.Second)
	generation, err := callNode(s.fixture, s.via, startReset)
	s.require(err == nil, "ResetShard: %v", err)
	s.require(!s.restoreKeys(generation, "key").KeepsRecords, "the reset kept a state from before the backup")
	s.requireValue("key", backupValue)
}

func TestResetCanBeRepeatedAfterItsSourceIsLost(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	// The group is established during this write, so its predecessor has no state left.
	s.saveValue("key", []byte("lost"))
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
	s.restoreKeys(generation, "key")
	s.requireValue("key", backupValue)
}

// loseMembersAfterCommit saves the key "undecided", and crashes every member but one, which has its entry but not its commit.
func (s resetScript) loseMembersAfterCommit() (lost []wire.NodeID) {
	members, survivor, hasEntry := s.getMembers(), s.getFollowers()[0], false
	notices := dropMessages(s.fixture, func(sent message, _ wire.Value) bool {
		if sent.to != survivor || !slices.Contains(members, sent.from) {
			return false
		}
		isDropped := hasEntry
		hasEntry = hasEntry || bytes.Contains(wire.EncodeMessage(sent.Envelope), []byte("undecided"))
		return isDropped
	})
	s.saveValue("undecided", []byte("u"))
	s.Crash(excludeNodes(members, survivor)...)
	s.RunFor(time.Second)
	s.removeRules(notices)
	return excludeNodes(members, survivor)
}

func TestResetListsTheKeysOfDiscardedEntries(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("decided", []byte("d"))
	generation := s.removeNodesAndReset(s.loseMembersAfterCommit())
	s.RunFor(5 * time.Second)
	_, err := s.salvageShard(generation)
	s.require(err == nil, "SalvagePage: %v", err)
	step, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SalvageResult, error)) {
		operations.SalvagePage(api.SalvageRequest{Shard: dataShard, RestoreGeneration: generation}, done)
	})
	s.require(err == nil && slices.Equal(step.UndecidedRanges, []wire.KeyRange{wire.NewSingleKeyRange("undecided")}), "SalvagePage returned %+v and %v", step, err)
}

// The survivor's log is like that in TestResetDoesNotApplyAFailedWrite, but its last entry was committed.
func TestResetKeepsAWriteWhoseCommitNoSurvivorLearned(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	salvage := s.restoreKeys(s.removeNodesAndReset(s.loseMembersAfterCommit()))
	result, violation := s.read(s.via, "undecided")
	if s.require(violation == nil, "read: %v", violation); result.Version == 0 {
		s.require(salvage.UndecidedCount > 0, "the restore reported no discarded entry")
		violation = errors.New("a saved write in the survivor's log is absent")
	}
	knownbug.ExpectFailure(t, "bug-reset-discards-undecided-entries", violation)
}
