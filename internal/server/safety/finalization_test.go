package safety

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newUpgradedStatus has 100 nodes that run format 9, and one shard of format 8 on the first 5.
func newUpgradedStatus() adminapi.ClusterStatus {
	status, members := newStatusWithZones(strings.Repeat("a", 100), 100), []wire.NodeID{0, 1, 2, 3, 4}
	for index := range status.NodeHealth {
		status.NodeHealth[index].ProgramFormat, status.NodeHealth[index].IsReady = 9, true
	}
	status.ActiveFormat = 8
	status.Shards = []adminapi.ShardStatus{{
		Shard: 1, Format: 8, IsAvailable: true, Members: members, ActiveMembers: members, RollbackLimit: 1, Copies: adminapi.CopySummary{MinCopyCount: 16},
	}}
	return status
}

func blockLastNodes(status *adminapi.ClusterStatus, count int) {
	for index := range count {
		node := &status.NodeHealth[len(status.NodeHealth)-1-index]
		node.IsReachable, node.ProgramFormat = false, 0
	}
}

func TestFinalizationNeedsOnlyTheNodesThatTheClusterCannotSpare(t *testing.T) {
	type status = adminapi.ClusterStatus
	for name, test := range map[string]struct {
		change  func(*status)
		refusal string
	}{
		"all upgraded":      {func(*status) {}, ""},
		"12% blocked":       {func(s *status) { blockLastNodes(s, 12) }, ""},
		"13% blocked":       {func(s *status) { blockLastNodes(s, 13) }, "13 of 100 nodes would be down"},
		"one runs old":      {func(s *status) { s.NodeHealth[7].ProgramFormat = 8 }, "nodes [7] do not run format 9"},
		"shard unavailable": {func(s *status) { s.UnavailableShardCount = 1 }, "shards are unavailable"},
		"previous upgrade":  {func(s *status) { s.Shards[0].Format = 7 }, "have not adopted format 8"},
		"blocked and draining": {func(s *status) {
			blockLastNodes(s, 13)
			s.NodeHealth[99].IsDraining = true
		}, ""},
		"blocked and reserved": {func(s *status) {
			blockLastNodes(s, 12)
			s.NodeHealth[50].IsStopReserved = true
		}, "13 of 100 nodes would be down"},
		"quorum": {func(s *status) { s.NodeHealth[0].IsReachable, s.NodeHealth[1].IsStopReserved = false, true }, "3 of 5 members"},
		"copies": {func(s *status) {
			blockLastNodes(s, 1)
			s.Shards[0].Copies = adminapi.CopySummary{MinCopyCount: 3, UnderReplicatedPageCount: 1}
		}, "only 3 of"},
		"second zone": {func(s *status) {
			blockLastNodes(s, 10)
			for index := 90; index < 100; index++ {
				s.NodeHealth[index].Zone = "b"
			}
		}, "two zones"},
	} {
		status := newUpgradedStatus()
		test.change(&status)
		if err := CheckFinalization(status, 9); (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s: got %v, expected %q", name, err, test.refusal)
		}
	}
}
