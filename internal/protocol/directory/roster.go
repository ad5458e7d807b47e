package directory

import (
	"cmp"
	"sort"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Sizes overrides the sizes that follow from the node count. A zero field keeps the default.
type Sizes struct {
	GroupSize int
	CopyCount int
}

// Roster is an immutable list of nodes, with the sizes that follow from it.
type Roster struct {
	Sizes
	// Nodes is sorted by ID. Order leaves out the draining ones.
	Nodes      []wire.Node
	Order      placement.Order
	NextNodeID wire.NodeID
	HostCount  int
	Zones      placement.ZoneSizes
	ZoneShares placement.ZoneShares
	// Faults are those of the settings from which the sizes were computed.
	Faults placement.Faults
	// AbsentNodes have not answered for many epochs. Holders leaves them out, and the draining ones.
	AbsentNodes []wire.NodeID
	Holders     *placement.HolderSet
	// HasLeavingNode reports a draining node that is not about to join.
	HasLeavingNode bool
	// StepCounts is indexed by wire.Node.PendingSteps, and counts the nodes with exactly those steps.
	StepCounts [wire.AllSteps + 1]int
}

// computePlacement sets the order, the counts and the default sizes from Nodes and Faults.
func (r *Roster) computePlacement(shardCount int) {
	hosts := map[string]bool{}
	for _, node := range r.Nodes {
		hosts[node.Host] = true
		r.StepCounts[node.PendingSteps&wire.AllSteps]++
	}
	r.Order, r.Zones = placement.NewOrder(r.Nodes), placement.NewZoneSizes(r.Nodes)
	r.HostCount = max(1, len(hosts))
	dimensions := r.Zones.GetDimensions(shardCount)
	dimensions.NodeCount = max(1, dimensions.NodeCount)
	nodeCount, faults := dimensions.NodeCount, dimensions.ReduceFaults(r.Faults)
	if r.GroupSize == 0 {
		r.GroupSize = dimensions.GetGroupSize(faults)
	}
	if r.CopyCount == 0 {
		r.CopyCount = placement.MaxCopyCount
	}
	r.GroupSize, r.CopyCount = min(r.GroupSize, nodeCount), min(r.CopyCount, nodeCount)
	r.ZoneShares = r.Zones.DivideGroup(r.GroupSize, shardCount, faults)
}

// FindNode returns the node with the given ID, or nil.
func (r *Roster) FindNode(id wire.NodeID) *wire.Node {
	if nodeIndex, exists := r.findIndex(id); exists {
		return &r.Nodes[nodeIndex]
	}
	return nil
}

func (r *Roster) findIndex(id wire.NodeID) (index int, exists bool) {
	return sort.Find(len(r.Nodes), func(index int) int { return cmp.Compare(id, r.Nodes[index].ID) })
}

// ListZones returns the GetZone of each of nodes.
func (r *Roster) ListZones(nodes []wire.NodeID) []string {
	zones := make([]string, len(nodes))
	for index, node := range nodes {
		zones[index] = r.GetZone(node)
	}
	return zones
}

// GetZone returns the zone of the node with the given ID, or "" if the roster lacks it.
func (r *Roster) GetZone(id wire.NodeID) string {
	if node := r.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}
