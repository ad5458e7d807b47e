package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxFollowerWait bounds the wait for a running follower to reach a requested time.
	maxFollowerWait = 10 * time.Second
	// maxCommitDelay exceeds the usual time from a change's Time to its acknowledgement, with the error of a leader's clock.
	maxCommitDelay = 30 * time.Second
)

// ErrUnfinishedRestore is an error of ReadState for the newest state.
var ErrUnfinishedRestore = errors.New("the archive ends during a restore")

// StateReceiver takes the state at a point in time. For each key, the last call counts.
type StateReceiver interface {
	AddEntry(client.Entry) error
	DeleteKey(key string) error
}

// stateReader is one call of ReadState.
type stateReader struct {
	*Archive
	instant time.Time
	// isNewest also selects the changes of the shards that are ahead of the slowest.
	isNewest    bool
	periodIndex int
	prefix      string
}

// ReadState passes the keys that start with prefix to receiver, as they were at instant. A zero instant selects the newest
// point in time. The summary has no counts, and both of its times are that point.
func (a *Archive) ReadState(ctx context.Context, instant time.Time, prefix string, receiver StateReceiver) (backup.Summary, error) {
	if err := a.waitForFollower(ctx, instant); err != nil {
		return backup.Summary{}, err
	}
	r := stateReader{Archive: a, instant: instant, isNewest: instant.IsZero(), periodIndex: len(a.manifest.Periods) - 1, prefix: prefix}
	if r.isNewest {
		r.instant = a.manifest.getLastPeriod().CompleteUntil
	}
	for !r.isNewest && !slices.ContainsFunc(a.manifest.listRestorableRanges(a.directory, r.periodIndex, nil), r.isInRange) {
		if r.periodIndex--; r.periodIndex < 0 {
			return backup.Summary{}, r.newAbsentStateError()
		}
	}
	start, err := r.selectBase(ctx)
	if err != nil {
		return backup.Summary{}, err
	}
	summary, err := a.getBaseFile(start).visitEntries(ctx, prefix, receiver.AddEntry)
	if summary.StartVersions = nil; r.isNewest {
		summary.StartVersions = listCompleteVersions(a.manifest.Cursor)
	}
	var restoreStartedAt time.Time
	summary.CoveringTime = getLaterTime(r.instant, start.FinishedAt)
	if err == nil {
		isOfUnfinishedRestore := r.newRestoreDetector(summary)
		err = r.replaySegments(ctx, start, func(change Change) error {
			if isOfUnfinishedRestore(change) {
				restoreStartedAt = getEarlierTime(cmp.Or(restoreStartedAt, change.Time), change.Time)
			}
			if r.isNewest {
				summary.CoveringTime = getLaterTime(summary.CoveringTime, change.Time)
			}
			return a.applyChange(change, &summary, receiver)
		})
	}
	if err == nil && !restoreStartedAt.IsZero() {
		err = fmt.Errorf("%w, so its newest state mixes two. Select a --time before %s", ErrUnfinishedRestore, FormatTime(restoreStartedAt))
	}
	summary.StartedAt, summary.FinishedAt, summary.KeyCount, summary.ByteCount = r.instant, r.instant, 0, 0
	summary.NewestWriteAt = getLaterTime(summary.NewestWriteAt, a.manifest.NewestWriteAt)
	return summary, err
}

// newRestoreDetector returns a function that reports whether a change is from a restore whose end some shard lacks. summary
// has the ShardVersions of the base, and the complete versions as StartVersions.
func (r stateReader) newRestoreDetector(summary backup.Summary) func(Change) bool {
	baseVersions, sharding := maps.Clone(summary.ShardVersions), r.manifest.getSharding()
	minComplete := uint64(math.MaxUint64)
	for _, version := range summary.StartVersions {
		minComplete = min(minComplete, cmp.Or(version, minComplete))
	}
	return func(change Change) bool {
		shard := sharding.GetShard(change.Key)
		isLaterThan := func(version uint64) bool {
			return version != 0 && wire.Version(change.Version).GetGeneration() > wire.Version(version).GetGeneration()
		}
		// A shard's complete version enters the generation of a restore only once that has ended. A reset leaves shards in
		// different generations, so another shard counts only for a new generation that the slowest shard's feed may precede.
		return isLaterThan(summary.StartVersions[shard]) ||
			isLaterThan(minComplete) && isLaterThan(baseVersions[shard]) && change.Time.After(r.instant.Add(-clockTolerance))
	}
}

func (r stateReader) isInRange(restorable TimeRange) bool { return restorable.containsTime(r.instant) }

func (r stateReader) newAbsentStateError() error {
	return fmt.Errorf("the archive lacks the state at %s. Select another with --time:\n%s", FormatTime(r.instant), strings.TrimSpace(r.GetStatus().FormatLines()))
}

// selectBase returns the newest intact base that precedes the point in time. It reads each candidate first, because a receiver
// cannot discard the entries of a damaged one. It prefers a versioned base, which the restore of one shard needs.
func (r stateReader) selectBase(ctx context.Context) (base, error) {
	var unversioned *base
	var failures error
	for _, candidate := range slices.Backward(r.manifest.Periods[r.periodIndex].Bases) {
		isEarlier := !candidate.FinishedAt.IsZero() && !candidate.FinishedAt.After(r.instant)
		if !isEarlier && !r.isNewest {
			continue
		}
		summary, err := r.getBaseFile(candidate).visitEntries(ctx, r.prefix, func(client.Entry) error { return nil })
		switch {
		case err != nil:
			failures = errors.Join(failures, err)
		case !isEarlier && !r.hasReachedVersions(summary.ShardVersions):
		case summary.ShardVersions == nil:
			unversioned = cmp.Or(unversioned, &candidate)
		case unversioned == nil || r.replaySegments(ctx, candidate, func(Change) error { return nil }) == nil:
			return candidate, nil
		default:
			return *unversioned, nil
		}
	}
	switch {
	case unversioned != nil:
		return *unversioned, nil
	case failures != nil:
		return base{}, cmp.Or(ctx.Err(), failures)
	default:
		return base{}, r.newAbsentStateError()
	}
}

// hasReachedVersions proves without any time that the segments have every change that a base with shardVersions has.
func (r stateReader) hasReachedVersions(shardVersions map[int]uint64) bool {
	completeVersions := listCompleteVersions(r.manifest.Cursor)
	for shard, version := range shardVersions {
		if completeVersions[shard] < version {
			return false
		}
	}
	return len(shardVersions) > 0
}

// replaySegments passes the changes from start to the point in time to apply.
func (r stateReader) replaySegments(ctx context.Context, start base, apply func(Change) error) error {
	p := &r.manifest.Periods[r.periodIndex]
	cutoff := shardCutoff{
		instant: r.instant, minTime: getEarlierTime(r.manifest.findSegmentStart(r.directory, p, start.Segment), start.SummaryStartedAt),
		maxTime: getLaterTime(time.Now(), p.CompleteUntil).Add(maxLocalClockError),
	}
	sharding, cutoffs := r.manifest.getSharding(), slices.Repeat([]shardCutoff{cutoff}, r.manifest.ShardCount+1)
	for _, segment := range r.listSegmentsFrom(r.periodIndex, start.Segment) {
		header, err := segment.readHeader()
		if !r.isNewest && header.AreTimesChecked && header.CompleteUntil.After(r.instant.Add(maxCommitDelay)) {
			break
		}
		// A signature fails only after the changes were applied, so a segment that may be omitted is verified first.
		isOptional := !r.isNewest && !r.instant.After(r.manifest.findSegmentStart(r.directory, p, segment.number))
		if err == nil && isOptional && r.key != nil {
			err = segment.verifyContent(ctx)
			isOptional = err != nil
		}
		var applyError error
		if err == nil {
			err = segment.visitChanges(ctx, r.prefix, func(change Change) error {
				if r.isNewest || cutoffs[sharding.GetShard(change.Key)].includesChange(change.Time, header.AreTimesChecked) {
					applyError = apply(change)
				}
				return applyError
			})
		}
		if err == nil {
			continue
		}
		if applyError != nil || ctx.Err() != nil || !isOptional {
			return err
		}
		break // The earlier segments have every change that was acknowledged until the point in time.
	}
	for shard, cutoff := range cutoffs {
		if !cutoff.doubtfulTime.IsZero() {
			return fmt.Errorf("the state at %s is unknown: the cluster's clock was wrong, and a change of shard %d with the time %s may be from before or after it. "+
				"Select another --time, or omit it for the newest state", FormatTime(r.instant), shard, FormatTime(cutoff.doubtfulTime))
		}
	}
	return nil
}

// shardCutoff selects the changes of one shard up to instant. They are a prefix of its feed, whatever their times.
type shardCutoff struct {
	// The next change has a wrong time unless that is about between minTime and maxTime.
	instant, minTime, maxTime time.Time
	// isPassed follows the first excluded change, whose time is in uncheckedEnd unless the follower has checked it.
	isPassed     bool
	uncheckedEnd time.Time
	// doubtfulTime, unless zero, is that of a change that may be on either side of instant.
	doubtfulTime time.Time
}

func (c *shardCutoff) includesChange(changedAt time.Time, isChecked bool) bool {
	isWrong := !isChecked && (changedAt.Before(c.minTime.Add(-maxCommitDelay)) || changedAt.After(c.maxTime))
	switch {
	case c.isPassed:
		if !isWrong && changedAt.Add(maxCommitDelay).Before(c.uncheckedEnd) {
			c.doubtfulTime = c.uncheckedEnd
		}
	case isWrong:
		c.doubtfulTime = changedAt
	case changedAt.After(c.instant):
		if c.isPassed = true; !isChecked {
			c.uncheckedEnd = changedAt
		}
	default:
		c.minTime, c.doubtfulTime = getLaterTime(c.minTime, changedAt), time.Time{}
	}
	return !c.isPassed
}

// listCompleteVersions returns the backup.Summary.StartVersions of the changes up to cursor, or nil if the period has ended.
func listCompleteVersions(cursor string) map[int]uint64 {
	decoded, problem := publicapi.DecodeCursor(cursor)
	if problem != nil {
		return nil
	}
	versions := map[int]uint64{}
	for _, shard := range decoded.Shards {
		versions[int(shard.Shard)] = uint64(shard.CompleteVersion)
	}
	return versions
}

func (a *Archive) applyChange(change Change, summary *backup.Summary, receiver StateReceiver) error {
	summary.Generation = max(summary.Generation, uint64(wire.Version(change.Version).GetGeneration()))
	shard := a.manifest.getSharding().GetShard(change.Key)
	if summary.ShardVersions != nil {
		summary.ShardVersions[shard] = max(summary.ShardVersions[shard], change.Version)
	}
	if uncheckedSince, isUnchecked := a.manifest.UncheckedShards[shard]; isUnchecked && !change.Time.Before(uncheckedSince) {
		summary.NewestWriteAt = getLaterTime(summary.NewestWriteAt, change.Time.Add(wire.MaxWriteIDLead+wire.MaxClockSkew))
	}
	switch {
	case change.IsOverwritten:
		return nil
	case change.IsDeleted:
		return receiver.DeleteKey(change.Key)
	default:
		return receiver.AddEntry(client.Entry{Key: change.Key, Value: change.Value})
	}
}

// waitForFollower lets a follower with a normal lag reach a recent instant.
func (a *Archive) waitForFollower(ctx context.Context, instant time.Time) (err error) {
	for startedAt := time.Now(); err == nil; {
		completeUntil := a.manifest.getLastPeriod().CompleteUntil
		if !instant.After(completeUntil) || time.Since(completeUntil) > maxFollowerWait || time.Since(startedAt) > maxFollowerWait {
			return nil
		}
		if err = sleep(ctx, commitDelay); err == nil {
			err = a.reloadManifest()
		}
	}
	return err
}
