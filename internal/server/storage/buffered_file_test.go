package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBufferedFileFlushesBeforeSyncAndClose(t *testing.T) {
	for name, finishWrite := range map[string]func(vfs.File) error{
		"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData, "Close": vfs.File.Close,
		"SyncTo": func(file vfs.File) error {
			_, err := file.SyncTo(1)
			return err
		},
	} {
		fileSystem := vfs.NewMem()
		file, err := fileSystem.Create(name, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		buffered := newBufferedFile(file)
		writtenSize, err := buffered.Write([]byte("block"))
		requireNoError(t, err)
		requireNoError(t, finishWrite(buffered))
		info, err := fileSystem.Stat(name)
		requireNoError(t, err)
		if info.Size() != int64(writtenSize) {
			t.Errorf("the file has %d bytes after %s, expected %d", info.Size(), name, writtenSize)
		}
	}
}
