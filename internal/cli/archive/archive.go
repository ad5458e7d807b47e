package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxFollowerWait bounds the wait for a running follower to reach a requested time.
	maxFollowerWait = 10 * time.Second
	// maxCommitDelay exceeds the usual time from a change's Time to its acknowledgement, with the error of a leader's clock.
	maxCommitDelay = 30 * time.Second
)

// Archive reads one committed state of an archive, while a follower may continue. It is not safe for concurrent use.
type Archive struct {
	directory, temporaryDirectory string
	manifest                      manifest
	// segments is indexed like manifest.Periods.
	segments [][]segmentFile
	// openFiles has the lock, and the files of catchUp.
	openFiles []*os.File
}

// Open defers pruning until Close. temporaryDirectory may be empty for the default.
func Open(directory, temporaryDirectory string) (*Archive, error) {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return nil, fmt.Errorf(`%q is %w: that is the directory of "backup follow"`, directory, errNotArchive)
	}
	lock, err := lockFile(directory, os.O_RDONLY, unix.LOCK_SH)
	if err != nil {
		return nil, err
	}
	a := &Archive{directory: directory, temporaryDirectory: temporaryDirectory, openFiles: []*os.File{lock}}
	if err := a.reloadManifest(); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Archive) reloadManifest() (err error) {
	if a.manifest, err = loadManifest(a.directory); err == nil && len(a.manifest.Periods) == 0 {
		err = fmt.Errorf("the archive %q is empty, because its follower has not reached the feed yet", a.directory)
	}
	a.segments = nil
	for periodIndex := range a.manifest.Periods {
		a.segments = append(a.segments, a.manifest.listSegments(a.directory, periodIndex))
	}
	return err
}

// Close allows pruning again.
func (a *Archive) Close() {
	for _, file := range a.openFiles {
		_ = file.Close() // Nothing reads it again.
	}
}

// GetStatus reads no file.
func (a *Archive) GetStatus() Status { return a.manifest.getStatus(time.Now()) }

func (a *Archive) getBaseFile(listed base) baseFile {
	return a.manifest.newBaseFile(a.directory, a.temporaryDirectory, listed)
}

// listSegmentsFrom returns the segments of a period from the one with number on.
func (a *Archive) listSegmentsFrom(periodIndex, number int) []segmentFile {
	return a.segments[periodIndex][number-a.manifest.Periods[periodIndex].FirstSegment:]
}

// VisitChanges passes every change to visit, in the order of the feed.
func (a *Archive) VisitChanges(ctx context.Context, visit func(Change) error) error {
	for _, segment := range slices.Concat(a.segments...) {
		if err := segment.visitChanges(ctx, "", visit); err != nil {
			return err
		}
	}
	return nil
}

// Verification counts what Verify has read.
type Verification struct {
	Status
	// KeyCount is that of the newest base.
	KeyCount    int64 `json:"key_count"`
	ChangeCount int64 `json:"change_count"`
}

// Verify reads every file, and returns the errors of all damaged ones. reportProgress is called for each key and change.
func (a *Archive) Verify(ctx context.Context, reportProgress func(count int)) (result Verification, err error) {
	result.Status = a.GetStatus()
	for periodIndex, p := range a.manifest.Periods {
		for _, listed := range p.Bases {
			file := a.getBaseFile(listed)
			summary, readError := file.visitEntries(ctx, "", func(client.Entry) error {
				reportProgress(1)
				return nil
			})
			result.KeyCount, err = summary.KeyCount, errors.Join(err, cmp.Or(readError, file.verifyIndex(ctx)))
		}
		for _, segment := range a.segments[periodIndex] {
			readError := segment.visitChanges(ctx, "", func(Change) error {
				result.ChangeCount++
				reportProgress(1)
				return nil
			})
			err = errors.Join(err, cmp.Or(readError, segment.verifyIndex(ctx)))
		}
	}
	if _, readError := tokenfile.Load(filepath.Join(a.directory, tokensName)); !errors.Is(readError, fs.ErrNotExist) {
		err = errors.Join(err, readError)
	}
	_, readError := loadLineages(a.directory)
	return result, cmp.Or(ctx.Err(), errors.Join(err, readError))
}

// StateReceiver takes the state at a point in time. For each key, the last call counts.
type StateReceiver interface {
	AddEntry(client.Entry) error
	DeleteKey(key string) error
}

// ReadState passes the keys that start with prefix to receiver, as they were at instant. A zero instant selects the newest
// point in time. The summary has no counts, and both of its times are that point.
func (a *Archive) ReadState(ctx context.Context, instant time.Time, prefix string, receiver StateReceiver) (backup.Summary, error) {
	if err := a.waitForFollower(ctx, instant); err != nil {
		return backup.Summary{}, err
	}
	// The newest state also has the changes of the shards that are ahead of the slowest.
	isNewest := instant.IsZero()
	if isNewest {
		instant = a.manifest.getLastPeriod().CompleteUntil
	}
	periodIndex, start, err := a.findStart(instant)
	if err != nil {
		return backup.Summary{}, err
	}
	summary, err := a.getBaseFile(start).visitEntries(ctx, prefix, receiver.AddEntry)
	for _, segment := range a.listSegmentsFrom(periodIndex, start.Segment) {
		var header segmentHeader
		if err == nil {
			header, err = segment.readHeader()
		}
		if err != nil || !isNewest && header.CompleteUntil.After(instant.Add(maxCommitDelay)) {
			break
		}
		err = segment.visitChanges(ctx, prefix, func(change Change) error {
			if !isNewest && change.Time.After(instant) {
				return nil
			}
			return a.applyChange(change, &summary, receiver)
		})
	}
	summary.StartVersions = nil
	if isNewest && periodIndex == len(a.manifest.Periods)-1 {
		summary.StartVersions = listCompleteVersions(a.manifest.Cursor)
	}
	summary.StartedAt, summary.FinishedAt, summary.KeyCount, summary.ByteCount = instant, instant, 0, 0
	summary.NewestWriteAt = getLaterTime(summary.NewestWriteAt, a.manifest.NewestWriteAt)
	return summary, err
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
	if shard := a.manifest.getSharding().GetShard(change.Key); summary.ShardVersions != nil {
		summary.ShardVersions[shard] = max(summary.ShardVersions[shard], change.Version)
	}
	if uncheckedSince := a.manifest.UncheckedSince; !uncheckedSince.IsZero() && !change.Time.Before(uncheckedSince) {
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

func (a *Archive) findStart(instant time.Time) (periodIndex int, _ base, _ error) {
	for periodIndex, p := range slices.Backward(a.manifest.Periods) {
		if start, exists := p.findBase(instant); exists && !instant.After(p.CompleteUntil) {
			return periodIndex, start, nil
		}
	}
	return 0, base{}, fmt.Errorf("the archive lacks the state at %s. Select another with --time:\n%s", FormatTime(instant), strings.TrimSpace(a.GetStatus().FormatLines()))
}
