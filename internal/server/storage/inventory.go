package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write and an fsync of an open file succeed after the file was unlinked or its directory was moved, but the
// next start cannot find the data. Two checks fail the store instead: linkedFile before each write to a log or
// the manifest, and fileInventory for all other files. See journal/disk-health.md.

// inventoryInterval is the least time between two checks of the fileInventory.
const inventoryInterval = time.Second

var databaseFileName = regexp.MustCompile(`^(\d+\.(log|sst)|MANIFEST-\d+|marker\..+)$`)

var errMissingLog = errors.New("its write-ahead logs, pebble/*.log, are missing")

func newLostFileError(path string) error {
	// A restart finds out whether the directory is empty, damaged or usable.
	return &Error{Kind: KindUnavailable, Cause: fmt.Errorf("%s was deleted, moved, replaced or truncated while the node was running", path)}
}

// linkedFile refuses a write unless path still names the file, with at least the bytes written so far. The check
// precedes the write, which would extend a truncated file to its former size.
type linkedFile struct {
	vfs.File
	fileSystem   vfs.FS
	path         string
	id           fileID
	writtenBytes int64
}

// fileID is zero on an in-memory file system. os.SameFile does not accept a vfs.FileInfo.
type fileID struct {
	device vfs.DeviceID
	inode  uint64
}

func getFileID(info vfs.FileInfo) fileID {
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return fileID{info.DeviceID(), status.Ino}
	}
	return fileID{}
}

func newLinkedFile(fileSystem vfs.FS, path string, file vfs.File) (vfs.File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &linkedFile{File: file, fileSystem: fileSystem, path: path, id: getFileID(info)}, nil
}

func (l *linkedFile) Write(content []byte) (int, error) {
	info, err := l.fileSystem.Stat(l.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (getFileID(info) != l.id || info.Size() < l.writtenBytes) {
		err = newLostFileError(l.path)
	}
	if err != nil {
		return 0, err
	}
	count, err := l.File.Write(content)
	l.writtenBytes += int64(count)
	return count, err
}

// fileInventory holds the names of the database's files. A name is added after its file was created, and
// removed before its file is, so each name always has a file.
type fileInventory struct {
	mutex sync.Mutex
	names map[string]bool
}

func (i *fileInventory) addFile(name string) {
	if databaseFileName.MatchString(name) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.names[name] = true
	}
}

func (i *fileInventory) removeFile(name string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.names, name)
}

func (i *fileInventory) copyNames() map[string]bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.names)
}

// loadInventory must precede pebble.Open, which accepts a database without logs and so loses its latest writes.
func (s *Store) loadInventory(hasIdentity bool) error {
	names, err := s.fileSystem.List(s.getDatabasePath())
	if err != nil {
		return err
	}
	for _, name := range names {
		s.inventory.addFile(name)
	}
	if hasIdentity && !slices.ContainsFunc(names, isLogName) {
		return errMissingLog
	}
	return nil
}

func isLogName(name string) bool { return strings.HasSuffix(name, ".log") }

// checkInventory returns an error if the identity file or a file of the database is missing.
func (s *Store) checkInventory() error {
	identityPath := s.fileSystem.PathJoin(s.directory, identityFileName)
	if _, err := s.fileSystem.Stat(identityPath); errors.Is(err, fs.ErrNotExist) {
		return newLostFileError(identityPath)
	}
	unlisted := s.inventory.copyNames()
	listed, err := s.fileSystem.List(s.getDatabasePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// A lack of file descriptors must not stop the node. A disk that is broken fails the write.
		s.logger.Warn("cannot list the data directory", "error", err)
		return nil
	}
	for _, name := range listed {
		delete(unlisted, name)
	}
	// Pebble may have removed a file during the listing. It never reuses a name.
	for name := range s.inventory.copyNames() {
		if unlisted[name] {
			return newLostFileError(s.fileSystem.PathJoin(s.getDatabasePath(), name))
		}
	}
	return nil
}
