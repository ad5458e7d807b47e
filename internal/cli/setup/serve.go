package setup

import (
	"log/slog"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

func newServeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run a node",
		Long: `Run a node until SIGINT or SIGTERM. SIGHUP has no effect. The log goes to standard error.

Exit code 78 means that a restart cannot help: the configuration is invalid, or the data
directory is damaged or belongs to another node. The last message says what to do.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runServe(command, configPath) },
	}
	command.Flags().StringVar(&configPath, "config", "", `configuration file that "shiftkv node init" created`)
	requireFlag(command, "config")
	return command
}

func runServe(command *cobra.Command, configPath string) error {
	signals.Discard(syscall.SIGHUP)
	ctx, stop := signals.NewStopContext(command.Context())
	defer stop()
	configuration, err := config.LoadNode(configPath)
	if err != nil {
		return &node.ConfigurationError{Cause: err}
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: configuration.LogLevel}))
	node.LimitProcessors(configuration)
	running, err := node.Start(configuration, logger)
	if err != nil {
		return err
	}
	return running.Wait(ctx)
}
