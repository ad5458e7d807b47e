package wire

import (
	"reflect"
	"testing"
)

type laterEnumeration uint8

func (value laterEnumeration) getFirstFormat() Format { return Format(value) }

type extendedItem struct {
	Key    string
	Expiry Timestamp `format:"8"`
	Labels []string  `format:"9"`
	Kind   laterEnumeration
}

type extendedParent struct {
	Items    []extendedItem
	Optional *extendedItem
	Body     any
	Added    *extendedItem `format:"8"`
}

func TestRequiredFormatIsThatOfTheNewestAdditionInUse(t *testing.T) {
	for _, test := range []struct {
		value    extendedParent
		expected Format
	}{
		{extendedParent{}, 0},
		{extendedParent{Items: []extendedItem{{Key: "a", Labels: []string{}}}, Optional: &extendedItem{}, Body: "text"}, 0},
		{extendedParent{Items: []extendedItem{{}, {Expiry: 1}}}, 8},
		{extendedParent{Optional: &extendedItem{Expiry: 1, Labels: []string{""}}}, 9},
		{extendedParent{Body: &extendedItem{Kind: 10}}, 10},
		{extendedParent{Added: &extendedItem{}}, 8},
		{extendedParent{Added: &extendedItem{Kind: 9}}, 9},
	} {
		if actual := findFormat(reflect.ValueOf(&test.value)); actual != test.expected {
			t.Errorf("%+v requires format %d, expected %d", test.value, actual, test.expected)
		}
	}
}

// This fails for a field whose tag names a format that the program does not run.
func TestEveryValueHasAFormatOfThisProgram(t *testing.T) {
	values := append([]Value{}, diskRecordTypes...)
	for _, kind := range ListCommandKinds() {
		values = append(values, kind.NewBody())
	}
	for _, example := range append(values, messageTypes...) {
		if format := findFormat(reflect.ValueOf(newSample(example))); format > FormatVersion || format != 0 && format <= FirstRollingFormat {
			t.Errorf("%T has a field of format %d, expected %d to %d", example, format, FirstRollingFormat+1, FormatVersion)
		}
	}
}
