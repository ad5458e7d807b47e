package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// maxSummarySize covers the last frame and its checksum.
const maxSummarySize = 1024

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

// countPreviousKeys returns the key count of the backup of clusterID at path, or zero if there is no file. It
// reads only the summary, because a backup may have hundreds of gigabytes.
func countPreviousKeys(path, clusterID string) (int64, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size == 0 {
		return 0, err
	}
	tail := make([]byte, min(size, maxSummarySize))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return 0, err
	}
	var summary Summary
	start := bytes.LastIndex(tail, []byte(`{"cluster_id":`))
	if start < 0 || json.NewDecoder(bytes.NewReader(tail[start:])).Decode(&summary) != nil {
		return 0, errors.New("it has no readable summary")
	}
	return summary.KeyCount, summary.CheckCluster(clusterID)
}

// CheckCluster returns an error for the backup of another cluster.
func (summary *Summary) CheckCluster(clusterID string) error {
	if summary.ClusterID != clusterID {
		return fmt.Errorf("the backup is of cluster %q, and this is cluster %q", summary.ClusterID, clusterID)
	}
	return nil
}
