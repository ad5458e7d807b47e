package data

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
)

// exitIncomplete is the exit code of a command that worked, but whose result needs the operator's attention.
const exitIncomplete = 2

// durationValue is a positive duration that may be in days.
type durationValue struct {
	time.Duration
	text string
}

func addDurationFlag(command *cobra.Command, name, defaultText, usage string) *durationValue {
	value := new(durationValue)
	_ = value.Set(defaultText) // Each default is valid.
	command.Flags().Var(value, name, usage)
	return value
}

func (value *durationValue) String() string { return value.text }
func (*durationValue) Type() string         { return "duration" }

func (value *durationValue) Set(text string) (err error) {
	if value.Duration, err = archive.ParseDuration(text); err == nil && value.Duration <= 0 {
		err = errors.New("the duration must be positive")
	}
	value.text = text
	return err
}

func newBackupFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "follow DIR",
		Short: "Keep a continuous backup of every change in a directory",
		Long: `Keep a continuous backup in DIR, until SIGINT or SIGTERM. The token needs the role backup or admin.

The archive has a base, which is a full backup, and every later change with its token and time. "backup history",
"backup undo" and "backup restore --time" read it, also while this command runs.

It can be killed at any time, and continues where it stopped. If it was stopped for longer than the cluster keeps
changes, it records the gap and writes a new base. It retries after every error but a refused token and a
successor cluster, for which it exits with 1.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addBulkFlags(command)
	flags.addParallelFlags(command)
	command.Flags().Lookup("json").Usage = "print each report as a line of JSON"
	retention := addDurationFlag(command, "retention", "7d", "keep every point in time of this last period restorable, and delete the rest")
	baseInterval := addDurationFlag(command, "base-interval", "24h", "time from the end of one base to the start of the next; at most --retention")
	reportInterval := addDurationFlag(command, "report-interval", "10s", "time between two reports of the lag")
	signing.AddSigningFlag(command)
	startsWithBase := command.Flags().Bool("new-base", false, `write a base at once, such as after "backup verify" has found damage`)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reporter := startFollowReporter(command, flags.isJSON, reportInterval.Duration)
		defer reporter.flushReports()
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			if err := backup.CheckTokenPrefix(cluster); err != nil {
				return err
			}
			key, err := signing.LoadSigningKey(command)
			if err != nil {
				return err
			}
			return archive.Follow(ctx, archive.ClusterSource{Cluster: cluster, Key: key}, cluster.Sharding, arguments[0], archive.FollowOptions{
				Retention: retention.Duration, BaseInterval: min(baseInterval.Duration, retention.Duration), StartsWithBase: *startsWithBase,
				Key: key, ReportStatus: reporter.printStatus, ReportEvent: reporter.printEvent,
			})
		})
	}
	return command
}

const (
	maxQueuedReportCount = 1000
	reportFlushTimeout   = time.Second
)

// followReporter prints from a queue, and drops reports and errors, because a full or blocked log must not stop the backup.
type followReporter struct {
	command  *cobra.Command
	isJSON   bool
	interval time.Duration

	queue        chan func()
	flushed      chan struct{}
	droppedCount atomic.Int64
	// Only printStatus, whose calls are sequential, uses the remaining fields.
	printedAt     time.Time
	wasRestorable bool
}

func startFollowReporter(command *cobra.Command, isJSON bool, interval time.Duration) *followReporter {
	reporter := &followReporter{command: command, isJSON: isJSON, interval: interval, queue: make(chan func(), maxQueuedReportCount), flushed: make(chan struct{})}
	go func() {
		defer close(reporter.flushed)
		for printReport := range reporter.queue {
			printReport()
			if count := reporter.droppedCount.Swap(0); count > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "Dropped %d messages, because the output was blocked.\n", count)
			}
		}
	}()
	return reporter
}

// flushReports follows the last report.
func (reporter *followReporter) flushReports() {
	close(reporter.queue)
	select {
	case <-reporter.flushed:
	case <-time.After(reportFlushTimeout):
	}
}

func (reporter *followReporter) queueReport(printReport func()) {
	select {
	case reporter.queue <- printReport:
	default:
		reporter.droppedCount.Add(1)
	}
}

func (reporter *followReporter) printEvent(message string) {
	reporter.queueReport(func() { fmt.Fprintln(reporter.command.ErrOrStderr(), message) })
}

func (reporter *followReporter) printStatus(status archive.Status) {
	if status.CompleteUntil.IsZero() || time.Since(reporter.printedAt) < reporter.interval && status.IsRestorable == reporter.wasRestorable {
		return
	}
	reporter.printedAt, reporter.wasRestorable = time.Now(), status.IsRestorable
	suffix := ""
	if !status.IsRestorable {
		suffix = " Its base is not complete yet."
	}
	reporter.queueReport(func() {
		_ = printResult(reporter.command, reporter.isJSON, status, "%s%s\n", describeLag(status), suffix)
	})
}

func describeLag(status archive.Status) string {
	return fmt.Sprintf("The archive is complete until %s, with a lag of %.1f s.", archive.FormatTime(status.CompleteUntil), status.LagSeconds)
}

// addOfflineFlags lets scripts pass the connection flags to a command that needs no cluster.
func addOfflineFlags(command *cobra.Command) (isJSON *bool) {
	command.SilenceUsage = true
	connection.AddFlags(command, defaultTimeout)
	return command.Flags().Bool("json", false, "print the result as JSON")
}

func newBackupStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status DIR",
		Short: "Show an archive's lag, restorable times and gaps",
		Long: `Show an archive's lag, restorable times and gaps. This needs no cluster. It checks that each file exists, and
lists the damage that the follower has found.

The exit code is 2 if the lag exceeds --max-lag or is negative, if the newest changes cannot be restored, or if the
last base failed.`,
		Args: cobra.ExactArgs(1),
	}
	isJSON := addOfflineFlags(command)
	maxLag := addDurationFlag(command, "max-lag", "5m", "greatest lag for the exit code 0")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := archive.Open(arguments[0], "")
		if err != nil {
			return err
		}
		defer opened.Close()
		status := opened.GetStatus()
		switch err := printResult(command, *isJSON, status, "%s\n%s", describeLag(status), status.FormatLines()); {
		case err != nil:
			return err
		case status.LagSeconds > maxLag.Seconds():
			return exitError{fmt.Errorf(`the lag exceeds %s: check that "backup follow" runs, and read its messages`, maxLag), exitIncomplete}
		case status.IsAheadOfClock:
			return exitError{errors.New("the lag is unknown, because the archive's time is in the future: correct this machine's clock or the nodes'"), exitIncomplete}
		case !status.IsRestorable:
			return exitError{errors.New("the newest changes have no complete base, or need an unusable file"), exitIncomplete}
		case status.BaseError != "":
			return exitError{errors.New(`the last base failed: read the messages of "backup follow"`), exitIncomplete}
		}
		return nil
	}
	return command
}

// openSignedArchive needs a command with signing.AddVerificationFlags.
func openSignedArchive(command *cobra.Command, directory, temporaryDirectory string) (*archive.Archive, error) {
	key, err := signing.LoadVerificationKey(command)
	if err != nil {
		return nil, err
	}
	return archive.OpenSigned(directory, temporaryDirectory, key)
}

func verifyArchive(command *cobra.Command, directory string, isJSON bool) error {
	opened, err := openSignedArchive(command, directory, "")
	if err != nil {
		return err
	}
	defer opened.Close()
	progress := startProgress(command, "verifying", -1)
	result, err := opened.Verify(command.Context(), progress.addCount)
	if progress.stopDrawing(); err != nil {
		return err
	}
	err = printResult(command, isJSON, result, "The archive is intact: %d changes and %d bases of cluster %q. The newest base has %d keys.\n%s",
		result.ChangeCount, result.BaseCount, result.ClusterID, result.KeyCount, result.FormatLines())
	if result.UnsignedFileCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "The oldest %d files are unsigned, so a command that needs one needs --skip-signature-check.\n", result.UnsignedFileCount)
	}
	if err == nil && len(result.RestorableRanges) == 0 {
		err = exitError{errors.New("the archive has no complete base yet, so nothing can be restored"), exitIncomplete}
	}
	return err
}
