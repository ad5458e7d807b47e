package data

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// itemDocument has either Value or ValueBase64.
type itemDocument struct {
	publicapi.JSONKey
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version,string,omitzero"`
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the current value of a key",
		Long:  "Print the current value of a key, with no added newline. The exit code is 3 if the key does not exist.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addCommonFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key := arguments[0]
		return flags.runWithClient(command, connection.Settings.NewReadClient, func(ctx context.Context, cluster *client.Client) error {
			item, err := cluster.Get(ctx, key)
			switch {
			case errors.Is(err, client.ErrNotFound):
				return exitError{fmt.Errorf("key %q not found", key), exitNotFound}
			case err != nil:
				return fmt.Errorf("get key %q: %w", key, err)
			case flags.isJSON:
				return printJSON(command.OutOrStdout(), newItemDocument(key, item))
			default:
				return printValue(command.OutOrStdout(), item.Value)
			}
		})
	}
	return command
}

func newItemDocument(key string, item client.Item) itemDocument {
	document := itemDocument{JSONKey: publicapi.NewJSONKey(key), Version: item.Version}
	if utf8.Valid(item.Value) {
		document.Value = new(string(item.Value))
	} else {
		document.ValueBase64 = item.Value
	}
	return document
}

// printValue quotes a value that a terminal would interpret. A pipe or a file gets the exact bytes.
func printValue(output io.Writer, value []byte) error {
	var err error
	if isTerminal(output) && !isPlainText(value) {
		_, err = fmt.Fprintf(output, "%q\n", value)
	} else {
		_, err = output.Write(value)
	}
	return err
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func isPlainText(value []byte) bool {
	return utf8.Valid(value) && !bytes.ContainsFunc(value, func(character rune) bool {
		return unicode.IsControl(character) && character != '\n' && character != '\t'
	})
}
