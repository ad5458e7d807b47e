package jsonlines

import (
	"errors"
	"io"
	"slices"
)

const (
	// incompleteLine ends the output of a failed export. No JSON parser accepts it.
	incompleteLine = "shiftkv: the export is incomplete"
	lineSuffix     = "}\n"
	// maxAtomicWriteSize is Linux's PIPE_BUF: a pipe takes such a write whole or not at all.
	maxAtomicWriteSize = 4096
)

// ErrIncomplete is the result of Reader.Advance at the line that Stream.Fail writes.
var ErrIncomplete = errors.New("the input is the output of an export that failed")

// Stream withholds the end of its last line until Finish, so that the output of a killed process is malformed.
type Stream struct {
	Output   io.Writer
	withheld []byte
}

// WriteLines takes the output of one or more calls of Write.
func (stream *Stream) WriteLines(lines []byte) error {
	err := stream.writeChunks(slices.Concat(stream.withheld, lines[:len(lines)-len(lineSuffix)]))
	stream.withheld = []byte(lineSuffix)
	return err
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
	_, err := stream.Output.Write(stream.withheld)
	return err
}

// Fail marks the output as incomplete.
func (stream *Stream) Fail() {
	_ = stream.writeChunks(append(stream.withheld, incompleteLine+"\n"...)) // The caller has an error to report.
}
