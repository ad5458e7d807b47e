package archive

import (
	"os"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestNewestStateIsRefusedIfOnlyOneShardHasPassedRestore(t *testing.T) {
	runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
		instant := w.archiveValue("before")
		w.commitAfterMinute()
		time.Sleep(time.Second)
		restored := Change{Key: "key", Value: []byte("restored"), Version: 1 << wire.VersionGenerationShift, Time: time.Now()}
		requireNoError(t, w.active.addChanges([]Change{restored}))
		requireNoError(t, w.active.flushFrame())
		cursor, _ := publicapi.DecodeCursor(w.manifest.Cursor)
		shard := &cursor.Shards[testSharding.GetShard("key")-1]
		shard.CompleteVersion, shard.CompleteUntil = wire.Version(restored.Version), wire.NewTimestamp(time.Now())
		w.manifest.Cursor, w.manifest.getLastPeriod().LastSize = publicapi.EncodeCursor(&cursor), w.active.output.GetOffset()
		requireNoError(t, saveDocument(w.getPath(manifestName), w.manifest))
		_, err := w.readState(time.Time{}, "")
		requireError(t, err, "Select a --time before "+FormatTime(restored.Time))
		w.requireState(instant, "", valueMap{"key": "before"})
	})
}

func TestRunningFollowerRebuildsIndex(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.putValue("key", "value")
		a.startFollowing()
		a.damageFile(getBaseName(2) + indexSuffix)
		requireNoError(t, os.Remove(a.getPath(getSegmentName(1)+indexSuffix)))
		a.waitForFollower()
		requireNoError(t, a.readArchive(func(opened *Archive) error {
			return opened.VisitHistory(t.Context(), "key", func(HistoryEvent) error { return nil })
		}))
		_, err := os.Stat(a.getPath(getSegmentName(1) + indexSuffix))
		requireNoError(t, err)
	})
}
