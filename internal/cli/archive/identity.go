package archive

import (
	"cmp"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReadID returns the random ID of the archive in directory, which its copies share, and a text that they do not share.
func ReadID(directory string) (id, instance string, _ error) {
	loaded, err := loadManifest(directory)
	if err != nil {
		return "", "", err
	}
	// A snapshot of a file system has the same inodes, and so differs only in its device or its path.
	path, err := filepath.EvalSymlinks(directory)
	if err == nil && !filepath.IsAbs(path) {
		var workingDirectory string
		workingDirectory, err = unix.Getwd() // Unlike os.Getwd, it returns no symbolic link from PWD.
		path = filepath.Join(workingDirectory, path)
	}
	var status, lockStatus unix.Stat_t
	err = cmp.Or(err, unix.Stat(directory, &status))
	// The follower never writes to its lock, and no program can set a ctime. A copy may lack that file, or share it by a hard link.
	if unix.Stat(filepath.Join(directory, followerLockName), &lockStatus) != nil {
		lockStatus = status
	}
	return loaded.ID, fmt.Sprint(path, status.Dev, status.Ino, lockStatus.Ino, lockStatus.Ctim), err
}
