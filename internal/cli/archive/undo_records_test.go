package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const earlierThief = "5555555555555555"

// forgeKeyTwice returns the options of the undos of two thieves. separateThefts runs between their writes.
func (a *faultyArchive) forgeKeyTwice(separateThefts func()) (first, second UndoOptions) {
	a.write(operator, "key", "original")
	a.write(operator, "other", "original")
	a.startFollowing()
	first = UndoOptions{TokenIDs: []string{earlierThief}, Since: time.Now()}
	a.write(earlierThief, "key", "forged")
	a.waitForFollower()
	separateThefts()
	time.Sleep(time.Minute)
	second.Since = time.Now()
	a.write(thief, "key", "forged again")
	a.write(thief, "other", "forged")
	return first, second
}

func (a *faultyArchive) requireSecondUndo(options UndoOptions) {
	a.requireUndo(options, false, map[string]UndoOutcome{"key": OutcomeLaterWrite, "other": OutcomeRestored})
}

func (a *faultyArchive) listUndoRecords() []string {
	paths, err := filepath.Glob(a.getPath("undone-*"))
	requireNoError(a.t, err)
	return paths
}

func TestUndoWithOnlyLaterWritesSavesItsRecord(t *testing.T) {
	runFaultTest(t, func(_ *testing.T, a *faultyArchive) {
		first, second := a.forgeKeyTwice(func() {})
		a.requireUndo(first, false, map[string]UndoOutcome{"key": OutcomeLaterWrite})
		a.requireSecondUndo(second)
	})
}

func TestRepetitionOfACompleteUndoSavesAMissingRecord(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		first, second := a.forgeKeyTwice(func() {})
		for recordCount, isJobComplete := range []bool{false, true} {
			first.IsJobComplete = isJobComplete
			if _, _, err := a.runUndo(first, true); err != nil || len(a.listUndoRecords()) != recordCount {
				t.Fatalf("got the records %q and error %v, expected %d records", a.listUndoRecords(), err, recordCount)
			}
		}
		a.requireSecondUndo(second)
	})
}

func TestUndoNeedsNoFileOfAnEarlierUndo(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		var oldPaths []string
		first, second := a.forgeKeyTwice(func() {
			oldPaths, _ = filepath.Glob(a.getPath("base*")) // The pattern is valid.
			a.addBase()
		})
		a.requireUndo(first, false, map[string]UndoOutcome{"key": OutcomeLaterWrite})
		for _, path := range oldPaths {
			requireNoError(t, os.Truncate(path, 1))
		}
		a.requireSecondUndo(second)
	})
}

func TestUndoNamesADamagedRecord(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		first, second := a.forgeKeyTwice(func() {})
		a.requireUndo(first, false, map[string]UndoOutcome{"key": OutcomeLaterWrite})
		path := a.listUndoRecords()[0]
		a.damageFile(filepath.Base(path))
		if _, _, err := a.runUndo(second, false); err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("got the error %v, expected one with %q", err, path)
		}
	})
}
