// Package sample builds the values of the golden files, for the tests of packages wire and legacy.
package sample

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// releasedFieldNames has the name that each renamed field had when the golden files of released formats were written.
var releasedFieldNames = map[string]string{
	"CopySequences": "Receipts", "ValueOffload": "Settlement", "Metadata": "Floors", "NeedsProbe": "ChecksStreams",
	"Reserved": "ClockLead", "PrefixVersion": "ClockStepVersion", "PrefixEpoch": "ClockStepEpoch",
}

func getFieldPath(path string, parent reflect.Value, index int) string {
	name := parent.Type().Field(index).Name
	return path + "." + cmp.Or(releasedFieldNames[name], name)
}

// Fill sets every field of the value that target points to, by a hash of the field's path. An interface gets body.
func Fill(target, body any) { fillValue(reflect.ValueOf(target).Elem(), "", body) }

// ClearLaterFields zeroes the fields in value whose tag has a later format than format.
func ClearLaterFields(value reflect.Value, format int) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		ClearLaterFields(value.Elem(), format)
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			ClearLaterFields(value.Index(index), format)
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if firstFormat, _ := strconv.Atoi(field.Tag.Get("format")); firstFormat > format {
				fieldValue.SetZero()
			}
			ClearLaterFields(fieldValue, format)
		}
	default:
	}
}

func fillValue(value reflect.Value, path string, body any) {
	hash := xxhash.Sum64String(path) | 1
	switch kind := value.Kind(); {
	case value.CanUint():
		value.SetUint(hash)
	case value.CanInt():
		value.SetInt(int64(hash))
	case kind == reflect.Bool:
		value.SetBool(hash&2 != 0)
	case kind == reflect.String:
		value.SetString(fmt.Sprintf("%04x", uint16(hash)))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), path, body)
	case kind == reflect.Interface:
		value.Set(reflect.ValueOf(body))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), getFieldPath(path, value, index), body)
		}
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fallthrough
	default:
		fillValue(value.Index(0), path, body)
	}
}

// RequireDecoded fails if decoded is zero, or if one of its fields has neither its zero value nor that of Fill, because
// it was decoded from the bytes of another field.
func RequireDecoded(t *testing.T, decoded reflect.Value) {
	t.Helper()
	if reflect.Indirect(decoded).IsZero() {
		t.Fatalf("%v decoded to its zero value", decoded.Type())
	}
	requireSampleOrZero(t, "", decoded)
}

func requireSampleOrZero(t *testing.T, path string, actual reflect.Value) {
	t.Helper()
	switch kind := actual.Kind(); {
	case actual.IsZero():
	case kind == reflect.Pointer:
		requireSampleOrZero(t, path, actual.Elem())
	case kind == reflect.Slice:
		requireSampleOrZero(t, path, actual.Index(0))
	case kind == reflect.Struct:
		for index := range actual.NumField() {
			requireSampleOrZero(t, getFieldPath(path, actual, index), actual.Field(index))
		}
	default:
		expected := reflect.New(actual.Type()).Elem()
		if fillValue(expected, path, nil); !actual.Equal(expected) {
			t.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
}

// VisitGoldenLines calls visit with each line of the golden file of version in directory, and with the bytes of its last
// word if that is hexadecimal.
func VisitGoldenLines(t *testing.T, directory string, version int, visit func(line string, data []byte)) {
	t.Helper()
	golden, err := os.ReadFile(fmt.Sprintf("%s/format_%d.txt", directory, version))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.SplitSeq(strings.TrimSpace(string(golden)), "\n") {
		data, _ := hex.DecodeString(line[strings.LastIndex(line, " ")+1:])
		visit(line, data)
	}
}
