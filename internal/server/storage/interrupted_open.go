package storage

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const optionsPrefix = "OPTIONS-"

// emptyOptionsFileSystem shows Pebble an empty OPTIONS file. That file has no checksum, and its damage would fail the start.
// Pebble reads it only to compare options that never change here.
type emptyOptionsFileSystem struct{ vfs.FS }

func (f emptyOptionsFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), optionsPrefix) {
		return vfs.NewMemFile(nil), nil
	}
	return f.FS.Open(path, options...)
}

func (f emptyOptionsFileSystem) Unwrap() vfs.FS { return f.FS }

// listFileNumbers returns the ascending numbers of the database's files that start with prefix. pebble.Open reports any error.
func (s *Store) listFileNumbers(prefix string) (numbers []uint64) {
	names, _ := s.fileSystem.List(s.getDatabasePath())
	for _, name := range names {
		if number := parseFileNumber(name, prefix); number > 0 {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// parseFileNumber returns zero unless name consists of prefix and a number.
func parseFileNumber(name, prefix string) (number uint64) {
	if digits, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
		number, _ = strconv.ParseUint(digits, 10, 64)
	}
	return number
}

// isOpenInterrupted reports that pebble.Open has flushed the logs and has not returned, so the database needs no log.
//
// Open takes ascending file numbers for the unflushed log, which it never creates, a new manifest, the actual log and
// an OPTIONS file. It deletes the replayed logs as soon as the manifest is synced.
//
// The rotation of a full manifest leaves the same order until the next flush. checkSyncedPosition or hasFullManifest
// must exclude a log that was lost then.
func (s *Store) isOpenInterrupted() bool {
	logNumber, manifestNumber := s.readUnflushedLogNumber()
	optionsNumbers := s.listFileNumbers(optionsPrefix)
	return len(optionsNumbers) > 0 && slices.Max(optionsNumbers) < logNumber && logNumber < manifestNumber
}

// hasFullManifest reports that the predecessor of manifest currentNumber, which Pebble keeps, is missing or has reached maxManifestSize.
func (s *Store) hasFullManifest(currentNumber uint64) bool {
	numbers := s.listFileNumbers(manifestPrefix)
	index := slices.Index(numbers, currentNumber)
	if index < 1 {
		return true
	}
	info, err := s.fileSystem.Stat(s.fileSystem.PathJoin(s.getDatabasePath(), fmt.Sprintf("%s%06d", manifestPrefix, numbers[index-1])))
	return err != nil || info.Size() >= maxManifestSize
}
