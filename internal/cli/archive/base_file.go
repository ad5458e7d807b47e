package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

const (
	// A chunk is a sequence of adjacent entries of one shard, and is what a lookup reads.
	targetChunkSize = 32 << 10
	sortMemorySize  = 64 << 20
)

// baseFile reads a base, in sequence or through its index.
type baseFile struct {
	*dataFile
	base
	sharding client.Sharding
	// temporaryDirectory holds the terms while they are sorted.
	temporaryDirectory string
}

func (m *manifest) newBaseFile(directory, temporaryDirectory string, listed base) baseFile {
	file := baseFile{
		dataFile: m.newDataFile(directory, getBaseName(listed.Segment), listed.Segment), base: listed,
		sharding: m.getSharding(), temporaryDirectory: temporaryDirectory,
	}
	file.addTerms = file.addBaseTerms
	file.verifyContent = func(ctx context.Context) error {
		_, err := file.visitEntries(ctx, "", func(client.Entry) error { return nil })
		return err
	}
	return file
}

func getChunkTerm(shard int, key string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(chunkTerm), uint32(shard)), key...)
}

// readBackup refuses a file that another backup has replaced.
func (f baseFile) readBackup(content io.Reader, visit func(entry client.Entry, encoded []byte, offset int64) error) (backup.Summary, error) {
	summary, err := backup.ReadWithOffsets(content, f.key, visit)
	if err == nil && (summary.ClusterID != f.sharding.ClusterID || !summary.StartedAt.Equal(f.SummaryStartedAt)) {
		err = fmt.Errorf("it is a backup of cluster %q from %s, and not the archive's base", summary.ClusterID, FormatTime(summary.StartedAt))
	}
	return summary, err
}

// addBaseTerms relies on backup.Create, which writes each shard's keys in ascending order.
func (f baseFile) addBaseTerms(ctx context.Context, content io.Reader, add addTermFunc) error {
	sorter, err := shardsort.New(shardsort.Config{ShardCount: f.sharding.ShardCount, MemorySize: sortMemorySize, TemporaryDirectory: f.temporaryDirectory})
	if err != nil {
		return err
	}
	defer sorter.Close()
	var chunk []byte
	var chunkOffset int64
	chunkShard, lastKeys := 0, make([]string, f.sharding.ShardCount+1)
	endChunk := func() error {
		if len(chunk) == 0 {
			return nil
		}
		return cmp.Or(ctx.Err(), sorter.Add(chunkShard, client.Entry{Key: lastKeys[chunkShard], Value: newLocation(chunkOffset, chunk).appendTo(nil)}))
	}
	summary, err := f.readBackup(content, func(entry client.Entry, encoded []byte, offset int64) (err error) {
		shard := f.sharding.GetShard(entry.Key)
		if entry.Key <= lastKeys[shard] {
			return fmt.Errorf("the key %q is out of order", entry.Key)
		}
		if shard != chunkShard || offset != chunkOffset+int64(len(chunk)) || len(chunk)+len(encoded) > targetChunkSize {
			err = endChunk()
			chunk, chunkOffset, chunkShard = chunk[:0], offset, shard
		}
		chunk, lastKeys[shard] = append(chunk, encoded...), entry.Key
		return err
	})
	if err = cmp.Or(err, endChunk(), sorter.Finish()); err == nil {
		err = sorter.VisitEntries(func(shard int, entry client.Entry) error { return add(getChunkTerm(shard, entry.Key), entry.Value) })
	}
	if err != nil {
		return err
	}
	document, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	return add([]byte(summaryTerm), document)
}

// visitEntries reads the entries whose keys start with prefix. Without a prefix, it verifies the file.
func (f baseFile) visitEntries(ctx context.Context, prefix string, visit func(client.Entry) error) (summary backup.Summary, err error) {
	if prefix == "" {
		err = f.readContent(func(content *io.SectionReader) (err error) {
			summary, err = f.readBackup(content, func(entry client.Entry, _ []byte, _ int64) error { return cmp.Or(ctx.Err(), visit(entry)) })
			return err
		})
		return summary, err
	}
	err = f.readIndexed(ctx, func(content io.ReaderAt, terms *index) error {
		err := readSummary(terms, &summary)
		for shard := 1; shard <= f.sharding.ShardCount && err == nil; shard++ {
			err = visitShardEntries(content, terms, shard, prefix, func(entry client.Entry, _ location) error {
				if !strings.HasPrefix(entry.Key, prefix) {
					return errStopVisit
				}
				return cmp.Or(ctx.Err(), visit(entry))
			})
		}
		return err
	})
	return summary, err
}

// visitKeys reads the entries of those keys that the base has, concurrently. keys is not empty.
func (f baseFile) visitKeys(ctx context.Context, keys []string, visit func(keyIndex int, value []byte, located location)) (summary backup.Summary, err error) {
	err = f.lookUpKeys(ctx, len(keys), func(content io.ReaderAt, terms *index, keyIndex int) error {
		if keyIndex == 0 {
			if err := readSummary(terms, &summary); err != nil {
				return err
			}
		}
		key := keys[keyIndex]
		return visitShardEntries(content, terms, f.sharding.GetShard(key), key, func(entry client.Entry, located location) error {
			if entry.Key == key {
				visit(keyIndex, entry.Value, located)
			}
			return errStopVisit
		})
	})
	return summary, err
}

func readSummary(terms *index, summary *backup.Summary) error {
	document, err := terms.getValue(summaryTerm)
	if err = cmp.Or(err, json.Unmarshal(document, summary)); err != nil {
		return newIndexError(err)
	}
	return nil
}

// visitShardEntries passes the entries of shard from the key start on to visit, until that returns errStopVisit.
func visitShardEntries(content io.ReaderAt, terms *index, shard int, start string, visit func(client.Entry, location) error) error {
	return terms.visitTerms(getChunkTerm(shard, ""), getChunkTerm(shard, start), func(_, value []byte) error { return visitChunk(content, value, start, visit) })
}

func visitChunk(content io.ReaderAt, encodedLocation []byte, start string, visit func(client.Entry, location) error) error {
	chunk, err := decodeLocation(encodedLocation)
	if err != nil {
		return err
	}
	data, err := chunk.readFrom(content)
	for offset := chunk.offset; err == nil && len(data) > 0; {
		entry, rest, err := entrycodec.Cut(data)
		encoded := data[:len(data)-len(rest)]
		if err == nil && entry.Key >= start {
			err = visit(entry, newLocation(offset, encoded))
		}
		if err != nil {
			return err
		}
		data, offset = rest, offset+int64(len(encoded))
	}
	return err
}
