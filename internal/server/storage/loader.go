package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// Loader fills a data directory between Initialize and the first Open. It writes each byte once, where
// Store.Write would also write it to the log and in compactions.
type Loader struct {
	store         *Store
	writerOptions sstable.WriterOptions
	tableCount    atomic.Int64
}

// OpenLoader opens a directory that Initialize has created.
func OpenLoader(directory string) (*Loader, error) {
	store := newStore(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	if err := store.lockDirectory(); err != nil {
		return nil, err
	}
	if err := store.openDatabase(true); err != nil {
		return nil, errors.Join(err, store.closeFiles())
	}
	options := store.newPebbleOptions()
	options.EnsureDefaults()
	return &Loader{store: store, writerOptions: options.MakeWriterOptions(len(options.Levels)-1, store.database.TableFormat())}, nil
}

// AddTable sorts mutations, which must set distinct keys, and stores them durably. It is safe for concurrent use.
func (l *Loader) AddTable(mutations []env.Mutation) error {
	if len(mutations) == 0 {
		return nil
	}
	slices.SortFunc(mutations, func(first, second env.Mutation) int { return slices.Compare(first.Key, second.Key) })
	fileSystem := l.store.fileSystem
	path := fileSystem.PathJoin(l.store.directory, fmt.Sprintf("load-%d.sst", l.tableCount.Add(1)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), l.writerOptions)
	for index := 0; err == nil && index < len(mutations); index++ {
		err = writer.Set(mutations[index].Key, mutations[index].Value)
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return l.store.database.Ingest(context.Background(), []string{path})
}

// Close releases the directory.
func (l *Loader) Close() error { return l.store.closeFiles() }
