package data

import (
	"context"
	"fmt"
	"io"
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
			getDelay := func(ctx context.Context) (time.Duration, error) {
				ctx, cancel := context.WithTimeout(ctx, cluster.RequestTimeout)
				defer cancel()
				return cluster.Client.GetWriteDelay(ctx)
			}
			if err := waitForWriteDelay(ctx, command.ErrOrStderr(), getDelay); err != nil {
				return err
			}
		}
		return run(ctx, cluster)
	})
}

// waitForWriteDelay calls getDelay again after each wait, because another recovery moves the horizon. The delay stays at
// its upper limit if clocks that were ahead have dated the recovery, although the shards accept IDs after one such wait.
func waitForWriteDelay(ctx context.Context, output io.Writer, getDelay func(context.Context) (time.Duration, error)) error {
	const maxFullDelayCount = 2
	for fullDelayCount := 0; fullDelayCount < maxFullDelayCount; {
		delay, err := getDelay(ctx)
		if err != nil || delay == 0 {
			return err
		}
		if fullDelayCount++; delay < wire.MaxWriteIDLead {
			fullDelayCount = 0
		}
		delay += wire.MaxClockSkew
		fmt.Fprintf(output, "Waiting %v, because the shards refuse new write IDs after a recovery.\n", delay.Round(time.Second))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
	return nil
}
