package core

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// refilledKey is on a disk that has lost no copy, or has been refilled.
	refilledKey = "refilled"
	// refillDelay lets the writes that stored a copy on the previous disk commit before the pass.
	refillDelay      = 5 * time.Second
	refillRetryDelay = time.Second
)

// startRefill restores the copies that the node's previous disk held. The catalog lists the node until it
// has them all and its old groups have rotated, so that an operator knows when to replace the next disk.
// onListed runs once that entry is committed, or at once if there is nothing to list.
//
// A node cannot tell that its disk is an old image. In a small cluster, where an object has few copies and
// a pass is cheap, it therefore checks its copies after every start.
func (n *Node) startRefill(genesis *wire.Genesis, onListed func()) error {
	disk, isRefilled := n.endpoint.Disk, false
	err := disk.Scan([]byte(refilledKey), func(_, value []byte) error {
		isRefilled = true
		return wire.DecodeDiskRecord(value, &wire.Acknowledgement{})
	})
	markRefilled := func(onDurable func()) {
		disk.Write([]env.Mutation{{Key: []byte(refilledKey), Value: wire.EncodeDiskRecord(&wire.Acknowledgement{})}}, onDurable)
	}
	switch {
	case err != nil:
		return err
	case isRefilled || n.hasFirstDisk(genesis):
		if !isRefilled {
			markRefilled(nil)
		}
		if len(n.directory.Catalog.Roster.Nodes) < 2*placement.MaxCopyCount {
			n.endpoint.Clock.RunAfter(refillDelay, func() { n.maintainer.RefillCopies(func() {}) })
		}
		onListed()
	default:
		n.commitUntilSuccess(api.CatalogUpdate{StartRefills: []wire.NodeID{n.endpoint.Self}}, func() {
			onListed()
			n.endpoint.Clock.RunAfter(refillDelay, func() {
				n.maintainer.RefillCopies(func() { n.finishRefill(markRefilled) })
			})
		})
	}
	return nil
}

// hasFirstDisk reports whether the disk is the one with which this node joined the roster.
func (n *Node) hasFirstDisk(genesis *wire.Genesis) bool {
	nodes := slices.Concat(genesis.Nodes, genesis.LaterNodes)
	index := slices.IndexFunc(nodes, func(node wire.Node) bool { return node.ID == n.endpoint.Self })
	return index >= 0 && nodes[index].PublicKeys[0].GetInitialDiskID() == n.endpoint.Disk.GetID()
}

func (n *Node) finishRefill(markRefilled func(onDurable func())) {
	for shard := range n.directory.GetShardCount() + 1 {
		descriptor := n.directory.GetDescriptor(wire.ShardID(shard))
		if member := descriptor.FindMember(n.endpoint.Self); member >= 0 && descriptor.Members[member].Disk != n.endpoint.Disk.GetID() {
			n.endpoint.Clock.RunAfter(refillRetryDelay, func() { n.finishRefill(markRefilled) })
			return
		}
	}
	n.commitUntilSuccess(api.CatalogUpdate{FinishRefills: []wire.NodeID{n.endpoint.Self}}, func() {
		markRefilled(func() { n.endpoint.Logger.Info("the new data directory has been refilled") })
	})
}

func (n *Node) commitUntilSuccess(update api.CatalogUpdate, done func()) {
	n.UpdateCatalog(update, func(_ wire.Version, err error) {
		if err == nil {
			done()
		} else {
			n.endpoint.Clock.RunAfter(refillRetryDelay, func() { n.commitUntilSuccess(update, done) })
		}
	})
}
