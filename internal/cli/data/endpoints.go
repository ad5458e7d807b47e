package data

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
)

func newEndpointsCommand() *cobra.Command {
	export := &cobra.Command{
		Use:   "export",
		Short: "Print the list of nodes that an app ships with",
		Long: `Print the cluster's ID and every node's public URL, as one line of JSON that holds no secret.

Both client libraries take this list, and so does --endpoints-file.`,
		Example: "  shiftkv endpoints export > endpoints.json",
		Args:    cobra.NoArgs,
	}
	flags := addCommonFlags(export)
	export.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithClient(command, connection.Settings.NewReadClient, func(ctx context.Context, cluster *client.Client) error {
			if err := cluster.RefreshEndpoints(ctx); err != nil {
				return fmt.Errorf("get the endpoints: %w", err)
			}
			return printJSON(command.OutOrStdout(), cluster.GetEndpointList())
		})
	}
	group := &cobra.Command{
		Use: "endpoints", Short: "Export the public URLs of the nodes", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(export)
	return group
}
