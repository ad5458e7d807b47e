package setup

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/logqueue"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

// closeTimeout is how long a node that has drained its requests may take to close its data directory.
const closeTimeout = 5 * time.Second

var errStopTimeout = errors.New("the node did not stop in time, and exits without closing its data directory. No acknowledged write is lost. Check whether its disk hangs")

func newServeCommand() *cobra.Command {
	var configPath string
	var isSingleNodeConfirmed bool
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run a node",
		Long: `Run a node until SIGINT or SIGTERM. SIGHUP has no effect. The log goes to standard error.

Exit code 78 means that a restart cannot help: the configuration is invalid, or the data
directory is damaged or belongs to another node. The last message says what to do.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runServe(command, configPath, isSingleNodeConfirmed)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", `configuration file that "shiftkv node init" created`)
	command.Flags().BoolVar(&isSingleNodeConfirmed, "confirm-single-node", false, "confirm, at the first start after an upgrade from format 6 or earlier, that the cluster has only ever had this node")
	requireFlag(command, "config")
	return command
}

func runServe(command *cobra.Command, configPath string, isSingleNodeConfirmed bool) error {
	signals.Discard(syscall.SIGHUP)
	ctx, stop := signals.NewStopContext(command.Context())
	defer stop()
	configuration, err := config.LoadNode(configPath)
	if err != nil {
		return &node.ConfigurationError{Cause: err}
	}
	configuration.IsSingleNodeConfirmed = isSingleNodeConfirmed
	queue := logqueue.New(command.ErrOrStderr())
	defer queue.FlushLines()
	command.SetErr(logqueue.FlushingWriter{Queue: queue})
	logger := queue.NewLogger(configuration.LogLevel, configuration.IsLogJSON)
	if configuration.IsLogJSON {
		command.SetErr(exitLogWriter{logger, queue})
	}
	return runWithStopTimeout(ctx, configuration.ShutdownDelay+node.DrainTimeout+closeTimeout, func() error {
		return runNode(ctx, configuration, logger)
	})
}

// runNode starts the node again after node.ErrResumed, so that a restored machine needs no supervisor.
func runNode(ctx context.Context, configuration config.Node, logger *slog.Logger) error {
	for {
		running, err := node.Start(configuration, logger)
		if err != nil {
			return err
		}
		if err = running.Wait(ctx); !errors.Is(err, node.ErrResumed) {
			return err
		}
		logger.Warn("node restarts", "cause", err)
	}
}

// exitLogWriter logs the message with which the process exits, so that it has the format of the other lines.
type exitLogWriter struct {
	logger *slog.Logger
	queue  *logqueue.Queue
}

func (writer exitLogWriter) Write(message []byte) (int, error) {
	writer.logger.Error("node has stopped", "error", strings.TrimSpace(string(message)))
	writer.queue.FlushLines()
	return len(message), nil
}

// runWithStopTimeout abandons run if it has not returned within timeout after the end of ctx.
func runWithStopTimeout(ctx context.Context, timeout time.Duration, run func() error) error {
	results := make(chan error, 1)
	go func() { results <- run() }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(timeout):
		return errStopTimeout
	}
}
