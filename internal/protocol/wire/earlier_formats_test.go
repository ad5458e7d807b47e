package wire

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire/sample"
)

// The golden file of a released format is never edited.
func TestStoredValuesOfEarlierFormatsKeepTheirMeaning(t *testing.T) {
	currentLines := describeFormat(FirstRollingFormat)
	for version := 1; version < FirstRollingFormat; version++ {
		sample.VisitGoldenLines(t, "testdata", version, func(line string, data []byte) {
			switch words := strings.Fields(line); {
			case words[0] == "message":
				// A peer message is never stored.
			case words[0] == "command" || words[1] == "*wire.State":
				// Package legacy decodes these.
			case words[0] == "record":
				index := slices.IndexFunc(diskRecordTypes, func(example Value) bool { return fmt.Sprintf("%T", example) == words[1] })
				decoded := newValueOfType(diskRecordTypes[index])
				if err := DecodeDiskRecord(data, decoded); err != nil {
					t.Fatalf("%T of format %d: %v", decoded, version, err)
				}
				sample.RequireDecoded(t, reflect.ValueOf(decoded))
			case !slices.ContainsFunc(currentLines, func(current string) bool { return strings.HasPrefix(current, strings.TrimSuffix(line, "]")) }):
				// An enumeration may gain values only at its end.
				t.Errorf("format %d has %q, and the current format does not", version, line)
			}
		})
	}
}
