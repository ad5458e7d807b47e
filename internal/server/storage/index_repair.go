package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lowestLevel is the one level of Pebble whose tables mark their deletions as obsolete.
const lowestLevel = 6

var errIndexNotRebuilt = errors.New("the data blocks do not yield the index of the table")

// repairIndex writes the records of the table at path into a new one in memory. If that has the same data blocks, its index is
// the lost one, and replaces it. No record changes.
func (s *Store) repairIndex(reader *sstable.Reader, path string) error {
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return err
	}
	content, err := readWholeFile(s.fileSystem, path)
	if err != nil {
		return err
	}
	data := content[:min(properties.DataSize, uint64(len(content)))]
	for _, level := range []int{0, lowestLevel} {
		rebuilt, indexEnd, err := s.rebuildTable(reader, data, level)
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(rebuilt, data) || indexEnd > len(content) {
			continue
		}
		index := rebuilt[len(data):indexEnd]
		if copy(content[len(data):], index); s.isContentIntact(content) {
			return s.overwriteTable(path, index, uint64(len(data)))
		}
	}
	return errIndexNotRebuilt
}

// rebuildTable returns a table with the records of data, the data blocks of another. Its index follows its own, up to indexEnd.
func (s *Store) rebuildTable(reader *sstable.Reader, data []byte, level int) (content []byte, indexEnd int, _ error) {
	format, err := reader.TableFormat()
	if err != nil {
		return nil, 0, err
	}
	var table objstorage.MemObj
	options := s.databaseOptions.MakeWriterOptions(level, format)
	writer := sstable.NewRawWriter(&table, options)
	if err := errors.Join(copyRecords(writer, data, options), writer.Close()); err != nil {
		return nil, 0, err
	}
	layout, err := s.readLayout(table.Data())
	if err != nil {
		return nil, 0, err
	}
	return table.Data(), int(max(getBlockEnd(layout.Index[len(layout.Index)-1]), getBlockEnd(layout.TopIndex))), nil
}

func copyRecords(writer sstable.RawWriter, data []byte, options sstable.WriterOptions) error {
	for len(data) > 0 {
		size := findBlockSize(data)
		if size == 0 {
			return errIndexNotRebuilt
		}
		var decoder colblk.DataBlockDecoder
		var records colblk.DataBlockIter
		// The decoder needs an aligned buffer.
		decoder.Init(options.KeySchema, slices.Clone(data[:size]))
		records.InitOnce(options.KeySchema, options.Comparer, nil)
		err := records.Init(&decoder, sstable.NoTransforms)
		for record := records.First(); record != nil && err == nil; record = records.Next() {
			err = writer.Add(record.K, record.InPlaceValue(), false)
		}
		if err != nil {
			return err
		}
		data = data[size+block.TrailerLen:]
	}
	return nil
}

// findBlockSize returns the size of the shortest start of content that a valid trailer follows, or zero.
func findBlockSize(content []byte) int {
	var checksum uint32
	checkedSize := 0
	for size := 1; size+block.TrailerLen <= len(content); size++ {
		if content[size] != byte(block.NoCompressionIndicator) {
			continue
		}
		checksum, checkedSize = crc32.Update(checksum, castagnoliTable, content[checkedSize:size+1]), size+1
		if binary.LittleEndian.Uint32(content[size+1:]) == maskChecksum(checksum) {
			return size
		}
	}
	return 0
}

func (s *Store) isContentIntact(content []byte) bool {
	file := vfs.NewMemFile(content)
	reader, err := s.openTableReader(file)
	if err != nil {
		return false
	}
	defer func() { _ = reader.Close() }() // The file is in memory.
	return isTableIntact(file, reader)
}
