package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// undoRecordPattern matches the name of an undo record, which ends with the checksum of its content. The files need no lock
// and no signature, because they only add keys to those that the operator must check.
var undoRecordPattern = regexp.MustCompile(`^undone-[0-9a-f]{16}$`)

const undoHashSize = 8

// undoRecords has the sorted hashes of the changes and states that earlier undos have found tainted. A later undo needs
// no file from before its own start to recognize them.
type undoRecords []uint64

func hashChange(change Change) uint64 {
	return xxhash.Sum64(append(binary.BigEndian.AppendUint64([]byte{'v'}, change.Version), change.Key...))
}

// hashState identifies a state in a base, which has neither versions nor writers.
func hashState(key string, state *keyState) uint64 {
	if state.isAbsent {
		return xxhash.Sum64String("a" + key)
	}
	return xxhash.Sum64String("s" + string(state.hash[:]) + key)
}

func formatUndoRecordName(content []byte) string {
	return fmt.Sprintf("undone-%016x", xxhash.Sum64(content))
}

func loadUndoRecords(directory string) (records undoRecords, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !undoRecordPattern.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the record of an earlier undo: %w", err)
		}
		if len(content)%undoHashSize != 0 || formatUndoRecordName(content) != entry.Name() {
			return nil, fmt.Errorf("the record %q of an earlier undo is damaged: delete it, and repeat that undo to write it again", path)
		}
		for hash := range slices.Chunk(content, undoHashSize) {
			records = append(records, binary.BigEndian.Uint64(hash))
		}
	}
	slices.Sort(records)
	return records, err
}

func (records undoRecords) containsHash(hash uint64) bool {
	_, exists := slices.BinarySearch(records, hash)
	return exists
}

// saveRecord sorts hashes, and adds those to directory that records, which were loaded from it, lacks.
func (records undoRecords) saveRecord(directory string, hashes []uint64) error {
	slices.Sort(hashes)
	var content []byte
	for _, hash := range slices.Compact(hashes) {
		if !records.containsHash(hash) {
			content = binary.BigEndian.AppendUint64(content, hash)
		}
	}
	if len(content) == 0 {
		return nil
	}
	path := filepath.Join(directory, formatUndoRecordName(content))
	if err := copyToFile(path, bytes.NewReader(content)); err != nil {
		return err
	}
	// The owner of directory must be able to read the record of an undo that root has run.
	_ = os.Chmod(path, 0o644) // Some file systems have no modes.
	return nil
}
