package manage

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDownLimitAppliesToANodeWhosePublicURLDoesNotAnswer(t *testing.T) {
	const downCount = 4
	nodes, health := make([]probedNode, 32), make([]adminapi.NodeHealth, 32)
	for index := range nodes {
		nodes[index] = probedNode{Node: adminapi.Node{ID: wire.NodeID(index)}, IsReady: index > downCount}
		health[index] = adminapi.NodeHealth{ID: wire.NodeID(index), IsReachable: index >= downCount}
	}
	if checkDownShare(markUnreachableNodes(nodes, health), []wire.NodeID{downCount}) == nil {
		t.Fatal("the stop of a fifth node of 32 was approved")
	}
}
