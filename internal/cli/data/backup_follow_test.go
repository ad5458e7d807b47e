package data

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestFollowReporterDoesNotWaitForOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		command := new(cobra.Command)
		command.SetErr(writer)
		reporter := startFollowReporter(command, false, time.Second)
		for range 2 * maxQueuedReportCount {
			reporter.printEvent("event")
		}
		reporter.flushReports()
		go func() {
			<-reporter.flushed
			_ = writer.Close()
		}()
		if output, err := io.ReadAll(reader); err != nil || !strings.Contains(string(output), "Dropped") {
			t.Errorf("got %.100q and error %v", output, err)
		}
	})
}
