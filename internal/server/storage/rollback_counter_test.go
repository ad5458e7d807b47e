package storage

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRollbackCounterIsBehindOnlyInAnOldDirectory(t *testing.T) {
	fileSystem, owner := vfs.NewCrashableMem(), Owner{NodeID: 1}
	loadCounter := func(fileSystem vfs.FS, owner Owner, expectsBehind bool) *rollbackCounter {
		t.Helper()
		counter, isBehind, err := loadRollbackCounter(fileSystem, "/data", "/data.counter", owner)
		if err != nil || isBehind != expectsBehind {
			t.Fatalf("isBehind = %t and err = %v, expected %t", isBehind, err, expectsBehind)
		}
		return counter
	}
	if err := errors.Join(fileSystem.MkdirAll("/data", 0o700), syncDirectory(fileSystem, "/")); err != nil {
		t.Fatal(err)
	}
	counter := loadCounter(fileSystem, owner, false)
	for index := range uint64(20) {
		if err := counter.advanceCount(index == 0); err != nil {
			t.Fatal(err)
		}
		loadCounter(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(index, 0))}), owner, false)
	}
	counter.count--
	if err := counter.writeCount("/data/"+counterFileName, true); err != nil {
		t.Fatal(err)
	}
	loadCounter(fileSystem, owner, true)
	loadCounter(fileSystem, Owner{NodeID: 2}, false)
}
