package safety

import (
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Probe is what a client has learned about a node from the roster and from the node's public URL.
type Probe struct {
	ID         wire.NodeID
	IsDraining bool
	IsReady    bool
	// IsRunning also covers a node that answers that it is not ready.
	IsRunning bool
}

// applyHealth counts a node as down if it did not report on its copies, even if it has become ready since, or if its
// peer TCP is blocked. A node that reported is running, even if its public URL did not answer the probe.
func applyHealth(probes []Probe, health []adminapi.NodeHealth) []Probe {
	reports := map[wire.NodeID]adminapi.NodeHealth{}
	for _, node := range health {
		reports[node.ID] = node
	}
	nodes := make([]Probe, len(probes))
	for index, probe := range probes {
		report := reports[probe.ID]
		nodes[index] = Probe{
			ID:         probe.ID,
			IsDraining: probe.IsDraining || report.IsDraining, // health may be newer than the roster of probes.
			IsReady:    probe.IsReady && report.IsReachable && !report.HasFaultyPeerPath(),
			IsRunning:  probe.IsRunning || report.IsReachable,
		}
	}
	return nodes
}

// checkDownShare protects the copies. Groups are drawn again from the nodes that answer, so they stay healthy
// while a rolling restart whose nodes do not come back takes down the holders of an object.
func checkDownShare(nodes []Probe, ids []wire.NodeID) error {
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
	if limit := int(math.Ceil(float64(activeCount) * placement.DownShare)); stopsRunningNode && downCount > limit {
		return fmt.Errorf(`%d of %d nodes would be down, and the limit is %d: see "shiftkv node list" and "shiftkv status"`, downCount, activeCount, limit)
	}
	return nil
}
