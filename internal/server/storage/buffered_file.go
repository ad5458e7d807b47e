package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferSize = 128 << 10

// bufferedFile merges the writes to a new table. Pebble makes one system call for each 4 KiB block, and the
// kernel then allocates the page cache one page at a time. Pebble reads a table only after it has closed it.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedFile(file vfs.File) bufferedFile {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferSize)}
}

func (b bufferedFile) Write(content []byte) (int, error) { return b.writer.Write(content) }

func (b bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := b.writer.Flush(); err != nil {
		return false, err
	}
	return b.File.SyncTo(length)
}

func (b bufferedFile) Sync() error     { return errors.Join(b.writer.Flush(), b.File.Sync()) }
func (b bufferedFile) SyncData() error { return errors.Join(b.writer.Flush(), b.File.SyncData()) }
func (b bufferedFile) Close() error    { return errors.Join(b.writer.Flush(), b.File.Close()) }
