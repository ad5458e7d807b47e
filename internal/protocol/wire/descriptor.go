package wire

import "slices"

//msgp:vartuple GroupAddress Member Descriptor

// GroupAddress names one group.
type GroupAddress struct {
	Shard ShardID
	Epoch Epoch
	ID    GroupID
}

// Member is a node as it answered the probe for a group. A process with another incarnation is recovering.
type Member struct {
	Node        NodeID
	Incarnation Incarnation
	Disk        DiskID
}

// Descriptor is the directory entry of a group. Outside a seal command, every descriptor is committed.
// A descriptor is immutable once it has been shared.
type Descriptor struct {
	Group   GroupAddress
	Members []Member
	DrawnAt Timestamp
	// Predecessor and PredecessorNodes name the previous group, and Seal its last effective entry.
	Predecessor      GroupAddress
	PredecessorNodes []NodeID
	Seal             Position
	// Watermark allows holders to delete the shard's objects of earlier epochs.
	Watermark Epoch
	// IsEstablished reports that majority + 2k members hold the state and an entry of their own.
	IsEstablished bool
	// RollbackLimit is the k of the full group size when the group was drawn. If it is zero, the roster gives k.
	RollbackLimit uint8
	// StateDigest is the digest of the group's initial state. It is zero if no seal has recorded one.
	StateDigest StateDigest
	// CatalogVersion names the roster from which the group was drawn. A reset group has that of the lost group.
	CatalogVersion Version
	// FirstVersion starts the version counter of a reset group. Zero means the least version of its generation.
	FirstVersion Version
	// Recoveries has the last MaxRecoveryRecordCount records of earlier groups of this generation, oldest first.
	Recoveries []RecoveryRecord
	// Source is the state from which a reset group starts. Nil means the empty state.
	Source *ResetSource
	Order  DrawOrder
	// ProbedEpochCount is the number of groups, from this one on, whose readers must not prefer near members, because
	// an earlier group was probed. It affects only the latency, and what that reveals.
	ProbedEpochCount uint8
}

// AllowsNearMembers reports that each site may have a member of its own for a slot, and that the nearest majority ends a barrier.
func (d *Descriptor) AllowsNearMembers() bool { return d.ProbedEpochCount == 0 }

// GetFormat returns the format of the group's commands and state. That of a successor is never older.
func (d *Descriptor) GetFormat() Format { return d.Order.Format.Resolve() }

// GetNodes returns the members' node IDs.
func (d *Descriptor) GetNodes() []NodeID {
	ids := make([]NodeID, len(d.Members))
	for index, member := range d.Members {
		ids[index] = member.Node
	}
	return ids
}

// FindMember returns the index of node in Members, or -1.
func (d *Descriptor) FindMember(node NodeID) int {
	return slices.IndexFunc(d.Members, func(member Member) bool { return member.Node == node })
}

// IsReset reports whether the group starts without a seal, in place of one that was lost.
func (d *Descriptor) IsReset() bool {
	return len(d.PredecessorNodes) == 0 && d.Group.Epoch.GetGeneration() > 0
}

// GetRevision orders the descriptors of one shard.
func (d *Descriptor) GetRevision() uint64 {
	if d.IsEstablished {
		return uint64(d.Group.Epoch)*2 + 1
	}
	return uint64(d.Group.Epoch) * 2
}

// HasDistinctMembers reports whether Members is not empty and repeats no node.
func (d *Descriptor) HasDistinctMembers() bool {
	ids := d.GetNodes()
	slices.Sort(ids)
	return len(ids) > 0 && len(slices.Compact(ids)) == len(d.Members)
}
