package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These bound the applied entries that a member keeps for those that follow its state.
const (
	maxHistoryLength    = 8192
	maxHistoryBytes     = 6 << 20
	pinnedHistoryFactor = 4
)

// A member lags if it lacks an entry that was applied one to two lagIntervals ago. See journal/bug-lagging-member.md.
const lagInterval = time.Second

// stateListener receives the changes of a stateMachine.
type stateListener interface {
	// handleStateChange runs after each new checkpoint. hasNewFloor reports that the write ID floor may have changed.
	handleStateChange(hasNewFloor bool)
	// handleEntryApplied runs once entry is in the history.
	handleEntryApplied(entry wire.Entry, effect index.Effect)
	// finishApplying runs after a batch of entries.
	finishApplying()
	// leaveGroup runs instead of applying an entry that contradicts the state.
	leaveGroup(cause string)
	// stopAtUnknownCommand runs instead of applying an entry that this program cannot decode.
	stopAtUnknownCommand(err error)
}

// stateMachine is a member's replica of the shard's state, and the entries that led to it.
//
// It applies only committed entries, in order. It may run ahead of Raft's commit index: a member also applies
// entries that it has learned to be committed from a barrier, a descriptor or a peer. Those never change Raft's log
// or commit index, so Raft's own safety argument does not depend on them.
type stateMachine struct {
	*membership
	log      *raftLog
	listener stateListener

	// state is nil until it is installed. history holds the entries that were applied last.
	state        *index.State
	history      []wire.Entry
	historyBytes int
	// checkpoints holds the checkpoint before history, and the one after each of its entries.
	checkpoints []wire.Checkpoint
	lagLimit    lagLimit
}

func (m *stateMachine) hasState() bool { return m.state != nil }

// isSealed reports that the state has applied the seal of this group.
func (m *stateMachine) isSealed() bool { return m.state != nil && m.state.Successor != nil }

// getApplied returns the applied position, which is zero without a state.
func (m *stateMachine) getApplied() wire.Position {
	if m.state == nil {
		return wire.Position{}
	}
	return m.state.Applied
}

// applyEntry applies a committed entry if it is the next one. The caller then calls listener.finishApplying.
// Entries after the seal have no effect, so the successor starts from the last state of this group.
func (m *stateMachine) applyEntry(entry wire.Entry) {
	if m.state == nil || m.isSealed() {
		return
	}
	if m.contradictsState(wire.Checkpoint{Position: entry.Position}) {
		m.listener.leaveGroup("the term of a committed entry contradicts the applied entries")
		return
	}
	if entry.Position.Index != m.state.Applied.Index+1 {
		return
	}
	m.lagLimit.advanceTo(m.endpoint.Clock.Now(), m.state.Applied)
	previousFloor := m.state.Metadata.WriteIDTime
	effect, err := m.state.Apply(entry)
	if err != nil {
		m.listener.stopAtUnknownCommand(err)
		return
	}
	// The coordinator orders a cancellation against a freeze by this floor.
	if effect.Result.Status == wire.StatusCancelled {
		effect.Result.Version = m.state.Metadata.CatalogVersion
	}
	if observe := m.config.Observer.OnApply; observe != nil {
		observe(m.address.Shard, m.address.Epoch, entry.Position.Index, entry.Position.Term, entry.Command)
	}
	if observe := m.config.Observer.OnTransition; observe != nil {
		observe(m.address, m.getCheckpoint(), entry.Command, m.state)
	}
	m.checkpoints = append(m.checkpoints, m.state.GetCheckpoint())
	m.listener.handleStateChange(m.state.Metadata.WriteIDTime != previousFloor)
	m.history, m.historyBytes = append(m.history, entry), m.historyBytes+getEntrySize(entry)
	m.listener.handleEntryApplied(entry, effect)
}

// applyThrough applies this member's own log up to a position that is known to be committed. If the log holds an entry
// of that term, it matches that term's leader's log up to the entry. A majority has synced those entries, so this member need not have.
func (m *stateMachine) applyThrough(committed wire.Position) {
	if m.state == nil || committed.Index <= m.state.Applied.Index {
		return
	}
	entries := m.log.getWrittenEntries(m.state.Applied.Index, committed.Index)
	if len(entries) == 0 || entries[len(entries)-1].GetTerm() != committed.Term {
		return
	}
	for _, entry := range entries {
		m.applyEntry(decodeEntry(entry))
	}
	m.listener.finishApplying()
}

// replaceState adopts a committed state of this group, if it is newer.
func (m *stateMachine) replaceState(state *index.State) {
	if state.Applied.Index > m.getApplied().Index {
		m.lagLimit.advanceTo(m.endpoint.Clock.Now(), m.getApplied())
		m.state, m.history, m.historyBytes, m.checkpoints = state, nil, 0, []wire.Checkpoint{state.GetCheckpoint()}
		m.listener.handleStateChange(true)
	}
}

// getCheckpoint returns the checkpoint of the member's state, which is zero without a state.
func (m *stateMachine) getCheckpoint() wire.Checkpoint { return m.getAppliedLog().getLastCheckpoint() }

func (m *stateMachine) contradictsState(other wire.Checkpoint) bool {
	return m.getAppliedLog().contradictsCheckpoint(other)
}

func (m *stateMachine) getAppliedLog() appliedLog {
	if m.state == nil {
		return appliedLog{address: m.address}
	}
	return appliedLog{m.address, m.checkpoints, m.state.Successor != nil, m.state.TermEnds}
}

func (m *stateMachine) applyFollowReply(reply *wire.FollowReply) {
	m.applyThrough(reply.Committed)
	for _, entry := range reply.Entries {
		m.applyEntry(entry)
	}
	m.listener.finishApplying()
}

// isCaughtUp reports whether the sender of reply has the state, and a log that does not lag. reply.Last alone may
// be a recovery floor, and reply.Applied alone may be ahead of the log.
func (m *stateMachine) isCaughtUp(reply *wire.BarrierReply) bool {
	m.lagLimit.advanceTo(m.endpoint.Clock.Now(), m.getApplied())
	limit, applied := m.lagLimit.position, reply.Applied.Position
	hasState, hasEntries := applied.Index > 0, !applied.GetNewer(reply.Acknowledged).IsBefore(limit)
	return hasState && hasEntries && !reply.Last.IsBefore(limit)
}

// listUndecidedChanges returns the keys that the unapplied entries of the log would change. It applies them to a copy of the state.
// The changes include their records up to maxRecordBytes in all.
func (m *stateMachine) listUndecidedChanges(maxRecordBytes int) (changes []wire.UndecidedChange) {
	if m.state.Applied.Index >= m.log.last.Index {
		return nil
	}
	state := m.state.Clone()
	for _, encoded := range m.log.getEntries(state.Applied.Index, m.log.last.Index) {
		entry := decodeEntry(encoded)
		effect, err := state.Apply(entry)
		if err != nil {
			// The entry may change any key, and the effect of the later ones depends on it.
			return append(changes, wire.UndecidedChange{Position: entry.Position})
		}
		if effect.Changed != nil {
			change := wire.UndecidedChange{Position: entry.Position, Keys: *effect.Changed}
			if record := state.FindRecent(change.Keys.Start); record != nil && change.Keys == wire.NewSingleKeyRange(record.Key) && record.Msgsize() <= maxRecordBytes {
				change.Record, maxRecordBytes = new(*record), maxRecordBytes-record.Msgsize()
			}
			changes = append(changes, change)
		}
	}
	return changes
}

// estimateStateSize returns an upper estimate of the bytes in a snapshot of m.state.
func (m *stateMachine) estimateStateSize() int {
	return m.log.snapshotBytes + estimateRecentStateSize(m.state)
}

// estimateRecentStateSize returns the encoded size of the recent records and the results, which are most of a state.
func estimateRecentStateSize(state *index.State) int {
	const maxEncodedResultSize = 64
	return state.GetRecentSize() + state.GetResultCount()*maxEncodedResultSize
}

// trimHistory drops the older half of a history that exceeds a limit, or its share of the node's memory. A node that is
// fetching a pinned state will need the entries after it, so those stay up to pinnedHistoryFactor times the limits.
func (m *stateMachine) trimHistory(exceedsMemoryShare bool, hasPinBefore func(wire.Position) bool) {
	exceedsLimit := func(factor int) bool {
		return len(m.history) > factor*maxHistoryLength || m.historyBytes > factor*maxHistoryBytes
	}
	dropCount, isTooLarge := (len(m.history)+1)/2, exceedsLimit(1) || exceedsMemoryShare
	if exceedsLimit(pinnedHistoryFactor) || isTooLarge && !hasPinBefore(m.checkpoints[dropCount].Position) {
		m.history, m.checkpoints = slices.Clone(m.history[dropCount:]), slices.Clone(m.checkpoints[dropCount:])
		m.historyBytes = getEntriesSize(m.history)
	}
}

// lagLimit follows the applied position with a delay of one to two lagIntervals.
type lagLimit struct {
	position, next wire.Position
	sampledAt      time.Duration
}

// advanceTo must be called before each change of applied, and before each use of position.
func (l *lagLimit) advanceTo(now time.Duration, applied wire.Position) {
	if age := now - l.sampledAt; age >= 2*lagInterval {
		*l = lagLimit{applied, applied, now}
	} else if age >= lagInterval {
		*l = lagLimit{l.next, applied, now}
	}
}
