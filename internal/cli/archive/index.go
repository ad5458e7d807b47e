package archive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
)

// An index is an SSTable, an optional signature with signedIndexMagic, and the SHA-256 hash of all that.
// The first byte of a term gives its kind.
const (
	// identityTerm has the archive's ID and the name of the indexed file.
	identityTerm = "a"
	// In a segment, newestTimeTerm has the greatest time of a change.
	newestTimeTerm = "b"
	// In a base, chunkTerm precedes a shard and the last key of a chunk, and summaryTerm has the backup's summary.
	chunkTerm   = "c"
	summaryTerm = "s"
	// In a segment, keyTerm precedes a change's key and offset, and tokenTerm its token ID and offset.
	keyTerm   = "k"
	tokenTerm = "t"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// location is a range of a file. It has a checksum of its own, because that of a frame needs all earlier frames.
type location struct {
	offset int64
	size   uint32
	// checksum is the start of a SHA-256 hash, so an index's signature covers the range. An index of format version 1 has a CRC.
	checksum [locationChecksumSize]byte
	isCRC    bool
}

const locationRangeSize, locationChecksumSize = 12, 16

func newLocation(offset int64, data []byte) location {
	digest := sha256.Sum256(data)
	return location{offset: offset, size: uint32(len(data)), checksum: [locationChecksumSize]byte(digest[:])}
}

func (l location) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(l.offset)), l.size), l.checksum[:]...)
}

func decodeLocation(data []byte) (location, error) {
	checksumSize := len(data) - locationRangeSize
	if checksumSize != locationChecksumSize && checksumSize != crc32.Size || binary.BigEndian.Uint32(data[8:]) > frames.MaxSize {
		return location{}, errors.New("the index has an invalid location")
	}
	decoded := location{offset: int64(binary.BigEndian.Uint64(data)), size: binary.BigEndian.Uint32(data[8:]), isCRC: checksumSize == crc32.Size}
	copy(decoded.checksum[:], data[locationRangeSize:])
	return decoded, nil
}

func (l location) hasContent(data []byte) bool {
	if l.isCRC {
		return crc32.Checksum(data, checksumTable) == binary.BigEndian.Uint32(l.checksum[:])
	}
	return newLocation(l.offset, data) == l
}

func (l location) readFrom(file io.ReaderAt) ([]byte, error) {
	data := make([]byte, l.size)
	if _, err := file.ReadAt(data, l.offset); errors.Is(err, io.EOF) {
		return nil, frames.ErrTruncated
	} else if err != nil {
		return nil, err
	}
	if !l.hasContent(data) {
		return nil, fmt.Errorf("at byte %d: %w: the checksum does not match", l.offset, frames.ErrDamaged)
	}
	return data, nil
}

// addTermFunc takes terms in ascending order.
type addTermFunc func(term, value []byte) error

type tableOutput struct{ output *bufio.Writer }

func (t tableOutput) Write(data []byte) error {
	_, err := t.output.Write(data)
	return err
}

func (t tableOutput) Finish() error { return t.output.Flush() }
func (tableOutput) Abort()          {}

func writeIndex(output io.Writer, identity string, key *signing.Key, addTerms func(addTermFunc) error) error {
	digest := sha256.New()
	table := sstable.NewWriter(tableOutput{bufio.NewWriterSize(io.MultiWriter(output, digest), 1<<20)}, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2})
	err := table.Set([]byte(identityTerm), []byte(identity))
	if err == nil {
		err = addTerms(table.Set)
	}
	if closeError := table.Close(); err == nil {
		err = closeError
	}
	if signature := key.SignMessage(indexPurpose, digest.Sum(nil)); err == nil && signature != nil {
		_, err = io.MultiWriter(output, digest).Write(append(signature, signedIndexMagic...))
	}
	if err == nil {
		_, err = output.Write(digest.Sum(nil))
	}
	return err
}

// verifyIndexChecksum reads all of an index.
func verifyIndexChecksum(file *io.SectionReader) error {
	digest, expected := sha256.New(), make([]byte, sha256.Size)
	_, err := io.CopyN(digest, file, file.Size()-sha256.Size)
	if err == nil {
		_, err = io.ReadFull(file, expected)
	}
	if err != nil || !bytes.Equal(digest.Sum(nil), expected) {
		return errors.Join(errors.New("the checksum does not match"), err)
	}
	return nil
}

type tableInput struct{ file *io.SectionReader }

func (t tableInput) ReadAt(_ context.Context, buffer []byte, offset int64) error {
	_, err := t.file.ReadAt(buffer, offset)
	return err
}

func (tableInput) Close() error  { return nil }
func (t tableInput) Size() int64 { return t.file.Size() }

func (t tableInput) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(t))
}

// index looks up terms. It caches only its current block.
type index struct {
	table    *sstable.Reader
	iterator sstable.Iterator
}

func openIndex(file *io.SectionReader, identity string) (*index, error) {
	tableFile, _ := splitIndex(file)
	table, err := sstable.NewReader(context.Background(), tableInput{tableFile}, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, table.Close())
	}
	opened := &index{table: table, iterator: iterator}
	actual, err := opened.getValue(identityTerm)
	if err == nil && string(actual) != identity {
		err = fmt.Errorf("it is the index of %q, and must be that of %q", actual, identity)
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (x *index) close() {
	_, _ = x.iterator.Close(), x.table.Close() // visitTerms has returned the iterator's error.
}

// errStopVisit ends visitTerms without an error.
var errStopVisit = errors.New("the visit is complete")

// visitTerms passes the terms from start on that have prefix to visit, whose arguments are valid only during the call.
func (x *index) visitTerms(prefix, start []byte, visit func(term, value []byte) error) error {
	for item := x.iterator.SeekGE(start, 0); item != nil && bytes.HasPrefix(item.K.UserKey, prefix); item = x.iterator.Next() {
		value, _, err := item.Value(nil)
		if err == nil {
			err = visit(item.K.UserKey, value)
		}
		if errors.Is(err, errStopVisit) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if err := x.iterator.Error(); err != nil {
		return newIndexError(err)
	}
	return nil
}

func (x *index) getValue(term string) (found []byte, err error) {
	err = x.visitTerms([]byte(term), []byte(term), func(_, value []byte) error {
		found = bytes.Clone(value)
		return errStopVisit
	})
	return found, err
}

var errIndexDamaged = errors.New("its index is damaged, and can be deleted: the follower rebuilds it")

func newIndexError(cause error) error {
	if errors.Is(cause, errIndexDamaged) {
		return cause
	}
	return fmt.Errorf("%w (%w)", errIndexDamaged, cause)
}
