package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/cli/signing"
)

// minKeysPerRange outweighs the cost of opening an index.
const minKeysPerRange = 256

// dataFile is a base or a segment.
type dataFile struct {
	path, identity string
	// number is that of a segment, or the Segment of a base.
	number int
	// size, unless zero, is the committed size of a segment without an end frame.
	size int64
	// digest identifies the frames within a nonzero size.
	digest []byte
	// key, unless nil, signs or verifies the file and its index. isRefused means that the file needs a key, and is unsigned.
	key       *signing.Key
	isRefused bool
	// isActive means that the file may still grow, so an index file would be of a later state.
	isActive bool
	// addTerms verifies content, and generates its index.
	addTerms func(ctx context.Context, content io.Reader, add addTermFunc) error
	// verifyContent reads all of the file.
	verifyContent func(ctx context.Context) error
	// temporary and temporaryIndex replace the files at path for a segment that is not in the archive.
	temporary, temporaryIndex *io.SectionReader
}

func (m *manifest) newDataFile(directory, name string, number int) *dataFile {
	file := &dataFile{path: filepath.Join(directory, name), identity: m.ID + "/" + name, number: number, key: m.key}
	if m.key != nil && number < m.FirstSignedSegment {
		file.key, file.isRefused = nil, !m.readsUnsignedFiles
	}
	return file
}

// readSection passes the file at path to read, unless there is a replacement. A size of zero selects all of it.
func readSection(path string, size int64, replacement *io.SectionReader, read func(*io.SectionReader) error) error {
	if replacement != nil {
		return read(io.NewSectionReader(replacement, 0, replacement.Size()))
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	if size == 0 {
		if size, err = file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	return read(io.NewSectionReader(file, 0, size))
}

// readContent adds the file's name to an error.
func (f *dataFile) readContent(read func(*io.SectionReader) error) error {
	err := signing.ErrUnsigned
	if !f.isRefused {
		err = readSection(f.path, f.size, f.temporary, read)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", f.path, err)
	}
	return nil
}

func (f *dataFile) writeIndex(ctx context.Context, output io.Writer) error {
	return f.readContent(func(content *io.SectionReader) error {
		return writeIndex(output, f.identity, f.key, func(add addTermFunc) error { return f.addTerms(ctx, content, add) })
	})
}

func (f *dataFile) hasIndexFile() bool {
	_, err := os.Stat(f.path + indexSuffix)
	return !f.isActive && !errors.Is(err, fs.ErrNotExist)
}

func (f *dataFile) saveIndex(ctx context.Context) error {
	return replaceFile(f.path+indexSuffix, func(output io.Writer) error { return f.writeIndex(ctx, output) })
}

func (f *dataFile) readIndexed(ctx context.Context, read func(content io.ReaderAt, terms *index) error) error {
	return f.lookUpKeys(ctx, 1, func(content io.ReaderAt, terms *index, _ int) error { return read(content, terms) })
}

// lookUpKeys calls lookUp for each index below keyCount, concurrently for a few ranges of them. If there is no index
// file with a needed signature, it builds the index in memory, and keeps that of the active segment.
func (f *dataFile) lookUpKeys(ctx context.Context, keyCount int, lookUp func(content io.ReaderAt, terms *index, keyIndex int) error) error {
	built := f.temporaryIndex
	if built == nil && f.key != nil && f.hasIndexFile() {
		built, _ = loadSignedIndex(f.path+indexSuffix, f.key) // The content has a signature of its own.
	}
	if built == nil && (f.key != nil || !f.hasIndexFile()) {
		var buffer bytes.Buffer
		if err := f.writeIndex(ctx, &buffer); err != nil {
			return err
		}
		if built = io.NewSectionReader(bytes.NewReader(buffer.Bytes()), 0, int64(buffer.Len())); f.isActive {
			f.temporaryIndex = built
		}
	}
	return f.readContent(func(content *io.SectionReader) error {
		return readSection(f.path+indexSuffix, 0, built, func(file *io.SectionReader) error {
			group, ctx := errgroup.WithContext(ctx)
			rangeSize := max(minKeysPerRange, keyCount/runtime.GOMAXPROCS(0)+1)
			for start := 0; start < keyCount; start += rangeSize {
				group.Go(func() error {
					terms, err := openIndex(file, f.identity)
					if err != nil {
						return newIndexError(err)
					}
					defer terms.close()
					for keyIndex := start; keyIndex < min(start+rangeSize, keyCount) && err == nil; keyIndex++ {
						err = cmp.Or(ctx.Err(), lookUp(content, terms, keyIndex))
					}
					return err
				})
			}
			return group.Wait()
		})
	})
}

// verifyIndex checks the index file, if there is one.
func (f *dataFile) verifyIndex(ctx context.Context) error {
	if !f.hasIndexFile() {
		return nil
	}
	err := readSection(f.path+indexSuffix, 0, nil, verifyIndexChecksum)
	if err == nil && f.key != nil {
		_, err = loadSignedIndex(f.path+indexSuffix, f.key)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", f.path, newIndexError(err))
	}
	return f.readIndexed(ctx, func(io.ReaderAt, *index) error { return nil })
}
