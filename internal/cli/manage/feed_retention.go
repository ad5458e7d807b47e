package manage

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newFeedRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed-retention [DURATION]",
		Short: "Print or set how long the change feed keeps a change",
		Long: fmt.Sprintf(`Print how long the change feed keeps a change, or set that to DURATION, from %v to %v.

A consumer that falls further behind must start again. The disks keep overwritten and deleted values for that long.`, wire.MinFeedRetention, wire.MaxFeedRetention),
		Example: "  shiftkv cluster feed-retention 6h",
		Args:    cobra.MaximumNArgs(1),
	}
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) (err error) {
		var settings adminapi.Settings
		if len(arguments) == 0 {
			settings, err = callAdmin(ctx, s, (*adminapi.Client).GetSettings)
		} else if retention, parseErr := time.ParseDuration(arguments[0]); parseErr != nil {
			err = fmt.Errorf("the retention %q is not a duration such as 30m or 6h", arguments[0])
		} else {
			settings, err = sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{FeedRetentionSeconds: new(retention.Seconds())})
		}
		if err == nil {
			_, err = fmt.Fprintln(s.output, time.Duration(settings.FeedRetentionSeconds*float64(time.Second)))
		}
		return err
	})
}
