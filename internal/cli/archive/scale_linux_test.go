package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func getReadByteCount(b *testing.B) uint64 {
	process, err := procfs.Self()
	requireNoError(b, err)
	counters, err := process.IO()
	requireNoError(b, err)
	return counters.RChar
}

// BenchmarkLargeArchive has a base of 1 GB and 2 GB of changes, of which a thief made 10,000 to random keys.
func BenchmarkLargeArchive(b *testing.B) {
	const keyCount, changeCount, forgedCount = 1_000_000, 2_000_000, 10_000
	a := &testArchive{fakeCluster: newFakeCluster(), directory: b.TempDir()}
	getKey := func(index int) string { return fmt.Sprintf("newsroom-%08d/article-%010d", index/100, index) }
	value, random := make([]byte, 1000), rand.New(rand.NewPCG(1, 1))
	for index := range keyCount {
		a.addChange(Change{Key: getKey(index), Value: value, TokenID: newsroom})
	}
	a.options = FollowOptions{Key: a.key, Retention: time.Hour, BaseInterval: time.Hour, ReportStatus: func(Status) {}, ReportEvent: func(string) {}}
	waitForStatus := func(isMet func(Status) bool) {
		for status := (Status{}); !isMet(status); status, _ = ReadStatus(a.directory) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	a.t = b
	a.startFollowing()
	waitForStatus(func(status Status) bool { return status.IsRestorable })
	a.stopFollowing()
	since := time.Now()
	for index := range changeCount {
		change := Change{Key: getKey(random.IntN(keyCount)), Value: value, TokenID: fmt.Sprintf("%016x", random.IntN(40_000))}
		if index%(changeCount/forgedCount) == 0 {
			change.Value, change.TokenID = []byte("forged"), thief
		}
		a.addChange(change)
	}
	startedAt := time.Now()
	a.startFollowing()
	waitForStatus(func(status Status) bool { return status.ArchivedCount == changeCount })
	b.Logf("archived %.0f changes a second", changeCount/time.Since(startedAt).Seconds())
	waitForStatus(func(Status) bool {
		loaded, _ := loadManifest(a.directory)
		return !slices.ContainsFunc(loaded.listFiles(a.directory), func(file *dataFile) bool { return !file.isActive && !file.hasIndexFile() })
	})
	b.Logf("indexed %.0f changes a second", changeCount/time.Since(startedAt).Seconds())
	a.stopFollowing()
	for name, read := range map[string]func(*Archive) error{
		"history": func(opened *Archive) error {
			return opened.VisitHistory(b.Context(), getKey(1), func(HistoryEvent) error { return nil })
		},
		"undo": func(*Archive) error {
			_, _, err := a.runUndo(UndoOptions{Since: since}, true)
			return err
		},
		"prefix": func(opened *Archive) error {
			_, err := opened.ReadState(b.Context(), time.Time{}, "newsroom-00000001/", valueMap{})
			return err
		},
		"verify": func(opened *Archive) error {
			_, err := opened.Verify(b.Context(), func(int) {})
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			initialCount := getReadByteCount(b)
			for b.Loop() {
				requireNoError(b, a.readArchive(read))
			}
			b.ReportMetric(float64(getReadByteCount(b)-initialCount)/1e6/float64(b.N), "MB/op")
		})
	}
}
