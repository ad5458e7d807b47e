package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// createStoreWithCopies returns a store with a record, copyCount copies and another record in its tables.
func createStoreWithCopies(t *testing.T, copyCount, valueSize int) (*Store, []env.Mutation) {
	store, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	generator := newWorkload(1)
	mutations := []env.Mutation{newSet("holder", generator.newValue(valueSize))}
	for index := range copyCount {
		mutations = append(mutations, newSet(fmt.Sprintf("%s%05d-seed", env.CopyKeyPrefix, index), generator.newValue(valueSize)))
	}
	mutations = append(mutations, newSet("refilled", generator.newValue(valueSize)))
	mustWrite(t, store, mutations...)
	requireNoError(t, store.database.Flush())
	return store, mutations
}

// damageValue applies mask to a byte of value in the tables of directory, and keeps their modification times.
func damageValue(t *testing.T, directory string, value []byte, mask byte) {
	damageFiles(t, directory, "pebble/*.sst", func(path string) error {
		content, err := os.ReadFile(path)
		offset := bytes.Index(content, value)
		if offset < 0 {
			return err
		}
		info, err := os.Stat(path)
		requireNoError(t, err)
		return errors.Join(overwriteBytes(path, offset, []byte{value[0] ^ mask}), os.Chtimes(path, time.Time{}, info.ModTime()))
	})
}

func overwriteBytes(path string, offset int, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Close())
}

func watchDamage(store *Store) <-chan keyBounds {
	reports := make(chan keyBounds, 16)
	store.SetDamageHandler(func(firstKey, lastKey []byte) { reports <- keyBounds{string(firstKey), string(lastKey)} })
	return reports
}

func reopenStore(t *testing.T, store *Store) *Store {
	requireNoError(t, store.Close())
	store, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	return store
}

// waitForStartupReads waits until the store has verified its tables, and Pebble has loaded their statistics.
func waitForStartupReads(t *testing.T, store *Store) {
	for deadline := time.Now().Add(testTimeout); store.IsVerifying() || !store.database.Metrics().Table.InitialStatsCollectionComplete; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the store still reads its tables after %v; its failure is %v", testTimeout, store.GetFailure())
		}
	}
}

// compactTables writes keys on both sides of every copy, so that the compaction cannot just move the tables.
func compactTables(t *testing.T, store *Store) error {
	mustWrite(t, store, newSet("a", nil), newSet("z", nil))
	return store.database.Compact(t.Context(), []byte("a"), []byte("zz"), false)
}

func TestDamagedBlockLosesOnlyItsOwnCopies(t *testing.T) {
	for _, detector := range []string{"read", "compaction", "start", "restart after the repair"} {
		for _, valueSize := range []int{200, 8000, 65_500, 300_000} {
			t.Run(fmt.Sprint(detector, " ", valueSize), func(t *testing.T) {
				store, mutations := createStoreWithCopies(t, 3_000_000/max(valueSize, 2000), valueSize)
				damaged := mutations[len(mutations)/2]
				damageValue(t, store.directory, damaged.Value, 0xff)
				switch detector {
				case "read":
					if _, err := readValue(t, store, string(damaged.Key)); !errors.Is(err, env.ErrDamaged) {
						t.Fatalf("the read returned %v", err)
					}
				case "compaction":
					// Its result depends on whether an automatic compaction finds the damage first.
					_ = compactTables(t, store)
				case "start":
					store = reopenStore(t, store)
				default:
					store = reopenStore(t, store)
					for deadline := time.Now().Add(testTimeout); compactTables(t, store) != nil && time.Now().Before(deadline); {
					}
					store = reopenStore(t, store)
				}
				lost := receiveValue(t, watchDamage(store))
				requireNoError(t, compactTables(t, store))
				store = reopenStore(t, store)
				lostCount := 0
				for _, mutation := range mutations {
					if value, err := readValue(t, store, string(mutation.Key)); !bytes.Equal(value, mutation.Value) {
						if lostCount++; string(mutation.Key) < lost.first || string(mutation.Key) > lost.last || errors.Is(err, env.ErrDamaged) {
							t.Errorf("%s is lost with error %v, and the reported keys are %q", mutation.Key, err, lost)
						}
					}
				}
				if lostCount == 0 || lostCount > 1+4096/valueSize {
					t.Errorf("%d copies are lost, expected those of one block", lostCount)
				}
				requireNoError(t, store.Close())
			})
		}
	}
}

func TestDamageThatNoReadFindsIsCounted(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 100, 8000)
	requireNoError(t, store.Close())
	damageValue(t, store.directory, mutations[50].Value, 0xff)
	store, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	receiveValue(t, watchDamage(store))
	if count := store.GetStatistics().RepairedBlockCount; count != 1 {
		t.Errorf("RepairedBlockCount = %d, expected 1", count)
	}
	requireNoError(t, store.Close())
}

// Damage of several bits can have the checksum of one flipped bit, so a correction could invent a record.
func TestOneFlippedBitInARecordIsNotCorrected(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 10, 1000)
	requireNoError(t, store.Close())
	damageValue(t, store.directory, mutations[0].Value, 0x10)
	_, err := openAt(nil, store.directory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
}

func TestDamagedFilterLosesNoKey(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 500, 1000)
	damageFiles(t, store.directory, "pebble/*.sst", func(path string) error {
		file, err := vfs.Default.Open(path)
		requireNoError(t, err)
		reader, err := store.openTableReader(file)
		requireNoError(t, err)
		layout, err := reader.Layout()
		requireNoError(t, errors.Join(err, reader.Close()))
		return overwriteBytes(path, int(layout.Filter[0].Offset), make([]byte, layout.Filter[0].Length))
	})
	store = reopenStore(t, store)
	waitForStartupReads(t, store)
	for _, mutation := range mutations {
		if value, err := readValue(t, store, string(mutation.Key)); !bytes.Equal(value, mutation.Value) {
			t.Fatalf("the read of %s returned %v", mutation.Key, err)
		}
	}
	requireNoError(t, store.Close())
}

// badSectorFileSystem fails the reads and the partial writes of one sector of each table, until a write covers it.
type badSectorFileSystem struct {
	vfs.FS
	isBad *atomic.Bool
}

type badSectorFile struct {
	vfs.File
	path  string
	isBad *atomic.Bool
}

const badSectorStart, badSectorEnd = 9 * 4096, 10 * 4096

func (b badSectorFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(path, options...)
	return badSectorFile{file, path, b.isBad}, err
}

func (b badSectorFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path, category, options...)
	return badSectorFile{file, path, b.isBad}, err
}

func (b badSectorFile) overlapsBadSector(content []byte, offset int64) bool {
	return isTableName(b.path) && b.isBad.Load() && offset < badSectorEnd && offset+int64(len(content)) > badSectorStart
}

func (b badSectorFile) ReadAt(content []byte, offset int64) (int, error) {
	if b.overlapsBadSector(content, offset) {
		return 0, &fs.PathError{Op: "read", Path: b.path, Err: syscall.EIO}
	}
	return b.File.ReadAt(content, offset)
}

func (b badSectorFile) WriteAt(content []byte, offset int64) (int, error) {
	if b.overlapsBadSector(content, offset) {
		if offset > badSectorStart || offset+int64(len(content)) < badSectorEnd {
			return 0, syscall.EIO
		}
		b.isBad.Store(false)
	}
	return b.File.WriteAt(content, offset)
}

func TestUnreadableSectorLosesOnlyItsOwnCopies(t *testing.T) {
	for _, detector := range []string{"read", "compaction", "start"} {
		t.Run(detector, func(t *testing.T) {
			original, mutations := createStoreWithCopies(t, 50, 8000)
			requireNoError(t, original.Close())
			var isBad atomic.Bool
			isBad.Store(detector == "start")
			store, err := openAt(badSectorFileSystem{vfs.Default, &isBad}, original.directory, testOwner)
			requireNoError(t, err)
			countLostValues := func() (count int) {
				for _, mutation := range mutations {
					if value, _ := readValue(t, store, string(mutation.Key)); !bytes.Equal(value, mutation.Value) {
						count++
					}
				}
				return count
			}
			if detector != "start" {
				waitForStartupReads(t, store)
				isBad.Store(true)
			}
			if detector == "read" {
				countLostValues()
			} else {
				_ = compactTables(t, store) // It fails if it finds the sector.
			}
			receiveValue(t, watchDamage(store))
			requireNoError(t, compactTables(t, store))
			if count := countLostValues(); count != 2 {
				t.Errorf("%d values are lost, expected the 2 that share the sector", count)
			}
			requireNoError(t, store.Close())
		})
	}
}

func TestRunningStoreNoticesModifiedFiles(t *testing.T) {
	// The explicit time makes the test independent of the resolution of the file system's clock.
	touchFile := func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)) }
	zeroFile := func(path string) error {
		content, err := os.ReadFile(path)
		return errors.Join(err, overwriteBytes(path, 0, make([]byte, len(content))), touchFile(path))
	}
	replaceFile := func(path string) error { return errors.Join(moveAside(path), os.WriteFile(path, nil, 0o600)) }
	for _, pattern := range []string{"pebble/*.sst", "pebble/*.log", "pebble/MANIFEST-*"} {
		for name, damage := range map[string]func(string) error{"zeroed": zeroFile, "replaced": replaceFile} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				store, probes := createPopulatedStore(t), make(chan struct{}, 2)
				startProbe := func() { store.Probe(func() { probes <- struct{}{} }) }
				damageFiles(t, store.directory, pattern, touchFile)
				store.loop.Run(startProbe)
				receiveValue(t, probes)
				// Pebble writes its log in the background, and a probe skips a file that is being written.
				requireNoError(t, store.database.LogData(nil, pebble.Sync))
				damageFiles(t, store.directory, pattern, damage)
				store.loop.Run(startProbe)
				receiveValue(t, store.Failed())
			})
		}
	}
}

// The sizes surround the one at which a block's offsets widen, and the index shortens the keys.
func TestEveryCopyOfATableCanBeReplaced(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 0, 10)
	generator := newWorkload(2)
	for size := 65_520; size < 65_540; size++ {
		mutations = append(mutations, newSet(env.CopyKeyPrefix+string(generator.newValue(26)), generator.newValue(size)))
	}
	mustWrite(t, store, mutations...)
	requireNoError(t, store.database.Flush())
	for _, mutation := range mutations[2:] {
		damageValue(t, store.directory, mutation.Value, 0xff)
	}
	store = reopenStore(t, store)
	select {
	case <-watchDamage(store):
	case <-store.Failed():
		t.Fatal(store.GetFailure())
	}
	requireNoError(t, errors.Join(compactTables(t, store), store.Close()))
}

func TestSlowReadOfOneKeyOccupiesOneReader(t *testing.T) {
	original, mutations := createStoreWithCopies(t, 50, 8000)
	requireNoError(t, original.Close())
	var isArmed atomic.Bool
	blocked, released := make(chan struct{}), make(chan struct{})
	store, err := openAt(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 && isArmed.CompareAndSwap(true, false) {
			close(blocked)
			<-released
		}
		return nil
	})), original.directory, testOwner)
	requireNoError(t, err)
	waitForStartupReads(t, store)
	isArmed.Store(true)
	results := make(chan error, readerCount*readBatchSize)
	for range cap(results) {
		store.loop.Run(func() { store.Read(mutations[1].Key, func(_ []byte, err error) { results <- err }) })
		receiveValue(t, blocked)
	}
	_, err = readValue(t, store, string(mutations[30].Key))
	requireNoError(t, err)
	close(released)
	for range cap(results) {
		requireNoError(t, receiveValue(t, results))
	}
	requireNoError(t, store.Close())
}
