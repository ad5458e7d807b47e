package core

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// RefilledKey is on a node's first disk, and on a later one once it has been refilled. A disk that gets a new ID must lose it.
const RefilledKey = "refilled"

// firstCopySequenceFormat is the first wire.FormatVersion whose copies have copy sequences.
const firstCopySequenceFormat = 2

// startRefill verifies the node's copies, and restores those that the disk lacks. CopySequences reveal an old image. A
// disk refills every shard if it is new, or may lack copies of format version 1, which have no copy sequences.
func (n *Node) startRefill(genesis *wire.Genesis) error {
	markerFormat := 0
	err := n.endpoint.Disk.Scan([]byte(RefilledKey), func(_, value []byte) error {
		err := wire.DecodeDiskRecord(value, &wire.Acknowledgement{})
		if err == nil {
			markerFormat = int(value[0])
		}
		return err
	})
	n.hasNewDisk = markerFormat == 0 && !n.hasFirstDisk(genesis)
	switch isFormat1Cluster := genesis.FirstVersion == 0; {
	case err != nil:
		return err
	case markerFormat >= firstCopySequenceFormat:
	case markerFormat == 0 && !n.hasNewDisk && !isFormat1Cluster:
		n.markRefilled()
	default:
		for offset := range n.directory.GetShardCount() {
			n.refiller.RefillShard(wire.ShardID(offset+1), "the data directory is new or upgraded")
		}
		// Each shard now has its own flag on the disk, so a restart repeats only the unfinished shards.
		if !n.hasNewDisk {
			n.markRefilled()
		}
	}
	startedWithNewDisk := n.hasNewDisk
	n.refiller.OnRefilled, n.refiller.NewFeedRefill, n.refiller.CheckStreams = n.markRefilled, n.feed.NewRefill, n.CheckOwnStreams
	n.verifier.StartVerification()
	n.AddReporter(func(report *wire.NodeReport) {
		report.HasNewDisk, report.RefillingShards = startedWithNewDisk, n.refiller.ListRefillingShards()
		report.IsRefilling = len(report.RefillingShards) > 0 || n.hasMembershipOfOtherDisk()
	})
	return nil
}

func (n *Node) reportDiskInUse() {
	if n.onDiskInUse != nil {
		n.onDiskInUse()
	}
}

func (n *Node) markRefilled() {
	n.reportDiskInUse()
	n.hasNewDisk = false
	n.endpoint.Disk.Write([]env.Mutation{{Key: []byte(RefilledKey), Value: wire.EncodeDiskRecord(&wire.Acknowledgement{})}}, nil)
}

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
