package data

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

var errEmptyInput = errors.New("the input is empty, as after an export that was killed before its first key; to import no keys, pass a blank line, " +
	"as in: (shiftkv export && echo) | shiftkv import -")

// compressionFormats is indexed by the first bytes of a file.
var compressionFormats = map[string]struct{ name, command string }{
	"\x1f\x8b":         {"gzip", "gzip -dc"},
	"\x28\xb5\x2f\xfd": {"zstd", "zstd -dc"},
	"\xfd7zX":          {"xz", "xz -dc"},
	"BZh":              {"bzip2", "bzip2 -dc"},
	"PK\x03\x04":       {"zip", "unzip -p"},
}

// checkNotEmpty returns the whole input.
func checkNotEmpty(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	_, err := buffered.Peek(1)
	if errors.Is(err, io.EOF) {
		err = errEmptyInput
	}
	return buffered, err
}

// checkUncompressed consumes no input.
func checkUncompressed(input *bufio.Reader) error {
	start, err := input.Peek(4)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for magic, format := range compressionFormats {
		if bytes.HasPrefix(start, []byte(magic)) {
			return fmt.Errorf(`the input is compressed with %s; pipe "%s FILE" into this command, with - as its file`, format.name, format.command)
		}
	}
	return nil
}
