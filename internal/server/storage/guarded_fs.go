package storage

import (
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestPrefix     = "MANIFEST-"
	compactionCategory = "pebble-compaction"
)

// guardedFileSystem fails the store at the first error in creating, writing or syncing a file, and blocks the
// caller instead of returning that error. Pebble must not see it: an error while it replaces its write-ahead
// log ends in "fatal error: sync: unlock of unlocked mutex", which no recover can catch. It also maintains inventory.
type guardedFileSystem struct {
	vfs.FS
	failure   *failureState
	inventory *fileInventory
	reclaimer *reclaimer
}

func (g guardedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		if err := g.reclaimer.checkSpace(); err != nil {
			return nil, err
		}
	}
	file, err := g.FS.Create(name, category)
	if err == nil && strings.HasPrefix(g.PathBase(name), manifestPrefix) {
		// Pebble syncs the directory only after it has also created the marker that names the new manifest. A
		// file system that reorders the two entries would leave a database that does not open after a power loss.
		err = syncDirectory(g.FS, g.PathDir(name))
	}
	if file, err = g.guardNewFile(name, file, err); category == compactionCategory {
		file = &compactionOutput{File: file, reclaimer: g.reclaimer}
	}
	return file, err
}

func (g guardedFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// The contract of vfs.FS allows a new file instead.
	if g.reclaimer.isStarved.Load() {
		if err := g.failure.blockOnError(g.Remove(oldName)); err != nil {
			return nil, err
		}
		return g.Create(newName, category)
	}
	g.inventory.removeFile(g.PathBase(oldName))
	file, err := g.FS.ReuseForWrite(oldName, newName, category)
	return g.guardNewFile(newName, file, err)
}

func (g guardedFileSystem) guardNewFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		g.failure.failAndBlock(err)
	}
	name := g.PathBase(path)
	g.inventory.addFile(name)
	switch {
	case isTableName(name):
		file = observedFile{newBufferedFile(file), func() error { return g.inventory.recordTable(g.FS, path) }}
	case isLogName(name) || strings.HasPrefix(name, manifestPrefix):
		linked, err := newLinkedFile(g.FS, path, file)
		if err != nil {
			g.failure.failAndBlock(err)
		}
		if isLogName(name) {
			g.inventory.currentLog.Store(linked)
		}
		file = logFile{linked, g.reclaimer.freeSpace}
		g.inventory.updateFile(name, inventoryEntry{appended: linked})
	}
	return guardedFile{file, g.failure}, nil
}

// observedFile calls onClosed after Close.
type observedFile struct {
	vfs.File
	onClosed func() error
}

func (o observedFile) Close() error { return cmp.Or(o.File.Close(), o.onClosed()) }

func (g guardedFileSystem) Remove(name string) error {
	g.inventory.removeFile(g.PathBase(name))
	return g.FS.Remove(name)
}

func (g guardedFileSystem) OpenDir(name string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{directory, g.failure}, nil
}

func (g guardedFileSystem) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	failure *failureState
}

func (g guardedFile) Write(content []byte) (int, error) {
	count, err := g.File.Write(content)
	return count, g.failure.blockOnError(err)
}

func (g guardedFile) Stat() (vfs.FileInfo, error) {
	info, err := g.File.Stat()
	return info, g.failure.blockOnError(err)
}

func (g guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = g.File.SyncTo(length)
	return isFullSync, g.failure.blockOnError(err)
}

func (g guardedFile) Sync() error     { return g.failure.blockOnError(g.File.Sync()) }
func (g guardedFile) SyncData() error { return g.failure.blockOnError(g.File.SyncData()) }
func (g guardedFile) Close() error    { return g.failure.blockOnError(g.File.Close()) }
