package core

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// refilledKey is on a node's first disk, and on a later one once it has been refilled.
const refilledKey = "refilled"

// startRefill verifies the node's copies, and restores those that the disk lacks. Receipts reveal an old image. A
// new disk refills every shard, because the copies that format version 1 stored have no receipts.
func (n *Node) startRefill(genesis *wire.Genesis) error {
	isRefilled := false
	err := n.endpoint.Disk.Scan([]byte(refilledKey), func(_, value []byte) error {
		isRefilled = true
		return wire.DecodeDiskRecord(value, &wire.Acknowledgement{})
	})
	switch {
	case err != nil:
		return err
	case isRefilled:
	case n.hasFirstDisk(genesis):
		n.markRefilled()
	default:
		n.hasNewDisk = true
		for offset := range n.directory.GetShardCount() {
			n.maintainer.RefillShard(wire.ShardID(offset + 1))
		}
	}
	n.maintainer.OnRefilled = n.markRefilled
	n.maintainer.StartVerification()
	n.AddReporter(func(report *wire.NodeReport, done func()) {
		report.IsRefilling = !n.maintainer.HasAllCopies() || n.hasMembershipOfOtherDisk()
		done()
	})
	return nil
}

func (n *Node) markRefilled() {
	n.hasNewDisk = false
	n.endpoint.Disk.Write([]env.Mutation{{Key: []byte(refilledKey), Value: wire.EncodeDiskRecord(&wire.Acknowledgement{})}}, nil)
}

// isAwaitingRefill reports that a new disk still lacks copies that it can reach.
func (n *Node) isAwaitingRefill() bool { return n.hasNewDisk && !n.maintainer.IsRefillStalled() }

// hasFirstDisk reports whether the disk is the first of this node ID. A node that was added later enters the roster
// as draining, unless it takes over the ID of another.
func (n *Node) hasFirstDisk(genesis *wire.Genesis) bool {
	nodes := slices.Concat(genesis.Nodes, genesis.LaterNodes)
	index := slices.IndexFunc(nodes, func(node wire.Node) bool { return node.ID == n.endpoint.Self })
	return index >= 0 && nodes[index].PublicKeys[0].GetInitialDiskID() == n.endpoint.Disk.GetID() && (index < len(genesis.Nodes) || nodes[index].IsDraining)
}

// hasMembershipOfOtherDisk reports whether a current group lists this node with a previous disk.
func (n *Node) hasMembershipOfOtherDisk() bool {
	for shard := range n.directory.GetShardCount() + 1 {
		descriptor := n.directory.GetDescriptor(wire.ShardID(shard))
		if member := descriptor.FindMember(n.endpoint.Self); member >= 0 && descriptor.Members[member].Disk != n.endpoint.Disk.GetID() {
			return true
		}
	}
	return false
}
