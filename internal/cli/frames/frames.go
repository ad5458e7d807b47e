// Package frames is the checksummed framing that backups and the change segments of an archive share.
//
// A frame is a uvarint length, its content, and the SHA-256 hash of all contents so far. That detects a damaged, missing
// or reordered frame before its content is used.
package frames

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// MaxSize bounds the content of a frame.
const MaxSize = 4 << 20

// Errors of ReadFrame.
var (
	ErrTruncated = errors.New("the backup is truncated")
	ErrDamaged   = errors.New("the backup is damaged")
)

// IsReadError reports that the system could not read an existing file. That says nothing about its content.
func IsReadError(err error) bool {
	var pathError *fs.PathError
	return errors.As(err, &pathError) && !errors.Is(err, fs.ErrNotExist)
}

// chain is the state after a sequence of frames.
type chain struct {
	// digest hashes the contents, and checksums the checksums, which also depend on where each frame ends.
	digest, checksums hash.Hash
	size              int64
}

func newChain(headerSize int) chain { return chain{sha256.New(), sha256.New(), int64(headerSize)} }

// GetDigest returns a hash that identifies the frames so far, for a signature.
func (c *chain) GetDigest() []byte { return c.checksums.Sum(nil) }

// addFrame returns the checksum that follows content.
func (c *chain) addFrame(content []byte) []byte {
	_, _ = c.digest.Write(content) // A hash never fails.
	c.size += int64(len(binary.AppendUvarint(nil, uint64(len(content)))) + len(content) + sha256.Size)
	checksum := c.digest.Sum(nil)
	_, _ = c.checksums.Write(checksum)
	return checksum
}

// GetOffset returns the file offset after the last frame.
func (c *chain) GetOffset() int64 { return c.size }

// Writer appends frames. It is unusable after an error.
type Writer struct {
	chain
	output io.Writer
}

// NewWriter first writes header, which no checksum covers.
func NewWriter(output io.Writer, header []byte) (*Writer, error) {
	_, err := output.Write(header)
	return &Writer{newChain(len(header)), output}, err
}

// WriteFrame calls Write once.
func (w *Writer) WriteFrame(content []byte) error {
	_, err := w.output.Write(append(entrycodec.AppendField(nil, content), w.addFrame(content)...))
	return err
}

// Reader reads and verifies frames.
type Reader struct {
	chain
	input *bufio.Reader
}

// NewReader takes an input from which the caller has read a header of headerSize bytes.
func NewReader(input *bufio.Reader, headerSize int) *Reader {
	return &Reader{newChain(headerSize), input}
}

// ReadFrame returns the content of the next frame in a new slice, and the file offset of that content.
func (r *Reader) ReadFrame() (content []byte, offset int64, err error) {
	checksum := make([]byte, sha256.Size)
	if content, err = entrycodec.ReadField(r.input, MaxSize); err == nil {
		_, err = io.ReadFull(r.input, checksum)
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, 0, ErrTruncated
	case IsReadError(err):
		return nil, 0, err
	case err != nil:
		return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	case !bytes.Equal(checksum, r.addFrame(content)):
		return nil, 0, fmt.Errorf("%w: the checksum does not match", ErrDamaged)
	}
	return content, r.size - sha256.Size - int64(len(content)), nil
}

// ContinueWriting returns a writer whose frames follow the last one that was read. The reader is then unusable.
func (r *Reader) ContinueWriting(output io.Writer) *Writer { return &Writer{r.chain, output} }
