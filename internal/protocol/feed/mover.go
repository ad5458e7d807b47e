package feed

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// One update counts maxCountedSegments, and copies copyParallelism values at a time.
	maxCountedSegments = 8
	copyParallelism    = 16
	// After maxGetFailures in one update, the remaining values keep their references.
	maxGetFailures = copyParallelism
)

// mover copies the objects of the feed off the nodes that are being removed. The repair of pages covers neither
// superseded values, nor the holders that a segment lists for current ones.
//
// The feed can be replaced by a new cursor, so an object that is unreachable stays where it is, and holds up no removal.
type mover struct {
	services
	// nextPlanAt is as in keeper. A move is slow, so it does not hold up the tail.
	nextPlanAt []time.Duration
}

func (m *mover) schedule(state *index.State) {
	shard, holders, now := state.Shard, m.directory.Catalog.Roster.Holders, m.endpoint.Clock.Now()
	if now < m.nextPlanAt[shard] {
		return
	}
	segments := state.GetChangeLog().ListUncountedSegments(holders, maxCountedSegments)
	if m.nextPlanAt[shard] = now + failureBackoff; len(segments) == 0 {
		return
	}
	m.nextPlanAt[shard] = math.MaxInt64
	move := &move{update: m.newUpdate(state)}
	rpc.RunParallel(len(segments), 1, func(index int, done func(error)) { move.moveSegment(segments[index], done) }, func(err error) {
		move.commit(func(isCommitted bool) {
			if m.nextPlanAt[shard] = 0; err != nil || !isCommitted {
				m.nextPlanAt[shard] = m.endpoint.Clock.Now() + failureBackoff
			}
		})
	})
}

// move is the update that counts some segments, and replaces those that depend on leaving nodes.
type move struct {
	*update
	getFailureCount int
}

// moveSegment fails only if a put fails.
func (m *move) moveSegment(segment wire.Segment, done func(error)) {
	addRow := func(row wire.Segment) {
		row.CountedVersion = m.holders.Version
		m.body.Segments, m.body.ReplacedSeeds = append(m.body.Segments, row), append(m.body.ReplacedSeeds, segment.Object.Seed)
		done(nil)
	}
	m.loadSegment(m.newOperation(m.shard), &segment, func(changes []wire.Change, err error) {
		if err != nil || !m.dependsOnLeavingNodes(&segment.Object, changes) {
			addRow(segment)
			return
		}
		rpc.RunParallel(len(changes), copyParallelism, func(index int, done func(error)) { m.moveValue(&changes[index].Record, done) }, func(err error) {
			if err != nil {
				done(err)
				return
			}
			m.putSegment(changes, func(row wire.Segment, err error) {
				if err != nil {
					done(err)
				} else {
					addRow(row)
				}
			})
		})
	})
}

// moveValue makes record refer to new copies, if it needs them. No key refers to those, so they are superseded from the
// start, and outlast the segment like any other superseded value.
func (m *move) moveValue(record *wire.Record, done func(error)) {
	if record.Value == nil || !m.holders.DependsOnLeavingNodes(record.Value.Holders) || m.getFailureCount >= maxGetFailures {
		done(nil)
		return
	}
	m.objects.Get(m.newOperation(m.shard), record.Value, func(value []byte, err error) {
		if err != nil {
			m.getFailureCount++
			done(nil)
			return
		}
		m.putObject(value, true, func(reference *wire.Reference, err error) {
			if err == nil {
				record.Value = reference
				m.objects.DeleteSuperseded(m.shard, reference)
			}
			done(err)
		})
	})
}
