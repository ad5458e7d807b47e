package archive

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReadID returns the random ID of the archive in directory, which its copies share, and a text that they do not share.
func ReadID(directory string) (id, instance string, _ error) {
	loaded, err := loadManifest(directory)
	// The follower never writes to its lock, and no program can set a ctime. A copy may lack that file.
	var status unix.Stat_t
	if unix.Stat(filepath.Join(directory, followerLockName), &status) != nil {
		_ = unix.Stat(directory, &status) // loadManifest has reported an error.
	}
	return loaded.ID, fmt.Sprint(status.Ino, status.Ctim), err
}
