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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write and an fsync of an open file succeed after the file was unlinked or its directory was moved, but the
// next start cannot find the data. Two checks fail the store instead: linkedFile before each write to a file other than a
// table, and checkInventory for all files. See journal/disk-health.md.

// inventoryInterval is the least time between two checks of the fileInventory.
const inventoryInterval = time.Second

var databaseFileName = regexp.MustCompile(`^(\d+\.(log|sst)|MANIFEST-\d+|marker\..+)$`)

var (
	errMissingLog = errors.New("its write-ahead logs, pebble/*.log, are missing")
	errLostFile   = errors.New("was deleted, moved, replaced, truncated or overwritten while the node was running")
)

func newLostFileError(path string) error {
	// A restart finds out whether the directory is empty, damaged or usable.
	return &Error{Kind: KindUnavailable, Cause: fmt.Errorf("%s %w", path, errLostFile)}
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

// fileInventory holds the database's files by name. A name is added after its file was created, and
// removed before its file is, so each name always has a file.
type fileInventory struct {
	mutex sync.Mutex
	files map[string]inventoryEntry
	// currentLog receives the next batch.
	currentLog atomic.Pointer[linkedFile]
}

// inventoryEntry is zero for a file of which only the name is checked.
type inventoryEntry struct {
	// table is set for a complete table, which Pebble never modifies.
	table *fileVersion
	// appended is set for a log or manifest that this process has created.
	appended *linkedFile
}

type fileVersion struct {
	id         fileID
	size       int64
	modifiedAt time.Time
}

func getFileVersion(info vfs.FileInfo) *fileVersion {
	return &fileVersion{getFileID(info), info.Size(), info.ModTime()}
}

func (i *fileInventory) addFile(name string) {
	if databaseFileName.MatchString(name) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.files[name] = inventoryEntry{}
	}
}

// updateFile does nothing after removeFile.
func (i *fileInventory) updateFile(name string, entry inventoryEntry) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if _, exists := i.files[name]; exists {
		i.files[name] = entry
	}
}

func (i *fileInventory) removeFile(name string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.files, name)
}

func (i *fileInventory) copyFiles() map[string]inventoryEntry {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.files)
}

// recordTable stores the version of the complete table at path.
func (i *fileInventory) recordTable(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err == nil {
		i.updateFile(fileSystem.PathBase(path), inventoryEntry{table: getFileVersion(info)})
	}
	return err
}

// loadInventory must precede pebble.Open, which accepts a database without logs and so loses its latest writes.
func (s *Store) loadInventory(hasIdentity bool) error {
	names, err := s.fileSystem.List(s.getDatabasePath())
	if err != nil {
		return err
	}
	for _, name := range names {
		if s.inventory.addFile(name); isTableName(name) {
			if err := s.inventory.recordTable(s.fileSystem, s.fileSystem.PathJoin(s.getDatabasePath(), name)); err != nil {
				return err
			}
		}
	}
	if hasIdentity && !slices.ContainsFunc(names, isLogName) && !s.isOpenInterrupted() {
		return errMissingLog
	}
	return nil
}

func isLogName(name string) bool { return strings.HasSuffix(name, ".log") }

func isTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// checkInventory returns an error if a file of the data directory is missing, replaced or overwritten.
func (s *Store) checkInventory() error {
	for _, file := range s.getSmallFiles() {
		if err := file.checkIfIdle(); err != nil {
			return err
		}
	}
	for name, entry := range s.inventory.copyFiles() {
		if err := s.checkFile(s.fileSystem.PathJoin(s.getDatabasePath(), name), entry); err != nil {
			// Pebble may have removed the file meanwhile. It never reuses a name.
			if _, exists := s.inventory.copyFiles()[name]; exists {
				return err
			}
		}
	}
	return nil
}

func (s *Store) checkFile(path string, entry inventoryEntry) error {
	info, err := s.fileSystem.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return newLostFileError(path)
	case err != nil:
		return err
	case entry.appended != nil:
		return entry.appended.checkIfIdle()
	case entry.table == nil:
	case getFileID(info) != entry.table.id || info.Size() != entry.table.size:
		return newLostFileError(path)
	case !info.ModTime().Equal(entry.table.modifiedAt):
		name := s.fileSystem.PathBase(path)
		s.inventory.updateFile(name, inventoryEntry{table: getFileVersion(info)})
		s.checker.queueCheck(name, nil)
	}
	return nil
}
