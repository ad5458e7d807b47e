package data

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// maxReportedLines limits the rejected lines whose reason is printed.
const maxReportedLines = 20

// rejectedLines collects malformed lines unchanged, so that they can be corrected and imported.
type rejectedLines struct {
	path string
	// file is nil without --rejected.
	file    *renameio.PendingFile
	count   int64
	reasons []error
	// isInputRefused is set by a malformed line without --rejected, unless the input may only be truncated.
	isInputRefused bool
}

func newRejectedLines(path, inputPath string) (*rejectedLines, error) {
	if path == "" {
		return &rejectedLines{}, nil
	}
	if existing, err := os.Lstat(path); err == nil {
		input, err := os.Stat(inputPath)
		if inputPath == "-" {
			input, err = os.Stdin.Stat()
		}
		if !existing.Mode().IsRegular() || err == nil && os.SameFile(input, existing) {
			return nil, fmt.Errorf("--rejected is %q, and must be a regular file other than the input", path)
		}
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	return &rejectedLines{path: path, file: file}, err
}

// addLine takes the reader's current line. Without a file, or for a truncated input, it returns the reason.
func (rejected *rejectedLines) addLine(reader *jsonlines.Reader, reason error) error {
	reason = fmt.Errorf("line %d: %w", reader.GetLineNumber(), reason)
	if reader.IsLineUnterminated() {
		return fmt.Errorf("%w; the input ends inside that line, so it may be truncated, like the output of a killed export", reason)
	}
	if rejected.file == nil {
		rejected.isInputRefused = true
		return reason
	}
	if rejected.count++; rejected.count <= maxReportedLines {
		rejected.reasons = append(rejected.reasons, reason)
	}
	return reader.CopyLine(rejected.file)
}

func (rejected *rejectedLines) saveFile() error {
	if rejected.file == nil {
		return nil
	}
	if err := rejected.file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return config.SyncParentDirectory(rejected.path)
}

// discardFile has no effect after saveFile.
func (rejected *rejectedLines) discardFile() {
	if rejected.file != nil {
		_ = rejected.file.Cleanup() // The command has already failed.
	}
}

func (rejected *rejectedLines) getError() error {
	if rejected.count == 0 {
		return nil
	}
	return fmt.Errorf("%d rejected lines are in %q, starting with:\n%w", rejected.count, rejected.path, errors.Join(rejected.reasons...))
}
