package adminapi

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRotationErrorCountsOnlyNodesThatCanJoinAGroup(t *testing.T) {
	degraded := []ShardStatus{{IsAvailable: true, Members: []wire.NodeID{0, 1, 2}, ActiveMembers: []wire.NodeID{0, 1}}}
	unreachable := make([]NodeHealth, 61)
	for index := range unreachable {
		unreachable[index].ID = wire.NodeID(3 + index)
	}
	for name, test := range map[string]struct {
		status   ClusterStatus
		hasError bool
	}{
		"joining node":            {ClusterStatus{NodeCount: 4, InactiveNodeCount: 1, Shards: degraded, NodeHealth: []NodeHealth{{ID: 3, IsDraining: true, IsReachable: true}}}, true},
		"unreachable non-members": {ClusterStatus{NodeCount: 64, Shards: degraded, NodeHealth: unreachable}, true},
		"draining member":         {ClusterStatus{NodeCount: 4, InactiveNodeCount: 1, Shards: degraded, NodeHealth: []NodeHealth{{ID: 2, IsDraining: true}}}, false},
	} {
		if checkError := test.status.DescribeRotationError(); (checkError != "") != test.hasError {
			t.Errorf("%s: got %q, expected an error: %t", name, checkError, test.hasError)
		}
	}
}

func TestRotationErrorSuggestsARemovalOnlyIfNoGroupRotates(t *testing.T) {
	for _, test := range []struct {
		nodeCount, downCount int
		canRotate            bool
	}{{2, 1, false}, {3, 1, true}, {4, 2, false}, {5, 1, true}, {5, 2, false}, {6, 1, true}, {6, 2, false}, {7, 2, false}} {
		status := ClusterStatus{NodeCount: test.nodeCount}
		for index := range test.nodeCount {
			status.NodeHealth = append(status.NodeHealth, NodeHealth{ID: wire.NodeID(index), IsReachable: index >= test.downCount})
		}
		message := status.DescribeRotationError()
		if strings.Contains(message, "still rotates") != test.canRotate || strings.Contains(message, "node remove") == test.canRotate {
			t.Errorf("%+v: got %q", test, message)
		}
	}
}
