// Package shardsort sorts entries by shard and key in bounded memory, and reads the shards independently.
//
// The input is cut into runs, which are sorted in memory and appended to one temporary file. A run has one
// segment for each shard, so reading a shard merges its segments, and many shards can be read at once. A
// general external sort has one output, which would serialize the shards.
package shardsort

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// Config configures a Sorter.
type Config struct {
	ShardCount int
	// MemorySize bounds the bytes of one run. Readers share the same amount.
	MemorySize int
	// TemporaryDirectory needs room for all keys and values. The default is os.TempDir().
	TemporaryDirectory string
}

// Sorter takes entries with Add until Finish, and then serves any number of concurrent readers.
type Sorter struct {
	config   Config
	file     *os.File
	fileSize int64
	// data holds the encoded entries of the current run, in input order.
	data  []byte
	items []item
	// segments is indexed by shard, and in input order.
	segments   [][]segment
	entryCount int64
	digest     hash.Hash64
}

// item locates one entry in Sorter.data.
type item struct {
	offset      int
	shard, size uint32
}

// itemMemorySize includes the spare capacity of Sorter.items.
const itemMemorySize = 32

type segment struct{ offset, size int64 }

// New creates the temporary file and unlinks it, so that it disappears however the process ends.
func New(config Config) (*Sorter, error) {
	file, err := os.CreateTemp(config.TemporaryDirectory, "shiftkv-sort-")
	if err != nil {
		return nil, fmt.Errorf("create the sort file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Sorter{
		config: config, file: file, data: make([]byte, 0, config.MemorySize),
		segments: make([][]segment, config.ShardCount+1), digest: xxhash.New(),
	}, nil
}

// Close releases the temporary file.
func (sorter *Sorter) Close() {
	_ = sorter.file.Close() // Nothing reads the file again.
}

// Add copies a valid entry of a shard from 1 to ShardCount. It replaces an earlier entry with the same key.
func (sorter *Sorter) Add(shard int, entry entrycodec.Entry) error {
	return sorter.addItem(shard, entry, false)
}

// Delete removes the earlier entries with key.
func (sorter *Sorter) Delete(shard int, key string) error {
	return sorter.addItem(shard, entrycodec.Entry{Key: key}, true)
}

// A deletion has deletionMarker instead of a value. It decodes as the length zero, which AppendField never pads like that.
const deletionMarker = "\x80\x00"

func (sorter *Sorter) addItem(shard int, entry entrycodec.Entry, isDeletion bool) error {
	if len(sorter.data)+entry.GetSize()+len(sorter.items)*itemMemorySize > sorter.config.MemorySize {
		if err := sorter.writeRun(); err != nil {
			return err
		}
	}
	offset := len(sorter.data)
	if sorter.data = entrycodec.AppendField(sorter.data, entry.Key); isDeletion {
		sorter.data = append(sorter.data, deletionMarker...)
	} else {
		sorter.data = entrycodec.AppendField(sorter.data, entry.Value)
	}
	sorter.items = append(sorter.items, item{offset: offset, shard: uint32(shard), size: uint32(len(sorter.data) - offset)})
	sorter.entryCount++
	return nil
}

// Finish ends the input.
func (sorter *Sorter) Finish() error {
	err := sorter.writeRun()
	sorter.data, sorter.items = nil, nil
	return err
}

// GetEntryCount returns the number of calls of Add and Delete.
func (sorter *Sorter) GetEntryCount() int64 { return sorter.entryCount }

// GetDigest identifies the sequence of added entries, after Finish. It does not depend on MemorySize.
func (sorter *Sorter) GetDigest() uint64 { return sorter.digest.Sum64() }

func (sorter *Sorter) getKey(located item) []byte {
	key, _, _ := entrycodec.CutField(sorter.data[located.offset:]) // Add has encoded it.
	return key
}

func (sorter *Sorter) writeRun() error {
	_, _ = sorter.digest.Write(sorter.data) // A hash never fails.
	slices.SortFunc(sorter.items, func(first, second item) int {
		if first.shard != second.shard {
			return cmp.Compare(first.shard, second.shard)
		}
		return cmp.Or(bytes.Compare(sorter.getKey(first), sorter.getKey(second)), cmp.Compare(first.offset, second.offset))
	})
	output := bufio.NewWriterSize(sorter.file, 1<<20)
	for index, located := range sorter.items {
		if index == 0 || located.shard != sorter.items[index-1].shard {
			sorter.segments[located.shard] = append(sorter.segments[located.shard], segment{offset: sorter.fileSize})
		}
		segments := sorter.segments[located.shard]
		segments[len(segments)-1].size += int64(located.size)
		sorter.fileSize += int64(located.size)
		_, _ = output.Write(sorter.data[located.offset:][:located.size]) // Flush returns the error.
	}
	sorter.data, sorter.items = sorter.data[:0], sorter.items[:0]
	if err := output.Flush(); err != nil {
		return fmt.Errorf("write the sort file: %w", err)
	}
	return nil
}
