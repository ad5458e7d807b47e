package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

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

// requireLastValueOrRefusal opens crashed twice, because the first attempt must not change the result of the second.
func requireLastValueOrRefusal(t *testing.T, crashed *vfs.MemFS, lastValue []byte, isRefused bool) {
	t.Helper()
	for range 2 {
		store, err := openAt(crashed, testDirectory, testOwner)
		if isRefused {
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
}

func TestDamageAfterAPowerLossIsRepairedOrRefused(t *testing.T) {
	overwritePage := func(content []byte, offset int) {
		copy(content[offset-offset%pageSize:], bytes.Repeat([]byte{0x5a}, pageSize))
	}
	zeroPage := func(content []byte, offset int) { clear(content[offset-offset%pageSize:][:pageSize]) }
	// Such a value fills half of a doublewrite file, so the log is synced too.
	const largeSize = initialDoublewriteSize / 2
	for name, test := range map[string]struct {
		valueSize       int
		logMarker       string
		editDoublewrite func([]byte, int)
		isRefused       bool
	}{
		"nothing":                        {},
		"last batch of the log":          {valueSize: largeSize, logMarker: lastValueMarker},
		"nothing in a grown file":        {valueSize: 2 * largeSize},
		"earlier batch of the log":       {valueSize: largeSize, logMarker: "earlier value 2", isRefused: true},
		"batch that the log has":         {valueSize: largeSize, editDoublewrite: flipContentBit},
		"log and doublewrite file":       {valueSize: largeSize, logMarker: lastValueMarker, editDoublewrite: flipContentBit, isRefused: true},
		"bit of the only copy":           {editDoublewrite: flipContentBit, isRefused: true},
		"every sector of the only copy":  {editDoublewrite: overwritePage, isRefused: true},
		"zeros instead of the only copy": {editDoublewrite: zeroPage, isRefused: true},
		"zeros instead of the file":      {editDoublewrite: func(content []byte, _ int) { clear(content) }, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			crashed, lastValue := crashAfterWrite(t, test.valueSize)
			if test.logMarker != "" {
				editMatchingFiles(t, crashed, testDirectory+"/pebble", test.logMarker, flipContentBit)
			}
			if test.editDoublewrite != nil {
				editMatchingFiles(t, crashed, testDirectory, lastValueMarker, test.editDoublewrite)
			}
			requireLastValueOrRefusal(t, crashed, lastValue, test.isRefused)
		})
	}
}

// replaceFile gives path the durable content, or deletes it if content is nil.
func replaceFile(t *testing.T, fileSystem vfs.FS, path string, content []byte) {
	t.Helper()
	if requireNoError(t, fileSystem.Remove(path)); content != nil {
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(content)
		requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
	requireNoError(t, syncDirectory(fileSystem, fileSystem.PathDir(path)))
}

func TestDeletedOrTruncatedDoublewriteFileIsRefusedAfterAPowerLoss(t *testing.T) {
	crashed, lastValue := crashAfterWrite(t, 2000)
	path := crashed.PathJoin(testDirectory, "DOUBLEWRITE.0")
	content, err := readWholeFile(crashed, path)
	requireNoError(t, err)
	remainders := [][]byte{nil}
	for size := 0; size <= bytes.Index(content, []byte(lastValueMarker))+2000; size += sectorSize {
		remainders = append(remainders, content[:size])
	}
	for _, remainder := range remainders {
		damaged := crashed.CrashClone(vfs.CrashCloneCfg{})
		replaceFile(t, damaged, path, remainder)
		requireLastValueOrRefusal(t, damaged, lastValue, true)
	}
}

func TestLossOfABatchBeforeTheDoublewriteFilesIsRefused(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem)
	mustWrite(t, store, newSet("first", []byte("the first value")))
	// Each of these ends a file, so the last one overwrites the first value.
	for range 3 {
		mustWrite(t, store, newSet("large", make([]byte, initialDoublewriteSize/2)))
	}
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, store.Close())
	editMatchingFiles(t, crashed, testDirectory+"/pebble", "the first value", flipContentBit)
	requireLastValueOrRefusal(t, crashed, nil, true)
}

func TestBatchThatExceedsTheDoublewriteFileSyncsThePosition(t *testing.T) {
	crashed, _ := crashAfterWrite(t, reservedBytes/doublewriteReserveDivisor)
	position, err := readSmallFile(crashed, crashed.PathJoin(testDirectory, positionFileName))
	if err != nil || !bytes.Equal(position, encodePosition(4, true)) {
		t.Fatalf("the position file has %q and error %v, expected batch 4", position, err)
	}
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
	store.loop.Run(func() {
		store.Write([]env.Mutation{newSet("key", make([]byte, initialDoublewriteSize/2))}, func() { close(durable) })
	})
	paths := receiveValue(t, startedSyncs) + " " + receiveValue(t, startedSyncs)
	if !strings.Contains(paths, ".log") || !strings.Contains(paths, "DOUBLEWRITE") {
		t.Errorf("the concurrent syncs are those of %s", paths)
	}
	isArmed.Store(false)
	close(release)
	receiveValue(t, durable)
	requireNoError(t, store.Close())
}
