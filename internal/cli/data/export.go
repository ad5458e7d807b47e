package data

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print every key and value as JSON Lines",
		Long: `Print every key within the token's prefix, and its value, as JSON Lines, in no particular order.

After a failure, the last line is not JSON, and "shiftkv import" refuses the output. It is not a snapshot:
each value was current at some time during the export.`,
		Args: cobra.NoArgs,
	}
	flags := addBulkFlags(command)
	flags.addParallelFlags(command)
	flags.addPartFlag(command)
	prefix := command.Flags().String("prefix", "", "export only the keys that start with `PREFIX`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		stream := &jsonlines.Stream{Output: command.OutOrStdout()}
		err := flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			if err := exportKeys(ctx, command, cluster, *prefix, stream); err != nil {
				return fmt.Errorf("the export is incomplete: %w", err)
			}
			return nil
		})
		if err != nil {
			stream.Fail()
			return err
		}
		return stream.Finish()
	}
	return command
}

func exportKeys(ctx context.Context, command *cobra.Command, cluster bulk.Cluster, prefix string, stream *jsonlines.Stream) error {
	var progress progressBar
	isOutputTerminal := isTerminal(command.OutOrStdout())
	if !isOutputTerminal {
		progress = startProgress(command, "exporting", -1)
		defer progress.stopDrawing()
	}
	var mutex sync.Mutex
	return cluster.ScanValues(ctx, prefix, func(entries []client.Entry) error {
		lines := new(bytes.Buffer)
		for _, entry := range entries {
			if err := jsonlines.Write(lines, entry); err != nil {
				return err
			}
		}
		if isOutputTerminal {
			lines = escapeControlCharacters(lines.String())
		}
		mutex.Lock()
		defer mutex.Unlock()
		progress.addCount(len(entries))
		return stream.WriteLines(lines.Bytes())
	})
}

// escapeControlCharacters escapes U+007F to U+009F, which JSON allows in a string and a terminal interprets.
func escapeControlCharacters(lines string) *bytes.Buffer {
	escaped := new(bytes.Buffer)
	for _, character := range lines {
		if unicode.IsControl(character) && character != '\n' {
			fmt.Fprintf(escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped
}
