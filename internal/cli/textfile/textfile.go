// Package textfile converts text files to UTF-8 without replacing any character.
package textfile

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// invalidByte occurs in no valid UTF-8.
const invalidByte = 0xff

// NewDecoder returns a transformer that removes a byte order mark, and converts UTF-16 that has one. Malformed
// UTF-16 becomes invalid UTF-8, which a parser then reports with its line. The decoders of x/text would
// produce U+FFFD, and so a different valid key.
func NewDecoder() transform.Transformer { return &decoder{} }

type decoder struct {
	hasStarted bool
	// byteOrder is nil for UTF-8.
	byteOrder binary.ByteOrder
}

func (d *decoder) Reset() { *d = decoder{} }

func (d *decoder) Transform(output, input []byte, atEOF bool) (outputSize, inputSize int, err error) {
	if !d.hasStarted {
		switch {
		case len(input) < 3 && !atEOF:
			return 0, 0, transform.ErrShortSrc
		case bytes.HasPrefix(input, []byte("\ufeff")):
			inputSize = 3
		case bytes.HasPrefix(input, []byte("\xff\xfe")):
			inputSize, d.byteOrder = 2, binary.LittleEndian
		case bytes.HasPrefix(input, []byte("\xfe\xff")):
			inputSize, d.byteOrder = 2, binary.BigEndian
		}
		d.hasStarted = true
	}
	if d.byteOrder == nil {
		outputSize, _, err = transform.Nop.Transform(output, input[inputSize:], atEOF)
		return outputSize, inputSize + outputSize, err
	}
	for inputSize < len(input) {
		if len(input)-inputSize < 4 && !atEOF {
			return outputSize, inputSize, transform.ErrShortSrc
		}
		if len(output)-outputSize < utf8.UTFMax {
			return outputSize, inputSize, transform.ErrShortDst
		}
		character, size, isValid := d.decodeCharacter(input[inputSize:])
		if inputSize += size; isValid {
			outputSize += utf8.EncodeRune(output[outputSize:], character)
		} else {
			output[outputSize] = invalidByte
			outputSize++
		}
	}
	return outputSize, inputSize, nil
}

func (d *decoder) decodeCharacter(input []byte) (character rune, size int, isValid bool) {
	if len(input) < 2 {
		return 0, 1, false
	}
	character = rune(d.byteOrder.Uint16(input))
	if utf16.IsSurrogate(character) && len(input) >= 4 {
		if pair := utf16.DecodeRune(character, rune(d.byteOrder.Uint16(input[2:]))); pair != utf8.RuneError {
			return pair, 4, true
		}
	}
	return character, 2, !utf16.IsSurrogate(character)
}
