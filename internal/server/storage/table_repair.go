package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// keyBounds includes both of its keys.
type keyBounds struct{ first, last string }

// copyBounds ends with the key that an index puts between the last copy and the next key.
var copyBounds = keyBounds{env.CopyKeyPrefix, string(getPrefixEnd([]byte(env.CopyKeyPrefix)))}

func (b keyBounds) hasOnlyCopies() bool {
	return b.first >= copyBounds.first && b.last <= copyBounds.last
}

// tableFile describes the live keys of one file of the database.
type tableFile struct {
	name          string
	keys          keyBounds
	firstSequence pebble.SeqNum
}

// dataBlock has no live key outside keys.
type dataBlock struct {
	block.Handle
	keys keyBounds
}

// listTableFiles returns the files of the current tables by name. Several virtual tables can share one.
func (s *Store) listTableFiles() (map[string]tableFile, error) {
	levels, err := s.database.SSTables()
	files := map[string]tableFile{}
	for _, table := range slices.Concat(levels...) {
		file := tableFile{table.BackingSSTNum.String() + ".sst", keyBounds{string(table.Smallest.UserKey), string(table.Largest.UserKey)}, table.SmallestSeqNum}
		if other, exists := files[file.name]; exists {
			file.keys = keyBounds{min(file.keys.first, other.keys.first), max(file.keys.last, other.keys.last)}
		}
		files[file.name] = file
	}
	return files, err
}

// checkTable verifies the checksum of every block of table, and repairs the data blocks that fail.
func (s *Store) checkTable(table tableFile) (repairCount int, err error) {
	file, err := s.fileSystem.Open(s.fileSystem.PathJoin(s.getDatabasePath(), table.name))
	if err != nil {
		return 0, err
	}
	reader, err := s.openTableReader(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	defer func() { _ = reader.Close() }() // The file was only read.
	blocks, err := listDataBlocks(file, reader, table.keys)
	if err != nil {
		return 0, err
	}
	var content []byte
	for _, data := range blocks {
		if content, err = readBlock(file, data.Handle, content); err != nil {
			return repairCount, err
		}
		if getSyndrome(content) == 0 {
			continue
		}
		if !correctFlippedBit(content) {
			if content, err = s.buildPlaceholderBlock(reader, table, data); err != nil {
				return repairCount, &Error{Kind: KindDamaged, Cause: fmt.Errorf("the block at offset %d of %s is damaged: %w", data.Offset, table.name, err)}
			}
		}
		if err := s.overwriteBlock(table, data, content); err != nil {
			return repairCount, err
		}
		repairCount++
	}
	return repairCount, reader.ValidateBlockChecksums()
}

func (s *Store) openTableReader(file vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, s.databaseOptions.MakeReaderOptions())
}

// readBlock returns the block with its trailer, in buffer if that is large enough.
func readBlock(file vfs.File, handle block.Handle, buffer []byte) ([]byte, error) {
	size := int(handle.Length) + block.TrailerLen
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := file.ReadAt(buffer, int64(handle.Offset))
	return buffer, err
}

func listDataBlocks(file vfs.File, reader *sstable.Reader, tableKeys keyBounds) (blocks []dataBlock, _ error) {
	// Layout verifies the checksums of the index blocks.
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, filter := range layout.Filter {
		// Without keys, a block can only be corrected.
		blocks = append(blocks, dataBlock{Handle: filter.Handle})
	}
	firstKey := tableKeys.first
	for _, handle := range layout.Index {
		content, err := readBlock(file, handle, nil)
		if err != nil {
			return nil, err
		}
		var index colblk.IndexIter
		if err := index.Init(reader.Comparer, content[:handle.Length], sstable.NoTransforms); err != nil {
			return nil, err
		}
		for isValid := index.First(); isValid; isValid = index.Next() {
			entry, err := index.BlockHandleWithProperties()
			if err != nil {
				return nil, err
			}
			separator := string(index.Separator())
			blocks = append(blocks, dataBlock{entry.Handle, keyBounds{min(firstKey, separator), min(separator, tableKeys.last)}})
			firstKey = max(tableKeys.first, separator+"\x00")
		}
	}
	return blocks, nil
}

// buildPlaceholderBlock returns a valid block of the size of damaged, so that the rest of the table stays usable.
// Its one value consists of zeros, and is under the lowest key that the block may have.
func (s *Store) buildPlaceholderBlock(reader *sstable.Reader, table tableFile, damaged dataBlock) ([]byte, error) {
	const maxAttemptCount = 8
	if !damaged.keys.hasOnlyCopies() {
		return nil, errors.New("it may have records other than copies")
	}
	format, err := reader.TableFormat()
	if err != nil {
		return nil, err
	}
	key := pebble.MakeInternalKey([]byte(damaged.keys.first), table.firstSequence, pebble.InternalKeyKindSet)
	// The width of a block's offsets depends on valueSize.
	for attempt, valueSize := 0, int(damaged.Length); attempt < maxAttemptCount && valueSize >= 0; attempt++ {
		content, err := s.encodeBlock(format, key, make([]byte, valueSize))
		excessSize := len(content) - block.TrailerLen - int(damaged.Length)
		if err != nil || excessSize == 0 {
			return content, err
		}
		valueSize -= excessSize
	}
	return nil, fmt.Errorf("no placeholder has its size of %d bytes", damaged.Length)
}

// encodeBlock returns a data block with one entry, and its trailer.
func (s *Store) encodeBlock(format sstable.TableFormat, key pebble.InternalKey, value []byte) ([]byte, error) {
	var table objstorage.MemObj
	writer := sstable.NewRawWriter(&table, s.databaseOptions.MakeWriterOptions(0, format))
	if err := errors.Join(writer.Add(key, value, false), writer.Close()); err != nil {
		return nil, err
	}
	reader, err := sstable.NewMemReader(table.Data(), s.databaseOptions.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	if err := errors.Join(err, reader.Close()); err != nil {
		return nil, err
	}
	return table.Data()[:layout.Data[0].Length+block.TrailerLen], nil
}

func (s *Store) overwriteBlock(table tableFile, damaged dataBlock, content []byte) error {
	if err := s.recordDamage(damaged.keys); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(s.fileSystem.PathJoin(s.getDatabasePath(), table.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(damaged.Offset))
	return errors.Join(err, file.Sync(), file.Close())
}
