// Package feed keeps and serves the change feed. The state machine numbers each shard's changes, and holds the newest in
// its tail (index.ChangeLog). The Keeper of the shard's leader moves them to segments in the p-store, and expires
// them. A Reader on any node answers a consumer, whose cursor is its only state.
package feed

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// DefaultSegmentSize lets a segment travel in datagrams.
	DefaultSegmentSize = 64 << 10
	// A segment grows by its configured size for each rowsPerSizeStep rows of the table, up to maxSizeFactor times that
	// size. The table, which every rotation copies, then grows with the square root of the write rate.
	rowsPerSizeStep = 512
	maxSizeFactor   = 16
	// maxSegmentsPerUpdate bounds the puts that a leader runs at a time.
	maxSegmentsPerUpdate = 8
	// segmentCopyCount is the number of a value's copies that an insider cannot locate. A segment has no other copies.
	segmentCopyCount = 8
	// planInterval is the least time between two passes over a shard's log, and failureBackoff that after a failure.
	planInterval   = 50 * time.Millisecond
	failureBackoff = 500 * time.Millisecond
	// stepTimeout bounds each get, put and proposal.
	stepTimeout = 3 * time.Second
	// An update that only expires changes waits until the oldest is overdue by the retention over expirySlackDivisor.
	expirySlackDivisor = 16
	// shortageRetention lets a consumer that has caught up continue while disks are nearly full.
	shortageRetention = 10 * time.Second
)

// services is what the parts of this package need of their node.
type services struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	groups    *groupclient.Client
}

func (s *services) newOperation(shard wire.ShardID) pstore.Operation {
	return pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: s.endpoint.Clock.Now() + stepTimeout}
}

// Keeper maintains the change logs of the shards that this node leads. No write waits for it: if it falls behind, the
// state machine drops the oldest changes.
type Keeper struct {
	services
	segmentSize int
	// nextPlanAt is indexed by shard. It is the maximum duration while an update of that shard is running.
	nextPlanAt []time.Duration
}

// NewKeeper returns a keeper whose least segment has about segmentSize bytes.
func NewKeeper(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, groups *groupclient.Client, segmentSize int) *Keeper {
	return &Keeper{services: services{endpoint, shards, objects, groups}, segmentSize: segmentSize, nextPlanAt: make([]time.Duration, shards.GetShardCount()+1)}
}

// Schedule starts the update that is due in a shard that this node leads.
func (k *Keeper) Schedule(state *index.State) {
	shard, log, now := state.Shard, state.GetChangeLog(), k.endpoint.Clock.Now()
	if now < k.nextPlanAt[shard] || log.GetSegmentCount() == 0 && log.GetTailSize() == 0 || k.directory.Catalog.Version < state.Metadata.CatalogVersion {
		return
	}
	k.nextPlanAt[shard] = now + planInterval
	retention := k.directory.Catalog.Settings.GetFeedRetention()
	if k.objects.IsSpaceShort() {
		retention = min(retention, shortageRetention)
	}
	var expiredSequence uint64
	isOverdue := false
	if k.endpoint.HasClusterTime() {
		expiredSequence, isOverdue = findExpiredChanges(log, k.endpoint.GetTimestamp(), retention)
	}
	u := &update{services: k.services, shard: shard, body: wire.FeedUpdate{
		Generation: state.GetChangePosition().Generation, ExpiredSequence: expiredSequence, CatalogVersion: max(1, k.directory.Catalog.Version),
	}}
	runs := k.selectRuns(state)
	if len(runs) == 0 && !isOverdue {
		return
	}
	k.nextPlanAt[shard] = math.MaxInt64
	u.storeRuns(runs, func(isStored bool) {
		u.commit(isOverdue, func(isCommitted bool) {
			if k.nextPlanAt[shard] = 0; !isStored || !isCommitted {
				k.nextPlanAt[shard] = k.endpoint.Clock.Now() + failureBackoff
			}
		})
	})
}

// findExpiredChanges returns the wire.FeedUpdate.ExpiredSequence at the time now, and whether it needs an update of its own.
func findExpiredChanges(log *index.ChangeLog, now wire.Timestamp, retention time.Duration) (expiredSequence uint64, isOverdue bool) {
	isExpired := true
	inspect := func(sequence uint64, changedAt wire.Timestamp) bool {
		if isExpired = isExpired && changedAt.IsOutsideRetention(now, retention); isExpired {
			expiredSequence, isOverdue = sequence, isOverdue || changedAt.IsOutsideRetention(now, retention+retention/expirySlackDivisor)
		}
		return isExpired
	}
	log.AscendSegments(0, func(segment wire.Segment) bool { return inspect(segment.LastSequence, segment.LastTime) })
	log.AscendTail(0, func(change wire.Change) bool { return inspect(change.Sequence, change.Time) })
	return expiredSequence, isOverdue
}

// selectRuns returns the oldest changes of the tail, in runs that each fill a segment. They end before the first fresh
// value that is still current, because a value offload will store that anyway, unless the tail is too long to wait.
func (k *Keeper) selectRuns(state *index.State) (runs [][]wire.Change) {
	log := state.GetChangeLog()
	segmentSize, remainingSize := k.segmentSize*min(maxSizeFactor, 1+log.GetSegmentCount()/rowsPerSizeStep), log.GetTailSize()
	if remainingSize-state.GetFreshSize() < segmentSize {
		return nil
	}
	var run []wire.Change
	runSize := 0
	log.AscendTail(0, func(change wire.Change) bool {
		if index.GetFreshValueSize(&change.Record) > 0 && remainingSize < segmentSize+k.segmentSize*maxSizeFactor {
			if current := state.FindRecent(change.Record.Key); current != nil && current.Version == change.Record.Version {
				return false
			}
		}
		if run, runSize = append(run, change), runSize+index.GetChangeSize(&change); runSize >= segmentSize {
			runs, run, runSize, remainingSize = append(runs, run), nil, 0, remainingSize-runSize
		}
		return len(runs) < maxSegmentsPerUpdate && remainingSize >= segmentSize
	})
	return runs
}

// update prepares and commits one wire.FeedUpdate.
type update struct {
	services
	shard wire.ShardID
	body  wire.FeedUpdate
	// copySequences covers every copy that body lists for the first time.
	copySequences []wire.CopySequence
}

// storeRuns adds a segment for each of runs, or none if one fails.
func (u *update) storeRuns(runs [][]wire.Change, done func(isStored bool)) {
	segments := make([]wire.Segment, len(runs))
	rpc.RunParallel(len(runs), len(runs), func(index int, done func(error)) {
		u.putSegment(runs[index], func(segment wire.Segment, err error) {
			segments[index] = segment
			done(err)
		})
	}, func(err error) {
		if err == nil {
			u.body.Segments = append(u.body.Segments, segments...)
		} else {
			for index := range segments {
				u.objects.DeleteLater(u.shard, &segments[index].Object)
			}
		}
		done(err == nil)
	})
}

// putObject stores data under a random name, so that nobody can compute any of its holders.
func (u *update) putObject(data []byte, done func(*wire.Reference, error)) {
	name := string(binary.BigEndian.AppendUint64(nil, u.endpoint.Random.Uint64()))
	operation := u.newOperation(u.shard)
	operation.MaxCopyCount = segmentCopyCount
	u.objects.Put(operation, name, data, func(reference *wire.Reference, sequences []wire.CopySequence, err error) {
		if err == nil {
			u.copySequences = append(u.copySequences, sequences...)
		}
		done(reference, err)
	})
}

func (u *update) putSegment(changes []wire.Change, done func(wire.Segment, error)) {
	u.putObject(index.EncodeSegment(changes), func(reference *wire.Reference, err error) {
		if err != nil {
			done(wire.Segment{}, err)
		} else {
			done(describeSegment(reference, changes), nil)
		}
	})
}

// describeSegment returns the row of the object that holds changes.
func describeSegment(object *wire.Reference, changes []wire.Change) wire.Segment {
	last := &changes[len(changes)-1]
	segment := wire.Segment{FirstSequence: changes[0].Sequence, LastSequence: last.Sequence, LastTime: last.Time, Object: *object, OldestEpoch: object.Epoch}
	for index := range changes {
		if value := changes[index].Record.Value; value != nil {
			segment.OldestEpoch = min(segment.OldestEpoch, value.Epoch)
		}
	}
	return segment
}

// commit proposes the update if it has a segment, or if isOverdue. The state machine reports a segment that it rejects
// as superseded, and the watermark collects one whose proposal is lost.
func (u *update) commit(isOverdue bool, done func(isCommitted bool)) {
	if len(u.body.Segments) == 0 && !isOverdue {
		done(false)
		return
	}
	command := wire.Command{Body: &u.body, CopySequences: pstore.CompactCopySequences(u.copySequences)}
	u.groups.Propose(u.shard, wire.ClassMaintenance, command, u.newOperation(u.shard).Deadline, func(result wire.Result, err error) {
		done(err == nil && result.Status == wire.StatusApplied)
	})
}
