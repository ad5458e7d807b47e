package recording

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// Split writes partitionCount output directories below parent, named by their index. Each has the record, and the
// operations whose key index modulo partitionCount is that index. It also adds the size and the span of the whole
// history to the record, so that a report notices a missing partition.
func (d Directory) Split(parent string, partitionCount int) error {
	record, err := d.ReadRecord()
	if err != nil {
		return err
	}
	if record.Input.IsControl {
		return errors.New("the history of a control cannot be split, because its gates need every operation")
	}
	operations, err := history.ReadFiles(d.ListHistoryPaths()...)
	if err != nil {
		return err
	}
	record.Input.OperationCount, record.Input.LoadSpan = len(operations), report.GetLoadSpan(operations)
	partitions := make([][]history.Operation, partitionCount)
	for _, operation := range operations {
		index := int(operation.Key) % partitionCount
		partitions[index] = append(partitions[index], operation)
	}
	for index, partition := range partitions {
		if err := Directory(filepath.Join(parent, strconv.Itoa(index))).writePartition(record, partition); err != nil {
			return fmt.Errorf("write partition %d: %w", index, err)
		}
	}
	return NewWriter(d, record).Save(record.SavedAt)
}

func (d Directory) writePartition(record Record, operations []history.Operation) error {
	if err := os.MkdirAll(string(d), 0o750); err != nil {
		return err
	}
	recorder, err := history.CreateRecorder(d.GetHistoryPath(0))
	if err != nil {
		return err
	}
	for _, operation := range operations {
		recorder.Record(operation)
	}
	return errors.Join(recorder.Close(), NewWriter(d, record).Save(record.SavedAt))
}
