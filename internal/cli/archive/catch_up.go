package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

// catchUp extends the last period with the changes under prefix that the follower has not committed, up to the call.
// They go to temporary files, so the archive may be read-only, and its follower may be running or not. since is that of the undo.
func (a *Archive) catchUp(ctx context.Context, source Source, prefix string, since time.Time) error {
	if a.manifest.Cursor == "" {
		return nil
	}
	// The manifest has the clock offset of the follower's machine, and this machine's clock may be behind that.
	_, reading, err := findFeedEnd(ctx, source)
	if err != nil {
		return err
	}
	clock := newReferenceClock(&a.manifest)
	clock.setTime(getLaterTime(clock.getTime(), reading))
	last, checker := a.manifest.getLastPeriod(), newTimeChecker(&a.manifest, clock)
	if since.Before(last.ConfirmedUntil.Add(-clockTolerance)) {
		// The checker notices a change that is backdated to before since, also without this machine's clock, which may be ahead.
		checker.startedAt = time.Time{}
	}
	var segment segmentFile
	var writer *segmentWriter
	endSegment := func() (err error) {
		if writer != nil {
			err = a.appendTemporarySegment(ctx, segment, writer)
		}
		writer = nil
		return err
	}
	err = readUntilCaughtUp(ctx, source, a.manifest.Cursor, func(batch client.ChangeBatch) error {
		a.manifest.Cursor, batch.Changes = batch.Cursor, checker.checkBatch(batch, &a.manifest)
		for index, change := range batch.Changes {
			if !strings.HasPrefix(change.Key, prefix) {
				continue
			}
			if writer == nil {
				file, err := a.createTemporaryFile()
				if err != nil {
					return err
				}
				segment = a.manifest.newSegmentFile("", last.LastSegment+1)
				segment.path, segment.key, segment.isRefused = file.Name(), nil, false
				if writer, err = newSegmentWriter(file, segmentHeader{Identity: segment.identity}, nil); err != nil {
					return err
				}
			}
			if err := writer.addChanges(batch.Changes[index : index+1]); err != nil {
				return err
			}
		}
		if writer != nil && writer.isFull() {
			return endSegment()
		}
		return nil
	})
	if isLostCursor(err) {
		a.manifest.Cursor, last.EndCause, err = "", describeLostCursor(err), nil
	}
	if err != nil {
		return err
	}
	return endSegment()
}

// createTemporaryFile unlinks the file, so that it disappears however the process ends.
func (a *Archive) createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp(a.temporaryDirectory, "shiftkv-changes-")
	if err != nil {
		return nil, err
	}
	a.openFiles = append(a.openFiles, file)
	return file, os.Remove(file.Name())
}

func (a *Archive) appendTemporarySegment(ctx context.Context, segment segmentFile, writer *segmentWriter) error {
	indexFile, err := a.createTemporaryFile()
	if err = errors.Join(err, writer.writeEnd()); err != nil {
		return err
	}
	segment.temporary = io.NewSectionReader(writer.file, 0, writer.output.GetOffset())
	if err := segment.writeIndex(ctx, indexFile); err != nil {
		return err
	}
	indexSize, err := indexFile.Seek(0, io.SeekCurrent)
	segment.temporaryIndex = io.NewSectionReader(indexFile, 0, indexSize)
	a.segments[len(a.segments)-1] = append(a.segments[len(a.segments)-1], segment)
	return err
}
