package safety

import (
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// nodeState is what checkDownShare needs to know about a node.
type nodeState struct {
	ID         wire.NodeID
	IsDraining bool
	IsReady    bool
	// IsRunning also covers a node that is not ready.
	IsRunning bool
}

// listNodeStates counts a node as ready if it reports so, has no faulty peer path, and is not in unreadyIDs. A node that
// reported is running in any case.
func listNodeStates(health []adminapi.NodeHealth, unreadyIDs []wire.NodeID) []nodeState {
	nodes, isUnready := make([]nodeState, len(health)), newNodeSet(unreadyIDs)
	for index, node := range health {
		isReady := node.IsReachable && node.IsReady && !node.HasFaultyPeerPath() && !isUnready[node.ID]
		nodes[index] = nodeState{ID: node.ID, IsDraining: node.IsDraining, IsReady: isReady, IsRunning: node.IsReachable}
	}
	return nodes
}

// checkDownShare protects the copies. Groups are drawn again from the nodes that answer, so they stay healthy
// while a rolling restart whose nodes do not come back takes down the holders of an object.
func checkDownShare(nodes []nodeState, ids []wire.NodeID) error {
	activeCount, downCount, stopsRunningNode := 0, 0, false
	for _, node := range nodes {
		isStopped := slices.Contains(ids, node.ID)
		stopsRunningNode = stopsRunningNode || node.IsRunning && isStopped
		if !node.IsDraining {
			activeCount++
		}
		isDownNow, goesDown := !node.IsDraining && !node.IsReady, node.IsReady && isStopped
		if isDownNow || goesDown {
			downCount++
		}
	}
	if limit := getDownLimit(activeCount); stopsRunningNode && downCount > limit {
		return fmt.Errorf(`%d of %d nodes would be down, and the limit is %d: see "shiftkv node list" and "shiftkv status"`, downCount, activeCount, limit)
	}
	return nil
}

// CheckDownCount returns an error if downIDs exceed the share of the roster that may be down.
func CheckDownCount(roster adminapi.Roster, downIDs []wire.NodeID) error {
	nodes, isDown := make([]nodeState, len(roster.Nodes)), newNodeSet(downIDs)
	for index, node := range roster.Nodes {
		nodes[index] = nodeState{ID: node.ID, IsDraining: node.IsDraining, IsReady: !isDown[node.ID], IsRunning: true}
	}
	return checkDownShare(nodes, downIDs)
}

// getDownLimit keeps a planned stop from using up the further tolerance that an administrator has reserved for an attack.
func getDownLimit(activeCount int) int {
	return int(math.Ceil(float64(activeCount) * placement.Faults{}.GetDownShare()))
}
