package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// undoRecordPrefix starts the name of an empty file, which continues with a token ID and the start of its undone changes in
// Unix microseconds. The files need no lock and no signature, because they only add keys to those that the operator must check.
const undoRecordPrefix = "undone-"

// undoRecords has the earliest time from which an undo has selected each token's changes.
type undoRecords map[string]time.Time

func loadUndoRecords(directory string) (undoRecords, error) {
	entries, err := os.ReadDir(directory)
	records := undoRecords{}
	for _, entry := range entries {
		name, isRecord := strings.CutPrefix(entry.Name(), undoRecordPrefix)
		tokenID, timeText, _ := strings.Cut(name, "-")
		if microseconds, err := strconv.ParseInt(timeText, 10, 64); isRecord && err == nil && !records.coversChange(tokenID, time.UnixMicro(microseconds)) {
			records[tokenID] = time.UnixMicro(microseconds)
		}
	}
	return records, err
}

func (records undoRecords) coversChange(tokenID string, instant time.Time) bool {
	since, exists := records[tokenID]
	return exists && !instant.Before(since)
}

// saveRecords adds the tokens in changeCounts to directory, unless records, which were loaded from it, has them.
func (records undoRecords) saveRecords(directory string, changeCounts map[string]int64, since time.Time) error {
	for tokenID := range changeCounts {
		if records.coversChange(tokenID, since) {
			continue
		}
		path := filepath.Join(directory, fmt.Sprintf("%s%s-%d", undoRecordPrefix, tokenID, since.UnixMicro()))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			err = errors.Join(file.Close(), config.SyncParentDirectory(path))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}
