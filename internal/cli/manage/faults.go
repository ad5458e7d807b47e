package manage

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/setup"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
)

func newSetFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-faults",
		Short: "Change the faults that the groups are sized for, and wait for the new groups",
		Long: `Change the faults that the groups are sized for, and wait until every shard has a group of the new size.

A flag that is not given keeps its current value. The command is refused if no group size tolerates the faults
with this roster. "shiftkv plan" takes the same flags, and prints their cost.`,
		Example: "  shiftkv cluster set-faults --blocked-percent 15\n  shiftkv cluster set-faults --zone-loss=false",
	}
	var faults placement.Faults
	setup.AddFaultFlags(command, &faults)
	command.MarkFlagsOneRequired(setup.BlockedPercentFlag, setup.ZoneLossFlag)
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		var request adminapi.MaintenanceRequest
		if command.Flags().Changed(setup.BlockedPercentFlag) {
			request.BlockedPercent = &faults.BlockedPercent
		}
		if command.Flags().Changed(setup.ZoneLossFlag) {
			request.HasZoneLoss = &faults.HasZoneLoss
		}
		settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, request)
		if err != nil {
			return err
		}
		s.reportf("New groups tolerate %v.", settings.Faults)
		return s.waitUntilRotated(ctx, settings)
	})
}
