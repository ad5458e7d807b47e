// Package root assembles the commands of the shiftkv program, and turns their errors into exit codes.
package root

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/data"
	"github.com/jorvik-press/shiftkv/internal/cli/manage"
	"github.com/jorvik-press/shiftkv/internal/cli/setup"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/contract/release"
)

// ExitBrokenPipe is what a shell reports for a process that SIGPIPE has ended.
const ExitBrokenPipe = 128 + int(syscall.SIGPIPE)

// exitCoder is an error that selects the exit code of the process.
type exitCoder interface {
	error
	ExitCode() int
}

// Run executes the command in os.Args. It ends the process if the command fails.
func Run() {
	// A write to a closed pipe then returns an error, so a command cleans up and a node keeps running.
	signals.Discard(syscall.SIGPIPE)
	command, err := newRootCommand().ExecuteC()
	if err == nil {
		return
	}
	if cause, isPathError := errors.AsType[*fs.PathError](err); isPathError && cause.Path == os.Stdout.Name() && errors.Is(cause, syscall.EPIPE) {
		os.Exit(ExitBrokenPipe)
	}
	command.PrintErrln("shiftkv:", err)
	if coder, hasExitCode := errors.AsType[exitCoder](err); hasExitCode {
		os.Exit(coder.ExitCode())
	}
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shiftkv",
		Short:         "A key-value store that answers correctly while an insider blocks a share of its servers",
		Version:       release.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun '%s --help' for usage", err, command.CommandPath())
	})
	root.AddCommand(setup.NewCommands()...)
	root.AddCommand(data.NewCommands()...)
	manage.AddCommands(root)
	return root
}
