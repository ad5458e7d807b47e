package history

import (
	"slices"
	"testing"
)

func TestSetReadValueAcceptsOnlyGeneratedBytes(t *testing.T) {
	const key, id = 7, 99
	for _, size := range []int{0, MinValueSize, 17, 1000} {
		value := GenerateValue(key, id, size)
		read := Operation{Key: key}
		if read.SetReadValue(value); read.Outcome != OutcomeOK || read.Value != id || len(value) != max(size, MinValueSize) {
			t.Errorf("size %d: %d bytes gave %v", size, len(value), read)
		}
		invalidValues := [][]byte{GenerateValue(key+1, id, size), append(slices.Clone(value), 0)}
		for index := range value {
			flipped := slices.Clone(value)
			flipped[index] ^= 1
			invalidValues = append(invalidValues, value[:index], flipped)
		}
		for _, invalid := range invalidValues {
			// A value with little filler may turn into another ID's, which Check then reports as invented.
			if read.SetReadValue(invalid); read.Outcome != OutcomeCorrupt && (read.Value == id || size > 2*MinValueSize) {
				t.Errorf("size %d: SetReadValue accepted %x", size, invalid)
			}
		}
	}
}
