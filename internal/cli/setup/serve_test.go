package setup

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLogQueueCountsTheLinesThatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue, line := &logQueue{output: writer}, strings.Repeat("x", 1023)+"\n"
		keptCount := 1 + maxQueuedLogBytes/len(line)
		for range keptCount + 7 {
			_, _ = io.WriteString(queue, line)
			synctest.Wait()
		}
		queue.flushLines()
		go func() {
			queue.flushLines()
			_ = writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		if rest, isKept := strings.CutPrefix(string(output), strings.Repeat(line, keptCount)); !isKept || !strings.HasSuffix(rest, "line_count=7\n") {
			t.Errorf("the output ends with %q, expected %d lines and a count of 7", output[max(0, len(output)-200):], keptCount)
		}
	})
}

func TestStopTimeoutEndsAHungNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		err := runWithStopTimeout(ctx, time.Minute, func() error {
			<-t.Context().Done()
			return nil
		})
		if elapsed := time.Since(startTime); !errors.Is(err, errStopTimeout) || elapsed != time.Hour+time.Minute {
			t.Errorf("got %v after %v, expected errStopTimeout a minute after the context ended", err, elapsed)
		}
	})
}
