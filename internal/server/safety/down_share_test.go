package safety

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDownLimitAppliesToANodeWhosePublicURLDoesNotAnswer(t *testing.T) {
	const downCount = 4
	health := make([]adminapi.NodeHealth, 32)
	for index := range health {
		health[index] = adminapi.NodeHealth{ID: wire.NodeID(index), IsReachable: index >= downCount, IsReady: index >= downCount}
	}
	if checkDownShare(listNodeStates(health, []wire.NodeID{downCount}), []wire.NodeID{downCount}) == nil {
		t.Fatal("the stop of a fifth node of 32 was approved")
	}
}

func TestRollingRestartStopsWhenNodesStayDown(t *testing.T) {
	nodes := make([]nodeState, 100)
	for index := range nodes {
		nodes[index] = nodeState{ID: wire.NodeID(index), IsReady: true, IsRunning: true}
	}
	id := wire.NodeID(0)
	for ; checkDownShare(nodes, []wire.NodeID{id}) == nil; id++ {
		nodes[id] = nodeState{ID: id}
	}
	if id != 12 || checkDownShare(nodes, []wire.NodeID{0}) != nil {
		t.Fatalf("stopped %d of 100 nodes, expected 12, and that a node which is down may still be stopped", id)
	}
}
