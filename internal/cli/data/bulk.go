package data

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
)

const (
	defaultRequestTimeout = 2 * time.Minute
	// The default parallelism is what the nodes admit, up to maxDefaultParallelism.
	requestsPerEndpoint   = 2
	maxDefaultParallelism = 256
)

// bulkFlags are the flags of the commands that cover many keys.
type bulkFlags struct {
	commonFlags
	part, jobName      string
	parallelism        int
	discoversEndpoints bool
}

func addBulkFlags(command *cobra.Command) *bulkFlags {
	command.SilenceUsage = true
	flags := &bulkFlags{commonFlags: commonFlags{connection: connection.AddFlags(command, defaultRequestTimeout)}}
	command.Flags().Lookup("timeout").Usage = "time limit of each request, including retries [$SHIFTKV_TIMEOUT]"
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the result as JSON")
	return flags
}

func (flags *bulkFlags) addParallelFlags(command *cobra.Command) {
	command.Flags().IntVar(&flags.parallelism, "parallel", 0, "`NUMBER` of shards in progress (default two for each endpoint, at most 256)")
	command.Flags().BoolVar(&flags.discoversEndpoints, "discover-endpoints", false, "use the public URL of every node, not only --endpoints")
}

func (flags *bulkFlags) addPartFlag(command *cobra.Command) {
	command.Flags().StringVar(&flags.part, "part", "", "cover only part `I/N` of the shards, with I from 1 to N, to share the work among N machines")
}

// runWithCluster calls run with a context that ends at SIGINT or SIGTERM. A second signal ends the process.
func (flags *bulkFlags) runWithCluster(command *cobra.Command, run func(context.Context, bulk.Cluster) error) error {
	settings, err := flags.connection.Load()
	if err != nil {
		return err
	}
	cluster := bulk.Cluster{RequestTimeout: settings.Timeout}
	if cluster.Part, err = bulk.ParsePart(flags.part); err != nil {
		return err
	}
	if command.Flags().Changed("job") && flags.jobName == "" {
		return errors.New("--job is empty; give it a new name, or omit it to continue the earlier job")
	}
	if flags.parallelism < 0 {
		return fmt.Errorf("--parallel is %d, and must be positive", flags.parallelism)
	}
	if cluster.Client, err = settings.NewWriteClient(); err != nil {
		return err
	}
	defer cluster.Client.Close()
	ctx, stop := signals.NewCommandContext(command.Context())
	defer stop()
	if err := flags.connectCluster(ctx, &cluster); err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	if err = run(ctx, cluster); err != nil && ctx.Err() != nil {
		if errors.Is(err, client.ErrImportUnsettled) {
			return fmt.Errorf("interrupted before the end: %w", client.ErrImportUnsettled)
		}
		return errors.New("interrupted before the end")
	}
	return reportCompleteJob(command, flags.isJSON, err)
}

// connectCluster has a short timeout, so that a wrong URL is reported soon.
func (flags *bulkFlags) connectCluster(ctx context.Context, cluster *bulk.Cluster) (err error) {
	ctx, cancel := context.WithTimeout(ctx, min(cluster.RequestTimeout, defaultTimeout))
	defer cancel()
	if flags.discoversEndpoints {
		if err := cluster.Client.RefreshEndpoints(ctx); err != nil {
			return err
		}
	}
	cluster.Sharding, err = cluster.Client.GetSharding(ctx)
	parallelism := cmp.Or(flags.parallelism, min(requestsPerEndpoint*len(cluster.Client.GetEndpoints()), maxDefaultParallelism))
	cluster.Parallelism = min(parallelism, cluster.Sharding.ShardCount)
	return err
}

// progressBar is drawn on standard error, and only if that is a terminal.
type progressBar struct{ bar *progressbar.ProgressBar }

// startProgress counts keys. A total of -1 is unknown.
func startProgress(command *cobra.Command, description string, total int64) progressBar {
	return newProgressBar(command, description, total, progressbar.OptionShowIts(), progressbar.OptionSetItsString("keys"))
}

func newProgressBar(command *cobra.Command, description string, total int64, options ...progressbar.Option) progressBar {
	if total == 0 || !isTerminal(command.ErrOrStderr()) {
		return progressBar{}
	}
	return progressBar{progressbar.NewOptions64(total, append([]progressbar.Option{
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(100 * time.Millisecond), progressbar.OptionSetWidth(20), progressbar.OptionClearOnFinish(),
		progressbar.OptionShowCount(),
	}, options...)...)}
}

// A progress bar that cannot be drawn must not stop the work, so these methods drop its errors.

func (progress progressBar) addCount(count int) {
	if progress.bar != nil {
		_ = progress.bar.Add(count)
	}
}

func (progress progressBar) stopDrawing() {
	if progress.bar != nil {
		_ = progress.bar.Finish()
	}
}

// inputFile is a file or standard input that reports its progress, and fails once ctx has ended.
type inputFile struct {
	ctx      context.Context
	reader   io.Reader
	scratch  []byte
	progress progressBar
}

func (input inputFile) Read(buffer []byte) (int, error) {
	if err := input.ctx.Err(); err != nil {
		return 0, err
	}
	// An abandoned read must not write to the caller's buffer.
	scratch := input.scratch[:min(len(buffer), len(input.scratch))]
	count, err := callUntilCancelled(input.ctx, func() (int, error) { return input.reader.Read(scratch) })
	input.progress.addCount(count)
	return copy(buffer, scratch[:count]), err
}

// callUntilCancelled abandons call once ctx ends, because nothing interrupts a blocked open or read of a pipe or terminal.
func callUntilCancelled[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	var result, zero Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// readInput passes the file at path to read. The path "-" is standard input.
func readInput(ctx context.Context, command *cobra.Command, path string, read func(io.Reader) error) error {
	const bufferSize = 1 << 20
	input, size := inputFile{ctx: ctx, reader: command.InOrStdin(), scratch: make([]byte, bufferSize)}, int64(-1)
	if path != "-" {
		file, err := callUntilCancelled(ctx, func() (*os.File, error) { return os.Open(path) })
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // It was only read.
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			size = info.Size()
		}
		input.reader = file
	}
	input.progress = newProgressBar(command, "reading", size, progressbar.OptionShowBytes(true))
	defer input.progress.stopDrawing()
	// A text decoder asks for 4 KiB at a time.
	buffered := bufio.NewReaderSize(input, bufferSize)
	if err := checkUncompressed(buffered); err != nil {
		return err
	}
	return read(buffered)
}

// printResult prints document with --json, and otherwise the formatted text.
func printResult(command *cobra.Command, isJSON bool, document any, format string, arguments ...any) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), document)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format, arguments...)
	return err
}

// printFinalResult is printResult for a command whose repetition would undo later writes, so the error is always nil.
func printFinalResult(command *cobra.Command, isJSON bool, document any, format string, arguments ...any) error {
	if err := printResult(command, isJSON, document, format, arguments...); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "The command has succeeded, but printing its result failed: %v\n%s", err, fmt.Sprintf(format, arguments...))
	}
	return nil
}
