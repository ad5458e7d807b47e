package tstore

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Replicas can differ only after more old or empty disks than a group tolerates. Members then ignore each
// other's Raft and barrier messages, so only a majority with equal states commits or serves. The shard records
// the event, which makes the group rotate, and the successor installs only the state that the seal names.

const (
	// pendingReportDiskPrefix starts the disk keys of the divergences that their shards have not committed yet.
	pendingReportDiskPrefix = "pending-divergence/"
	divergenceCommitTimeout = 5 * time.Second
	// divergenceReportInterval separates one node's attempts to record a divergence.
	divergenceReportInterval = time.Second
)

// getCheckpoint returns the checkpoint of the member's state, which is zero without a state.
func (g *group) getCheckpoint() wire.Checkpoint { return g.getAppliedLog().getLastCheckpoint() }

func (g *group) contradictsState(other wire.Checkpoint) bool {
	return g.getAppliedLog().contradictsCheckpoint(other)
}

// advanceStoredCheckpoint compares the state with what an earlier process had applied, until it has passed that.
func (g *group) advanceStoredCheckpoint() {
	if g.detectDivergence(g.log.applied) || g.getApplied().Index > g.log.applied.Position.Index {
		g.log.applied = g.getCheckpoint()
		g.scheduleCheckpointWrite()
	}
}

// detectDivergence is contradictsState, and also reports a contradiction.
func (g *group) detectDivergence(other wire.Checkpoint) bool {
	isDiverged := g.contradictsState(other)
	if isDiverged {
		g.reportDivergence()
	}
	return isDiverged
}

// verifySeal reports a state that has reached the seal's index, and is not the one from which successor starts.
// After a restart, only the stored checkpoint shows that this member has applied entries beyond that seal.
func (g *group) verifySeal(successor *wire.Descriptor) {
	applied := g.log.applied.Position
	if applied.Term > successor.Seal.Term || applied.Index > successor.Seal.Index ||
		g.state != nil && g.state.Applied.Index >= successor.Seal.Index && !g.state.IsSealedFor(successor) {
		g.reportDivergence()
	}
}

// leaveGroup makes a member whose state or log contradicts its leader step no message again.
func (g *group) leaveGroup(cause string) {
	if g.raft.hasFailed {
		return
	}
	g.endpoint.Counters.InconsistentGroups++
	g.endpoint.Logger.Debug("a group's Raft state is inconsistent, so this node has left it", "cause", cause)
	g.raft.markFailed()
	g.rotation.race.Finish()
	g.recovery.markFailed()
	g.failRequests(&wire.Refusal{Reason: wire.RefusalRecovering})
	g.reportDivergence()
}

// reportDivergence also keeps this member's log, which may be the only one with an acknowledged write.
func (g *group) reportDivergence() {
	g.handover.hasDiverged = true
	g.store.reportDivergence(g.address.Shard)
}

// reportDivergence commits the current epoch as the DivergedEpoch of shard, and retries until that succeeds.
func (s *Store) reportDivergence(shard wire.ShardID) {
	if observe := s.config.Observer.OnDivergence; observe != nil {
		observe(shard)
	}
	_, isPending := s.divergedEpochs[shard]
	if s.divergedEpochs[shard] = s.directory.GetDescriptor(shard).Group.Epoch; !isPending {
		s.endpoint.Logger.Debug("replicas of a shard differ, so acknowledged writes may be lost", "shard", shard)
		record := wire.EncodeDiskRecord(&wire.GroupAddress{Shard: shard})
		s.endpoint.Disk.Write([]env.Mutation{{Key: getPendingReportKey(shard), Value: record}}, func() {})
		s.endpoint.Clock.RunAfter(0, func() { s.proposeDivergence(shard) })
	}
}

func getPendingReportKey(shard wire.ShardID) []byte {
	return binary.BigEndian.AppendUint16([]byte(pendingReportDiskPrefix), uint16(shard))
}

// resumePendingReports repeats the reports of an earlier process.
func (s *Store) resumePendingReports() error {
	var shards []wire.ShardID
	err := s.endpoint.Disk.Scan([]byte(pendingReportDiskPrefix), func(_, value []byte) error {
		var address wire.GroupAddress
		err := wire.DecodeDiskRecord(value, &address)
		if err == nil && s.directory.HasShard(address.Shard) {
			shards = append(shards, address.Shard)
		}
		return err
	})
	for _, shard := range shards {
		s.reportDivergence(shard)
	}
	return err
}

func (s *Store) proposeDivergence(shard wire.ShardID) {
	epoch := s.divergedEpochs[shard]
	s.commitFloors(shard, wire.Floors{DivergedEpoch: epoch}, func(err error) {
		s.endpoint.Clock.RunAfter(divergenceReportInterval, func() {
			if err == nil && s.divergedEpochs[shard] == epoch {
				delete(s.divergedEpochs, shard)
				s.endpoint.Disk.Write([]env.Mutation{{Kind: env.MutationDelete, Key: getPendingReportKey(shard)}}, func() {})
			} else {
				s.proposeDivergence(shard)
			}
		})
	})
}

// AcknowledgeDivergence stops shard from reporting the divergences up to epoch.
func (s *Store) AcknowledgeDivergence(shard wire.ShardID, epoch wire.Epoch, done func(error)) {
	s.commitFloors(shard, wire.Floors{AcknowledgedEpoch: epoch}, done)
}

func (s *Store) commitFloors(shard wire.ShardID, floors wire.Floors, done func(error)) {
	deadline := s.endpoint.Clock.Now() + divergenceCommitTimeout
	s.client.Propose(shard, wire.ClassMaintenance, wire.Command{Floors: &floors}, deadline, func(_ wire.Result, err error) { done(err) })
}
