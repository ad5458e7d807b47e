// Package data implements the commands that read and write keys, and backup, plan and status.
package data

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
)

const defaultTimeout = 10 * time.Second

// The exit codes of get, put, delete and resolve. Any other error has code 1.
const (
	exitNotFound = 3
	exitConflict = 4
	exitFailed   = 5
	exitUnknown  = 6
)

// NewCommands returns the commands of this package. Their errors may implement interface{ ExitCode() int }.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newGetCommand(), newWatchCommand(), newPutCommand(), newDeleteCommand(), newResolveCommand(), newStatusCommand(),
		newListCommand(), newImportCommand(), newExportCommand(), newChangesCommand(), newBackupCommand(), newPlanCommand(), newEndpointsCommand(),
	}
}

type exitError struct {
	error
	code int
}

func (err exitError) ExitCode() int { return err.code }
func (err exitError) Unwrap() error { return err.error }

// commonFlags are the flags of every command of this package.
type commonFlags struct {
	connection *connection.Flags
	isJSON     bool
}

func addCommonFlags(command *cobra.Command) *commonFlags {
	command.SilenceUsage = true
	flags := &commonFlags{connection: connection.AddFlags(command, defaultTimeout)}
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the result as JSON")
	return flags
}

// runWithClient calls run with a client from newClient, and a context that has the timeout.
func (flags *commonFlags) runWithClient(
	command *cobra.Command, newClient func(connection.Settings) (*client.Client, error), run func(context.Context, *client.Client) error,
) error {
	settings, err := flags.connection.Load()
	if err != nil {
		return err
	}
	cluster, err := newClient(settings)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, stop := signals.NewCommandContext(command.Context())
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, settings.Timeout)
	defer cancel()
	return run(ctx, cluster)
}

func printJSON(output io.Writer, document any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}
