package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const checkpointInterval = time.Second

// ImportAction starts the job of each checkpoint that needs a run.
const ImportAction = "import"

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
	// ImportID is empty in a restore. StartVersions shows an operator each shard's version above which a write wins.
	ImportID      string `json:"import_id,omitempty"`
	StartVersions any    `json:"start_versions,omitempty"`
	// Fence is that of the last process that may have sent keys. The parts of a named import all have zero.
	Fence uint32 `json:"fence,omitempty"`
	// InputPath, InputSource and HeadDigest identify the input until it has an InputDigest. The path is quoted, because it may not be UTF-8.
	InputPath   string `json:"input_path,omitempty"`
	InputSource uint64 `json:"input_source,omitempty,string"`
	HeadDigest  uint64 `json:"head_digest,omitempty,string"`
	InputDigest uint64 `json:"input_digest,omitempty,string"`
	// IsComplete means that every key is processed, so the import may have been finished.
	IsComplete bool `json:"is_complete,omitempty"`
}

func (state checkpointState) isImportWithoutRun() bool {
	return strings.HasPrefix(state.Job, ImportAction) && state.ImportID == ""
}

// OpenCheckpoint resumes the file at path, or creates it. With an empty path, nothing is saved.
func OpenCheckpoint(path, job string) (*Checkpoint, error) {
	checkpoint, exists, err := loadCheckpoint(path, job)
	if err == nil && !exists {
		err = checkpoint.saveState()
	}
	return checkpoint, err
}

func loadCheckpoint(path, job string) (checkpoint *Checkpoint, exists bool, err error) {
	checkpoint = &Checkpoint{path: path, state: checkpointState{Job: job, KeyCounts: map[int]int64{}}}
	if path == "" {
		return checkpoint, false, nil
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint, false, nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("read the checkpoint: %w", err)
	}
	var saved checkpointState
	switch {
	case json.Unmarshal(content, &saved) != nil || saved.Job == "" || saved.KeyCounts == nil:
		return nil, true, fmt.Errorf("%q exists, and is not a checkpoint file", path)
	case saved.isImportWithoutRun():
		return nil, true, checkpoint.newRefusal(errors.New("it is from an earlier release, and the upgrade has ended its import"))
	case saved.Job != job:
		return nil, true, fmt.Errorf("the checkpoint %q is for %q, and this is %q; remove it to start again", path, saved.Job, job)
	}
	checkpoint.state = saved
	return checkpoint, true, nil
}

func (checkpoint *Checkpoint) newRefusal(reason error) error {
	return fmt.Errorf("the checkpoint %q cannot be resumed safely: %w. Remove it to start a new import, which recreates the keys that were deleted "+
		"before it and, without --if-absent, overwrites those that were written", checkpoint.path, reason)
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
	if checkpoint.path == "" || checkpoint.state.isImportWithoutRun() {
		return nil
	}
	content, err := json.Marshal(checkpoint.state)
	if err == nil {
		err = renameio.WriteFile(checkpoint.path, append(content, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(checkpoint.path)))
	}
	if err == nil {
		err = config.SyncParentDirectory(checkpoint.path)
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	checkpoint.savedAt = time.Now()
	return nil
}

// finish removes the file after a success.
func (checkpoint *Checkpoint) finish(importError error) error {
	if importError != nil || checkpoint.path == "" {
		return errors.Join(importError, checkpoint.saveState())
	}
	return config.RemoveFile(checkpoint.path)
}
