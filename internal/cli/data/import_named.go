package data

import (
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const namedImportExample = `  id=$(shiftkv import start)
  shiftkv import FILE --id "$id" --part I/N    # once for each I from 1 to N
  shiftkv import finish "$id"                  # after every part has succeeded`

// parseImportID returns the canonical form of text, so that a checkpoint accepts any spelling.
func parseImportID(text string) (string, error) {
	id, err := publicapi.ParseWriteID(text)
	if err != nil {
		return "", fmt.Errorf(`the import ID is %q, and must be the output of "shiftkv import start"`, text)
	}
	return id.String(), nil
}

type importIDDocument struct {
	ID string `json:"id"`
}

func newImportStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Start an import that several commands share, and print its ID",
		Long: `Start an import that several commands share, and print its ID once every shard has it.

Every write or delete from then on wins over the import. It stays open until "import finish" or "import abort",
or for 72 hours after its last use.`,
		Example: namedImportExample,
		Args:    cobra.NoArgs,
	}
	flags := addBulkFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		return flags.runWithWritableCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			run := client.NewImportRun(cluster.Sharding.ListShards())
			return cluster.StartImport(ctx, run, func(client.ImportRunStatus) error {
				return printResult(command, flags.isJSON, importIDDocument{run.ID}, "%s\n", run.ID)
			})
		})
	}
	return command
}

// addImportEnd makes command call end with the run that its argument names.
func addImportEnd(command *cobra.Command, end func(context.Context, bulk.Cluster, *client.ImportRun, bool) error) *cobra.Command {
	flags := addBulkFlags(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		id, err := parseImportID(arguments[0])
		if err != nil {
			return err
		}
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			return end(ctx, cluster, &client.ImportRun{ID: id, Shards: cluster.Sharding.ListShards()}, flags.isJSON)
		})
	}
	return command
}

func newImportFinishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish ID",
		Short: "End an import, and check that no shard has lost its keys",
		Long: `End an import, so that none of its requests takes effect any more, and print what all of its parts have stored.

It fails if a shard may have lost keys of the import. It also fails, and leaves the import open, if no part has
succeeded for some shard. If it is interrupted, repeat it.`,
	}
	arePartsComplete := command.Flags().Bool("parts-succeeded", false, "confirm that all parts have succeeded, also those of an earlier release, which leave no record")
	return addImportEnd(command, func(ctx context.Context, cluster bulk.Cluster, run *client.ImportRun, isJSON bool) error {
		if err := cluster.CheckParts(ctx, run, *arePartsComplete); err != nil {
			return fmt.Errorf("the import stays open: %w", err)
		}
		status, err := cluster.SendRunAction(ctx, cluster.Client.FinishImportRun, run)
		if err != nil {
			return fmt.Errorf("finish the import: %w", err)
		}
		return printResult(command, isJSON, status.RunCounts, "Finished the import. It stored %d keys, of which %d were absent or deleted, and %d had another value.\n",
			status.StoredCount, status.CreatedCount, status.OverwrittenCount)
	})
}

func newImportAbortCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abort ID",
		Short: "End an import that will not be completed",
		Long: `End an import, so that none of its requests takes effect any more. The keys that it has stored remain.

If it is interrupted, repeat it.`,
	}
	return addImportEnd(command, func(ctx context.Context, cluster bulk.Cluster, run *client.ImportRun, isJSON bool) error {
		status, err := cluster.SendRunAction(ctx, cluster.Client.AbortImportRun, run)
		if err != nil {
			return fmt.Errorf("abort the import: %w", err)
		}
		document := struct {
			ShardCount int `json:"shard_count"`
		}{len(status.StartVersions)}
		return printResult(command, isJSON, document, "The import has ended. It was still open in %d of %d shards.\n", document.ShardCount, len(run.Shards))
	})
}

func newImportStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "List the open imports",
		Long:  "List the open imports of this token, or for an administrator without a prefix those of all tokens.",
		Args:  cobra.NoArgs,
	}
	flags := addBulkFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			return cluster.RunRequest(ctx, func(ctx context.Context) error {
				imports, err := cluster.Client.ListOpenImports(ctx, cluster.Sharding.ListShards())
				if err != nil {
					return err
				}
				return printOpenImports(command, flags.isJSON, imports, cluster.Sharding.ShardCount)
			})
		})
	}
	return command
}

func printOpenImports(command *cobra.Command, isJSON bool, imports []client.OpenImport, shardCount int) error {
	if isJSON || len(imports) == 0 {
		document := struct {
			Imports []client.OpenImport `json:"imports"`
		}{append([]client.OpenImport{}, imports...)}
		return printResult(command, isJSON, document, "No import is open.\n")
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSTARTED\tTOKEN\tSHARDS\tSTORED KEYS\tSTATE")
	for _, open := range imports {
		token, state := "other", "open"
		if open.IsOwn {
			token = "own"
		}
		if open.Refusal != "" {
			state = fmt.Sprintf("refused: %q", open.Refusal)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d/%d\t%d\t%s\n", open.ID, open.StartedAt.Format(time.RFC3339), token, open.ShardCount, shardCount, open.StoredCount, state)
	}
	return table.Flush()
}
