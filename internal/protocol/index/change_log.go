package index

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Beyond MaxTailSize bytes or MaxSegmentCount rows, a ChangeLog drops its oldest changes.
	MaxTailSize     = MaxRecentSize
	MaxSegmentCount = 1 << 14
	// A leader keeps the tail from that limit. Beyond MaxTailSizeForValues, it accepts fresh values only by reference, and the
	// state machine accepts no import. Beyond MaxTailSizeForWrites, it accepts no write.
	MaxTailSizeForValues = MaxTailSize / 2
	MaxTailSizeForWrites = MaxTailSize * 3 / 4
	// The window has the changes of windowDuration, within these counts.
	windowDuration                 = 10 * time.Second
	minWindowCount, maxWindowCount = 1 << 10, 1 << 16
)

// ChangeLog numbers the changes of a shard's keys, and retains the newest for the change feed and for watches.
//
// The segments and the tail together hold consecutive changes that end at sequence, each once, so a reader finds either
// every change after a position, or that some have expired. The segment of an import may follow changes of the tail. A version
// cannot serve as that position: an import commits a version that it took from an earlier view. The window ends at
// sequence too, whatever has left the tail.
type ChangeLog struct {
	sequence uint64
	// segments is indexed by LastSequence.
	segments sequenceTable[wire.Segment]
	// tail shares its values with recent, and replaces a fresh value with its reference when recent does.
	tail     sequenceTable[wire.Change]
	tailSize int
	window   keyWindow
	itemHasher
}

func newChangeLog(snapshot *wire.State) ChangeLog {
	l := ChangeLog{
		sequence: snapshot.ChangeSequence, segments: newSequenceTable[wire.Segment](),
		tail: newSequenceTable[wire.Change](), window: newKeyWindow(snapshot.ChangedKeys),
	}
	for _, segment := range snapshot.Segments {
		l.storeSegment(segment)
	}
	for _, change := range snapshot.Changes {
		l.storeChange(change)
	}
	return l
}

func (l *ChangeLog) clone() ChangeLog {
	return ChangeLog{sequence: l.sequence, segments: l.segments.clone(), tail: l.tail.clone(), tailSize: l.tailSize, window: l.window.clone()}
}

// GetChangeLog returns the log, which is valid as long as s.
func (s *State) GetChangeLog() *ChangeLog { return &s.changes }

// GetChangePosition returns the position after the last change. Only a barrier for all keys makes it current.
func (s *State) GetChangePosition() wire.ChangePosition {
	if s.isLegacy() {
		return wire.ChangePosition{}
	}
	// A group that reports a divergence has rotated before its shard opens again, so that epoch is never reported twice.
	generation := max(s.Epoch.GetGeneration().GetFirstEpoch(), s.Metadata.DivergedEpoch+1)
	return wire.ChangePosition{Generation: uint64(generation), Sequence: s.changes.sequence}
}

// VisitChangedKeys visits the key of each change after since, in order, so the first has the sequence since.Sequence + 1.
// If it cannot list all of them, it visits none and returns false. Any key may then have changed.
func (s *State) VisitChangedKeys(since wire.ChangePosition, visit func(wire.KeyHash)) (isKnown bool) {
	current, window := s.GetChangePosition(), &s.changes.window
	isComparable := since.Generation != 0 && since.Generation == current.Generation && since.Sequence <= current.Sequence
	if !isComparable || current.Sequence-since.Sequence > uint64(len(window.keys)) {
		return false
	}
	for _, changed := range window.getKeysFrom(since.Sequence + 1) {
		visit(changed.Key)
	}
	return true
}

// GetChangeSize returns the size by which change counts in the tail.
func GetChangeSize(change *wire.Change) int {
	const changeOverhead = 16
	return changeOverhead + page.GetRecordSize(&change.Record)
}

// GetMaxTailGrowth returns the most that the writes of command add to the tail.
func GetMaxTailGrowth(command *wire.Command) int {
	write, isWrite := command.Body.(*wire.Write)
	if !isWrite {
		return 0
	}
	overwritten := wire.Change{Record: wire.Record{Key: write.Record.Key, Version: math.MaxUint64}}
	return GetChangeSize(&wire.Change{Record: write.Record}) + len(command.Merged)*GetChangeSize(&overwritten)
}

// GetTailSize returns the sum of GetChangeSize over the changes that are in no segment.
func (l *ChangeLog) GetTailSize() int { return l.tailSize }

// GetSegmentCount returns the number of rows in the segment table.
func (l *ChangeLog) GetSegmentCount() int { return l.segments.getCount() }

// GetTailStart returns the sequence of the first change of the tail, or else of the next change.
func (l *ChangeLog) GetTailStart() uint64 {
	if oldest, exists := l.tail.getOldest(); exists {
		return oldest.Sequence
	}
	return l.sequence + 1
}

// GetExpiredSequence returns the sequence after which the log has every change.
func (l *ChangeLog) GetExpiredSequence() uint64 {
	if oldest, exists := l.segments.getOldest(); exists {
		return min(oldest.FirstSequence, l.GetTailStart()) - 1
	}
	return l.GetTailStart() - 1
}

// AscendSegments visits the segments that have a change after sequence, until visit returns false.
func (l *ChangeLog) AscendSegments(sequence uint64, visit func(wire.Segment) bool) {
	l.segments.ascendItems(sequence+1, visit)
}

// AscendTail visits the changes of the tail after sequence, until visit returns false. It must not modify their values.
func (l *ChangeLog) AscendTail(sequence uint64, visit func(wire.Change) bool) {
	l.tail.ascendItems(sequence+1, visit)
}

// IsBeforeSegment reports that a segment starts with the change after sequence.
func (l *ChangeLog) IsBeforeSegment(sequence uint64) bool {
	return l.findNextSegmentStart(sequence) == sequence+1
}

// findNextSegmentStart returns the FirstSequence of the oldest segment with a change after sequence, or else the maximum.
func (l *ChangeLog) findNextSegmentStart(sequence uint64) uint64 {
	start := uint64(math.MaxUint64)
	l.AscendSegments(sequence, func(next wire.Segment) bool {
		start = next.FirstSequence
		return false
	})
	return start
}

// AscendTimes visits the last change of each segment, and each change of the tail, in order, until visit returns false.
func (l *ChangeLog) AscendTimes(visit func(sequence uint64, changedAt wire.Timestamp) bool) {
	previous, continues := uint64(0), true
	visitTailBefore := func(end uint64) {
		l.AscendTail(previous, func(change wire.Change) bool {
			if change.Sequence >= end {
				return false
			}
			continues = visit(change.Sequence, change.Time)
			return continues
		})
	}
	l.AscendSegments(0, func(segment wire.Segment) bool {
		visitTailBefore(segment.FirstSequence)
		previous, continues = segment.LastSequence, continues && visit(segment.LastSequence, segment.LastTime)
		return continues
	})
	if continues {
		visitTailBefore(math.MaxUint64)
	}
}

func (l *ChangeLog) getHashSum() uint64 {
	return l.segments.hashSum + l.tail.hashSum + l.window.hashSum
}

// GetOldestEpoch returns the least epoch of an object that the log refers to.
func (l *ChangeLog) GetOldestEpoch() wire.Epoch {
	oldest := wire.Epoch(math.MaxUint64)
	l.AscendSegments(0, func(segment wire.Segment) bool {
		oldest = min(oldest, segment.OldestEpoch)
		return true
	})
	l.AscendTail(0, func(change wire.Change) bool {
		if value := change.Record.Value; value != nil {
			oldest = min(oldest, value.Epoch)
		}
		return true
	})
	return oldest
}

func (l *ChangeLog) storeSegment(segment wire.Segment) {
	l.segments.storeItem(segment.LastSequence, segment, l.hashItem(&segment))
}

func (l *ChangeLog) storeChange(change wire.Change) {
	l.encodingBuffer, _ = change.MarshalMsg(l.encodingBuffer[:0])
	previous, isReplaced := l.tail.storeItem(change.Sequence, change, l.hashBuffer())
	if l.tailSize += GetChangeSize(&change); isReplaced {
		l.tailSize -= GetChangeSize(&previous)
	}
}

// appendWrites follows a Write that has stored record, and has raised the version counter from oldVersion.
func (l *ChangeLog) appendWrites(command *wire.Command, oldVersion wire.Version, record *wire.Record, effect *Effect) {
	// The merged writes with a new version are in the order of those versions. Any other repeats an earlier result.
	for index, result := range effect.Result.Merged {
		if merged := &command.Merged[index]; result.Status == wire.StatusApplied && result.Version > oldVersion && result.Version < record.Version {
			oldVersion = result.Version
			overwritten := wire.Record{Key: record.Key, Version: result.Version, IsTombstone: merged.Write.Record.IsTombstone}
			l.appendChange(wire.Change{Record: overwritten, IsOverwritten: true, Token: merged.Token, Time: command.ProposedAt}, effect)
		}
	}
	l.appendChange(wire.Change{Record: *record, Token: command.Token, Time: command.ProposedAt}, effect)
}

// appendSwap follows a swap that was applied. A salvage cannot list the keys that it drops, so it expires every position.
func (l *ChangeLog) appendSwap(swap *wire.Swap, command *wire.Command, effect *Effect) {
	if swap.IsSalvage {
		l.expireChanges(l.sequence, effect)
		l.window = keyWindow{}
		l.sequence++
	}
	if swap.ImportedSegment != nil {
		l.appendSegment(*swap.ImportedSegment, swap.ImportedKeys, command.ProposedAt, effect)
	}
	for _, record := range swap.ImportedRecords {
		l.appendChange(wire.Change{Record: record, Token: command.Token, Time: command.ProposedAt}, effect)
	}
}

// appendSegment takes the segment of an import, which has one change for each of keys.
func (l *ChangeLog) appendSegment(segment wire.Segment, keys []wire.KeyHash, proposedAt wire.Timestamp, effect *Effect) {
	segment.FirstSequence, segment.LastTime = l.sequence+1, l.getChangeTime(proposedAt)
	for _, key := range keys {
		l.appendKey(key, segment.LastTime)
	}
	segment.LastSequence = l.sequence
	l.storeSegment(segment)
	l.trimSegments(effect)
}

func (l *ChangeLog) appendChange(change wire.Change, effect *Effect) {
	change.Time = l.getChangeTime(change.Time)
	l.appendKey(wire.HashKey(change.Record.Key), change.Time)
	change.Sequence = l.sequence
	l.storeChange(change)
	for l.tailSize > MaxTailSize {
		l.expireChanges(l.GetTailStart(), effect)
	}
}

// getChangeTime makes times ascend across leaders. A greater step is the correction of a wrong clock, whose time must not persist.
func (l *ChangeLog) getChangeTime(proposedAt wire.Timestamp) wire.Timestamp {
	if previousTime := l.window.getNewestTime(); previousTime <= proposedAt.Add(wire.MaxClockSkew) {
		return max(proposedAt, previousTime)
	}
	return proposedAt
}

// appendKey advances the sequence and the window by one change.
func (l *ChangeLog) appendKey(key wire.KeyHash, changedAt wire.Timestamp) {
	l.sequence++
	l.window.appendKey(wire.ChangedKey{Sequence: l.sequence, Key: key, Time: changedAt})
}

// replaceValues takes the records of a value offload, by their versions.
func (l *ChangeLog) replaceValues(offloaded map[wire.Version]*wire.Record) {
	var replaced []wire.Change
	l.AscendTail(0, func(change wire.Change) bool {
		if record := offloaded[change.Record.Version]; record != nil && record.Key == change.Record.Key {
			change.Record = *record
			replaced = append(replaced, change)
		}
		return len(replaced) < len(offloaded)
	})
	for _, change := range replaced {
		l.storeChange(change)
	}
}

// expireChanges is wire.FeedUpdate.ExpiredSequence.
func (l *ChangeLog) expireChanges(sequence uint64, effect *Effect) {
	l.segments.deleteOldestWhile(func(oldest wire.Segment) bool {
		isExpired := oldest.LastSequence <= sequence
		if isExpired {
			effect.Superseded = append(effect.Superseded, new(oldest.Object))
		}
		return isExpired
	})
	l.trimTail(sequence)
}

// trimTail deletes the changes up to sequence.
func (l *ChangeLog) trimTail(sequence uint64) {
	l.tail.deleteOldestWhile(func(oldest wire.Change) bool {
		isDeleted := oldest.Sequence <= sequence
		if isDeleted {
			l.tailSize -= GetChangeSize(&oldest)
		}
		return isDeleted
	})
}

// feedFloors is what a wire.FeedUpdate must meet. None of its fields ever decreases.
type feedFloors struct {
	generation     uint64
	catalogVersion wire.Version
	watermark      wire.Epoch
}

// applyUpdate needs no recorded result: a segment that is neither in the table nor accepted now is never accepted
// later, because the floors and the start of the tail only rise, and no seed returns to the table. So it is garbage.
func (l *ChangeLog) applyUpdate(update *wire.FeedUpdate, floors feedFloors, effect *Effect) {
	if update.Generation != floors.generation {
		effect.Result.Status = wire.StatusOutdated
		return
	}
	for index, segment := range update.Segments {
		row, hasRow := l.segments.findItem(segment.LastSequence)
		hasRow = hasRow && row.FirstSequence == segment.FirstSequence
		isPlacementValid := update.CatalogVersion >= floors.catalogVersion && segment.OldestEpoch >= floors.watermark
		switch {
		case hasRow && row.Object.Seed == segment.Object.Seed:
			if segment.CountedVersion >= row.CountedVersion {
				l.storeSegment(segment)
			}
		case isPlacementValid && hasRow && index < len(update.ReplacedSeeds) && row.Object.Seed == update.ReplacedSeeds[index]:
			l.storeSegment(segment)
			effect.Superseded = append(effect.Superseded, new(row.Object))
		case isPlacementValid && l.isTailPrefix(segment.FirstSequence, segment.LastSequence):
			l.storeSegment(segment)
			l.trimTail(segment.LastSequence)
		default:
			effect.Result.Status, effect.Superseded = wire.StatusOutdated, append(effect.Superseded, new(segment.Object))
		}
	}
	l.expireChanges(update.ExpiredSequence, effect)
	l.trimSegments(effect)
}

// isTailPrefix reports that the tail starts with every change from first to last.
func (l *ChangeLog) isTailPrefix(first, last uint64) bool {
	return first == l.GetTailStart() && first <= last && last <= l.sequence && last < l.findNextSegmentStart(first)
}

func (l *ChangeLog) trimSegments(effect *Effect) {
	for l.segments.getCount() > MaxSegmentCount {
		oldest, _ := l.segments.getOldest()
		l.expireChanges(oldest.LastSequence, effect)
	}
}
