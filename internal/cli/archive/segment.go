package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

const (
	segmentMagic    = "shiftkv changes\n"
	targetFrameSize = 1 << 20
	// A segment's index is built in memory, which these limits bound.
	maxSegmentSize        = 256 << 20
	maxSegmentChangeCount = 500_000
)

// The first byte of a frame.
const (
	headerFrame  = 'H'
	changesFrame = 'C'
	endFrame     = 'E'
)

// The flags of an encoded change.
const (
	deletedFlag = 1 << iota
	overwrittenFlag
)

var errInvalidChange = errors.New("a change is invalid")

func appendChange(buffer []byte, change Change) []byte {
	var flags byte
	if change.IsDeleted {
		flags |= deletedFlag
	}
	if change.IsOverwritten {
		flags |= overwrittenFlag
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, flags), change.Version)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(change.Time.UnixMicro()))
	return entrycodec.Append(entrycodec.AppendField(buffer, change.TokenID), entrycodec.Entry{Key: change.Key, Value: change.Value})
}

// cutChange returns the first change of data. Its value is a part of data.
func cutChange(data []byte) (_ Change, rest []byte, _ error) {
	const fixedSize = 17
	if len(data) < fixedSize {
		return Change{}, nil, errInvalidChange
	}
	tokenID, rest, err := entrycodec.CutField(data[fixedSize:])
	if err != nil {
		return Change{}, nil, errInvalidChange
	}
	entry, rest, err := entrycodec.Cut(rest)
	return Change{
		Key: entry.Key, Value: entry.Value, IsDeleted: data[0]&deletedFlag != 0, IsOverwritten: data[0]&overwrittenFlag != 0,
		Version: binary.BigEndian.Uint64(data[1:]), Time: time.UnixMicro(int64(binary.BigEndian.Uint64(data[9:]))).UTC(), TokenID: string(tokenID),
	}, rest, err
}

// segmentHeader is the first frame of a segment.
type segmentHeader struct {
	// Identity is the archive's ID and the file's name.
	Identity string `json:"identity"`
	// CompleteUntil is that of the period before this segment.
	CompleteUntil time.Time `json:"complete_until"`
	// AreTimesChecked means that a timeChecker has accepted CompleteUntil and the times of the changes.
	AreTimesChecked bool `json:"are_times_checked,omitempty"`
}

// segmentWriter appends changes to a segment. It is unusable after an error.
type segmentWriter struct {
	file        *os.File
	output      *frames.Writer
	frame       []byte
	changeCount int
	key         *signing.Key
}

func newSegmentWriter(file *os.File, header segmentHeader, key *signing.Key) (*segmentWriter, error) {
	document, _ := json.Marshal(header) // Strings and the times of a cluster always encode.
	output, err := frames.NewWriter(file, []byte(segmentMagic))
	if err == nil {
		err = output.WriteFrame(append([]byte{headerFrame}, key.SignDocument(segmentHeaderPurpose, nil, document)...))
	}
	return &segmentWriter{file: file, output: output, frame: []byte{changesFrame}, key: key}, err
}

// resumeSegment verifies the part of file that expected describes, and discards the rest.
func resumeSegment(file *os.File, expected *dataFile) (*segmentWriter, error) {
	writer, size := &segmentWriter{file: file, frame: []byte{changesFrame}, key: expected.key}, expected.size
	reader, err := newSegmentReader(io.NewSectionReader(file, 0, size), expected)
	if err == nil {
		err = reader.visitChanges(func(Change, []byte, int64) error {
			writer.changeCount++
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	writer.output = reader.input.ContinueWriting(file)
	_, err = file.Seek(size, io.SeekStart)
	return writer, errors.Join(err, file.Truncate(size))
}

func (w *segmentWriter) addChanges(changes []Change) error {
	for _, change := range changes {
		w.changeCount++
		if w.frame = appendChange(w.frame, change); len(w.frame) >= targetFrameSize {
			if err := w.flushFrame(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *segmentWriter) flushFrame() (err error) {
	if len(w.frame) > 1 {
		err = w.output.WriteFrame(w.frame)
		w.frame = w.frame[:1]
	}
	return err
}

func (w *segmentWriter) isFull() bool {
	return w.output.GetOffset() >= maxSegmentSize || w.changeCount >= maxSegmentChangeCount
}

func (w *segmentWriter) writeEnd() error {
	if err := w.flushFrame(); err != nil {
		return err
	}
	return w.output.WriteFrame(append([]byte{endFrame}, w.key.SignMessage(segmentEndPurpose, w.output.GetDigest())...))
}

// segmentReader verifies a segment as it reads.
type segmentReader struct {
	header   segmentHeader
	buffered *bufio.Reader
	input    *frames.Reader
	// expected has a size of zero for a segment with an end frame.
	expected *dataFile
}

func newSegmentReader(file io.Reader, expected *dataFile) (*segmentReader, error) {
	buffered := bufio.NewReader(file)
	reader := &segmentReader{buffered: buffered, input: frames.NewReader(buffered, len(segmentMagic)), expected: expected}
	magic := make([]byte, len(segmentMagic))
	if _, err := io.ReadFull(buffered, magic); frames.IsReadError(err) {
		return nil, err
	} else if string(magic) != segmentMagic {
		return nil, fmt.Errorf("%w: the file does not start like a segment", frames.ErrDamaged)
	}
	frame, _, err := reader.input.ReadFrame()
	if err != nil {
		return nil, err
	}
	if len(frame) == 0 || frame[0] != headerFrame || json.Unmarshal(frame[1:], &reader.header) != nil || reader.header.Identity != expected.identity {
		return nil, fmt.Errorf("%w: the segment is %q, and must be %q", frames.ErrDamaged, reader.header.Identity, expected.identity)
	}
	return reader, expected.key.VerifyDocument(segmentHeaderPurpose, nil, frame[1:])
}

// visitChanges passes each change to visit, with its encoding and its offset in the file.
func (r *segmentReader) visitChanges(visit func(change Change, encoded []byte, offset int64) error) error {
	for r.input.GetOffset() != r.expected.size {
		digest := r.input.GetDigest()
		frame, frameOffset, err := r.input.ReadFrame()
		switch {
		case err != nil:
			return fmt.Errorf("at byte %d: %w", r.input.GetOffset(), err)
		case len(frame) > 0 && frame[0] == endFrame && r.expected.size == 0:
			if _, err := r.buffered.ReadByte(); !errors.Is(err, io.EOF) {
				return cmp.Or(err, fmt.Errorf("%w: the file continues after its end", frames.ErrDamaged))
			}
			return r.expected.key.VerifyMessage(segmentEndPurpose, digest, frame[1:])
		case len(frame) == 0 || frame[0] != changesFrame:
			return fmt.Errorf("%w: the type of the frame at byte %d is unknown", frames.ErrDamaged, frameOffset)
		}
		for start := 1; start < len(frame); {
			change, rest, err := cutChange(frame[start:])
			if err != nil {
				return err
			}
			end := len(frame) - len(rest)
			if err := visit(change, frame[start:end], frameOffset+int64(start)); err != nil {
				return err
			}
			start = end
		}
	}
	if r.expected.key != nil && !bytes.Equal(r.input.GetDigest(), r.expected.digest) {
		return signing.ErrInvalid
	}
	return nil
}
