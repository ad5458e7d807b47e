package data

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCheckWarnsIfUnreachableNodesMayHoldHalfOfTheCopies(t *testing.T) {
	for _, test := range []struct {
		nodeCount, unreachableCount, uncountedPageCount, expectedCode int
		areAbsent                                                     bool
	}{
		{nodeCount: 36, unreachableCount: 7},
		{nodeCount: 36, unreachableCount: 8, expectedCode: checkWarning},
		{nodeCount: 4096, unreachableCount: 16, expectedCode: checkWarning},
		{nodeCount: 36, unreachableCount: 16, areAbsent: true},
		{nodeCount: 36, unreachableCount: 16, areAbsent: true, uncountedPageCount: 1, expectedCode: checkWarning},
	} {
		copies := adminapi.CopySummary{MinCopyCount: 16, UncountedPageCount: test.uncountedPageCount}
		status := adminapi.ClusterStatus{NodeCount: test.nodeCount, Shards: []adminapi.ShardStatus{{IsAvailable: true, Copies: copies}}}
		for index := range test.nodeCount {
			status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(index), IsReachable: index >= test.unreachableCount})
			if test.areAbsent && index < test.unreachableCount {
				status.AbsentNodes = append(status.AbsentNodes, wire.NodeID(index))
			}
		}
		if err, _ := errors.AsType[exitError](checkStatus(status, 0)); err.code != test.expectedCode {
			t.Errorf("%+v gave exit code %d", test, err.code)
		}
	}
}

func TestCheckIsCriticalWhileAShardIsFull(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 3, Shards: []adminapi.ShardStatus{{IsAvailable: true, IsFull: true}}}
	if err, _ := errors.AsType[exitError](checkStatus(status, 0)); err.code != checkCritical {
		t.Errorf("got exit code %d", err.code)
	}
}

func TestCheckIsCriticalWhileAShardExpiresCurrentIDs(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 3, Shards: []adminapi.ShardStatus{{IsAvailable: true, ExpiresCurrentIDs: true}}}
	if err, _ := errors.AsType[exitError](checkStatus(status, 0)); err.code != checkCritical {
		t.Errorf("got exit code %d", err.code)
	}
}
