package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/clustertime"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A request reads shardParallelism shards at a time, and shares valueParallelism gets between them.
	shardParallelism = 32
	valueParallelism = 64
	// maxPositionRoundCount bounds the round trips in turn of a new cursor.
	maxPositionRoundCount = 16
	// memberTimeout is short, because the other shards of a request wait for one that is down.
	memberTimeout = 2 * time.Second
	// requestTimeout ends the gets of a request. It then returns the changes that it has.
	requestTimeout = 6 * time.Second
	// minShardSize is the least share of a shard in api.ChangesRequest.MaxSize.
	minShardSize = 4 << 10
	// maxExcessSize bounds the changes of one request that each exceed the whole share of their shard. A request
	// for a small response gets less, but always room for the largest change, so that a slow link can carry it.
	maxExcessSize, maxChangeSize = 2 * wire.MaxValueSize, changeOverhead + wire.MaxKeySize + wire.MaxValueSize
	// changeOverhead is the size by which a change counts without its key and value.
	changeOverhead = 128
)

// Reader answers the consumers of the change feed. It keeps nothing between two requests, and no write waits for it.
type Reader struct{ services }

// requestContext is what the shards of one request share.
type requestContext struct {
	services
	api.ChangesRequest
	deadline time.Duration
	// shardSize is each shard's share of MaxSize, and excessSize what remains of maxExcessSize.
	shardSize, excessSize int
}

// ReadChanges implements api.Operations.
func (r *Reader) ReadChanges(request api.ChangesRequest, done func([]api.ShardChanges, error)) {
	count := len(request.Cursors)
	shared := &requestContext{
		services: r.services, ChangesRequest: request, deadline: r.endpoint.Clock.Now() + requestTimeout - request.Origin.Age,
		shardSize: max(request.MaxSize/max(1, count), minShardSize), excessSize: min(maxExcessSize, maxChangeSize+request.MaxSize),
	}
	results := make([]api.ShardChanges, count)
	// A random order keeps the shards that are down from always exhausting the time of the same others.
	order := r.endpoint.Random.Perm(count)
	parallelism := shardParallelism
	// A new cursor needs every shard within one request, and gets only a position from each.
	if count > 0 && request.Cursors[0].Position.Generation == 0 {
		parallelism = max(parallelism, count/maxPositionRoundCount)
	}
	rpc.RunParallel(count, parallelism, func(rank int, done func(error)) {
		cursor := request.Cursors[order[rank]]
		read := &shardRead{requestContext: shared, start: cursor, cursor: cursor, remainingSize: shared.shardSize, done: func(result api.ShardChanges) {
			results[order[rank]] = result
			done(nil)
		}}
		read.requestChanges(true)
	}, func(error) { done(results, nil) })
}

// shardRead continues one cursor: it asks a member, loads the segments and the pages, gets the values, and awaits the
// zone confirmation.
//
// A new cursor reads the changes from its start on, and between them the current keys that have not changed since. So
// it misses no change, and does not expire however long its scan takes. It reads a page only with every change up to
// the page's view. That decides the one ambiguous case, an import that commits a version from before the start: it
// is a change for a key that the scan has passed, and otherwise left to the scan.
//
// The read that gives a new cursor its position returns no key. A consumer that crashed before it had stored that position
// would start again at a later one, and keep a key that was deleted in between.
type shardRead struct {
	*requestContext
	start wire.ShardCursor
	// cursor follows items.
	cursor        wire.ShardCursor
	items         []readItem
	remainingSize int
	// requestedAt is the cluster time before the barrier, or zero if this node does not know it.
	requestedAt wire.Timestamp
	reply       *wire.ChangesReply
	// lossReply, unless nil, is the reply of an earlier read that has found the next change lost.
	lossReply *wire.ChangesReply
	// err is why the read ended early. The consumer gets it only if the cursor has not moved.
	err  error
	done func(api.ShardChanges)
}

// readItem is a change whose value may still be a reference, with the cursor that would read it next.
type readItem struct {
	change       api.Change
	reference    *wire.Reference
	cursorBefore wire.ShardCursor
}

func (r *shardRead) fail(err error) { r.done(api.ShardChanges{Cursor: r.start, Err: err}) }

func (r *shardRead) getOperation() pstore.Operation {
	operation := r.newOperation(r.start.Shard)
	operation.Deadline = min(operation.Deadline, r.deadline)
	return operation
}

// checkPosition returns nil if the state of reply has every change after position.
func checkPosition(position wire.ChangePosition, reply *wire.ChangesReply) error {
	switch {
	// The barrier covers every change that a consumer has read, so only a state that has lost some is behind it.
	case position.Generation != reply.Position.Generation || position.Sequence > reply.Position.Sequence:
		return api.ErrCursorReset
	case position.Sequence < reply.ExpiredSequence:
		return api.ErrCursorTooOld
	}
	return nil
}

// requestChanges starts the read. A shard has no position before its first command of format 7, so with mayCommit
// it commits one.
func (r *shardRead) requestChanges(mayCommit bool) {
	if shard := r.start.Shard; shard == wire.SystemShard || !r.directory.HasShard(shard) {
		r.fail(api.ErrUnknownShard)
		return
	}
	r.requestedAt = r.endpoint.GetEarliestTimestamp()
	r.advanceScan(r.cursor.NextKey)
	r.groups.CallMember(groupclient.MemberCall{
		Shard: r.start.Shard, Class: wire.ClassMaintenance, Deadline: min(r.endpoint.Clock.Now()+memberTimeout, r.deadline),
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.ChangesRequest{
				Group: group, Position: r.cursor.Position, Prefixes: wire.NewPrefixList(r.Prefixes),
				NeedsView: r.cursor.IsScanning && r.cursor.Position.Generation != 0, ViewKey: r.cursor.NextKey, MaxSize: uint32(r.shardSize),
			}
		},
		Done: func(body wire.Value) {
			switch r.reply, _ = body.(*wire.ChangesReply); {
			case r.reply != nil && r.reply.Position.Generation != 0:
				r.handleReply()
			case r.reply != nil && mayCommit:
				r.commitNoOp(func(error) { r.requestChanges(false) })
			default:
				r.fail(api.ErrUnavailable)
			}
		},
	})
}

func (r *shardRead) handleReply() {
	isNew := r.cursor.Position == wire.ChangePosition{}
	if isNew {
		r.cursor.Position, r.cursor.StartVersion = r.reply.Position, r.reply.Version
	}
	if err := checkPosition(r.cursor.Position, r.reply); err != nil {
		r.fail(err)
	} else if r.reply.IsRestoring && (isNew || r.cursor.IsScanning) {
		r.fail(api.ErrRestoring)
	} else if r.lossReply != nil && getFirstSeed(r.lossReply) == getFirstSeed(r.reply) {
		r.fail(api.ErrChangeLost)
	} else {
		r.loadSegments(r.reply.Segments)
	}
}

// getFirstSeed identifies the first segment of reply, or is zero if it has only changes of the tail.
func getFirstSeed(reply *wire.ChangesReply) (seed wire.Seed) {
	if len(reply.Segments) > 0 {
		seed = reply.Segments[0].Object.Seed
	}
	return seed
}

func (r *shardRead) loadSegments(segments []wire.Segment) {
	if len(segments) == 0 {
		r.addTail()
		return
	}
	r.loadSegment(r.getOperation(), &segments[0], func(changes []wire.Change, err error) {
		if r.err = err; err == nil && r.addChanges(changes) {
			r.loadSegments(segments[1:])
		} else {
			r.getValues()
		}
	})
}

func (r *shardRead) addTail() {
	if !r.addChanges(r.reply.Changes) {
		r.getValues()
		return
	}
	if r.cursor.Position.Sequence = r.reply.LastSequence; r.reply.View == nil {
		r.getValues()
		return
	}
	r.objects.LoadView(r.getOperation(), r.reply.View, func(records []wire.Record, _ []*wire.Reference, err error) {
		if r.err = err; err == nil {
			r.addCurrentKeys(records, r.reply.View.End)
		}
		r.getValues()
	})
}

// addChanges reports whether the cursor has passed all of changes.
func (r *shardRead) addChanges(changes []wire.Change) bool {
	c := &r.cursor
	for index := range changes {
		change := &changes[index]
		if change.Sequence <= c.Position.Sequence {
			continue
		}
		record := &change.Record
		isLeftToScan := c.IsScanning && record.Version <= c.StartVersion && record.Key >= c.NextKey
		isSelected := wire.HasAnyPrefix(record.Key, r.Prefixes) && (r.IncludesOverwritten || !change.IsOverwritten) && !isLeftToScan
		if isSelected && !r.addItem(record, api.Change{IsOverwritten: change.IsOverwritten, Token: change.Token, Time: change.Time}) {
			return false
		}
		// Each later change was accepted after this one.
		if c.Position.Sequence = change.Sequence; !c.IsScanning {
			c.CompleteUntil = max(c.CompleteUntil, clustertime.SubtractClockError(change.Time))
		}
	}
	return true
}

// addCurrentKeys takes the live records of a view that ends at end.
func (r *shardRead) addCurrentKeys(records []wire.Record, end string) {
	for index := range records {
		record := &records[index]
		if record.Key < r.cursor.NextKey || record.Version > r.cursor.StartVersion || !wire.HasAnyPrefix(record.Key, r.Prefixes) {
			continue
		}
		if r.cursor.NextKey = record.Key; !r.addItem(record, api.Change{IsCurrentKey: true}) {
			return
		}
	}
	if end == "" {
		r.endScan()
	} else {
		r.advanceScan(end)
	}
}

// advanceScan moves a scan to the least key from key on that has one of the prefixes.
func (r *shardRead) advanceScan(key string) {
	next := slices.IndexFunc(r.Prefixes, func(prefix string) bool { return prefix >= key || wire.HasAnyPrefix(key, []string{prefix}) })
	if next < 0 || !r.cursor.IsScanning {
		r.endScan()
	} else {
		r.cursor.NextKey = max(key, r.Prefixes[next])
	}
}

func (r *shardRead) endScan() { r.cursor.IsScanning, r.cursor.NextKey = false, "" }

// addItem completes change with record, and reports whether it fits.
func (r *shardRead) addItem(record *wire.Record, change api.Change) bool {
	size := changeOverhead + len(record.Key) + record.GetValueSize()
	if size > r.remainingSize {
		if len(r.items) > 0 || size > r.excessSize {
			return false
		}
		r.excessSize -= size
	}
	r.remainingSize -= size
	change.Key, change.Version, change.Value, change.IsDeleted = record.Key, record.Version, record.Inline, record.IsTombstone
	r.items = append(r.items, readItem{change, record.Value, r.cursor})
	return true
}

// getValues drops the items from the first whose value it cannot get.
func (r *shardRead) getValues() {
	items := r.items
	rpc.RunParallel(len(items), valueParallelism/min(len(r.Cursors), shardParallelism), func(index int, done func(error)) {
		item := &items[index]
		if item.reference == nil {
			done(nil)
			return
		}
		getObject := r.getObject
		if item.change.IsCurrentKey {
			// A later view has the value's new reference, if it has moved or has been superseded.
			getObject = r.objects.Get
		}
		getObject(r.getOperation(), item.reference, func(value []byte, err error) {
			if item.change.Value = value; err != nil && index < len(r.items) {
				r.items, r.cursor, r.err = items[:index], item.cursorBefore, err
			}
			done(err)
		})
	}, func(error) { r.confirmChanges() })
}

// confirmChanges withholds what a reset after the loss of a zone could still undo. The result of a later entry proves
// that a member outside each critical zone has synced the state of the reply.
func (r *shardRead) confirmChanges() {
	hasMoved := len(r.items) > 0 || r.cursor.Position != r.start.Position
	switch {
	case errors.Is(r.err, api.ErrChangeLost) && !hasMoved:
		// The mover may have replaced the segment since the reply, and an expiry makes a mirror start again.
		repeated := &shardRead{requestContext: r.requestContext, start: r.start, cursor: r.start, remainingSize: r.shardSize, lossReply: r.reply, done: r.done}
		repeated.requestChanges(false)
	case r.err != nil && !hasMoved:
		r.fail(r.err)
	case hasMoved && r.directory.HasCriticalZone(r.start.Shard):
		r.commitNoOp(func(err error) {
			if err != nil || r.directory.GetDescriptor(r.start.Shard).Group.Epoch.GetGeneration() != wire.Epoch(r.reply.Position.Generation).GetGeneration() {
				r.fail(api.ErrUnavailable)
			} else {
				r.finish()
			}
		})
	default:
		r.finish()
	}
}

func (r *shardRead) commitNoOp(done func(error)) {
	r.groups.CommitNoOp(r.start.Shard, r.newOperation(r.start.Shard).Deadline, done)
}

func (r *shardRead) finish() {
	result := api.ShardChanges{Changes: make([]api.Change, len(r.items)), Cursor: r.cursor, ClockSteppedBackAt: r.endpoint.GetLastBackwardStep()}
	for index := range r.items {
		result.Changes[index] = r.items[index].change
	}
	if !r.cursor.IsScanning {
		result.Cursor.StartVersion, result.IsCaughtUp = 0, r.cursor.Position == r.reply.Position
	}
	if result.IsCaughtUp && r.requestedAt != 0 {
		result.Cursor.CompleteUntil = r.requestedAt
	}
	// Two swaps of a restore can leave the same counter.
	if result.IsCaughtUp && !r.reply.IsRestoring {
		result.Cursor.CompleteVersion = r.reply.Version
	}
	r.done(result)
}
