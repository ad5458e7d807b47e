package directory

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// setHolders fills the fields of roster that say whose copies count.
func (c *Catalog) setHolders(roster *Roster) {
	version := wire.Version(1)
	c.visitRecords(nodeKeyPrefix, func(record wire.Record) {
		if record.IsTombstone {
			version = max(version, record.Version)
		}
	})
	for _, node := range roster.Nodes {
		if node.IsLeaving() {
			record, _ := c.records.Get(getNodeKey(nodeKeyPrefix, node.ID))
			roster.HasLeavingNode, version = true, max(version, record.Version)
		}
	}
	c.visitRecords(absenceKeyPrefix, func(record wire.Record) {
		version = max(version, record.Version)
		roster.addAbsence(record)
	})
	roster.Holders = placement.NewHolderSet(roster.Nodes, roster.AbsentNodes, roster.CopyCount, version)
}

// addAbsence appends the node of an absence record to AbsentNodes, unless the absence has ended or the node was removed.
func (r *Roster) addAbsence(record wire.Record) {
	if id := wire.NodeID(0); decodeRecord(record, &id) && r.FindNode(id) != nil {
		r.AbsentNodes = append(r.AbsentNodes, id)
	}
}

// IsRemoved reports whether id was in the roster, and has left it.
func (r *Roster) IsRemoved(id wire.NodeID) bool {
	return !r.Holders.HasNode(id) && id < r.NextNodeID && r.FindNode(id) == nil
}

// HasDrainingNode reports whether one of ids is draining.
func (r *Roster) HasDrainingNode(ids []wire.NodeID) bool {
	return slices.ContainsFunc(ids, func(id wire.NodeID) bool {
		node := r.FindNode(id)
		return node != nil && node.IsDraining
	})
}
