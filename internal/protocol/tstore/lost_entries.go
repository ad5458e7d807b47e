package tstore

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These rules let a member that returns with an intact disk find that its group has lost committed entries. The
// shard then closes, and the member keeps its log. See journal/bug-old-disks-beyond-k.md.
const (
	// checkpointWriteDelay exceeds the interval between the appends of a busy group.
	checkpointWriteDelay        = 500 * time.Millisecond
	acknowledgementPollInterval = 2 * time.Second
)

// scheduleCheckpointWrite stores the applied checkpoint if no append does. Otherwise a restart would erase the
// evidence that the last writes of an idle shard were committed.
func (g *group) scheduleCheckpointWrite() {
	log := g.log
	if log.isCheckpointWriteScheduled {
		return
	}
	expectedIndex := log.applied.Position.Index
	log.isCheckpointWriteScheduled = true
	g.endpoint.Clock.RunAfter(checkpointWriteDelay, func() {
		switch log.isCheckpointWriteScheduled = false; {
		case g.isRetired || log.hardState.Applied == log.applied:
		case log.hardState.Applied.Position.Index >= expectedIndex:
			g.scheduleCheckpointWrite()
		default:
			log.writeCheckpoint(func() {})
		}
	})
}

func (l *raftLog) writeCheckpoint(onDurable func()) {
	l.hardState.Applied = l.applied
	l.writeToDisk([]env.Mutation{l.getHardStateMutation()}, onDurable)
}

func keepLastElements[Element any](elements []Element, maxCount int) []Element {
	return elements[max(0, len(elements)-maxCount):]
}

// listRecoveries returns Descriptor.Recoveries for the successor that this leader proposes at the position seal.
func (g *group) listRecoveries(successorID wire.GroupID, seal wire.Position) []wire.RecoveryRecord {
	if !g.recovery.isUnverified() {
		return g.descriptor.Recoveries
	}
	record := wire.RecoveryRecord{
		Epoch: g.address.Epoch, SuccessorID: successorID, TermEnds: keepLastElements(append(slices.Clone(g.state.TermEnds), seal), wire.MaxTermEndCount),
	}
	return keepLastElements(append(slices.Clone(g.descriptor.Recoveries), record), wire.MaxRecoveryRecordCount)
}

// verifyRecoveries reports a later descriptor whose history lacks this group, or entries that this member has applied.
func (g *group) verifyRecoveries(later *wire.Descriptor) {
	record, isKnown := later.FindRecoveryBefore(g.address.Epoch + 1)
	applied, unverifiedTerm := g.log.applied.Position, g.log.hardState.UnverifiedTerm
	isExcluded := unverifiedTerm != 0 && applied.Term >= unverifiedTerm
	if record.Epoch == g.address.Epoch {
		isExcluded = record.ExcludesPosition(applied)
	}
	if !g.isRetired && (isExcluded && isKnown || later.ContradictsRecoveries(g.descriptor)) {
		g.reportDivergence()
	}
}

// overwritesStoredCommit reports that entries replace one that was committed before this process started. Within the bound,
// every leader that a recovered member follows has that entry.
func (g *group) overwritesStoredCommit(entries []*pb.Entry) bool {
	stored := g.log.applied.Position
	if len(entries) == 0 || stored.Index <= g.getApplied().Index || stored.Index > g.log.last.Index || g.log.getTerm(stored.Index) != stored.Term {
		return false
	}
	first := entries[0]
	return first.GetIndex() <= stored.Index && first.GetTerm() != g.log.getTerm(first.GetIndex())
}

// getUnacknowledgedEpoch returns the epoch of the newest divergence that no administrator has acknowledged, or zero.
func (s *Store) getUnacknowledgedEpoch(state *index.State) wire.Epoch {
	if epoch := max(state.Floors.DivergedEpoch, s.divergedEpochs[state.Shard]); epoch > state.Floors.AcknowledgedEpoch {
		return epoch
	}
	return 0
}

// IsClosedByDivergence reports that state may lack acknowledged writes, so it must answer no client. The system shard
// stays open, because it authorizes the acknowledgement.
func (s *Store) IsClosedByDivergence(state *index.State) bool {
	return state != nil && state.Shard != wire.SystemShard && s.getUnacknowledgedEpoch(state) != 0
}

// deleteAfterAcknowledgement keeps the log on the disk for as long as the shard reports a divergence.
func (g *group) deleteAfterAcknowledgement() {
	s, log, shard := g.store, g.log, g.address.Shard
	s.endpoint.Clock.RunAfter(acknowledgementPollInterval, func() {
		afterVersion := wire.Version(math.MaxUint64)
		if shard == wire.SystemShard {
			afterVersion = s.directory.Catalog.Version
		}
		s.client.GetView(shard, "", afterVersion, s.endpoint.Clock.Now()+divergenceCommitTimeout, func(view *wire.View, err error) {
			if err == nil && !view.IsDiverged && s.divergedEpochs[shard] == 0 {
				log.deleteRecords()
			} else {
				g.deleteAfterAcknowledgement()
			}
		})
	})
}
