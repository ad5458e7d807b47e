package storage

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestDamageToTheLastBatchBeforeAPowerLossIsDetected(t *testing.T) {
	fileSystem, powerLost, lastValue := vfs.NewCrashableMem(), make(chan struct{}), []byte("the last synced value")
	store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The power fails before the first sync of runPositionSyncer completes.
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, positionFileName) {
			<-powerLost
		}
		return nil
	})))
	mustWrite(t, store, newSet("last", lastValue))
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	close(powerLost)
	requireNoError(t, store.Close())

	names, err := crashed.List(crashed.PathJoin(testDirectory, "pebble"))
	requireNoError(t, err)
	for _, name := range names {
		path := crashed.PathJoin(testDirectory, "pebble", name)
		content, err := readSmallFile(crashed, path)
		requireNoError(t, err)
		if offset := bytes.Index(content, lastValue); offset >= 0 {
			file, err := crashed.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}

	var violation error
	if reopened, err := openAt(crashed, testDirectory, testOwner); err != nil {
		requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
	} else {
		if scanAll(t, reopened)["last"] != string(lastValue) {
			violation = errors.New("the store opened without its last acknowledged batch")
		}
		requireNoError(t, reopened.Close())
	}
	knownbug.ExpectFailure(t, "bug-log-damage-after-power-loss", violation)
}
