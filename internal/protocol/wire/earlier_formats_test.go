package wire

import (
	"encoding/hex"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// The golden file of a released format is never edited.
func TestStoredValuesOfEarlierFormatsKeepTheirMeaning(t *testing.T) {
	currentLines := describeFormat()
	for version := 1; version < FormatVersion; version++ {
		golden, err := os.ReadFile(fmt.Sprintf("testdata/format_%d.txt", version))
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.SplitSeq(strings.TrimSpace(string(golden)), "\n") {
			words := strings.Fields(line)
			data, _ := hex.DecodeString(words[len(words)-1])
			var decoded Value
			switch words[0] {
			case "record":
				index := slices.IndexFunc(diskRecordTypes, func(example Value) bool { return fmt.Sprintf("%T", example) == words[1] })
				decoded = newValueOfType(diskRecordTypes[index])
				err = DecodeDiskRecord(data, decoded)
			case "command":
				decoded, err = DecodeCommand(data)
			case "message":
				// A peer message is never stored.
				continue
			default:
				// An enumeration may gain values at its end.
				if !slices.ContainsFunc(currentLines, func(current string) bool { return strings.HasPrefix(current, strings.TrimSuffix(line, "]")) }) {
					t.Errorf("format %d has %q, and the current format does not", version, line)
				}
				continue
			}
			if err != nil || reflect.ValueOf(decoded).Elem().IsZero() {
				t.Fatalf("%T of format %d decoded to %+v with error %v", decoded, version, decoded, err)
			}
			requireSampleOrZero(t, fmt.Sprintf("%T", decoded), reflect.ValueOf(decoded), reflect.ValueOf(newSample(decoded)))
		}
	}
}

// requireSampleOrZero fails if a field was decoded from the bytes of another field.
func requireSampleOrZero(t *testing.T, path string, actual, sample reflect.Value) {
	t.Helper()
	switch kind := actual.Kind(); {
	case actual.IsZero():
	case kind == reflect.Pointer:
		requireSampleOrZero(t, path, actual.Elem(), sample.Elem())
	case kind == reflect.Slice:
		requireSampleOrZero(t, path, actual.Index(0), sample.Index(0))
	case kind == reflect.Struct:
		for index := range actual.NumField() {
			requireSampleOrZero(t, path+"."+actual.Type().Field(index).Name, actual.Field(index), sample.Field(index))
		}
	case !actual.Equal(sample):
		t.Errorf("%s is %v, expected %v", path, actual, sample)
	}
}
