package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// mirrorIdleTimeout drops a mirror that nothing has used.
	mirrorIdleTimeout = 20 * time.Second
	// snapshotHedgeDelay is the first hedge delay of a fetch that needs a whole snapshot. Later ones double, because
	// each hedge slows the transfers that are in progress.
	snapshotHedgeDelay    = 700 * time.Millisecond
	maxSnapshotHedgeDelay = 3 * time.Second
	mirrorFetchTimeout    = 8 * time.Second
)

// mirror is a committed state of a shard that this node holds in memory without being a member: the
// pre-copy of a future member, or a read replica. It never votes, and never counts in a barrier.
type mirror struct {
	// state is nil until the first snapshot arrives.
	state  *index.State
	usedAt time.Duration
	// fetch is the one running fetch. goal names it, and waiters receive its result.
	fetch   *rpc.Race
	goal    fetchGoal
	waiters []func(*index.State)
}

// fetchGoal is any state of group, or if successor is not nil the state from which that starts.
type fetchGoal struct {
	group     wire.GroupAddress
	successor *wire.Descriptor
}

// isEqual ignores the revision of the successor's descriptor.
func (goal fetchGoal) isEqual(other fetchGoal) bool {
	if goal.successor == nil || other.successor == nil {
		return goal == other
	}
	return goal.successor.Group == other.successor.Group
}

func (s *Store) useMirror(shard wire.ShardID) *mirror {
	m := s.mirrors[shard]
	if m == nil {
		m = &mirror{}
		s.mirrors[shard] = m
		s.scheduleMirrorExpiry(shard)
	}
	m.usedAt = s.endpoint.Clock.Now()
	return m
}

func (s *Store) scheduleMirrorExpiry(shard wire.ShardID) {
	s.endpoint.Clock.RunAfter(mirrorIdleTimeout/2, func() {
		if s.endpoint.Clock.Now()-s.mirrors[shard].usedAt >= mirrorIdleTimeout {
			delete(s.mirrors, shard)
		} else {
			s.scheduleMirrorExpiry(shard)
		}
	})
}

// getAppliedIndex returns how much of the group at address the mirror has applied, or zero.
func (m *mirror) getAppliedIndex(address wire.GroupAddress) uint64 {
	if m.state == nil || m.state.Epoch != address.Epoch {
		return 0
	}
	return m.state.Applied.Index
}

// getCheckpoint returns the checkpoint of the mirror in the group at address, or zero.
func (m *mirror) getCheckpoint(address wire.GroupAddress) wire.Checkpoint {
	if m.getAppliedIndex(address) == 0 {
		return wire.Checkpoint{}
	}
	return m.state.GetCheckpoint()
}

// applyReply advances the mirror with a reply from the group at address.
func (m *mirror) applyReply(address wire.GroupAddress, reply *wire.FollowReply) {
	if reply.Snapshot != nil && (reply.IsDiverged || reply.Snapshot.Applied.Index > m.getAppliedIndex(address)) {
		if state, err := loadGroupState(reply.Snapshot, address); err == nil {
			m.state = state
		}
	}
	for _, entry := range reply.Entries {
		if appliedIndex := m.getAppliedIndex(address); appliedIndex > 0 && entry.Position.Index == appliedIndex+1 {
			m.state.Apply(entry)
		}
	}
}

// reachGoal returns the state that goal asks for, if the mirror has it. It drops a sealed state that
// the successor does not start from.
func (m *mirror) reachGoal(goal fetchGoal) *index.State {
	switch {
	case m.getAppliedIndex(goal.group) == 0 || goal.successor != nil && m.state.Successor == nil:
		return nil
	case goal.successor == nil:
	case m.state.IsSealedFor(goal.successor):
		m.state = m.state.StartSuccessor()
	default:
		m.state = nil
	}
	return m.state
}

// fetchAnyState makes the mirror hold some state of the group at address. done runs only on success.
func (s *Store) fetchAnyState(address wire.GroupAddress, sources []wire.NodeID, done func(*index.State)) {
	s.fetchState(fetchGoal{group: address}, sources, done)
}

// fetchInitialState makes the mirror hold the state from which a group starts. done runs only on success.
func (s *Store) fetchInitialState(descriptor *wire.Descriptor, source wire.NodeID, done func(*index.State)) {
	nodes := descriptor.PredecessorNodes
	if len(nodes) == 0 || descriptor.Predecessor.Shard != descriptor.Group.Shard {
		return
	}
	m := s.useMirror(descriptor.Group.Shard)
	if local := s.findGroup(descriptor.Predecessor); local != nil && local.getApplied().Index > m.getAppliedIndex(local.address) {
		m.state = local.state.Clone()
	}
	// The node that announced the seal has applied it, but it should not send every whole snapshot.
	first := slices.Index(nodes, source)
	if first < 0 || source == s.endpoint.Self || m.getAppliedIndex(descriptor.Predecessor) == 0 {
		first = s.endpoint.Random.IntN(len(nodes))
	}
	s.fetchState(fetchGoal{descriptor.Predecessor, descriptor}, s.endpoint.OrderCandidates(nodes, first), done)
}

func (s *Store) fetchState(goal fetchGoal, sources []wire.NodeID, done func(*index.State)) {
	m := s.useMirror(goal.group.Shard)
	if m.fetch.IsRunning() && m.goal.isEqual(goal) {
		m.waiters = append(m.waiters, done)
		return
	}
	// A pre-copy that is still on its way is worth more than a second snapshot.
	if m.fetch.IsRunning() && goal.successor != nil && m.goal.group == goal.group && m.getAppliedIndex(goal.group) == 0 {
		m.waiters = append(m.waiters, func(*index.State) { s.fetchState(goal, sources, done) })
		return
	}
	m.fetch.Finish()
	if state := m.reachGoal(goal); state != nil {
		done(state)
		return
	}
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: snapshotHedgeDelay, Deadline: s.endpoint.Clock.Now() + mirrorFetchTimeout}
	if m.getAppliedIndex(goal.group) > 0 {
		race.Delay = s.endpoint.RoundTrip.GetTimeout()
	}
	race.RunRound = func(round int) {
		request := &wire.FollowRequest{Group: goal.group, Applied: m.getCheckpoint(goal.group)}
		if request.Applied.Position.Index == 0 && round > 0 {
			race.Delay = min(2*race.Delay, maxSnapshotHedgeDelay)
		}
		race.Call(sources[round%len(sources)], request, func(body wire.Value) {
			if reply, isReply := body.(*wire.FollowReply); isReply {
				m.applyReply(goal.group, reply)
			}
			state := m.reachGoal(goal)
			if state == nil {
				race.Retry()
				return
			}
			race.Finish()
			for _, waiter := range m.waiters {
				waiter(state)
			}
		})
	}
	m.fetch, m.goal, m.waiters = race, goal, []func(*index.State){done}
	s.endpoint.StartRace(race)
}

// PrepareReplica reports whether this node can serve reads of shard as a replica. If it cannot, it starts
// to fetch the state.
func (s *Store) PrepareReplica(shard wire.ShardID) bool {
	m, descriptor := s.useMirror(shard), s.directory.GetDescriptor(shard)
	ignoreState := func(*index.State) {}
	switch members := s.directory.GetMembers(shard); {
	case m.getAppliedIndex(descriptor.Group) > 0:
		return true
	case m.fetch.IsRunning():
	case m.getAppliedIndex(descriptor.Predecessor) > 0 && m.goal.group != descriptor.Group && !m.goal.isEqual(fetchGoal{descriptor.Predecessor, descriptor}):
		s.fetchInitialState(descriptor, s.endpoint.Self, ignoreState)
	default:
		s.fetchAnyState(descriptor.Group, s.endpoint.OrderCandidates(members, s.endpoint.Random.IntN(len(members))), ignoreState)
	}
	return false
}

// SyncReplica brings the replica of shard up to a barrier that starts after this call. done receives nil
// if that failed or the shard is being restored, and otherwise a state that is valid only during the call.
func (c *Client) SyncReplica(shard wire.ShardID, weight uint32, deadline time.Duration, done func(state *index.State, isHot bool)) {
	m, address := c.store.useMirror(shard), c.store.directory.GetDescriptor(shard).Group
	appliedIndex, applied := m.getAppliedIndex(address), m.getCheckpoint(address)
	c.CallMember(MemberCall{
		Shard: shard, Class: wire.ClassRead, Deadline: deadline,
		BuildRequest: func(current wire.GroupAddress, _ bool) wire.Value {
			if current != address || appliedIndex == 0 {
				return nil
			}
			return &wire.FollowRequest{Group: address, Applied: applied, NeedsBarrier: true, Weight: weight}
		},
		Done: func(body wire.Value) {
			reply, isReply := body.(*wire.FollowReply)
			// Another fetch may have replaced the state with an older one, which the reply does not extend.
			if !isReply || m.getAppliedIndex(address) < appliedIndex {
				done(nil, false)
				return
			}
			m.applyReply(address, reply)
			if m.state.IsRestoring() {
				done(nil, false)
				return
			}
			done(m.state, reply.IsHot)
		},
	})
}
