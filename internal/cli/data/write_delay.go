package data

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// runWithWritableCluster is runWithCluster for a command that creates write IDs. It first waits until the shards accept those.
func (flags *bulkFlags) runWithWritableCluster(command *cobra.Command, run func(context.Context, bulk.Cluster) error) error {
	return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
		// GetBool fails for a command without that flag.
		if isDryRun, _ := command.Flags().GetBool("dry-run"); !isDryRun {
			if err := waitForWriteDelay(ctx, command, cluster); err != nil {
				return err
			}
		}
		return run(ctx, cluster)
	})
}

func waitForWriteDelay(ctx context.Context, command *cobra.Command, cluster bulk.Cluster) error {
	requestContext, cancel := context.WithTimeout(ctx, cluster.RequestTimeout)
	defer cancel()
	delay, err := cluster.Client.GetWriteDelay(requestContext)
	if err != nil || delay == 0 {
		return err
	}
	delay += wire.MaxClockSkew
	fmt.Fprintf(command.ErrOrStderr(), "Waiting %v, because the shards refuse new write IDs after a recovery.\n", delay.Round(time.Second))
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}
