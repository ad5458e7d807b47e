package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// maxSummarySize covers the last frame, which grows with the shard count, and its checksum.
const maxSummarySize = maxFrameSize + sha256.Size

// checkReplaceable accepts only a path that is free, an empty file or an earlier backup.
func checkReplaceable(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("refusing to replace %q: it is not a regular file", path)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if _, err = readHeader(file); err != nil {
		err = fmt.Errorf("refusing to replace %q: %w", path, err)
	}
	return errors.Join(err, file.Close())
}

func newReplaceError(path string, reason error) error {
	return fmt.Errorf("refusing to replace %q without --overwrite: %w", path, reason)
}

// readPreviousSummary returns the summary of the backup of clusterID at path, or zero if there is no file. It
// reads only the summary, because a backup may have hundreds of gigabytes.
func readPreviousSummary(path, clusterID string) (Summary, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Summary{}, nil
	} else if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size == 0 {
		return Summary{}, err
	}
	tail := make([]byte, min(size, maxSummarySize))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return Summary{}, err
	}
	var summary Summary
	start := bytes.LastIndex(tail, []byte(`{"cluster_id":`))
	if start < 0 || json.NewDecoder(bytes.NewReader(tail[start:])).Decode(&summary) != nil {
		return Summary{}, errors.New("it has no readable summary")
	}
	return summary, summary.CheckCluster(clusterID)
}

// CheckCluster returns an error for the backup of another cluster.
func (summary *Summary) CheckCluster(clusterID string) error {
	if summary.ClusterID != clusterID {
		return fmt.Errorf("the backup is of cluster %q, and this is cluster %q", summary.ClusterID, clusterID)
	}
	return nil
}

// isNewerThan compares the clocks of the two backups' machines only if the cluster's counters do not order them.
func (summary *Summary) isNewerThan(other Summary) bool {
	if summary.ClusterID != other.ClusterID || summary.StartVersions == nil || other.StartVersions == nil || summary.getChangeCount() == other.getChangeCount() {
		return summary.StartedAt.After(other.StartedAt)
	}
	// The counts are modulo 2^64.
	return int64(summary.getChangeCount()-other.getChangeCount()) > 0
}

// checkReplacement compares created with the file at path, which another run may have replaced since it had the summary initial.
func checkReplacement(path string, initial, created Summary, mayReplaceAny bool) error {
	if err := checkReplaceable(path); err != nil {
		return err
	}
	switch current, err := readPreviousSummary(path, created.ClusterID); {
	case !current.StartedAt.Equal(initial.StartedAt) && current.isNewerThan(created):
		return fmt.Errorf("refusing to replace %q: another run has saved a newer backup there, which started at %s", path, current.StartedAt.Format(time.RFC3339))
	case mayReplaceAny:
	case err != nil:
		return newReplaceError(path, err)
	case 2*created.KeyCount < current.KeyCount:
		return newReplaceError(path, fmt.Errorf("it has %d keys, and the cluster only %d", current.KeyCount, created.KeyCount))
	}
	return nil
}

// lockReplacement waits until no other run is replacing path. unlock deletes the lock file.
func lockReplacement(path string) (unlock func(), err error) {
	lockPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".replacing")
	for {
		file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
		if err != nil {
			return nil, err
		}
		locked, err := file.Stat()
		if err = errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_EX)); err != nil {
			return nil, errors.Join(fmt.Errorf("lock %q: %w", lockPath, err), file.Close())
		}
		if current, err := os.Stat(lockPath); err == nil && os.SameFile(locked, current) {
			return func() { _, _ = os.Remove(lockPath), file.Close() }, nil // The next run reuses a remaining file.
		}
		_ = file.Close() // The previous holder has deleted it.
	}
}
