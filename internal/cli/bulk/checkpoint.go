package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const checkpointInterval = time.Second

// Checkpoint records how many of each shard's sorted keys are saved. It may lag, which only repeats work.
type Checkpoint struct {
	path string

	mutex   sync.Mutex
	state   checkpointState
	savedAt time.Time
}

type checkpointState struct {
	// Job identifies the input, the cluster and the options.
	Job string `json:"shiftkv_job"`
	// KeyCounts is indexed by shard.
	KeyCounts map[int]int64 `json:"key_counts"`
	// StartVersions holds each shard's version counter from the start of the first run.
	StartVersions map[int]uint64 `json:"start_versions,omitempty"`
}

// OpenCheckpoint resumes the file at path, or creates it. With an empty path, nothing is saved.
func OpenCheckpoint(path, job string) (*Checkpoint, error) {
	checkpoint := &Checkpoint{path: path, state: checkpointState{Job: job, KeyCounts: map[int]int64{}}}
	if path == "" {
		return checkpoint, nil
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint, checkpoint.saveState()
	}
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint: %w", err)
	}
	var saved checkpointState
	if json.Unmarshal(content, &saved) != nil || saved.Job == "" || saved.KeyCounts == nil {
		return nil, fmt.Errorf("%q exists, and is not a checkpoint file", path)
	}
	if saved.Job != job {
		return nil, fmt.Errorf("the checkpoint %q is for %q, and this is %q; remove it to start again", path, saved.Job, job)
	}
	checkpoint.state = saved
	return checkpoint, nil
}

// LimitKeyCount makes an import repeat all but the first maxCount keys of shard.
func (checkpoint *Checkpoint) LimitKeyCount(shard int, maxCount int64) {
	checkpoint.mutex.Lock()
	defer checkpoint.mutex.Unlock()
	if checkpoint.state.KeyCounts[shard] > maxCount {
		checkpoint.state.KeyCounts[shard] = maxCount
	}
}

// GetKeyCount returns the number of leading keys of shard that an import skips.
func (checkpoint *Checkpoint) GetKeyCount(shard int) int64 {
	checkpoint.mutex.Lock()
	defer checkpoint.mutex.Unlock()
	return checkpoint.state.KeyCounts[shard]
}

// recordStartVersion returns the version counter of shard from the first run. If the shard has been restored
// since then, it may have lost the imported keys, so it starts again from currentVersion.
func (checkpoint *Checkpoint) recordStartVersion(shard int, currentVersion uint64) uint64 {
	checkpoint.mutex.Lock()
	defer checkpoint.mutex.Unlock()
	state := &checkpoint.state
	if state.StartVersions == nil {
		state.StartVersions = map[int]uint64{}
	}
	if saved, exists := state.StartVersions[shard]; !exists || saved>>publicapi.GenerationShift != currentVersion>>publicapi.GenerationShift {
		state.StartVersions[shard] = currentVersion
		delete(state.KeyCounts, shard)
	}
	return state.StartVersions[shard]
}

func (checkpoint *Checkpoint) addKeyCount(shard, count int) error {
	checkpoint.mutex.Lock()
	defer checkpoint.mutex.Unlock()
	checkpoint.state.KeyCounts[shard] += int64(count)
	if time.Since(checkpoint.savedAt) < checkpointInterval {
		return nil
	}
	return checkpoint.saveState()
}

func (checkpoint *Checkpoint) saveState() error {
	if checkpoint.path == "" {
		return nil
	}
	content, err := json.Marshal(checkpoint.state)
	if err == nil {
		err = renameio.WriteFile(checkpoint.path, append(content, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(checkpoint.path)))
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	checkpoint.savedAt = time.Now()
	return nil
}

// finish removes the file after a success, so that the same command imports everything again.
func (checkpoint *Checkpoint) finish(importError error) error {
	if importError != nil || checkpoint.path == "" {
		return errors.Join(importError, checkpoint.saveState())
	}
	return os.Remove(checkpoint.path)
}
