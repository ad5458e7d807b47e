package sim_test

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestScanBeforeAResetReturnsTheUndecidedValues(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	s.saveValue("decided", []byte("d"))
	members := s.getMembers()
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: s.loseMembersAfterCommit()})
	s.Crash(others[0])
	// As in a reset, a waived node need not answer, and the state of one that answers counts.
	waived := slices.Sorted(slices.Values(append(members, others[0])))
	result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
		operations.ScanSurvivors(api.SurvivorScanRequest{ScanID: 1, Shard: dataShard, LostNodes: waived, IsForReset: true}, done)
	})
	writes := result.UndecidedWrites
	s.require(err == nil && !result.IsOfEarlierGroup && len(writes) == 1 && writes[0].Key == "undecided" && string(writes[0].Value) == "u", "got %+v and the error %v", result, err)
}

func TestScanBeforeAResetReportsTheStateOfAnEarlierGroup(t *testing.T) {
	s := startRetainedStateScript(t)
	result, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.SurvivorScanResult, error)) {
		operations.ScanSurvivors(api.SurvivorScanRequest{ScanID: 1, Shard: dataShard, LostNodes: slices.Sorted(slices.Values(s.laterMembers)), IsForReset: true}, done)
	})
	s.require(err == nil && result.Version != 0 && result.IsOfEarlierGroup, "got %+v and the error %v", result, err)
}
