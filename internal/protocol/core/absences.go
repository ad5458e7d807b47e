package core

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node is absent once it has not answered a neighbour for absenceEpochCount epochs.
	absenceEpochCount = 10
	// neighbourDistance is the number of nodes that a node monitors on each side of it in the ring.
	neighbourDistance = 2
)

// listNeighbours returns the nearest nodes of the ring that are not absent.
func (n *Node) listNeighbours() (neighbours []wire.Node) {
	roster := n.directory.Catalog.Roster
	ring := slices.DeleteFunc(slices.Clone(roster.Order), func(id wire.NodeID) bool { return !roster.Holders.HasNode(id) })
	selfIndex := slices.Index(ring, n.endpoint.Self)
	for index, id := range ring {
		if distance := (index - selfIndex + len(ring)) % len(ring); selfIndex >= 0 && distance > 0 && min(distance, len(ring)-distance) <= neighbourDistance {
			neighbours = append(neighbours, *roster.FindNode(id))
		}
	}
	return neighbours
}

// monitorAbsences runs once an epoch. It records the absence of neighbours in the catalog, and ends this node's own.
// missCounts has the number of consecutive surveys that each neighbour has left unanswered.
func (n *Node) monitorAbsences(missCounts map[wire.NodeID]int) {
	n.endpoint.Clock.RunAfter(n.directory.Catalog.Settings.EpochDuration, func() {
		n.reports.collectReports(n.listNeighbours(), false, func(neighbours []api.ReportedNode) {
			var update api.CatalogUpdate
			if slices.Contains(n.directory.Catalog.Roster.AbsentNodes, n.endpoint.Self) {
				update.EndAbsences = []wire.NodeID{n.endpoint.Self}
			}
			nextCounts := map[wire.NodeID]int{}
			// If no neighbour answers, the fault is probably this node's.
			hasAnswer := slices.ContainsFunc(neighbours, func(node api.ReportedNode) bool { return node.Report != nil })
			for _, node := range neighbours {
				if hasAnswer && node.Report == nil {
					if nextCounts[node.ID] = missCounts[node.ID] + 1; nextCounts[node.ID] >= absenceEpochCount {
						update.StartAbsences = append(update.StartAbsences, node.ID)
					}
				}
			}
			if len(update.StartAbsences)+len(update.EndAbsences) > 0 {
				// After an error, the next survey repeats the update.
				n.UpdateCatalog(update, func(wire.Version, error) {})
			}
			n.monitorAbsences(nextCounts)
		})
	})
}
