package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// A backup is written in a directory of its own, beside its path. The process holds a lock on a file in it.
const (
	pendingDirectoryPrefix = ".shiftkv-partial-backup-"
	pendingLockName        = "lock"
)

// newPendingFile first deletes the temporary files of killed backups in the directory of path. The caller must call
// cleanUp, also after a success.
func newPendingFile(path string) (_ *renameio.PendingFile, cleanUp func(), _ error) {
	RemoveAbandonedDirectories(filepath.Dir(path))
	directory, err := os.MkdirTemp(filepath.Dir(path), pendingDirectoryPrefix)
	if err != nil {
		return nil, nil, err
	}
	// A umask such as 177 removes the owner's search permission. An inherited setgid bit stays.
	if info, err := os.Stat(directory); err == nil && info.Mode().Perm() != 0o700 {
		_ = os.Chmod(directory, info.Mode()|0o700) // CreateTemp reports a permission that is still missing.
	}
	lock, err := os.CreateTemp(directory, pendingLockName)
	if err != nil {
		return nil, nil, errors.Join(err, os.Remove(directory))
	}
	removeDirectory := func() { _, _ = lock.Close(), os.RemoveAll(directory) } // The next backup repeats it.
	// The file gets its name only once it is locked, so no other process finds it unlocked.
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX); err == nil {
		err = os.Rename(lock.Name(), filepath.Join(directory, pendingLockName))
	}
	var file *renameio.PendingFile
	if err == nil {
		file, err = renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	}
	if err != nil {
		removeDirectory()
		return nil, nil, err
	}
	return file, func() {
		_ = file.Cleanup() // It has no effect after a success.
		removeDirectory()
	}, nil
}

// RemoveAbandonedDirectories deletes the temporary files of killed backups. It ignores errors, because another user's directory must not prevent a backup.
func RemoveAbandonedDirectories(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), pendingDirectoryPrefix) {
			continue
		}
		directory := filepath.Join(parent, entry.Name())
		if lock, err := os.OpenFile(filepath.Join(directory, pendingLockName), os.O_RDWR|unix.O_NOFOLLOW, 0); err == nil {
			if errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), lock.Close()) == nil {
				_ = os.RemoveAll(directory)
			}
		}
	}
}
