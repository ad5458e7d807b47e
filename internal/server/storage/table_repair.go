package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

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

// getSpanPolicy is a pebble.SpanPolicyFunc that also ends tables at copyBounds, so that no block has both a copy and
// another record.
func (s *Store) getSpanPolicy(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	policy, endKey, err := s.reclaimer.getSpanPolicy(startKey)
	for _, bound := range []string{copyBounds.first, copyBounds.last} {
		if string(startKey) < bound && (endKey == nil || bound < string(endKey)) {
			endKey = []byte(bound)
		}
	}
	return policy, endKey, err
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
	// isFilter marks the Bloom filter of the table, which has no keys.
	isFilter bool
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

// checkTable verifies the checksum of every block of table, and repairs the index and the data blocks that fail.
func (s *Store) checkTable(table tableFile) (repairCount int, err error) {
	path := s.fileSystem.PathJoin(s.getDatabasePath(), table.name)
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	reader, err := s.openTableReader(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	defer func() { _ = reader.Close() }() // The file was only read.
	if isTableIntact(file, reader) {
		return 0, nil
	}
	blocks, err := listDataBlocks(file, reader, table.keys)
	if pebble.IsCorruptionError(err) && s.repairIndex(reader, path) == nil {
		return 1, nil
	} else if err != nil {
		return 0, err
	}
	var content []byte
	// A bad sector is writable only as a whole, so each run of adjacent damaged blocks is replaced in one write.
	var runs [][]dataBlock
	var damageEnd uint64
	for _, data := range blocks {
		switch content, err = readBlock(file, data.Handle, content); {
		case err == nil && hasValidChecksum(content):
			continue
		case err != nil && !errors.Is(err, syscall.EIO):
			return 0, err
		case len(runs) == 0 || data.Offset != damageEnd:
			runs = append(runs, nil)
		}
		runs[len(runs)-1], damageEnd = append(runs[len(runs)-1], data), data.Offset+data.Length+block.TrailerLen
	}
	for _, run := range runs {
		if err := s.replaceBlocks(reader, table, run); err != nil {
			return repairCount, err
		}
		repairCount += len(run)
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
			blocks = append(blocks, dataBlock{Handle: entry.Handle, keys: keyBounds{min(firstKey, separator), min(separator, tableKeys.last)}})
			firstKey = max(tableKeys.first, separator+"\x00")
		}
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, dataBlock{Handle: filter.Handle, isFilter: true})
	}
	return blocks, nil
}

// buildPlaceholderBlock returns a valid block of the size of damaged, so that the rest of the table stays usable.
// Its one value consists of zeros, and is under the lowest key that the block may have.
func (s *Store) buildPlaceholderBlock(reader *sstable.Reader, table tableFile, damaged dataBlock) ([]byte, error) {
	const maxAttemptCount, maxPaddingSize = 4, 32
	if damaged.isFilter {
		return buildMatchAllFilter(int(damaged.Length))
	}
	if !damaged.keys.hasOnlyCopies() {
		return nil, errors.New("it may have records other than copies")
	}
	format, err := reader.TableFormat()
	if err != nil {
		return nil, err
	}
	// The width of a block's offsets depends on valueSize, so some sizes need a longer key.
	for key := damaged.keys.first; len(key) <= len(damaged.keys.first)+maxPaddingSize && key <= max(damaged.keys.first, damaged.keys.last); key += "\x00" {
		for attempt, valueSize := 0, int(damaged.Length); attempt < maxAttemptCount && valueSize >= 0; attempt++ {
			content, err := s.encodeBlock(format, pebble.MakeInternalKey([]byte(key), table.firstSequence, pebble.InternalKeyKindSet), make([]byte, valueSize))
			excessSize := len(content) - block.TrailerLen - int(damaged.Length)
			if err != nil || excessSize == 0 {
				return content, err
			}
			valueSize -= excessSize
		}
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
	layout, err := s.readLayout(table.Data())
	if err != nil {
		return nil, err
	}
	return table.Data()[:layout.Data[0].Length+block.TrailerLen], nil
}

func (s *Store) readLayout(table []byte) (*sstable.Layout, error) {
	reader, err := sstable.NewMemReader(table, s.databaseOptions.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	return layout, errors.Join(err, reader.Close())
}

// buildMatchAllFilter returns a Bloom filter of size bytes that excludes no key, and its trailer. A filter consists of
// lines of bits, the probe count and the line count.
func buildMatchAllFilter(size int) ([]byte, error) {
	const lineSize, footerSize, probeCount = 64, 5, 1
	if size%lineSize != footerSize {
		return nil, fmt.Errorf("no filter has its size of %d bytes", size)
	}
	content := append(bytes.Repeat([]byte{0xff}, size-footerSize), probeCount)
	content = append(binary.LittleEndian.AppendUint32(content, uint32(size/lineSize)), byte(block.NoCompressionIndicator))
	return binary.LittleEndian.AppendUint32(content, computeBlockChecksum(content)), nil
}

// replaceBlocks overwrites a run of adjacent blocks with placeholders.
func (s *Store) replaceBlocks(reader *sstable.Reader, table tableFile, run []dataBlock) error {
	var content []byte
	for _, damaged := range run {
		placeholder, err := s.buildPlaceholderBlock(reader, table, damaged)
		if err != nil {
			return &Error{Kind: KindDamaged, Cause: fmt.Errorf("the block at offset %d of %s is damaged: %w", damaged.Offset, table.name, err)}
		}
		if content = append(content, placeholder...); damaged.isFilter {
			continue
		}
		if err := s.recordDamage(damaged.keys); err != nil {
			return err
		}
	}
	return s.overwriteTable(s.fileSystem.PathJoin(s.getDatabasePath(), table.name), content, run[0].Offset)
}

func (s *Store) overwriteTable(path string, content []byte, offset uint64) error {
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}
