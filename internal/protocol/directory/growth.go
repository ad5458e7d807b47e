package directory

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// beaconLifetime is how long a beacon counts. An insider can forge one, so its effect must end unaided.
const beaconLifetime = 30 * time.Second

// beaconRecord names the sender of the first beacon in a series from nodes that the catalog has never had.
type beaconRecord struct {
	sender    wire.NodeID
	expiresAt time.Duration
}

// RecordBeacon notes that sender claims to be in this cluster. It reports whether that starts a series of FindUnknownNode.
func (d *Directory) RecordBeacon(sender wire.NodeID) (isFirst bool) {
	if !d.isUnknownNode(sender) {
		return false
	}
	_, isContinued := d.FindUnknownNode()
	if !isContinued {
		d.beacon.sender = sender
	}
	d.beacon.expiresAt = d.endpoint.Clock.Now() + beaconLifetime
	return !isContinued
}

// FindUnknownNode returns a node whose beacons suggest that the disk and the cluster file precede a growth of the cluster.
func (d *Directory) FindUnknownNode() (_ wire.NodeID, exists bool) {
	return d.beacon.sender, d.endpoint.Clock.Now() < d.beacon.expiresAt && d.isUnknownNode(d.beacon.sender)
}

// isUnknownNode is false for a removed node, which may still send beacons.
func (d *Directory) isUnknownNode(id wire.NodeID) bool {
	return id >= d.Catalog.Roster.NextNodeID && d.Catalog.Roster.FindNode(id) == nil
}

// GetGrownRollbackLimit returns the k of the groups once every added node has joined.
func (d *Directory) GetGrownRollbackLimit() int {
	roster := d.Catalog.Roster
	if roster.GroupSize < len(roster.Order) || len(roster.Order) == len(roster.Nodes) {
		return placement.GetRollbackLimit(roster.GroupSize)
	}
	return placement.GetRollbackLimit(placement.GetGroupSize(len(roster.Nodes), d.GetShardCount()))
}

// ListBeaconReceivers returns the nodes that may have been a quorum in an earlier roster, and are within k now. IDs only grow, so
// the nodes that remain of any earlier roster have the lowest ones. The smallest quorum is one node if the cluster started with one.
func (d *Directory) ListBeaconReceivers(genesis *wire.Genesis) []wire.NodeID {
	nodes, count := d.Catalog.Roster.Nodes, max(1, d.GetGrownRollbackLimit())
	if count < min(2, len(genesis.Nodes)) {
		return nil
	}
	receivers := wire.ListNodeIDs(nodes[:min(count, len(nodes))])
	return slices.DeleteFunc(receivers, func(id wire.NodeID) bool { return id >= d.endpoint.Self })
}
