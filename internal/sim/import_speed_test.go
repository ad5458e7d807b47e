package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

func (f *fixture) measureImport(firstKey, keyStep history.KeyIndex, keyCount, valueSize int) time.Duration {
	f.t.Helper()
	var keys []history.KeyIndex
	for index := range history.KeyIndex(keyCount) {
		keys = append(keys, firstKey+index*keyStep)
	}
	startedAt := f.Now()
	result, err := f.Import(f.getLeader(), keys, valueSize)
	f.require(err == nil && result.StoredCount == keyCount, "the import of %d keys returned %+v and %v", keyCount, result, err)
	f.t.Logf("%d keys took %v", keyCount, f.Now()-startedAt)
	return f.Now() - startedAt
}

func TestImportRewritesSeveralPagesInOneAppend(t *testing.T) {
	config := newLargeGroupConfig()
	config.Tuning.PageSize = 2 << 10
	f := startFixture(t, config)
	f.measureImport(0, 2, 1000, inlineSize)
	pageCount := f.getStatus().PageCount
	duration := f.measureImport(1, 10, 200, inlineSize)
	f.require(pageCount >= 16 && duration < time.Duration(pageCount)*45*time.Millisecond, "an import into %d pages took %v", pageCount, duration)
}

func TestImportOfSmallValuesSharesSyncsDespiteBlockedHolders(t *testing.T) {
	const keyCount = 900
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount = 256, 16
	f := startFixture(t, config)
	f.Network.Block(f.ListNodes(), f.getNonMembers()[:25])
	initialSyncCount := f.countSyncs()
	duration := f.measureImport(0, 1, keyCount, 1<<10)
	syncCount := f.countSyncs() - initialSyncCount
	f.require(syncCount < 6*keyCount && duration < time.Second, "%d values caused %d syncs in %v", keyCount, syncCount, duration)
}
