package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestQueueCountsTheLinesThatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue, line := New(writer), strings.Repeat("x", 1023)+"\n"
		keptCount := 1 + maxQueuedLogBytes/len(line)
		for range keptCount + 7 {
			_, _ = io.WriteString(queue, line)
			synctest.Wait()
		}
		queue.FlushLines()
		go func() {
			queue.FlushLines()
			_ = writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		if rest, isKept := strings.CutPrefix(string(output), strings.Repeat(line, keptCount)); !isKept || !strings.HasSuffix(rest, "line_count=7\n") {
			t.Errorf("the output ends with %q, expected %d lines and a count of 7", output[max(0, len(output)-200):], keptCount)
		}
	})
}
