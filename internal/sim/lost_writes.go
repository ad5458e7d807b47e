package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These keys of Report.FaultCounts count the available shards that have lost an acknowledged write.
const (
	reportedLossCount = "loss_reported"
	// Every disk that had synced the write was rolled back.
	lossWithoutHolderCount = "loss_without_intact_holder"
	// An intact disk had the entry, but none had stored that it was committed.
	undecidedLossCount = "loss_of_undecided_entry"
)

type replicaState struct {
	group      wire.GroupAddress
	checkpoint wire.Checkpoint
}

// committedEntry is a vertex of the tree of all entries that any process has applied in one shard.
type committedEntry struct {
	replicaState
	parent  *committedEntry
	command []byte
	isSeal  bool
}

// descendsFrom reports that ancestor is entry, or precedes it in its branch.
func (entry *committedEntry) descendsFrom(ancestor *committedEntry) bool {
	for entry != nil && entry != ancestor {
		entry = entry.parent
	}
	return entry != nil
}

// acknowledgedWrite is a write that a client saw saved.
type acknowledgedWrite struct {
	id wire.WriteID
	// entry is the last entry with id before the acknowledgement.
	entry *committedEntry
}

// diskHistory is what a disk has ever held. It is part of a DiskImage, so only an old or empty disk loses any of it.
type diskHistory struct {
	// writes were in the synced log at their acknowledgement.
	writes []*acknowledgedWrite
	// entries were applied by a process on this disk.
	entries []*committedEntry
}

// lossOracle decides, without the product's own detection, which acknowledged writes a shard has lost past the bound.
type lossOracle struct {
	entries map[replicaState]*committedEntry
	// seals is indexed by the successor.
	seals map[wire.GroupAddress]*committedEntry
	// shardEntries is in the order of first application.
	shardEntries map[wire.ShardID][]*committedEntry
	writes       []*acknowledgedWrite
}

func newLossOracle() *lossOracle {
	return &lossOracle{
		entries: map[replicaState]*committedEntry{}, seals: map[wire.GroupAddress]*committedEntry{}, shardEntries: map[wire.ShardID][]*committedEntry{},
	}
}

// recordEntry returns the entry whose command has led from previous to state.
func (o *lossOracle) recordEntry(group wire.GroupAddress, previous wire.Checkpoint, command []byte, state *index.State) *committedEntry {
	current := replicaState{group, state.GetCheckpoint()}
	if entry := o.entries[current]; entry != nil {
		return entry
	}
	entry := &committedEntry{replicaState: current, parent: o.entries[replicaState{group, previous}], command: command}
	if previous.Position == wire.InitialPosition {
		entry.parent = o.seals[group]
	}
	if state.Successor != nil {
		o.seals[state.Successor.Group], entry.isSeal = entry, true
	}
	o.entries[current], o.shardEntries[group.Shard] = entry, append(o.shardEntries[group.Shard], entry)
	return entry
}

// recordAcknowledgement adds write to the history of each disk whose log has it.
func (c *Cluster) recordAcknowledgement(write *Write) {
	acknowledged := &acknowledgedWrite{id: write.Request.ID}
	for _, entry := range slices.Backward(c.oracle.shardEntries[wire.GetShard(write.Request.Key, c.Config.ShardCount)]) {
		if bytes.Contains(entry.command, acknowledged.id[:]) {
			acknowledged.entry = entry
			break
		}
	}
	c.oracle.writes = append(c.oracle.writes, acknowledged)
	for _, holder := range c.nodes {
		if holder.hasLoggedEntry(acknowledged.entry) {
			holder.diskHistory.writes = append(holder.diskHistory.writes, acknowledged)
		}
	}
}

func getGroupKeyPrefix(group wire.GroupAddress) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{'g'}, uint16(group.Shard)), uint64(group.Epoch)))
}

func (n *node) hasLoggedEntry(entry *committedEntry) bool {
	key := binary.BigEndian.AppendUint64([]byte(getGroupKeyPrefix(entry.group)+"e"), entry.checkpoint.Position.Index)
	value, _ := n.machine.Disk.SaveImage().Get(string(key))
	return bytes.Contains(value, entry.command)
}

func (n *node) hasSnapshotAt(entry *committedEntry) bool {
	var header wire.State
	value, _ := n.machine.Disk.SaveImage().Get(getGroupKeyPrefix(entry.group) + "b")
	return wire.DecodeDiskRecord(value, &header) == nil && header.Applied == entry.checkpoint.Position && slices.Contains(n.diskHistory.entries, entry)
}

// getStoredCheckpoint returns what the node's disk knows to be committed in group, and whether it has the log of that epoch.
func (n *node) getStoredCheckpoint(group wire.GroupAddress) (_ wire.Checkpoint, exists bool) {
	var hardState wire.HardState
	value, _ := n.machine.Disk.SaveImage().Get(getGroupKeyPrefix(group) + "h")
	err := wire.DecodeDiskRecord(value, &hardState)
	return hardState.Applied, err == nil
}

// dropUnstoredEntries removes the entries that an ended process had applied after its last stored checkpoint.
func (n *node) dropUnstoredEntries() {
	n.diskHistory.entries = slices.DeleteFunc(slices.Clone(n.diskHistory.entries), func(entry *committedEntry) bool {
		stored, exists := n.getStoredCheckpoint(entry.group)
		return exists && stored.Position.Index < entry.checkpoint.Position.Index
	})
}

// isInformedHolder reports that the disk of holder has a state with write, or has synced and applied it. The latter ends
// once it has applied a seal that descends from write and deleted the log, because the successor then had the write.
func (o *lossOracle) isInformedHolder(holder *node, write *acknowledgedWrite) bool {
	applied, group := holder.diskHistory.entries, write.entry.group
	_, hasLog := holder.getStoredCheckpoint(group)
	isTransferred := !hasLog && slices.ContainsFunc(applied, func(entry *committedEntry) bool {
		return entry.group == group && entry.isSeal && entry.descendsFrom(write.entry)
	})
	return slices.Contains(holder.diskHistory.writes, write) && slices.Contains(applied, write.entry) && !isTransferred || o.hasStateWith(holder, write)
}

// hasStateWith reports that a stored checkpoint or snapshot of holder, in any group, descends from write.
func (o *lossOracle) hasStateWith(holder *node, write *acknowledgedWrite) bool {
	return slices.ContainsFunc(o.shardEntries[write.entry.group.Shard], func(entry *committedEntry) bool {
		if !entry.descendsFrom(write.entry) {
			return false
		}
		stored, _ := holder.getStoredCheckpoint(entry.group)
		return stored == entry.checkpoint || holder.hasSnapshotAt(entry)
	})
}

// isStored reports that the disk of holder has the entry of write, or a state that descends from it.
func (o *lossOracle) isStored(holder *node, write *acknowledgedWrite) bool {
	return holder.hasLoggedEntry(write.entry) || o.hasStateWith(holder, write)
}

// listLostWrites returns the acknowledged writes of shard that no ancestor of its last entry has.
func (o *lossOracle) listLostWrites(shard wire.ShardID) (lost []*acknowledgedWrite) {
	var commands []byte
	if entries := o.shardEntries[shard]; len(entries) > 0 {
		for entry := entries[len(entries)-1]; entry != nil; entry = entry.parent {
			commands = append(commands, entry.command...)
		}
	}
	for _, write := range o.writes {
		if write.entry.group.Shard == shard && !bytes.Contains(commands, write.id[:]) {
			lost = append(lost, write)
		}
	}
	return lost
}

// requireLossReport fails the cluster if an intact disk has known a lost write to be committed, unless shard
// reports a divergence, refuses reads, and still has that write on some disk.
func (r *seedRun) requireLossReport(shard wire.ShardID, isReported bool) {
	lost, kind := r.oracle.listLostWrites(shard), lossWithoutHolderCount
	for _, write := range lost {
		holder := slices.IndexFunc(r.nodes, func(n *node) bool { return r.oracle.isInformedHolder(n, write) })
		switch {
		case holder < 0:
			if slices.ContainsFunc(r.nodes, func(n *node) bool { return slices.Contains(n.diskHistory.writes, write) }) {
				kind = undecidedLossCount
			}
		case !isReported:
			r.Fail(fmt.Errorf("shard %d reports no divergence, but has lost the acknowledged write at %+v, which the intact node %d has applied", shard, write.entry.replicaState, holder))
		case !slices.ContainsFunc(r.nodes, func(n *node) bool { return r.oracle.isStored(n, write) }):
			r.Fail(fmt.Errorf("the intact node %d has deleted the last copy of the lost write at %+v", holder, write.entry.replicaState))
		}
	}
	if len(lost) == 0 {
		return
	}
	if isReported {
		kind = reportedLossCount
		if _, err := r.Get(r.drawRunningNode(r.Random), r.FindKey(shard, 0)); err == nil {
			r.Fail(fmt.Errorf("shard %d has reported a loss, and answers a read before the acknowledgement", shard))
		}
	}
	r.faults.counts[kind]++
}
