package data

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const writeExitCodeHelp = `The exit code is 0 if the write is saved, 4 if its precondition does not hold, 5 if it failed for
another reason, and 6 if its outcome is unknown.`

type writeFlags struct {
	*commonFlags
	ifVersion uint64
	ifAbsent  bool
	writeID   string
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{commonFlags: addCommonFlags(command)}
	command.Flags().Uint64Var(&flags.ifVersion, "if-version", 0, "write only if the key has this `VERSION`")
	command.Flags().BoolVar(&flags.ifAbsent, "if-absent", false, "write only if the key does not exist")
	command.Flags().StringVar(&flags.writeID, "write-id", "", "`UUID` (version 7) of the write, to repeat one whose outcome is unknown")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	return flags
}

func (flags *writeFlags) getOptions(command *cobra.Command) []client.WriteOption {
	var options []client.WriteOption
	if command.Flags().Changed("if-version") {
		options = append(options, client.IfVersion(flags.ifVersion))
	}
	if flags.ifAbsent {
		options = append(options, client.IfAbsent())
	}
	if command.Flags().Changed("write-id") {
		options = append(options, client.WithWriteID(flags.writeID))
	}
	return options
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Store a value under a key",
		Long:  "Store VALUE, the content of --file, or standard input under a key.\n\n" + writeExitCodeHelp,
		Args:  cobra.RangeArgs(1, 2),
	}
	flags := addWriteFlags(command)
	path := command.Flags().String("file", "", "`FILE` with the value, or - for standard input")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		value, err := readValue(command, arguments[1:], *path)
		if err != nil {
			return flags.reportUnsentWrite(command, flags.writeID, err)
		}
		return flags.runWrite(command, flags.writeID, func(ctx context.Context, cluster *client.Client) (client.WriteResult, error) {
			return cluster.Put(ctx, arguments[0], value, flags.getOptions(command)...)
		})
	}
	return command
}

var errValueTooLarge = fmt.Errorf("the value is larger than the limit of %d bytes", client.MaxValueSize)

func readValue(command *cobra.Command, arguments []string, path string) ([]byte, error) {
	input, hasFile := command.InOrStdin(), command.Flags().Changed("file")
	switch {
	case len(arguments) > 0 && hasFile:
		return nil, errors.New("pass either VALUE or --file, not both")
	case len(arguments) > 0:
		return []byte(arguments[0]), nil
	case hasFile && path != "-":
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read value: %w", err)
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	value, err := io.ReadAll(io.LimitReader(input, client.MaxValueSize+1))
	if err != nil {
		return nil, fmt.Errorf("read value: %w", err)
	}
	if len(value) > client.MaxValueSize {
		return nil, errValueTooLarge
	}
	return value, nil
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a key",
		Long:  "Delete a key. Deleting a key that does not exist succeeds.\n\n" + writeExitCodeHelp,
		Args:  cobra.ExactArgs(1),
	}
	flags := addWriteFlags(command)
	allowsRecreation := command.Flags().Bool("allow-recreation", false, "delete the key although a create-only token can then create it again")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options := flags.getOptions(command)
		if *allowsRecreation {
			options = append(options, client.AllowRecreation())
		}
		return flags.runWrite(command, flags.writeID, func(ctx context.Context, cluster *client.Client) (client.WriteResult, error) {
			return cluster.Delete(ctx, arguments[0], options...)
		})
	}
	return command
}

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve KEY WRITE_ID",
		Short: "Settle a write whose outcome is unknown",
		Long: `Settle a write whose outcome is unknown. If it has not taken effect yet, it never will.

The exit code is 0 if the write is saved, 5 if it failed, and 6 if its outcome is still unknown.`,
		Args: cobra.ExactArgs(2),
	}
	flags := addCommonFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWrite(command, arguments[1], func(ctx context.Context, cluster *client.Client) (client.WriteResult, error) {
			result, err := cluster.Resolve(ctx, arguments[0], arguments[1])
			if result.Outcome == client.OutcomeFailed {
				err = errors.New("it has not taken effect, and never will")
			}
			return result, err
		})
	}
	return command
}

// runWrite runs write and reports its result. writeID is the ID that the user has passed, or empty.
func (flags *commonFlags) runWrite(command *cobra.Command, writeID string, write func(context.Context, *client.Client) (client.WriteResult, error)) error {
	var result client.WriteResult
	err := flags.runWithClient(command, connection.Settings.NewWriteClient, func(ctx context.Context, cluster *client.Client) (err error) {
		result, err = write(ctx, cluster)
		return err
	})
	if result.Outcome == "" {
		return flags.reportUnsentWrite(command, writeID, err)
	}
	flags.printWriteResult(command, result)
	return addWriteExitCode(result, err)
}

// reportUnsentWrite reports that err prevented any request. An earlier command may have sent writeID.
func (flags *commonFlags) reportUnsentWrite(command *cobra.Command, writeID string, err error) error {
	result := client.WriteResult{Outcome: client.OutcomeFailed, WriteID: writeID}
	if writeID != "" {
		result.Outcome = client.OutcomeUnknown
	}
	if flags.printWriteResult(command, result); errors.Is(err, errValueTooLarge) {
		return addWriteExitCode(result, err)
	}
	return err
}

// printWriteResult returns no error, because the exit code must describe the write's outcome.
func (flags *commonFlags) printWriteResult(command *cobra.Command, result client.WriteResult) {
	var err error
	if flags.isJSON {
		err = printJSON(command.OutOrStdout(), publicapi.WriteResponse{Outcome: string(result.Outcome), Version: result.Version, WriteID: result.WriteID})
	} else if result.Outcome == client.OutcomeSaved {
		_, err = fmt.Fprintf(command.OutOrStdout(), "saved version %d\n", result.Version)
	}
	if err != nil && result.Outcome == client.OutcomeSaved {
		command.PrintErrf("shiftkv: write %s is saved with version %d, but printing the result failed: %v\n", result.WriteID, result.Version, err)
	}
}

func addWriteExitCode(result client.WriteResult, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrWriteIDReused):
		return exitError{fmt.Errorf(`this request changed nothing; "shiftkv resolve" has the outcome of the earlier write %q: %w`, result.WriteID, err), exitUnknown}
	case errors.Is(err, client.ErrWriteIDExpired):
		return exitError{fmt.Errorf("the outcome of write %q is unknown, and its ID has expired (read the key): %w", result.WriteID, err), exitUnknown}
	case result.Outcome == client.OutcomeUnknown:
		return exitError{fmt.Errorf(`the outcome of write %q is unknown (repeat it with --write-id, or run "shiftkv resolve"): %w`,
			result.WriteID, err), exitUnknown}
	case errors.Is(err, client.ErrConflict):
		return exitError{fmt.Errorf("conflict: %w", err), exitConflict}
	default:
		return exitError{fmt.Errorf("the write failed: %w", err), exitFailed}
	}
}
