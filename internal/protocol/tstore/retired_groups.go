package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A member that learns of a later epoch before it has applied a seal exchanges no further Raft message. It
// compares its last checkpoint with those that other nodes retain, because its entries may have been lost.

const (
	// comparisonDelay lets a member that only lags apply the seal.
	comparisonDelay    = 2 * time.Second
	comparisonInterval = 2 * time.Second
	comparisonTimeout  = 12 * time.Second
	// maxRetainedCheckpoints bounds the checkpoints of all retired groups, to 768 KiB.
	maxRetainedCheckpoints = 32 << 10
	maxRetainedGroups      = 64
)

// appliedLog holds the checkpoints of a replica's last consecutive entries. It is empty without a state.
type appliedLog struct {
	address     wire.GroupAddress
	checkpoints []wire.Checkpoint
	isSealed    bool
	// termEnds is index.State.TermEnds, which reaches back before checkpoints.
	termEnds []wire.Position
}

func (l appliedLog) getLastCheckpoint() wire.Checkpoint {
	if len(l.checkpoints) == 0 {
		return wire.Checkpoint{}
	}
	return l.checkpoints[len(l.checkpoints)-1]
}

// contradictsCheckpoint reports that no single log leads to both other and l. Of two replicas, the one that is
// further compares the digests. A zero digest compares only the position.
func (l appliedLog) contradictsCheckpoint(other wire.Checkpoint) bool {
	applied := l.getLastCheckpoint().Position
	switch {
	case len(l.checkpoints) == 0 || other.Position.Index == 0:
		return false
	case other.Position.Index > applied.Index:
		return other.Position.Term < applied.Term || l.isSealed
	case applied.Index-other.Position.Index >= uint64(len(l.checkpoints)):
		return other.Position.Term > l.checkpoints[0].Position.Term ||
			wire.RecoveryRecord{TermEnds: append(slices.Clip(l.termEnds), applied)}.ExcludesPosition(other.Position)
	}
	own := l.checkpoints[len(l.checkpoints)-1-int(applied.Index-other.Position.Index)]
	return own.Position != other.Position || own.Digest.Contradicts(other.Digest)
}

// retainAppliedLog keeps the checkpoints of a group that leaves s.groups.
func (s *Store) retainAppliedLog(log appliedLog) {
	s.retiredLogs = slices.Insert(s.retiredLogs, 0, log)
	checkpointCount := 0
	for index, retained := range s.retiredLogs {
		if checkpointCount += cap(retained.checkpoints); checkpointCount > maxRetainedCheckpoints || index == maxRetainedGroups {
			s.retiredLogs = slices.Delete(s.retiredLogs, max(1, index), len(s.retiredLogs))
			return
		}
	}
}

// compareCheckpoint reports a contradiction between other and this node's replica of the current or retired group at
// address, and returns that replica's last checkpoint.
func (s *Store) compareCheckpoint(address wire.GroupAddress, other wire.Checkpoint) wire.Checkpoint {
	var log appliedLog
	if g := s.findGroup(address); g != nil {
		log = g.machine.getAppliedLog()
	} else if index := slices.IndexFunc(s.retiredLogs, func(log appliedLog) bool { return log.address == address }); index >= 0 {
		log = s.retiredLogs[index]
	}
	if log.contradictsCheckpoint(other) || s.directory.IsFork(address) {
		s.divergences.reportDivergence(address.Shard)
	}
	return log.getLastCheckpoint()
}

// compareUnsealedState sends the last checkpoint of g, which is retired, to its members and to the shard's current ones.
func (s *Store) compareUnsealedState(g *group) {
	request := &wire.DiagnosisRequest{Group: g.address, Applied: g.log.applied}
	if g.machine.isSealed() || request.Applied.Position.Index == 0 {
		return
	}
	missingNodes := slices.Concat(g.nodes, excludeNodes(s.directory.GetMembers(g.address.Shard), g.nodes...))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: comparisonInterval, Deadline: s.endpoint.Clock.Now() + comparisonTimeout}
	race.RunRound = func(int) {
		for _, node := range missingNodes {
			race.Call(node, request, func(body wire.Value) {
				if reply, isReply := body.(*wire.Diagnosis); isReply {
					missingNodes = excludeNodes(missingNodes, node)
					s.compareCheckpoint(request.Group, reply.Applied)
				}
			})
		}
	}
	s.endpoint.StartRace(race)
}
