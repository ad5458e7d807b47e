package tstore

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Replicas can differ only after more old or empty disks than a group tolerates. Members then ignore each
// other's Raft and barrier messages, so only a majority with equal states commits or serves. The shard records
// the event, which makes the group rotate, and the successor installs only the state that the seal names.

const (
	divergenceCommitTimeout = 5 * time.Second
	// divergenceReportInterval separates one node's attempts to record a divergence.
	divergenceReportInterval = time.Second
)

// getCheckpoint returns the checkpoint of the member's state, which is zero without a state.
func (g *group) getCheckpoint() wire.Checkpoint {
	if g.state == nil {
		return wire.Checkpoint{}
	}
	return g.checkpoints[len(g.checkpoints)-1]
}

// contradictsState reports that no single log leads to both other and this member's state. Of two replicas,
// the one that is further compares the digests. A zero digest compares only the position.
func (g *group) contradictsState(other wire.Checkpoint) bool {
	applied := g.getApplied()
	switch {
	case g.state == nil || other.Position.Index == 0:
		return false
	case other.Position.Index > applied.Index:
		return other.Position.Term < applied.Term || g.state.Successor != nil
	case applied.Index-other.Position.Index >= uint64(len(g.checkpoints)):
		return other.Position.Term > g.checkpoints[0].Position.Term
	}
	own := g.checkpoints[len(g.checkpoints)-1-int(applied.Index-other.Position.Index)]
	return own.Position != other.Position || own.Digest.Contradicts(other.Digest)
}

// detectDivergence is contradictsState, and also reports a contradiction.
func (g *group) detectDivergence(other wire.Checkpoint) bool {
	isDiverged := g.contradictsState(other)
	if isDiverged {
		g.store.reportDivergence(g.address.Shard)
	}
	return isDiverged
}

// verifySeal reports a state that has reached the seal's index, and is not the one from which successor starts.
func (g *group) verifySeal(successor *wire.Descriptor) {
	if g.state != nil && g.state.Applied.Index >= successor.Seal.Index && !g.state.IsSealedFor(successor) {
		g.store.reportDivergence(g.address.Shard)
	}
}

// leaveGroup makes a member whose state or log contradicts its leader step no message again.
func (g *group) leaveGroup(cause string) {
	if g.raft.hasFailed {
		return
	}
	g.endpoint.Logger.Error("a group's Raft state is inconsistent, so this node has left it", "cause", cause)
	g.raft.hasFailed, g.raft.role, g.raft.leaderID, g.isRecovering = true, raft.StateFollower, raft.None, true
	g.leader.rotation.race.Finish()
	g.postponeRecovery()
	g.failRequests(&wire.Refusal{Reason: wire.RefusalRecovering})
	g.store.reportDivergence(g.address.Shard)
}

// reportDivergence commits the current epoch as the DivergedEpoch of shard, and retries until that succeeds.
func (s *Store) reportDivergence(shard wire.ShardID) {
	if observe := s.config.Observer.OnDivergence; observe != nil {
		observe(shard)
	}
	_, isPending := s.divergedEpochs[shard]
	if s.divergedEpochs[shard] = s.directory.GetDescriptor(shard).Group.Epoch; !isPending {
		s.endpoint.Logger.Error("replicas of a shard differ, so acknowledged writes may be lost", "shard", shard)
		s.endpoint.Clock.RunAfter(0, func() { s.proposeDivergence(shard) })
	}
}

func (s *Store) proposeDivergence(shard wire.ShardID) {
	epoch := s.divergedEpochs[shard]
	s.commitFloors(shard, wire.Floors{DivergedEpoch: epoch}, func(err error) {
		s.endpoint.Clock.RunAfter(divergenceReportInterval, func() {
			if err == nil && s.divergedEpochs[shard] == epoch {
				delete(s.divergedEpochs, shard)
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
