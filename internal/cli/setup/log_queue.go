package setup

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

// logQueue is an io.Writer that never blocks. It replaces the lines that do not fit with a line that counts them.
type logQueue struct {
	output io.Writer

	mutex        sync.Mutex
	lines        []byte
	droppedCount int
	// drained is nil while no goroutine is writing. That goroutine closes it when the queue is empty.
	drained chan struct{}
}

// Write queues one line.
func (q *logQueue) Write(line []byte) (int, error) {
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

func (q *logQueue) takeLines() []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines := bytes.NewBuffer(q.lines)
	if q.droppedCount > 0 {
		slog.New(slog.NewTextHandler(lines, nil)).Error("standard error was blocked, and log lines were dropped: audit_file has every audit entry", "line_count", q.droppedCount)
	}
	if q.lines, q.droppedCount = nil, 0; lines.Len() == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines.Bytes()
}

// flushLines waits up to logFlushTimeout until the output has taken all lines.
func (q *logQueue) flushLines() {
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

// flushingWriter is for the last message of a process.
type flushingWriter struct{ queue *logQueue }

func (w flushingWriter) Write(line []byte) (int, error) {
	defer w.queue.flushLines()
	return w.queue.Write(line)
}
