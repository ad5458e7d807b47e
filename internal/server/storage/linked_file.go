package storage

import (
	"bufio"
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

	mutex sync.Mutex
	// pageChecksums covers the first size bytes.
	size          int64
	pageChecksums []uint32
	// modifiedAt is the modification time at which the file was last known to have pageChecksums.
	modifiedAt time.Time
	// lastWriteEnd is the end of the last WriteAt.
	lastWriteEnd int64
	pageBuffer   [pageSize]byte
	isClosed     bool
}

func newLinkedFile(fileSystem vfs.FS, path string, file vfs.File) (*linkedFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &linkedFile{File: file, fileSystem: fileSystem, path: path, id: getFileID(info), modifiedAt: info.ModTime()}, nil
}

// linkConstantFile returns a linkedFile with the present content of path, which supports only checkIfIdle.
func linkConstantFile(fileSystem vfs.FS, path string) (*linkedFile, error) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	content, err := readWholeFile(fileSystem, path)
	linked := &linkedFile{fileSystem: fileSystem, path: path, id: getFileID(info), modifiedAt: info.ModTime()}
	linked.recordContent(content, 0)
	return linked, err
}

func (l *linkedFile) Write(content []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writeChecked(content, l.size, l.File.Write)
}

// WriteAt must start at a page boundary up to size, and end at one or at no less than size.
//
// An overwrite that coincides with a write leaves no modification time of its own. So WriteAt also reads back the last
// page of the previous call, which any older image of the file lacks.
func (l *linkedFile) WriteAt(content []byte, offset int64) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, err := l.writeChecked(content, offset, func(content []byte) (int, error) { return l.File.WriteAt(content, offset) })
	if err == nil && l.lastWriteEnd > 0 {
		index := (l.lastWriteEnd - 1) / pageSize
		err = l.checkPage(io.NewSectionReader(l.File, index*pageSize, pageSize), index)
	}
	l.lastWriteEnd = offset + int64(count)
	return count, err
}

func (l *linkedFile) writeChecked(content []byte, offset int64, write func([]byte) (int, error)) (int, error) {
	if err := l.checkContent(); err != nil {
		return 0, err
	}
	// vfs.File.Write may modify content.
	l.recordContent(content, offset)
	count, err := write(content)
	if err != nil {
		l.isClosed = true
		return count, err
	}
	info, err := l.Stat()
	if err == nil {
		l.modifiedAt = info.ModTime()
	}
	return count, err
}

func (l *linkedFile) recordContent(content []byte, offset int64) {
	for len(content) > 0 {
		index, count := int(offset/pageSize), min(len(content), pageSize-int(offset%pageSize))
		if index == len(l.pageChecksums) {
			l.pageChecksums = append(l.pageChecksums, 0)
		} else if offset%pageSize == 0 {
			l.pageChecksums[index] = 0
		}
		l.pageChecksums[index] = crc32.Update(l.pageChecksums[index], castagnoliTable, content[:count])
		content, offset = content[count:], offset+int64(count)
	}
	l.size = max(l.size, offset)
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
	if errors.Is(err, fs.ErrNotExist) || err == nil && (getFileID(info) != l.id || info.Size() < l.size) {
		return newLostFileError(l.path)
	}
	if err != nil || l.size == 0 || info.ModTime().Equal(l.modifiedAt) {
		return err
	}
	file, err := l.fileSystem.Open(l.path)
	if isAnyError(err, syscall.EMFILE, syscall.ENFILE) {
		// A lack of file descriptors must not stop the node.
		return nil
	} else if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(file, tableScanSize)
	for index := int64(0); index < int64(len(l.pageChecksums)) && err == nil; index++ {
		err = l.checkPage(reader, index)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		l.modifiedAt = info.ModTime()
	}
	return err
}

// isIntact reads the whole file, whatever its modification time. It delays a write by the read of one page at most.
func (l *linkedFile) isIntact() bool {
	file, err := l.fileSystem.Open(l.path)
	if err != nil {
		// checkContent detects a missing file.
		return true
	}
	defer func() { _ = file.Close() }() // The file was only read.
	for index, hasPage := int64(0), true; hasPage && err == nil; index++ {
		l.mutex.Lock()
		if hasPage = !l.isClosed && index < int64(len(l.pageChecksums)); hasPage {
			err = l.checkPage(io.NewSectionReader(file, index*pageSize, pageSize), index)
		}
		l.mutex.Unlock()
	}
	return err == nil
}

// checkPage reads the page with the given index from reader.
func (l *linkedFile) checkPage(reader io.Reader, index int64) error {
	content := l.pageBuffer[:min(pageSize, l.size-index*pageSize)]
	_, err := io.ReadFull(reader, content)
	if isAnyError(err, io.EOF, io.ErrUnexpectedEOF) || err == nil && crc32.Checksum(content, castagnoliTable) != l.pageChecksums[index] {
		return newLostFileError(l.path)
	}
	return err
}
