package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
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
	requireNoError(t, violation)
}

const lastValueMarker = "the last synced value"

// crashAfterWrite returns the result of a power loss directly after the acknowledgement of a value of valueSize.
func crashAfterWrite(t *testing.T, valueSize int) (crashed *vfs.MemFS, lastValue []byte) {
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem)
	for index := range 3 {
		mustWrite(t, store, newSet("earlier", append(fmt.Append(nil, "earlier value ", index), make([]byte, 9000)...)))
	}
	lastValue = append([]byte(lastValueMarker), make([]byte, valueSize)...)
	mustWrite(t, store, newSet("last", lastValue))
	crashed = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, store.Close())
	return crashed, lastValue
}

// editMatchingFiles passes edit the content of each file in directory that has marker, and the marker's offset.
func editMatchingFiles(t *testing.T, fileSystem vfs.FS, directory, marker string, edit func(content []byte, offset int)) {
	t.Helper()
	names, err := fileSystem.List(directory)
	requireNoError(t, err)
	editCount := 0
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		content, _ := readWholeFile(fileSystem, path) // A subdirectory has no content.
		if offset := bytes.Index(content, []byte(marker)); offset >= 0 {
			edit(content, offset)
			file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt(content, 0)
			requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
			editCount++
		}
	}
	if editCount == 0 {
		t.Fatalf("no file in %s contains %q", directory, marker)
	}
}

func flipContentBit(content []byte, offset int) { content[offset] ^= 1 }

func TestDamageAfterAPowerLossIsRepairedOrRefused(t *testing.T) {
	overwritePage := func(content []byte, _ int) { copy(content, bytes.Repeat([]byte{0x5a}, 4096)) }
	for name, test := range map[string]struct {
		valueSize       int
		logMarker       string
		editDoublewrite func([]byte, int)
		isRefused       bool
	}{
		"last batch of the log":         {logMarker: lastValueMarker},
		"large last batch of the log":   {valueSize: 1 << 20, logMarker: lastValueMarker},
		"earlier batch of the log":      {logMarker: "earlier value 2", isRefused: true},
		"doublewrite file":              {editDoublewrite: flipContentBit},
		"log and doublewrite file":      {logMarker: lastValueMarker, editDoublewrite: flipContentBit, isRefused: true},
		"log and every sector of batch": {logMarker: lastValueMarker, editDoublewrite: overwritePage, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			// The clock stands still, so runPositionSyncer never syncs.
			synctest.Test(t, func(t *testing.T) {
				crashed, lastValue := crashAfterWrite(t, test.valueSize)
				if test.logMarker != "" {
					editMatchingFiles(t, crashed, testDirectory+"/pebble", test.logMarker, flipContentBit)
				}
				if test.editDoublewrite != nil {
					editMatchingFiles(t, crashed, testDirectory, lastValueMarker, test.editDoublewrite)
				}
				for range 2 {
					store, err := openAt(crashed, testDirectory, testOwner)
					if test.isRefused {
						requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
						continue
					}
					if requireNoError(t, err); scanAll(t, store)["last"] != string(lastValue) {
						t.Error("the store opened without its last acknowledged batch")
					}
					mustWrite(t, store, newSet("later", nil))
					crashed = crashed.CrashClone(vfs.CrashCloneCfg{})
					requireNoError(t, store.Close())
				}
			})
		})
	}
}

func TestBatchThatExceedsTheDoublewriteFileSyncsThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crashed, _ := crashAfterWrite(t, reservedBytes/doublewriteReserveDivisor)
		position, err := readSmallFile(crashed, crashed.PathJoin(testDirectory, positionFileName))
		if err != nil || !bytes.Equal(position, encodePosition(4)) {
			t.Fatalf("the position file has %q and error %v, expected batch 4", position, err)
		}
	})
}

func TestSyncsOfTheLogAndTheDoublewriteFileOverlap(t *testing.T) {
	var isArmed atomic.Bool
	startedSyncs, release, durable := make(chan string, 2), make(chan struct{}), make(chan struct{})
	store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSync(operation) && isArmed.Load() {
			startedSyncs <- operation.Path
			<-release
		}
		return nil
	})))
	isArmed.Store(true)
	store.loop.Run(func() { store.Write([]env.Mutation{newSet("key", nil)}, func() { close(durable) }) })
	paths := receiveValue(t, startedSyncs) + " " + receiveValue(t, startedSyncs)
	if !strings.Contains(paths, ".log") || !strings.Contains(paths, "DOUBLEWRITE") {
		t.Errorf("the concurrent syncs are those of %s", paths)
	}
	isArmed.Store(false)
	close(release)
	receiveValue(t, durable)
	requireNoError(t, store.Close())
}
