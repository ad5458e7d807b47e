package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// replicaIdleTimeout drops a non-voting replica that nothing has used.
	replicaIdleTimeout = 20 * time.Second
	// replicaFetchTimeout ends a fetch that has not advanced.
	replicaFetchTimeout = 8 * time.Second
)

// non-voting replica is a committed state of a shard that this node holds in memory without being a member: the
// pre-copy of a future member, or a read replica. It never votes, and never counts in a barrier.
type nonVotingReplica struct {
	// state is nil until the first snapshot arrives.
	state  *index.State
	usedAt time.Duration
	// goal names the one running fetch, and waiters receive its result. It runs as a transfer until the non-voting replica has
	// a state of that group, and then as an entryRace. sources[0] is asked first.
	goal      fetchGoal
	sources   []wire.NodeID
	waiters   []func(*index.State)
	transfer  *transfer
	entryRace *rpc.Race
	// hasAdvanced is set once the fetch has received a state or entries.
	hasAdvanced   bool
	fetchDeadline time.Duration
	// precopyExpiry ends a pre-copy that its leader has stopped asking for.
	precopyExpiry env.Timer
	// precopiedEpoch is the epoch whose successor this node expects to join, or zero after precopyExpiry.
	precopiedEpoch wire.Epoch
}

// fetchGoal is a state of group from minIndex on, or if successor is not nil the state from which that starts.
type fetchGoal struct {
	group     wire.GroupAddress
	minIndex  uint64
	successor *wire.Descriptor
}

func ignoreState(*index.State) {}

func (m *nonVotingReplica) isFetching() bool {
	return m.transfer.isRunning() || m.entryRace.IsRunning()
}

// isFetchAdvancing reports that the non-voting replica of shard has received a part of what it is fetching.
func (s *Store) isFetchAdvancing(shard wire.ShardID) bool {
	m := s.nonVotingReplicas[shard]
	return m != nil && (m.transfer.isReceiving() || m.entryRace.IsRunning() && m.hasAdvanced)
}

// getAdvancingGoal returns the goal of the non-voting replica of shard, if isFetchAdvancing is true for it.
func (s *Store) getAdvancingGoal(shard wire.ShardID) (goal fetchGoal, isAdvancing bool) {
	if !s.isFetchAdvancing(shard) {
		return fetchGoal{}, false
	}
	return s.nonVotingReplicas[shard].goal, true
}

func (s *Store) useNonVotingReplica(shard wire.ShardID) *nonVotingReplica {
	m := s.nonVotingReplicas[shard]
	if m == nil {
		m = &nonVotingReplica{usedAt: s.endpoint.Clock.Now()}
		s.nonVotingReplicas[shard] = m
		s.scheduleNonVotingReplicaExpiry(shard)
	}
	m.usedAt = s.endpoint.Clock.Now()
	return m
}

func (s *Store) scheduleNonVotingReplicaExpiry(shard wire.ShardID) {
	s.runWhenIdle(&s.nonVotingReplicas[shard].usedAt, replicaIdleTimeout, func() {
		if s.useNonVotingReplica(shard).isFetching() {
			s.scheduleNonVotingReplicaExpiry(shard)
		} else {
			delete(s.nonVotingReplicas, shard)
		}
	})
}

// getAppliedIndex returns how much of the group at address the non-voting replica has applied, or zero.
func (m *nonVotingReplica) getAppliedIndex(address wire.GroupAddress) uint64 {
	if m.state == nil || m.state.Epoch != address.Epoch {
		return 0
	}
	return m.state.Applied.Index
}

// getCheckpoint returns the checkpoint of the non-voting replica in the group at address, or zero.
func (m *nonVotingReplica) getCheckpoint(address wire.GroupAddress) wire.Checkpoint {
	if m.getAppliedIndex(address) == 0 {
		return wire.Checkpoint{}
	}
	return m.state.GetCheckpoint()
}

// applyReply advances the non-voting replica with a reply from the group at address. It drops a state that
// cannot follow the reply, also at an unknown command.
func (m *nonVotingReplica) applyReply(address wire.GroupAddress, reply *wire.FollowReply) {
	if reply.NeedsState && m.getAppliedIndex(address) > 0 {
		m.state = nil
	}
	for _, entry := range reply.Entries {
		if appliedIndex := m.getAppliedIndex(address); appliedIndex > 0 && entry.Position.Index == appliedIndex+1 {
			if _, err := m.state.Apply(entry); err != nil {
				m.state = nil
			}
		}
	}
}

// reachGoal returns the state that goal asks for, if the non-voting replica has it. It drops a sealed state that
// the successor does not start from.
func (m *nonVotingReplica) reachGoal(goal fetchGoal) *index.State {
	switch {
	case m.getAppliedIndex(goal.group) < max(1, goal.minIndex) || goal.successor != nil && m.state.Successor == nil:
		return nil
	case goal.successor == nil:
	case m.state.IsSealedFor(goal.successor):
		m.state = m.state.StartSuccessor()
	default:
		m.state = nil
	}
	return m.state
}

// fetchInitialState makes the non-voting replica hold the state from which a group starts. done runs only on success.
func (s *Store) fetchInitialState(descriptor *wire.Descriptor, source wire.NodeID, done func(*index.State)) {
	nodes := descriptor.PredecessorNodes
	if len(nodes) == 0 || descriptor.Predecessor.Shard != descriptor.Group.Shard {
		return
	}
	m := s.useNonVotingReplica(descriptor.Group.Shard)
	// An install that transfers a whole state has found the local one too old. Using that again would cancel the transfer.
	isTransferring := m.transfer.isRunning() && m.goal.group == descriptor.Predecessor && m.goal.successor != nil
	if local := s.findGroup(descriptor.Predecessor); local != nil && !isTransferring && local.machine.getApplied().Index > m.getAppliedIndex(local.address) {
		m.state = local.machine.state.Clone()
	}
	// The node that announced the seal has applied it, but it should not send every whole snapshot.
	first := slices.Index(nodes, source)
	if first < 0 || source == s.endpoint.Self || m.getAppliedIndex(descriptor.Predecessor) == 0 {
		first = s.endpoint.Random.IntN(len(nodes))
	}
	s.fetchState(fetchGoal{group: descriptor.Predecessor, successor: descriptor}, s.endpoint.OrderCandidates(nodes, first), done)
}

// fetchState makes the non-voting replica reach goal. done runs only on success.
func (s *Store) fetchState(goal fetchGoal, sources []wire.NodeID, done func(*index.State)) {
	m := s.useNonVotingReplica(goal.group.Shard)
	if m.precopyExpiry != nil {
		m.precopyExpiry.Stop()
	}
	if !m.isFetching() || m.goal.group != goal.group || (m.goal.successor == nil) != (goal.successor == nil) {
		m.entryRace.Finish()
		m.sources, m.waiters, m.hasAdvanced, m.fetchDeadline = sources, nil, false, s.endpoint.Clock.Now()+replicaFetchTimeout
	}
	// A transfer from the same group goes on, also across the seal.
	if m.goal.group != goal.group || m.getAppliedIndex(goal.group) > 0 {
		m.transfer.cancel()
	}
	if m.goal, m.waiters = goal, append(m.waiters, done); !m.isFetching() {
		s.continueFetch(m)
	}
}

// continueFetch ends the fetch, or starts its next step.
func (s *Store) continueFetch(m *nonVotingReplica) {
	hadState := m.state != nil
	switch state := m.reachGoal(m.goal); {
	case state != nil:
		for _, waiter := range m.waiters {
			waiter(state)
		}
	case s.endpoint.Clock.Now() >= m.fetchDeadline:
	case hadState && m.state == nil:
		// The first source has a state that the successor does not start from.
		if m.sources = m.sources[1:]; len(m.sources) > 0 {
			s.continueFetch(m)
		}
	case m.getAppliedIndex(m.goal.group) > 0:
		s.fetchEntries(m)
	default:
		s.fetchWholeState(m, len(m.sources))
	}
}

func (s *Store) recordFetchProgress(m *nonVotingReplica) {
	m.usedAt = s.endpoint.Clock.Now()
	m.hasAdvanced, m.fetchDeadline = true, m.usedAt+replicaFetchTimeout
}

func (m *nonVotingReplica) rotateSources(count int) {
	m.sources = slices.Concat(m.sources[count:], m.sources[:count])
}

// fetchWholeState tries up to attemptCount sources, one at a time.
func (s *Store) fetchWholeState(m *nonVotingReplica, attemptCount int) {
	m.transfer = s.startTransfer(m.sources[0], m.goal.group, wire.Checkpoint{}, func(state *index.State) {
		if state != nil {
			m.state = state
			s.recordFetchProgress(m)
			s.continueFetch(m)
		} else if m.rotateSources(1); attemptCount > 1 && s.endpoint.Clock.Now() < m.fetchDeadline {
			s.fetchWholeState(m, attemptCount-1)
		}
	})
}

// fetchEntries asks the sources in turn, until a reply changes the non-voting replica.
func (s *Store) fetchEntries(m *nonVotingReplica) {
	address, applied, needsStateCount := m.goal.group, m.getCheckpoint(m.goal.group), 0
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: s.endpoint.RoundTrip.GetTimeout(), Deadline: m.fetchDeadline}
	// Only an install delays requests, so only it is worth duplicate replies.
	if m.goal.successor == nil {
		race.Delay += pieceRetryDelay
	}
	race.RunRound = func(round int) {
		sourceIndex := round % len(m.sources)
		race.Call(m.sources[sourceIndex], &wire.FollowRequest{Group: address, Applied: applied}, func(body wire.Value) {
			// A source that has restarted lacks entries that another one has, which cost less than a state.
			if reply, isReply := body.(*wire.FollowReply); isReply && reply.NeedsState && needsStateCount == 0 {
				needsStateCount++
			} else if isReply {
				m.applyReply(address, reply)
			}
			if m.getCheckpoint(address) == applied {
				race.Retry()
				return
			}
			race.Finish()
			if m.rotateSources(sourceIndex); m.state != nil {
				s.recordFetchProgress(m)
			}
			s.continueFetch(m)
		})
	}
	m.entryRace = race
	s.endpoint.StartRace(race)
}
