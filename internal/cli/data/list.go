package data

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print keys in order, one on each line",
		Long: `Print the keys that start with PREFIX and are within the token's prefix, in byte order.

A key is printed in double quotes, with escapes, if it has a control character or invalid UTF-8, or starts
with a double quote. With --json, each line is an object with the key, its version and its value's size.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addBulkFlags(command)
	var request client.ListRequest
	command.Flags().StringVar(&request.Prefix, "prefix", "", "the same as the argument `PREFIX`")
	command.Flags().StringVar(&request.After, "after", "", "start after this `KEY`")
	command.Flags().IntVar(&request.Limit, "limit", 0, "print at most this `NUMBER` of keys (default all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 && request.Prefix != "" {
			return fmt.Errorf("got both the argument %q and --prefix", arguments[0])
		}
		if request.Limit < 0 {
			return fmt.Errorf("--limit is %d, and must be positive", request.Limit)
		}
		request.Prefix += strings.Join(arguments, "")
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			return printKeys(ctx, cluster, request, command.OutOrStdout(), flags.isJSON)
		})
	}
	return command
}

func printKeys(ctx context.Context, cluster bulk.Cluster, request client.ListRequest, output io.Writer, isJSON bool) error {
	buffered := bufio.NewWriter(output)
	for hasLimit := request.Limit > 0; !hasLimit || request.Limit > 0; {
		var page client.ListPage
		err := cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
			page, err = cluster.Client.List(ctx, request)
			return err
		})
		if err != nil {
			return fmt.Errorf("list keys: %w", err)
		}
		for _, key := range page.Keys {
			if !isJSON {
				fmt.Fprintln(buffered, formatKeyLine(key.Key))
			} else if err := printJSON(buffered, publicapi.ListedKey{JSONKey: publicapi.NewJSONKey(key.Key), Version: key.Version, Size: key.Size}); err != nil {
				return err
			}
		}
		if err := buffered.Flush(); err != nil || page.NextAfter == "" {
			return err
		}
		request.After, request.Limit = page.NextAfter, max(0, request.Limit-len(page.Keys))
	}
	return nil
}

// formatKeyLine quotes a key that a terminal would interpret, or that would be ambiguous as a line.
func formatKeyLine(key string) string {
	if !isPlainText([]byte(key)) || strings.ContainsAny(key, "\n\t") || strings.HasPrefix(key, `"`) {
		return strconv.Quote(key)
	}
	return key
}
