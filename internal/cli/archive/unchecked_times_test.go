package archive

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// uncheckedWriter writes an archive as a follower without a referenceClock did: it stores the greatest reading as CompleteUntil.
type uncheckedWriter struct {
	*faultyArchive
	manifest manifest
	active   *segmentWriter
}

func runUncheckedTest(t *testing.T, test func(t *testing.T, w *uncheckedWriter)) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		w := &uncheckedWriter{faultyArchive: a, manifest: manifest{
			ID: "unchecked", ClusterID: testSharding.ClusterID, ShardCount: testSharding.ShardCount, Periods: []period{{StartedAt: time.Now(), FirstSegment: 1}},
		}}
		w.key = nil
		w.writeBase(time.Now())
		test(t, w)
	})
}

func (w *uncheckedWriter) getClusterTime() time.Time {
	return time.Now().Add(time.Duration(w.clockOffset.Load()))
}

func (w *uncheckedWriter) writeBase(finishedAt time.Time) {
	last := w.manifest.getLastPeriod()
	if last.LastSegment++; w.active != nil {
		requireNoError(w.t, errors.Join(w.active.writeEnd(), w.active.file.Close()))
	}
	segment := w.manifest.newSegmentFile(w.directory, last.LastSegment)
	file, err := os.Create(segment.path)
	requireNoError(w.t, err)
	w.t.Cleanup(func() { _ = file.Close() })
	w.active, err = newSegmentWriter(file, segmentHeader{Identity: segment.identity, CompleteUntil: getLaterTime(last.StartedAt, last.CompleteUntil)}, nil)
	requireNoError(w.t, err)
	summary, err := w.CreateBackup(w.t.Context(), w.getPath(getBaseName(last.LastSegment)))
	requireNoError(w.t, err)
	last.Bases = append(last.Bases, base{Segment: last.LastSegment, FinishedAt: finishedAt, SummaryStartedAt: summary.StartedAt})
	w.commitAfterMinute()
}

func (w *uncheckedWriter) commitAfterMinute() {
	time.Sleep(time.Minute)
	requireNoError(w.t, w.active.flushFrame())
	var cursor wire.FeedCursor
	for _, shard := range testSharding.ListShards() {
		cursor.Shards = append(cursor.Shards, wire.ShardCursor{
			Shard: wire.ShardID(shard), Position: wire.ChangePosition{Generation: 1},
			CompleteUntil: wire.NewTimestamp(w.getClusterTime()), CompleteVersion: wire.Version(len(w.log)),
		})
	}
	last := w.manifest.getLastPeriod()
	w.manifest.Cursor, last.LastSize, last.CompleteUntil = publicapi.EncodeCursor(&cursor), w.active.output.GetOffset(), getLaterTime(last.CompleteUntil, w.getClusterTime())
	requireNoError(w.t, saveDocument(w.getPath(manifestName), w.manifest))
}

func (w *uncheckedWriter) archiveValue(value string) time.Time {
	instant := w.putValue("key", value)
	requireNoError(w.t, w.active.addChanges(w.log[len(w.log)-1:]))
	w.commitAfterMinute()
	return instant
}

func TestUncheckedBaseWithEarlyTimeServesNoEarlierPoint(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		for _, isZero := range []bool{false, true} {
			runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
				instant, finishedAt := w.archiveValue("genuine"), time.Time{}
				if w.archiveValue("damaged"); !isZero {
					finishedAt = time.Now().Add(-10 * time.Minute)
				}
				w.writeBase(finishedAt)
				if !isPruned {
					w.requireState(instant, "", valueMap{"key": "genuine"})
					return
				}
				w.manifest.dropFilesBefore(w.manifest.Periods[0].Bases[1])
				w.archiveValue("newest")
				w.requireState(time.Time{}, "", w.getValues())
				_, err := w.readState(instant, "")
				requireError(t, err, "clock was wrong at its end")
				if result, _, err := w.runUndoWithoutCursor(instant); err != nil || len(result.Gaps) == 0 || w.isListed(instant) {
					t.Errorf("got %+v and error %v", result, err)
				}
			})
		}
	}
}

// runUndoWithoutCursor gives the archive a cursor of the fake cluster first.
func (w *uncheckedWriter) runUndoWithoutCursor(since time.Time) (UndoResult, map[string]UndoOutcome, error) {
	w.manifest.Cursor = strconv.Itoa(len(w.log))
	requireNoError(w.t, saveDocument(w.getPath(manifestName), w.manifest))
	return w.runUndo(UndoOptions{Since: since}, true)
}

func TestUncheckedFutureTimeHidesNoChange(t *testing.T) {
	runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
		w.archiveValue("old")
		w.clockOffset.Store(int64(time.Hour))
		w.commitAfterMinute()
		w.clockOffset.Store(0)
		w.writeBase(time.Now())
		instant := w.archiveValue("new")
		w.archiveValue("damaged")
		w.requireState(instant, "", valueMap{"key": "new"})
		if time.Sleep(time.Minute); w.getStatus().LagSeconds < 59 || w.isListed(time.Now()) {
			t.Errorf("got %+v", w.getStatus())
		}
	})
}

func TestUncheckedChangeWithWrongTimeIsRestoredOrRefused(t *testing.T) {
	for _, step := range []time.Duration{4 * time.Minute, 240 * time.Hour, -4 * time.Minute, -240 * time.Hour} {
		runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
			var instants []time.Time
			for index := range 12 {
				if w.clockOffset.Store(0); index == 5 {
					w.clockOffset.Store(int64(step))
				}
				instants = append(instants, w.archiveValue(fmt.Sprint(index)))
			}
			for index, instant := range instants {
				values, err := w.readState(instant, "k")
				if err != nil && index > 0 && index < 11 {
					requireError(t, err, "clock was wrong")
				} else if err != nil || values["key"] != fmt.Sprint(index) {
					t.Errorf("step %v, point %d: got %q and error %v", step, index, values, err)
				}
			}
		})
	}
}
