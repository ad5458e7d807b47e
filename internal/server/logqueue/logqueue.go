// Package logqueue keeps a slow log from blocking the event loop.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a stalled output.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout is how long an exiting process waits for its output.
	logFlushTimeout = 2 * time.Second
)

// Queue is an io.Writer that never blocks. It replaces the lines that do not fit with a line that counts them.
type Queue struct {
	output io.Writer
	// isJSON is set before the first line.
	isJSON bool

	mutex        sync.Mutex
	lines        []byte
	droppedCount int
	// drained is nil while no goroutine is writing. That goroutine closes it when the queue is empty.
	drained chan struct{}
}

// New returns a queue that writes to output.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// NewLogger returns the only logger of the queue. It must precede the first Write.
func (q *Queue) NewLogger(level slog.Level, isJSON bool) *slog.Logger {
	q.isJSON = isJSON
	return q.newLogger(q, level)
}

func (q *Queue) newLogger(output io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if q.isJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// Write queues one line.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.lines) >= maxQueuedLogBytes {
		q.droppedCount++
	} else {
		q.lines = append(q.lines, line...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go func() {
			for lines := q.takeLines(); len(lines) > 0; lines = q.takeLines() {
				// A pipe that several processes share keeps only short writes atomic.
				for line := range bytes.Lines(lines) {
					_, _ = q.output.Write(line) // A node runs without its log.
				}
			}
		}()
	}
	return len(line), nil
}

func (q *Queue) takeLines() []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines := bytes.NewBuffer(q.lines)
	if q.droppedCount > 0 {
		q.newLogger(lines, slog.LevelError).Error("standard error was blocked, and log lines were dropped: audit_file has every audit entry", "line_count", q.droppedCount)
	}
	if q.lines, q.droppedCount = nil, 0; lines.Len() == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines.Bytes()
}

// FlushLines waits up to logFlushTimeout until the output has taken all lines.
func (q *Queue) FlushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}

// FlushingWriter is for the last message of a process.
type FlushingWriter struct{ Queue *Queue }

func (w FlushingWriter) Write(line []byte) (int, error) {
	defer w.Queue.FlushLines()
	return w.Queue.Write(line)
}
