package data

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

// lineChannel passes each write to a receiver.
type lineChannel chan string

func (lines lineChannel) Write(line []byte) (int, error) {
	lines <- string(line)
	return len(line), nil
}

func TestBlockedWatchOutputIsDisconnectedAfterTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		statusLines, startedAt := make(lineChannel), time.Now()
		printer := watchPrinter{output: writer, statusOutput: statusLines, status: client.StatusCurrent}
		go func() {
			_ = printer.printChanges(client.Update{Changes: []client.Change{{Key: "a"}}, Status: client.StatusCurrent, GracePeriod: time.Second})
		}()
		if line := <-statusLines; !strings.HasPrefix(line, "disconnected") || time.Since(startedAt) != time.Second {
			t.Errorf("the status after %v is %q, expected disconnected after 1s", time.Since(startedAt), line)
		}
		_ = reader.Close()
	})
}
