package backup

import (
	"cmp"
	"context"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

const deduplicationMemorySize = 256 << 20

// removeOverwrittenEntries rewrites the salvaged backup in file with only the last entry of each key, and returns the finished writer.
func removeOverwrittenEntries(ctx context.Context, file *os.File, key *signing.Key) (*writer, error) {
	sorter, err := shardsort.New(shardsort.Config{ShardCount: 1, MemorySize: deduplicationMemorySize, TemporaryDirectory: filepath.Dir(file.Name())})
	if err != nil {
		return nil, err
	}
	defer sorter.Close()
	summary, err := ReadSigned(io.NewSectionReader(file, 0, math.MaxInt64), key, func(entry entrycodec.Entry) error { return cmp.Or(ctx.Err(), sorter.Add(1, entry)) })
	if err != nil {
		return nil, err
	}
	_, err = file.Seek(0, io.SeekStart)
	if err = cmp.Or(err, file.Truncate(0), sorter.Finish()); err != nil {
		return nil, err
	}
	reader, err := sorter.NewReader(1, 1)
	if err != nil {
		return nil, err
	}
	output, err := newVersionedWriter(file, salvagedFormatVersion)
	if err != nil {
		return nil, err
	}
	summary.KeyCount, summary.ByteCount = 0, 0
	output.summary, output.key = summary, key
	for {
		entry, addedCount, err := reader.ReadEntry()
		if err != nil {
			return nil, err
		}
		if addedCount == 0 {
			return output, output.finishWithLosses(summary.Salvage.Losses)
		}
		if err := cmp.Or(ctx.Err(), output.addEntries([]entrycodec.Entry{entry})); err != nil {
			return nil, err
		}
	}
}
