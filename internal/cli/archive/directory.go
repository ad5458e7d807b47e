package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// The follower locks followerLockName. Readers share a lock of the directory itself, which defers pruning.
	followerLockName = "follower.lock"
	// The file reserveName is deleted to let a full disk take the manifest that allows pruning.
	reserveName = "reserve"
	reserveSize = 256 << 10
)

// dataFilePattern matches the files that only the manifest keeps.
var dataFilePattern = regexp.MustCompile(`^(changes-\d{10}|base-\d{10}\.backup)(\.index(\.partial)?)?$`)

// lockFile returns a file whose Close releases the lock.
func lockFile(path string, openFlags, lockFlags int) (*os.File, error) {
	file, err := os.OpenFile(path, openFlags, 0o600)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), lockFlags)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %q: %w", path, err), file.Close())
	}
	return file, nil
}

// claimDirectory locks the archive of a cluster for its follower. It creates one in an absent or empty directory.
func claimDirectory(directory string, sharding client.Sharding) (lock *os.File, err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// The first check leaves a refused directory unchanged.
	if _, err := checkDirectory(directory, sharding); err != nil {
		return nil, err
	}
	lock, err = lockFile(filepath.Join(directory, followerLockName), os.O_RDWR|os.O_CREATE, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf(`another "backup follow" is writing to %q`, directory)
	} else if err != nil {
		return nil, err
	}
	isEmpty, err := checkDirectory(directory, sharding)
	if isEmpty {
		created := manifest{ID: rand.Text(), ClusterID: sharding.ClusterID, ShardCount: sharding.ShardCount}
		err = errors.Join(config.SyncParentDirectory(filepath.Clean(directory)), saveDocument(filepath.Join(directory, manifestName), created))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkLockFile returns an error unless the lock file of directory is still the one of lockInfo.
func checkLockFile(directory string, lockInfo fs.FileInfo) error {
	info, err := os.Stat(filepath.Join(directory, followerLockName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, lockInfo) {
		return fmt.Errorf("the directory %q or its %s was moved, deleted or replaced", directory, followerLockName)
	}
	return err
}

func checkDirectory(directory string, sharding client.Sharding) (isEmpty bool, _ error) {
	loaded, err := loadManifest(directory)
	if err == nil {
		return false, loaded.checkCluster(sharding.ClusterID)
	}
	if !errors.Is(err, errNotArchive) {
		return false, err
	}
	entries, readError := os.ReadDir(directory)
	for _, entry := range entries {
		if !slices.Contains([]string{"lost+found", followerLockName, manifestName, manifestName + partialSuffix}, entry.Name()) {
			return false, fmt.Errorf("%w, and contains %q. A new archive needs an empty directory", err, entry.Name())
		}
	}
	return readError == nil, readError
}

// collectNames returns the names of the bases and segments.
func (m *manifest) collectNames() map[string]bool {
	isListed := map[string]bool{}
	for _, file := range m.listFiles("") {
		isListed[file.path] = true
	}
	return isListed
}

// removeDataFiles deletes the bases and segments that isSelected accepts, with their indexes.
func removeDataFiles(directory string, isSelected func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		dataName, _, _ := strings.Cut(entry.Name(), indexSuffix)
		if dataFilePattern.MatchString(entry.Name()) && isSelected(dataName) {
			err = errors.Join(err, removeFile(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// listFiles returns every base and segment. Their indexes are sorted within directory.
func (m *manifest) listFiles(directory string) (files []*dataFile) {
	for periodIndex, p := range m.Periods {
		for _, segment := range m.listSegments(directory, periodIndex) {
			files = append(files, segment.dataFile)
		}
		for _, listed := range p.Bases {
			files = append(files, m.newBaseFile(directory, directory, listed).dataFile)
		}
	}
	return files
}

// createReserve ignores errors, because the reserve is optional. Its bytes are random, so that no file system compresses them.
func createReserve(directory string) {
	path := filepath.Join(directory, reserveName)
	if info, err := os.Stat(path); err != nil || info.Size() < reserveSize {
		content := make([]byte, reserveSize)
		_, _ = rand.Read(content) // It never fails.
		_ = os.WriteFile(path, content, 0o600)
	}
}
