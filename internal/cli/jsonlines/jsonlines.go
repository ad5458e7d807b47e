// Package jsonlines reads and writes the JSON Lines format of "shiftkv import" and "shiftkv export".
package jsonlines

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// maxLineSize fits the largest value with every byte escaped as \u00XX.
const maxLineSize = 8 << 20

// document has one field of each pair. It is not read with encoding/json, which would silently replace
// invalid UTF-8 and unpaired surrogates, and accept a repeated name.
type document struct {
	Key         *string `json:"key,omitzero"`
	KeyBase64   *[]byte `json:"key_base64,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 *[]byte `json:"value_base64,omitzero"`
}

// Write appends the line of entry to output. It uses base64 only for bytes that are not UTF-8.
func Write(output *bytes.Buffer, entry entrycodec.Entry) error {
	var line document
	line.Key, line.KeyBase64 = encodeField([]byte(entry.Key))
	line.Value, line.ValueBase64 = encodeField(entry.Value)
	if err := json.MarshalWrite(output, &line); err != nil {
		return err
	}
	return output.WriteByte('\n')
}

// ChangeMetadata is what a line of "shiftkv changes" has beyond one of an export.
type ChangeMetadata struct {
	Version   uint64    `json:"version,string,omitzero"`
	TokenID   string    `json:"token_id,omitzero"`
	Time      time.Time `json:"time,omitzero"`
	IsDeleted bool      `json:"deleted"`
	// Only "backup history" sets these. A base has no version, and an overwritten change no value.
	IsBase        bool `json:"base,omitzero"`
	IsOverwritten bool `json:"overwritten,omitzero"`
}

// WriteChange is Write with metadata. The line of a deletion has no value, so an import rejects it.
func WriteChange(output *bytes.Buffer, entry entrycodec.Entry, metadata ChangeMetadata) error {
	line := struct {
		document
		ChangeMetadata
	}{ChangeMetadata: metadata}
	if line.Key, line.KeyBase64 = encodeField([]byte(entry.Key)); !metadata.IsDeleted && !metadata.IsOverwritten {
		line.Value, line.ValueBase64 = encodeField(entry.Value)
	}
	if err := json.MarshalWrite(output, &line); err != nil {
		return err
	}
	return output.WriteByte('\n')
}

func encodeField(field []byte) (text *string, binary *[]byte) {
	if utf8.Valid(field) {
		return new(string(field)), nil
	}
	return nil, &field
}

// Parse returns the valid entry of one line. It ignores unknown names.
func Parse(text []byte) (entrycodec.Entry, error) {
	var line document
	if err := json.Unmarshal(text, &line); err != nil {
		return entrycodec.Entry{}, describeError(err, text)
	}
	key, err := decodeField("key", line.Key, line.KeyBase64)
	if err != nil {
		return entrycodec.Entry{}, err
	}
	value, err := decodeField("value", line.Value, line.ValueBase64)
	if err != nil {
		return entrycodec.Entry{}, err
	}
	entry := entrycodec.Entry{Key: string(key), Value: value}
	return entry, entry.Validate()
}

func decodeField(name string, text *string, binary *[]byte) ([]byte, error) {
	switch {
	case (text == nil) == (binary == nil):
		return nil, fmt.Errorf("expected exactly one of the strings %q and %q", name, name+"_base64")
	case text != nil:
		return []byte(*text), nil
	default:
		return *binary, nil
	}
}

func describeError(err error, text []byte) error {
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	switch {
	case !isSemantic && bytes.Contains(text, []byte("}\r{")):
		return errors.New("the lines end with CR alone, and must end with LF or CRLF")
	case !isSemantic:
		return fmt.Errorf("expected one JSON object in UTF-8 on each line: %.200q", err.Error())
	case semantic.JSONPointer == "":
		return errors.New(`expected an object such as {"key": "...", "value": "..."} on each line, with no enclosing array`)
	case semantic.JSONKind == '"':
		return fmt.Errorf("%q is not standard base64 with padding", semantic.JSONPointer.LastToken())
	default:
		return fmt.Errorf("%q must be a string", semantic.JSONPointer.LastToken())
	}
}

// Reader returns the lines of a file, which may have a byte order mark, CRLF and blank lines.
type Reader struct {
	input      *bufio.Reader
	lineNumber int64
	line       []byte
	// isLineTruncated means that the rest of line is still in input.
	isLineTruncated bool
}

// NewReader returns a reader at the first line.
func NewReader(input io.Reader) *Reader {
	return &Reader{input: bufio.NewReaderSize(transform.NewReader(input, textfile.NewDecoder()), maxLineSize)}
}

// Advance moves to the next line that is not blank. After the last one it returns io.EOF.
func (reader *Reader) Advance() error {
	if err := reader.CopyLine(io.Discard); err != nil {
		return err
	}
	for {
		reader.lineNumber++
		if err := reader.readFragment(); err != nil {
			return err
		}
		if len(reader.line) == 0 {
			return io.EOF
		}
		if string(bytes.TrimSpace(reader.line)) == incompleteLine || IsUnfinishedFile(reader.line) {
			return fmt.Errorf("line %d: %w", reader.lineNumber, ErrIncomplete)
		}
		if reader.isLineTruncated || len(bytes.TrimSpace(reader.line)) > 0 {
			return nil
		}
	}
}

func (reader *Reader) readFragment() (err error) {
	reader.line, err = reader.input.ReadSlice('\n')
	if reader.isLineTruncated = errors.Is(err, bufio.ErrBufferFull); reader.isLineTruncated || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// IsLineUnterminated reports whether the input ends inside the current line, as after a broken pipe.
// It is false for a line that no export starts with.
func (reader *Reader) IsLineUnterminated() bool {
	text := bytes.TrimSpace(reader.line)
	// Fewer than utf8.UTFMax bytes may be a truncated character or byte order mark.
	hasValidPrefix := len(text) < utf8.UTFMax || text[0] == '{' || bytes.HasPrefix([]byte(incompleteLine), text)
	return hasValidPrefix && !reader.isLineTruncated && !bytes.HasSuffix(reader.line, []byte("\n"))
}

// GetLineNumber counts from 1, and includes blank lines.
func (reader *Reader) GetLineNumber() int64 { return reader.lineNumber }

// ParseLine returns the entry of the current line.
func (reader *Reader) ParseLine() (entrycodec.Entry, error) {
	if reader.isLineTruncated {
		return entrycodec.Entry{}, fmt.Errorf("the line has more than %d bytes", maxLineSize)
	}
	return Parse(reader.line)
}

// CopyLine consumes the current line, and writes all of it to output, with its line ending.
func (reader *Reader) CopyLine(output io.Writer) error {
	for {
		if _, err := output.Write(reader.line); err != nil || !reader.isLineTruncated {
			return err
		}
		if err := reader.readFragment(); err != nil {
			return err
		}
	}
}
