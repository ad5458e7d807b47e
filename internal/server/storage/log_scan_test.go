package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDamagedLogOfAnEarlierFormatIsRefused(t *testing.T) {
	for name, damage := range map[string]func(path string, offset int) error{
		"intact":          func(string, int) error { return nil },
		"flipped":         flipBit,
		"flipped earlier": func(path string, offset int) error { return flipBit(path, offset-2000) },
		"truncated":       func(path string, offset int) error { return os.Truncate(path, int64(offset)) },
		"deleted":         func(path string, _ int) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			store, killedDirectory := createPopulatedStore(t), t.TempDir()
			// The newest log is then a reused file, and older ones remain.
			requireNoError(t, errors.Join(store.database.Flush(), store.database.Flush()))
			mustWriteToLog(t, store, newSet("earlier", make([]byte, 4000)))
			mustWriteToLog(t, store, newSet("last", []byte(lastValueMarker)))
			requireNoError(t, os.CopyFS(killedDirectory, os.DirFS(store.directory)))
			requireNoError(t, store.Close())
			older := identity{FormatVersion: firstPositionFormat - 1, DiskID: store.GetID()}
			older.setOwner(testOwner)
			for _, directory := range []string{killedDirectory, store.directory} {
				requireNoError(t, errors.Join(writeIdentity(vfs.Default, directory, older), os.Remove(filepath.Join(directory, positionFileName))))
				damageFiles(t, directory, "pebble/*.log", func(path string) error {
					content, err := os.ReadFile(path)
					if offset := bytes.Index(content, []byte(lastValueMarker)); offset >= 0 {
						return damage(path, offset)
					}
					return err
				})
				if reopened, err := openAt(nil, directory, testOwner); name == "intact" {
					requireNoError(t, err)
					requireNoError(t, reopened.Close())
				} else {
					requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
				}
			}
		})
	}
}

func TestLogScanFindsAFlippedBitInEveryByte(t *testing.T) {
	t.Run("first log", func(t *testing.T) { checkFlippedBitsAreFound(t, shortChunkHeaderSize) })
	t.Run("later log", func(t *testing.T) { checkFlippedBitsAreFound(t, chunkHeaderSize) })
}

func checkFlippedBitsAreFound(t *testing.T, headerSize int) {
	t.Helper()
	const logNumber = 7
	var closedLog bytes.Buffer
	writer := record.NewLogWriter(&closedLog, logNumber, record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return headerSize == chunkHeaderSize }})
	for _, size := range []int{logBlockSize - headerSize - 5, 100, 50} {
		_, err := writer.WriteRecord(make([]byte, size))
		requireNoError(t, err)
	}
	requireNoError(t, writer.Close())
	chunks := closedLog.Bytes()[:closedLog.Len()-len(logTrailerPrefix)-4]
	for name, content := range map[string][]byte{"closed": closedLog.Bytes(), "killed": chunks, "reused": slices.Concat(chunks, newWorkload(1).newValue(1000))} {
		if isLogDamaged(content, logNumber) {
			t.Fatalf("the intact %s log counts as damaged", name)
		}
		for offset := logBlockSize; offset < len(chunks); offset++ {
			damaged := slices.Clone(content)
			if damaged[offset] ^= 0x10; !isLogDamaged(damaged, logNumber) {
				t.Errorf("damage at offset %d of the %s log was not found", offset, name)
			}
		}
	}
}
