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
	_, err := stream.Output.Write(slices.Concat(stream.withheld, lines[:len(lines)-len(lineSuffix)]))
	stream.withheld = []byte(lineSuffix)
	return err
}

// Finish completes the output.
func (stream *Stream) Finish() error {
	_, err := stream.Output.Write(stream.withheld)
	return err
}

// Fail marks the output as incomplete.
func (stream *Stream) Fail() {
	_, _ = stream.Output.Write(append(stream.withheld, incompleteLine+"\n"...)) // The caller has an error to report.
}
