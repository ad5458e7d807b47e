package feed

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A segment grows by its configured size for each rowsPerSizeStep rows of the table, up to maxSizeFactor times that
	// size. The table, which every rotation copies, then grows with the square root of the write rate.
	rowsPerSizeStep = 512
	maxSizeFactor   = index.MaxSegmentSizeFactor
	// maxSegmentsPerUpdate bounds the puts that a leader runs at a time.
	maxSegmentsPerUpdate = 8
	// A member's turn lasts turnDuration. It starts no update in the last turnMargin, so that the next member sees its segments.
	turnDuration, turnMargin = 3 * time.Second, time.Second
	// From a tail of backlogSizeFactor times the configured size of a segment on, the leader stores the segments.
	backlogSizeFactor = 3 * maxSizeFactor
	// Unless there is a backlog, a holder waits up to segmentSyncDelay for a sync to share, and the put hedges that much later.
	segmentSyncDelay = 200 * time.Millisecond
	// planInterval is the least time between two passes over a shard's log.
	planInterval = 50 * time.Millisecond
)

// keeper moves the tails of this node's shards to segments. If it falls far behind, the leader delays writes.
type keeper struct {
	services
	store       *tstore.Store
	segmentSize int
	// nextPlanAt is indexed by shard. It is the maximum duration while an update of that shard is running.
	nextPlanAt []time.Duration
}

func (k *keeper) schedule(state *index.State, isLeader bool) {
	shard, now := state.Shard, k.endpoint.Clock.Now()
	if now < k.nextPlanAt[shard] {
		return
	}
	k.nextPlanAt[shard] = now + planInterval
	runs := k.selectRuns(state, isLeader)
	if len(runs) == 0 {
		return
	}
	k.nextPlanAt[shard] = math.MaxInt64
	u, segments := k.newUpdate(state), make([]wire.Segment, len(runs))
	if len(runs) < maxSegmentsPerUpdate {
		u.syncDelay = segmentSyncDelay
	}
	rpc.RunParallel(len(runs), len(runs), func(index int, done func(error)) {
		u.putSegment(runs[index], func(segment wire.Segment, err error) {
			segments[index] = segment
			done(err)
		})
	}, func(err error) {
		if err == nil {
			u.body.Segments = segments
		} else {
			for index := range segments {
				k.objects.DeleteLater(shard, &segments[index].Object)
			}
		}
		u.commit(func(isCommitted bool) {
			if k.nextPlanAt[shard] = 0; err != nil || !isCommitted {
				k.nextPlanAt[shard] = k.endpoint.Clock.Now() + failureBackoff
			}
		})
	})
}

// hasTurn reports whether this member stores the segments now. The leader of a large group is its busiest node, and
// every member has the tail, so they take turns by the clock. Two that overlap only waste a segment.
func (k *keeper) hasTurn(state *index.State, isLeader bool) bool {
	members := k.directory.GetMembers(state.Shard)
	if len(members) <= groupclient.MaxLocalGroupSize || state.GetChangeLog().GetTailSize() >= backlogSizeFactor*k.segmentSize {
		return isLeader
	}
	// The offset keeps the shards' segments from coinciding.
	now := k.endpoint.GetSlotTimestamp() + uint64(k.directory.GetDescriptor(state.Shard).Group.ID>>1)
	turn, elapsed := now/uint64(turnDuration.Milliseconds()), now%uint64(turnDuration.Milliseconds())
	return members[turn%uint64(len(members))] == k.endpoint.Self && elapsed < uint64((turnDuration-turnMargin).Milliseconds())
}

// selectRuns returns the oldest changes of the tail, in runs that each fill a segment or reach that of an import. They
// end before the first fresh value that is still current, because a value offload will store that anyway, unless the
// tail is too long to wait, for the shard or for this node's memory.
func (k *keeper) selectRuns(state *index.State, isLeader bool) (runs [][]wire.Change) {
	log := state.GetChangeLog()
	remainingSize := log.GetTailSize()
	// A backlog gets larger segments, so that the bytes of an update grow with it.
	sizeFactor := max(1+log.GetSegmentCount()/rowsPerSizeStep, (remainingSize/k.segmentSize-backlogSizeFactor)/maxSegmentsPerUpdate)
	segmentSize := k.segmentSize * min(maxSizeFactor, sizeFactor)
	if isLeader && log.HasTailValueToMove(k.getMoveGoal(state)) {
		// The mover replaces only segments, so this one need not be full.
		return [][]wire.Change{listOldestChanges(log, k.segmentSize*maxSizeFactor)}
	}
	if !k.hasTurn(state, isLeader) || remainingSize-state.GetFreshSize() < segmentSize {
		return nil
	}
	var run []wire.Change
	runSize, mayWait := 0, !k.store.ExceedsIdleTailShare(state)
	log.AscendTail(0, func(change wire.Change) bool {
		if mayWait && index.GetFreshValueSize(&change.Record) > 0 && remainingSize < segmentSize+k.segmentSize*maxSizeFactor {
			if current := state.FindRecent(change.Record.Key); current != nil && current.Version == change.Record.Version {
				return false
			}
		}
		if run, runSize = append(run, change), runSize+index.GetChangeSize(&change); runSize >= segmentSize || log.IsBeforeSegment(change.Sequence) {
			runs, run, runSize, remainingSize = append(runs, run), nil, 0, remainingSize-runSize
		}
		return len(runs) < maxSegmentsPerUpdate && remainingSize >= segmentSize
	})
	return runs
}

// listOldestChanges returns the start of the tail, until it reaches size bytes or a segment.
func listOldestChanges(log *index.ChangeLog, size int) (changes []wire.Change) {
	log.AscendTail(0, func(change wire.Change) bool {
		changes, size = append(changes, change), size-index.GetChangeSize(&change)
		return size > 0 && !log.IsBeforeSegment(change.Sequence)
	})
	return changes
}
