package wire

import "slices"

//msgp:vartuple RecoveryRecord

// These limits keep a descriptor of 37 members within one datagram.
const (
	MaxRecoveryRecordCount = 4
	MaxTermEndCount        = 6
)

// RecoveryRecord describes a group that recovered from disks alone. A shard's history can fork only in such a
// group, so these records tell two histories apart after any number of other epochs.
type RecoveryRecord struct {
	Epoch       Epoch
	SuccessorID GroupID
	// TermEnds has the last committed entry of each of the group's last terms, and ends with the seal.
	TermEnds []Position
}

// ExcludesPosition reports that the group's committed log has no entry at position.
func (r RecoveryRecord) ExcludesPosition(position Position) bool {
	switch next := slices.IndexFunc(r.TermEnds, func(end Position) bool { return end.Index >= position.Index }); {
	case next < 0:
		return len(r.TermEnds) > 0
	case next == 0 && position.Index < r.TermEnds[0].Index:
		return position.Term > r.TermEnds[0].Term
	default:
		return position.Term != r.TermEnds[next].Term
	}
}

// FindRecoveryBefore returns the last of d.Recoveries before epoch, or zero. isKnown is false if it may have been dropped.
func (d *Descriptor) FindRecoveryBefore(epoch Epoch) (_ RecoveryRecord, isKnown bool) {
	for _, record := range slices.Backward(d.Recoveries) {
		if record.Epoch < epoch {
			return record, true
		}
	}
	return RecoveryRecord{}, len(d.Recoveries) < MaxRecoveryRecordCount && epoch.GetGeneration() == d.Group.Epoch.GetGeneration()
}

// ContradictsRecoveries reports that neither of two descriptors of a shard descends from the other.
func (d *Descriptor) ContradictsRecoveries(other *Descriptor) bool {
	epoch := min(d.Group.Epoch, other.Group.Epoch)
	record, isKnown := d.FindRecoveryBefore(epoch)
	otherRecord, isOtherKnown := other.FindRecoveryBefore(epoch)
	return isKnown && isOtherKnown && (record.Epoch != otherRecord.Epoch || record.SuccessorID != otherRecord.SuccessorID)
}
