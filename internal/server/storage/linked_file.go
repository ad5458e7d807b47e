package storage

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// linkedFile refuses a write unless path still names the file, with the bytes written so far. The check
// precedes the write, which would extend a truncated file to its former size.
type linkedFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	id         fileID

	mutex        sync.Mutex
	writtenBytes int64
	checksum     uint32
	// modifiedAt is the modification time at which the file was last known to have checksum.
	modifiedAt time.Time
	isClosed   bool
}

func newLinkedFile(fileSystem vfs.FS, path string, file vfs.File) (*linkedFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &linkedFile{File: file, fileSystem: fileSystem, path: path, id: getFileID(info), modifiedAt: info.ModTime()}, nil
}

func (l *linkedFile) Write(content []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkContent(); err != nil {
		return 0, err
	}
	l.checksum = crc32.Update(l.checksum, castagnoliTable, content)
	count, err := l.File.Write(content)
	if l.writtenBytes += int64(count); err != nil {
		l.isClosed = true
		return count, err
	}
	info, err := l.Stat()
	if err == nil {
		l.modifiedAt = info.ModTime()
	}
	return count, err
}

func (l *linkedFile) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	return l.File.Close()
}

// checkIfIdle does not wait for a write in progress, which has made the same check.
func (l *linkedFile) checkIfIdle() error {
	if !l.mutex.TryLock() {
		return nil
	}
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	return l.checkContent()
}

// checkContent reads the file only if its modification time has changed, which a preallocation also causes.
func (l *linkedFile) checkContent() error {
	info, err := l.fileSystem.Stat(l.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (getFileID(info) != l.id || info.Size() < l.writtenBytes) {
		return newLostFileError(l.path)
	}
	if err != nil || l.writtenBytes == 0 || info.ModTime().Equal(l.modifiedAt) {
		return err
	}
	file, err := l.fileSystem.Open(l.path)
	if isAnyError(err, syscall.EMFILE, syscall.ENFILE) {
		// A lack of file descriptors must not stop the node.
		return nil
	} else if err != nil {
		return err
	}
	hash := crc32.New(castagnoliTable)
	_, err = io.CopyN(hash, file, l.writtenBytes)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if hash.Sum32() != l.checksum {
		return newLostFileError(l.path)
	}
	l.modifiedAt = info.ModTime()
	return nil
}
