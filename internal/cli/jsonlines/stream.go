package jsonlines

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

const (
	// incompleteLine ends the output of a failed export. No JSON parser accepts it.
	incompleteLine = "shiftkv: the export is incomplete"
	lineSuffix     = "}\n"
	// unfinishedPrefix starts the file of an export until it is complete and synced. It has another first byte than a line.
	unfinishedPrefix = `!"key`
	// maxAtomicWriteSize is Linux's PIPE_BUF: a pipe takes such a write whole or not at all.
	maxAtomicWriteSize = 4096
)

// ErrIncomplete is the result of Reader.Advance at the line that Stream.Fail writes, or at unfinishedPrefix.
var ErrIncomplete = errors.New("the input is the output of an export that failed")

// IsUnfinishedFile reports whether head starts the file of an incomplete export, whose first byte may still change.
func IsUnfinishedFile(head []byte) bool { return bytes.HasPrefix(head, []byte(unfinishedPrefix)) }

// Stream withholds the end of its last line until Finish, so that the output of a killed process is malformed.
// A power loss can cut a file anywhere, so in a regular file it also withholds the first byte.
type Stream struct {
	Output   io.Writer
	withheld []byte
	// markedFile, unless nil, has unfinishedPrefix at markedOffset.
	markedFile   *os.File
	markedOffset int64
}

// WriteLines takes the output of one or more calls of Write.
func (stream *Stream) WriteLines(lines []byte) error {
	data := slices.Concat(stream.withheld, lines[:len(lines)-len(lineSuffix)])
	if stream.withheld == nil {
		if stream.markedFile, stream.markedOffset = findRewritableFile(stream.Output); stream.markedFile != nil {
			data[0] = unfinishedPrefix[0]
		}
	}
	stream.withheld = []byte(lineSuffix)
	return stream.writeChunks(data)
}

// findRewritableFile returns a file in which WriteAt changes the next byte of output, at offset. It returns nil unless
// output is a regular file. WriteAt refuses O_APPEND, so such a file is opened again, which only Linux can do.
func findRewritableFile(output io.Writer) (file *os.File, offset int64) {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil, 0
	}
	info, statError := file.Stat()
	offset, seekError := file.Seek(0, io.SeekCurrent)
	if errors.Join(statError, seekError) != nil || !info.Mode().IsRegular() {
		return nil, 0
	}
	if _, err := file.WriteAt(nil, offset); err == nil {
		return file, offset
	}
	file, _ = os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_RDWR, 0) // The result is nil after an error.
	return file, info.Size()
}

// writeChunks ends no write of data, except the last, at the end of a line.
func (stream *Stream) writeChunks(data []byte) error {
	for len(data) > 0 {
		count, err := stream.Output.Write(data[:findOffsetInsideLine(data, min(len(data), maxAtomicWriteSize))])
		if err != nil {
			stream.removeLastBytes(count - findOffsetInsideLine(data, count))
			return err
		}
		data = data[count:]
	}
	return nil
}

// findOffsetInsideLine lowers offset if data continues there after a whole line.
func findOffsetInsideLine(data []byte, offset int) int {
	if offset > 0 && offset < len(data) && (data[offset-1] == '\n' || data[offset] == '\n') {
		return max(0, offset-len(lineSuffix))
	}
	return offset
}

type truncatableFile interface {
	io.Seeker
	Truncate(size int64) error
}

// removeLastBytes has an effect only on a regular file.
func (stream *Stream) removeLastBytes(count int) {
	if file, isFile := stream.Output.(truncatableFile); isFile && count > 0 {
		if size, err := file.Seek(-int64(count), io.SeekCurrent); err == nil {
			_ = file.Truncate(size) // The caller has an error to report.
		}
	}
}

// Finish completes the output.
func (stream *Stream) Finish() error {
	if _, err := stream.Output.Write(stream.withheld); err != nil || stream.markedFile == nil {
		return err
	}
	if stream.markedFile != stream.Output {
		defer func() { _ = stream.markedFile.Close() }() // It has been synced, or there is an error.
		head := make([]byte, len(unfinishedPrefix))
		if _, err := stream.markedFile.ReadAt(head, stream.markedOffset); err != nil || !IsUnfinishedFile(head) {
			return errors.Join(errors.New("another process has changed the output file during the export"), err)
		}
	}
	if err := stream.markedFile.Sync(); err != nil {
		return err
	}
	if _, err := stream.markedFile.WriteAt([]byte("{"), stream.markedOffset); err != nil {
		return err
	}
	return stream.markedFile.Sync()
}

// Fail marks the output as incomplete.
func (stream *Stream) Fail() {
	_ = stream.writeChunks(append(stream.withheld, incompleteLine+"\n"...)) // The caller has an error to report.
}
