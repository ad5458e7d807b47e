package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/transform"
)

func TestDecoderReplacesNoCharacter(t *testing.T) {
	for input, expected := range map[string]string{
		"": "", "a\xc5": "a\xc5", "\ufeffa\xc5": "a\xc5",
		"\xff\xfea\x00\x3d\xd8\x00\xde\xfd\xff": "a\U0001f600\ufffd",
		"\xfe\xff\xdc\xff\x00a\xd8\x00\x00":     "\xffa\xff\xff",
	} {
		actual, err := io.ReadAll(transform.NewReader(iotest.OneByteReader(strings.NewReader(input)), NewDecoder()))
		if err != nil || string(actual) != expected {
			t.Errorf("%q: got %q and %v, expected %q", input, actual, err, expected)
		}
	}
}
