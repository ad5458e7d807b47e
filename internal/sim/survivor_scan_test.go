package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// scanSurvivors returns the union of all steps. It calls afterStep between them.
func (s resetScript) scanSurvivors(lost []wire.NodeID, afterStep func()) (values map[string][]byte, total api.SurvivorScanResult, _ error) {
	values = map[string][]byte{}
	request := api.SurvivorScanRequest{ScanID: uint64(s.Now()), Shard: dataShard, LostNodes: slices.Sorted(slices.Values(lost)), BackupVersion: s.backupVersion}
	for ; ; afterStep() {
		step, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
			operations.ScanSurvivors(request, done)
		})
		for _, entry := range step.Entries {
			s.require(values[entry.Key] == nil, "the key %q is repeated", entry.Key)
			values[entry.Key] = entry.Value
		}
		step.LostRanges, step.KnownKeys = slices.Concat(total.LostRanges, step.LostRanges), slices.Concat(total.KnownKeys, step.KnownKeys)
		if total, request.Start = step, step.NextStart; err != nil || request.Start == "" {
			return values, total, err
		}
	}
}

func (s resetScript) requireSurvivingValues(lost []wire.NodeID, expected map[string][]byte, expectedLostRanges ...wire.KeyRange) api.SurvivorScanResult {
	s.t.Helper()
	values, total, err := s.scanSurvivors(lost, func() {})
	s.require(err == nil && maps.EqualFunc(values, expected, bytes.Equal), "got %.10q and error %v, expected %.10q", values, err, expected)
	s.require(slices.Equal(total.LostRanges, expectedLostRanges), "the lost ranges are %q, expected %q", total.LostRanges, expectedLostRanges)
	return total
}

func TestDataIsReadableAfterTheSystemShardAndHalfOfTheNodesAreLost(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			config := newConfig()
			config.NodeCount = 3
			s := resetScript{fixture: startFixture(t, config)}
			s.restoreKeys(s.closeShard(), "deleted", "paged")
			s.saveValue("deleted", nil)
			expected := map[string][]byte{"key": []byte("v"), "large": bytes.Repeat([]byte("l"), 1<<20), "paged": backupValue}
			s.saveValue("large", expected["large"])
			version := s.saveValue("key", expected["key"])
			if s.Crash(1, 2); isRestarted {
				s.Crash(0)
				s.Restart(0)
			}
			s.RunFor(time.Minute)
			_, _, err := s.scanSurvivors([]wire.NodeID{1}, func() {})
			s.require(errors.Is(err, api.ErrSurvivorsSilent), "a scan that needs node 2 returned %v", err)
			s.requireSurvivingValues([]wire.NodeID{1, 2}, expected)
			s.backupVersion = version + 1
			s.requireSurvivingValues([]wire.NodeID{1, 2}, nil, wire.KeyRange{})
		})
	}
}

func TestSurvivorScanReadsTheNewestStateOfAnyNode(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("key", []byte("old"))
	followers := s.getFollowers()
	stopped, lost := s.stopReplication(followers[0]), excludeNodes(s.ListNodes(), followers[:2]...)
	s.saveValue("key", []byte("new"))
	s.Crash(lost...)
	s.RunFor(time.Second)
	s.removeRules(stopped)
	s.via = followers[0]
	s.requireSurvivingValues(lost, map[string][]byte{"key": []byte("new")})
}

func TestSurvivorScanListsUndecidedKeys(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.saveValue("decided", []byte("d"))
	total := s.requireSurvivingValues(s.loseMembersAfterCommit(), map[string][]byte{"decided": []byte("d")})
	s.require(slices.Equal(total.UndecidedRanges, []wire.KeyRange{wire.NewSingleKeyRange("undecided")}), "the undecided ranges are %q", total.UndecidedRanges)
}

func TestSurvivorScanListsLostPagesValuesAndStates(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	s.restoreKeys(s.closeShard(), "deleted", "paged")
	s.saveValue("deleted", nil)
	s.saveValue("recent", []byte("r"))
	entry, expected := s.scanKey("paged"), map[string][]byte{"recent": []byte("r")}
	s.requireSurvivingValues(entry.ValueHolders, expected, wire.NewSingleKeyRange("paged"))
	total := s.requireSurvivingValues(entry.PageHolders, expected, wire.KeyRange{})
	s.require(slices.Equal(total.KnownKeys, []string{"deleted", "recent"}), "the known keys are %q", total.KnownKeys)
	s.requireSurvivingValues(s.getMembers(), nil, wire.KeyRange{})
}

func TestSurvivorScanFollowsAGroupThatStillCommits(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	first, second := bytes.Repeat([]byte("1"), 1<<20), bytes.Repeat([]byte("2"), 1<<20)
	s.saveValue("a", first)
	s.saveValue("b", first)
	values, total, err := s.scanSurvivors(nil, func() {
		s.saveValue("b", second)
		s.RunFor(45 * time.Second)
	})
	s.require(err == nil && len(total.LostRanges) == 0 && bytes.Equal(values["b"], second), "got %.10q, the lost ranges %q and error %v", values, total.LostRanges, err)
}

func TestSurvivorScanDiscardsNoStateFromDuringTheBackup(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	version := s.saveValue("key", []byte("new"))
	scanWithBackup := func(endVersion wire.Version) (api.SurvivorScanResult, error) {
		return callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
			operations.ScanSurvivors(api.SurvivorScanRequest{ScanID: 1, Shard: dataShard, BackupEndVersion: endVersion}, done)
		})
	}
	result, err := scanWithBackup(version + 1)
	s.require(errors.Is(err, api.ErrBackupOrderUnknown), "with a recent backup, got %+v and error %v, expected ErrBackupOrderUnknown", result, err)
	result, err = scanWithBackup(version)
	s.require(err == nil && len(result.Entries) == 1, "with an earlier backup, got %+v and error %v, expected one entry", result, err)
}
