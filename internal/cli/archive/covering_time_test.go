package archive

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
)

func TestCoveringTimeHasTheChangesOfTheShardsThatWereAhead(t *testing.T) {
	runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
		w.archiveValue("before")
		completeUntil := w.manifest.getLastPeriod().CompleteUntil
		time.Sleep(time.Minute)
		w.archiveValue("during")
		w.manifest.getLastPeriod().CompleteUntil = completeUntil // Another shard is silent.
		requireNoError(t, saveDocument(w.getPath(manifestName), w.manifest))
		var summary backup.Summary
		requireNoError(t, w.readArchive(func(opened *Archive) (err error) {
			summary, err = opened.ReadState(t.Context(), time.Time{}, "", valueMap{})
			return err
		}))
		w.requireState(summary.FinishedAt, "", map[string]string{"key": "before"})
		if values, err := w.readState(summary.CoveringTime, ""); err == nil {
			t.Errorf("got %q, expected an error while a shard is silent", values)
		}
		w.archiveValue("after")
		w.requireState(summary.CoveringTime, "", map[string]string{"key": "during"})
	})
}
