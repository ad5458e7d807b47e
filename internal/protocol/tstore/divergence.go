package tstore

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkpointWriteDelay exceeds the interval between the appends of a busy group.
const checkpointWriteDelay = 500 * time.Millisecond

// divergenceDetector finds evidence that the replicas of a group differ.
//
// That takes more old or empty disks than the group tolerates. Members then ignore each other's Raft and barrier
// messages, so only a majority with equal states commits or serves. The shard records the event, which makes the group
// rotate, and the successor installs only the state that the seal names.
//
// The evidence must outlast a restart, so the log stores the newest applied checkpoint. A member that returns with an
// intact disk thus finds that its group has lost committed entries. See journal/bug-old-disks-beyond-k.md.
type divergenceDetector struct {
	*membership
	log      *raftLog
	machine  *stateMachine
	reporter *divergenceReporter

	// hasDiverged keeps this member's log, which may be the only one with an acknowledged write.
	hasDiverged                bool
	isCheckpointWriteScheduled bool
}

// detectDivergence is stateMachine.contradictsState, and also reports a contradiction.
func (d *divergenceDetector) detectDivergence(other wire.Checkpoint) bool {
	isDiverged := d.machine.contradictsState(other)
	if isDiverged {
		d.reportDivergence()
	}
	return isDiverged
}

func (d *divergenceDetector) reportDivergence() {
	d.hasDiverged = true
	d.reporter.reportDivergence(d.address.Shard)
}

// advanceStoredCheckpoint compares the state with what an earlier process had applied, until it has passed that.
func (d *divergenceDetector) advanceStoredCheckpoint() {
	if d.detectDivergence(d.log.applied) || d.machine.getApplied().Index > d.log.applied.Position.Index {
		d.log.recordApplied(d.machine.getCheckpoint())
		d.scheduleCheckpointWrite()
	}
}

// scheduleCheckpointWrite stores the applied checkpoint if no append does. Otherwise a restart would erase the
// evidence that the last writes of an idle shard were committed.
func (d *divergenceDetector) scheduleCheckpointWrite() {
	if d.isCheckpointWriteScheduled {
		return
	}
	expectedIndex := d.log.applied.Position.Index
	d.isCheckpointWriteScheduled = true
	d.endpoint.Clock.RunAfter(checkpointWriteDelay, func() {
		d.isCheckpointWriteScheduled = false
		switch stored := d.log.hardState.Applied; {
		case d.isRetired || stored == d.log.applied:
		case stored.Position.Index >= expectedIndex:
			d.scheduleCheckpointWrite()
		default:
			d.log.writeCheckpoint(func() {})
		}
	})
}

// verifySeal reports a state that has reached the seal's index, and is not the one from which successor starts.
func (d *divergenceDetector) verifySeal(successor *wire.Descriptor) {
	// After a restart, only the stored checkpoint shows that this member has applied entries beyond that seal.
	stored, state := d.log.applied.Position, d.machine.state
	hasPassedSeal := stored.Term > successor.Seal.Term || stored.Index > successor.Seal.Index
	hasOtherState := state != nil && state.Applied.Index >= successor.Seal.Index && !state.IsSealedFor(successor)
	if hasPassedSeal || hasOtherState {
		d.reportDivergence()
	}
}

// verifyRecoveries reports a later descriptor whose history lacks this group, or entries that this member has applied.
func (d *divergenceDetector) verifyRecoveries(later *wire.Descriptor) {
	if d.isRetired {
		return
	}
	record, isKnown := later.FindRecoveryBefore(d.address.Epoch + 1)
	applied, unverifiedTerm := d.log.applied.Position, d.log.hardState.UnverifiedTerm
	// A seal that follows an unverified recovery records it. Without that record, later lacks every entry from its term on.
	isExcluded := unverifiedTerm != 0 && applied.Term >= unverifiedTerm
	if record.Epoch == d.address.Epoch {
		isExcluded = record.ExcludesPosition(applied)
	}
	if isKnown && isExcluded || later.ContradictsRecoveries(d.descriptor) {
		d.reportDivergence()
	}
}

// overwritesStoredCommit reports that entries replace one that was committed before this process started. Within the bound,
// every leader that a recovered member follows has that entry.
func (d *divergenceDetector) overwritesStoredCommit(entries []*pb.Entry) bool {
	stored := d.log.applied.Position
	if len(entries) == 0 || stored.Index <= d.machine.getApplied().Index {
		return false
	}
	first, isInLog := entries[0], stored.Index <= d.log.last.Index && d.log.getTerm(stored.Index) == stored.Term
	return isInLog && first.GetIndex() <= stored.Index && first.GetTerm() != d.log.getTerm(first.GetIndex())
}
