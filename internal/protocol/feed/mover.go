package feed

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// One update inspects maxCountedSegments, and copies copyParallelism values at a time.
	maxCountedSegments = 8
	copyParallelism    = 16
	// An update takes no further segment after maxCopiedValues, because the leader of the next epoch would copy them again.
	maxCopiedValues = 512
	// After maxGetFailures in one update, the remaining values keep their references.
	maxGetFailures = copyParallelism
)

// mover copies the objects of the feed off the nodes that are being removed, and after a relayout off the holders that
// an insider may know. The repair and the relocation of pages cover neither superseded values, nor the holders that a
// segment lists for current ones.
//
// Both wait until an unreachable object has moved, has expired or is known to be lost.
type mover struct {
	services
	// nextPlanAt is as in keeper. A move is slow, so it does not hold up the tail.
	nextPlanAt []time.Duration
	passes     []movePasses
}

// movePasses has the end of the segment that each pass over a shard's log has reached, so that a blocked one delays no other.
type movePasses struct{ removal, relayout uint64 }

// getMoveGoal returns what the catalog asks of the feed of state. The keeper moves the tail, and the mover the segments.
func (s *services) getMoveGoal(state *index.State) index.MoveGoal {
	catalog := s.directory.Catalog
	goal := index.MoveGoal{Holders: catalog.Roster.Holders}
	// No object precedes the watermark, so a complete relayout costs no pass over the log.
	if epoch := s.directory.GetDescriptor(state.Shard).Order.RelayoutEpoch; epoch > state.Watermark && !catalog.Settings.IsRelocationPaused {
		goal.MinEpoch = epoch
	}
	return goal
}

func (m *mover) schedule(state *index.State) {
	shard, now := state.Shard, m.endpoint.Clock.Now()
	if now < m.nextPlanAt[shard] {
		return
	}
	// A removal goes first, because each further relayout selects the oldest segments again.
	goal, log := m.getMoveGoal(state), state.GetChangeLog()
	lastSequence := &m.passes[shard].removal
	segments := log.ListSegmentsToMove(index.MoveGoal{Holders: goal.Holders}, *lastSequence, maxCountedSegments)
	if len(segments) == 0 {
		*lastSequence, lastSequence = 0, &m.passes[shard].relayout
		segments = log.ListSegmentsToMove(goal, *lastSequence, maxCountedSegments)
	}
	if m.nextPlanAt[shard] = now + failureBackoff; len(segments) == 0 {
		*lastSequence = 0
		return
	}
	m.nextPlanAt[shard] = math.MaxInt64
	move := &move{update: m.newUpdate(state), goal: goal}
	rpc.RunParallel(len(segments), 1, func(index int, done func(error)) {
		if move.copiedCount >= maxCopiedValues || move.getFailureCount >= maxGetFailures {
			done(nil)
			return
		}
		*lastSequence = segments[index].LastSequence
		move.moveSegment(segments[index], done)
	}, func(err error) {
		move.commit(func(isCommitted bool) {
			if m.nextPlanAt[shard] = 0; err != nil || !isCommitted {
				m.nextPlanAt[shard] = m.endpoint.Clock.Now() + failureBackoff
			}
		})
	})
}

// move is the update that counts some segments, and replaces those that have objects which goal selects.
type move struct {
	*update
	goal                         index.MoveGoal
	copiedCount, getFailureCount int
	// needsSegment means that the current segment is selected or has new references, and so needs a new object.
	needsSegment bool
}

// moveSegment fails only if a put fails.
func (m *move) moveSegment(segment wire.Segment, done func(error)) {
	earlierFailureCount := m.getFailureCount
	addRow := func(row wire.Segment) {
		if m.getFailureCount == earlierFailureCount {
			row.CountedVersion = m.holders.Version
		}
		m.body.Segments, m.body.ReplacedSeeds = append(m.body.Segments, row), append(m.body.ReplacedSeeds, segment.Object.Seed)
		done(nil)
	}
	m.loadSegment(m.newOperation(m.shard), &segment, func(changes []wire.Change, err error) {
		if errors.Is(err, api.ErrChangeLost) {
			segment.OldestEpoch = max(segment.OldestEpoch, m.goal.MinEpoch)
			addRow(segment)
			return
		}
		if err != nil {
			done(nil)
			return
		}
		values := slices.DeleteFunc(listValues(changes), func(value *wire.Reference) bool { return !m.goal.Selects(value) })
		m.needsSegment = m.goal.Selects(&segment.Object)
		rpc.RunParallel(len(values), copyParallelism, func(index int, done func(error)) { m.moveValue(values[index], done) }, func(err error) {
			switch {
			case err != nil:
				done(err)
			case !m.needsSegment && m.getFailureCount > earlierFailureCount:
				done(nil)
			case !m.needsSegment:
				addRow(segment)
			default:
				m.putSegment(changes, func(row wire.Segment, err error) {
					if err != nil {
						done(err)
					} else {
						addRow(row)
					}
				})
			}
		})
	})
}

// moveValue makes value refer to new copies. No key refers to those, so they are superseded from the start, and outlast
// the segment like any other superseded value.
func (m *move) moveValue(value *wire.Reference, done func(error)) {
	if m.getFailureCount >= maxGetFailures {
		done(nil)
		return
	}
	m.getObject(m.newOperation(m.shard), new(*value), func(data []byte, err error) {
		switch {
		case errors.Is(err, api.ErrChangeLost):
			// No holder has the value, so the relayout need not wait for it.
			if value.Epoch < m.goal.MinEpoch {
				value.Epoch, m.needsSegment = m.goal.MinEpoch, true
			}
			done(nil)
		case err != nil:
			m.getFailureCount++
			done(nil)
		default:
			m.putObject(data, true, func(reference *wire.Reference, err error) {
				if err == nil {
					*value, m.needsSegment = *reference, true
					m.copiedCount++
					m.objects.DeleteSuperseded(m.shard, reference)
				}
				done(err)
			})
		}
	})
}
