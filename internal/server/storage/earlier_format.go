package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// HasEarlierFormat reports that Open would raise the format version of directory. It changes nothing, and leaves errors to Open.
func HasEarlierFormat(fileSystem vfs.FS, directory string) bool {
	stored, exists, err := readIdentity(fileSystem, directory)
	return exists && err == nil && stored.FormatVersion < FormatVersion
}
