package history

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestRecorder(t *testing.T) (*Recorder, string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := CreateRecorder(path)
	requireNoError(t, err)
	return recorder, path
}

func TestConcurrentRecordsRoundTrip(t *testing.T) {
	recorder, path := createTestRecorder(t)
	expected := make([]Operation, 4000)
	var group sync.WaitGroup
	for index := range expected {
		operation := Operation{1, 2, 3, 4, 5, 6, KeyIndex(index), Kind(index % 3), ConditionIfAbsent, OutcomeSaved, PhaseFlood, 14, 0}
		expected[index] = operation
		group.Go(func() {
			if !operation.IsWrite() {
				recorder.Record(operation)
				return
			}
			handle, err := recorder.StartWrite(operation)
			if err != nil {
				t.Error(err)
			}
			recorder.CompleteWrite(handle, Operation{Key: operation.Key, Outcome: OutcomeUnknown})
			recorder.CompleteWrite(handle, operation)
		})
	}
	group.Wait()
	requireNoError(t, recorder.Close())

	whole, err := ReadFiles(path)
	requireNoError(t, err)
	slices.SortFunc(whole, func(a, b Operation) int { return cmp.Compare(a.Key, b.Key) })
	if !slices.Equal(whole, expected) {
		t.Errorf("ReadFiles returned %d operations that differ from the %d recorded", len(whole), len(expected))
	}
}

func TestWriteOfKilledRecorderIsUnknown(t *testing.T) {
	recorder, path := createTestRecorder(t)
	put := newPut(1, 2, OutcomeSaved, 3, 4)
	handle, err := recorder.StartWrite(put)
	requireNoError(t, err)
	recorder.CompleteWrite(handle, put)
	// Without Close, the file holds what a killed process would leave. Handles are local to a file.
	actual, err := ReadFiles(path, path)
	requireNoError(t, err)
	if unknown := newPut(1, 0, OutcomeUnknown, 3, 0); !slices.Equal(actual, []Operation{unknown, unknown}) {
		t.Errorf("ReadFiles returned %v, expected %v twice", actual, unknown)
	}
	requireNoError(t, recorder.Close())
	if _, err := recorder.StartWrite(put); err == nil {
		t.Error("StartWrite succeeded after Close")
	}
}

func TestDamageIsToleratedOnlyInTheTail(t *testing.T) {
	content := []byte(fileHeader)
	for index := range Time(3) {
		content = appendRecord(content, newGet(index, 9, 1, 1), 0)
	}
	countOperations := func(content []byte) (int, error) {
		operations, err := appendOperations(nil, bytes.NewReader(content))
		return len(operations), err
	}
	for size := range content {
		if count, err := countOperations(content[:size]); err != nil || count != max(0, size-len(fileHeader))/recordSize {
			t.Errorf("truncated to %d bytes: %d operations, error %v", size, count, err)
		}
		damaged := slices.Clone(content)
		damaged[size] ^= 1
		isInTail := size >= len(content)-recordSize
		if count, err := countOperations(damaged); (err == nil) != isInTail || isInTail && count != 2 {
			t.Errorf("byte %d changed: %d operations, error %v", size, count, err)
		}
	}
	if count, err := countOperations(append(content, make([]byte, 4096)...)); err != nil || count != 3 {
		t.Errorf("tail of zeros: %d operations, error %v", count, err)
	}
	if _, err := ReadFiles(filepath.Join(t.TempDir(), "missing")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("missing file: error %v, expected os.ErrNotExist", err)
	}
}
