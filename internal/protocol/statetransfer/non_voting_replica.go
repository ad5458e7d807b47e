package statetransfer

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

// nonVotingReplica is a committed state of a shard that this node holds in memory without being a member: the
// pre-copy of a future member. It never votes, and never counts in a barrier.
type nonVotingReplica struct {
	endpoint *rpc.Endpoint

	// state is nil until the first snapshot arrives.
	state  *index.State
	usedAt time.Duration
	// goal names the one running fetch, and waiters receive its result. It runs as a transfer until the non-voting replica has
	// a state of that group, and then as an entryRace. sources[0] is asked first.
	goal      fetchGoal
	sources   []wire.NodeID
	waiters   []func(*index.State)
	transfer  *Transfer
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
	return m.transfer.IsRunning() || m.entryRace.IsRunning()
}

// isAdvancing reports that the replica has received a part of what it is fetching. It is false for a nil replica.
func (m *nonVotingReplica) isAdvancing() bool {
	if m == nil {
		return false
	}
	return m.transfer.isReceiving() || m.entryRace.IsRunning() && m.hasAdvanced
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

// fetchInitialState fetches the state from which successor starts. local is this node's own state of the predecessor, or nil.
func (m *nonVotingReplica) fetchInitialState(successor *wire.Descriptor, local *index.State, source wire.NodeID, done func(*index.State)) {
	predecessor, nodes := successor.Predecessor, successor.PredecessorNodes
	// An install that transfers a whole state has found the local one too old. Using that again would cancel the transfer.
	isTransferring := m.transfer.IsRunning() && m.goal.group == predecessor && m.goal.successor != nil
	if isLocalNewer := local != nil && local.Applied.Index > m.getAppliedIndex(predecessor); isLocalNewer && !isTransferring {
		m.state = local.Clone()
	}
	// The node that announced the seal has applied it, but it should not send every whole snapshot.
	first := slices.Index(nodes, source)
	if first < 0 || source == m.endpoint.Self || m.getAppliedIndex(predecessor) == 0 {
		first = m.endpoint.Random.IntN(len(nodes))
	}
	m.fetchState(fetchGoal{group: predecessor, successor: successor}, m.endpoint.OrderCandidates(nodes, first), done)
}

// fetchState makes the replica reach goal. done runs only on success.
func (m *nonVotingReplica) fetchState(goal fetchGoal, sources []wire.NodeID, done func(*index.State)) {
	if m.precopyExpiry != nil {
		m.precopyExpiry.Stop()
	}
	isSameGoal := m.goal.group == goal.group && (m.goal.successor == nil) == (goal.successor == nil)
	if !m.isFetching() || !isSameGoal {
		m.entryRace.Finish()
		m.sources, m.waiters, m.hasAdvanced, m.fetchDeadline = sources, nil, false, m.endpoint.Clock.Now()+replicaFetchTimeout
	}
	// A transfer from the same group goes on, also across the seal.
	if m.goal.group != goal.group || m.getAppliedIndex(goal.group) > 0 {
		m.transfer.Cancel()
	}
	if m.goal, m.waiters = goal, append(m.waiters, done); !m.isFetching() {
		m.continueFetch()
	}
}

// continueFetch ends the fetch, or starts its next step.
func (m *nonVotingReplica) continueFetch() {
	hadState := m.state != nil
	switch state := m.reachGoal(m.goal); {
	case state != nil:
		for _, waiter := range m.waiters {
			waiter(state)
		}
	case m.endpoint.Clock.Now() >= m.fetchDeadline:
	case hadState && m.state == nil:
		// The first source has a state that the successor does not start from.
		if m.sources = m.sources[1:]; len(m.sources) > 0 {
			m.continueFetch()
		}
	case m.getAppliedIndex(m.goal.group) > 0:
		m.fetchEntries()
	default:
		m.fetchWholeState(len(m.sources))
	}
}

func (m *nonVotingReplica) recordFetchProgress() {
	m.usedAt = m.endpoint.Clock.Now()
	m.hasAdvanced, m.fetchDeadline = true, m.usedAt+replicaFetchTimeout
}

func (m *nonVotingReplica) rotateSources(count int) {
	m.sources = slices.Concat(m.sources[count:], m.sources[:count])
}

// fetchWholeState tries up to attemptCount sources, one at a time.
func (m *nonVotingReplica) fetchWholeState(attemptCount int) {
	m.transfer = Start(m.endpoint, m.sources[0], m.goal.group, wire.Checkpoint{}, func(state *index.State) {
		if state != nil {
			m.state = state
			m.recordFetchProgress()
			m.continueFetch()
		} else if m.rotateSources(1); attemptCount > 1 && m.endpoint.Clock.Now() < m.fetchDeadline {
			m.fetchWholeState(attemptCount - 1)
		}
	})
}

// fetchEntries asks the sources in turn, until a reply changes the non-voting replica.
func (m *nonVotingReplica) fetchEntries() {
	address, applied, needsStateCount := m.goal.group, m.getCheckpoint(m.goal.group), 0
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: m.endpoint.RoundTrip.Excess.GetTimeout(), Deadline: m.fetchDeadline}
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
				m.recordFetchProgress()
			}
			m.continueFetch()
		})
	}
	m.entryRace = race
	m.endpoint.StartRace(race)
}
