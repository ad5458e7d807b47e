package history

import (
	"errors"
	"fmt"
	"os"
	"sync"
)

// recorderBufferSize bounds the reads and completions that a killed process loses.
const recorderBufferSize = 64 << 10

// WriteHandle connects the completion of a write to its start.
type WriteHandle uint32

// Recorder appends operations to a history file. It is safe for concurrent use. After an I/O error it
// records nothing more, and StartWrite, Sync and Close return that error.
//
// A killed process leaves a history that is still sound to check: a lost read constrains nothing, and a
// write that lost its completion is unknown.
type Recorder struct {
	mutex      sync.Mutex
	file       *os.File
	buffer     []byte
	lastHandle WriteHandle
	err        error
}

// CreateRecorder creates or truncates the history file at path.
func CreateRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	recorder := &Recorder{file: file, buffer: []byte(fileHeader)}
	if recorder.flushBuffer(); recorder.err != nil {
		return nil, recorder.Close()
	}
	return recorder, nil
}

// Record buffers a completed operation that was not passed to StartWrite.
func (r *Recorder) Record(operation Operation) { r.CompleteWrite(0, operation) }

// StartWrite records operation as unknown, and passes the record to the operating system. Call it before
// the first attempt, and do not send the write if it returns an error.
func (r *Recorder) StartWrite(operation Operation) (WriteHandle, error) {
	operation.Outcome, operation.Return, operation.Version = OutcomeUnknown, 0, 0
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastHandle++
	r.buffer = appendRecord(r.buffer, operation, r.lastHandle)
	r.flushBuffer()
	return r.lastHandle, r.err
}

// CompleteWrite buffers operation as the replacement of the write with the given handle. Call it again
// when an unknown write is resolved later, with the time of the resolution as Return.
func (r *Recorder) CompleteWrite(handle WriteHandle, operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buffer = appendRecord(r.buffer, operation, handle)
	if len(r.buffer) >= recorderBufferSize {
		r.flushBuffer()
	}
}

// Sync makes every earlier record durable. On a machine that may lose power, call it between StartWrite
// and the first attempt.
func (r *Recorder) Sync() error {
	r.mutex.Lock()
	r.flushBuffer()
	err := r.err
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.file.Sync()
}

// Close syncs and closes the file.
func (r *Recorder) Close() error { return errors.Join(r.Sync(), r.file.Close()) }

func (r *Recorder) flushBuffer() {
	if r.err == nil && len(r.buffer) > 0 {
		if _, err := r.file.Write(r.buffer); err != nil {
			r.err = fmt.Errorf("append to history: %w", err)
		}
	}
	r.buffer = r.buffer[:0]
}
