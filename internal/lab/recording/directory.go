// Package recording defines the output directory of one machine, and merges such directories into the
// input of a report.
package recording

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Directory is the path of one machine's output directory.
type Directory string

func (d Directory) join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

const recordName, packedSampleName, logExcerptName = "run.json", "samples.bin.gz", "log-excerpt.txt"

const seriesName = "series.jsonl"

// These list the files of a directory from Split, and of one from Summarize.
var (
	PartitionFileNames = []string{recordName, Directory("").GetHistoryPath(0)}
	SummaryFileNames   = []string{recordName, packedSampleName, logExcerptName}
)

func (d Directory) getRecordPath() string { return d.join(recordName) }

func (d Directory) getPackedSamplePath() string { return d.join(packedSampleName) }

// GetCheckPath returns the path of the directory for the files that a check on several machines exchanges.
func (d Directory) GetCheckPath() string { return d.join("check") }

// GetSnapshotPath returns the path of the attacker's snapshot.
func (d Directory) GetSnapshotPath() string { return d.join("snapshot.json.gz") }

// GetHistoryPath returns the path of the history of the harness process that follows restartCount others.
func (d Directory) GetHistoryPath(restartCount int) string {
	return d.join(fmt.Sprintf("history-%d.bin", restartCount))
}

// GetLogPath returns the path of a node's standard output and standard error.
func (d Directory) GetLogPath(id wire.NodeID) string { return d.getNodePath(id, "log") }

// GetSamplePath returns the path of a node's counter samples.
func (d Directory) GetSamplePath(id wire.NodeID) string { return d.getNodePath(id, "jsonl") }

// GetProfilePath returns the path of a node's CPU profile.
func (d Directory) GetProfilePath(id wire.NodeID) string { return d.getNodePath(id, "pprof") }

func (d Directory) getNodePath(id wire.NodeID, extension string) string {
	return d.join("nodes", fmt.Sprintf("node-%d.%s", id, extension))
}

// ListHistoryPaths returns the history files that exist.
func (d Directory) ListHistoryPaths() []string { return listFiles(string(d), "history-*.bin") }

func (d Directory) listNodeFiles(extension string) []string {
	return listFiles(d.join("nodes"), "node-*."+extension)
}

// Reset removes the files of an earlier run, and no others, and creates the subdirectories.
func (d Directory) Reset() error {
	paths := append(d.ListHistoryPaths(), d.getRecordPath(), d.getPackedSamplePath(), d.GetSnapshotPath(), d.join(seriesName))
	for _, name := range report.FileNames {
		paths = append(paths, d.join(name))
	}
	paths = append(paths, d.listFollowerPaths()...)
	for _, extension := range []string{"log", "jsonl", "pprof"} {
		paths = append(paths, d.listNodeFiles(extension)...)
	}
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(d.join("nodes"), 0o750)
}

// listFiles differs from filepath.Glob in that the path of the directory is not a pattern.
func listFiles(directory, pattern string) (paths []string) {
	entries, _ := os.ReadDir(directory) // A missing directory has no files.
	for _, entry := range entries {
		if isMatch, _ := filepath.Match(pattern, entry.Name()); isMatch {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

// WriteFileAtomically replaces the file at path, which is never seen incomplete, even after a power loss.
func WriteFileAtomically(path string, content []byte) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
