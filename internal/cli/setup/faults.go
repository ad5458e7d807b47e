package setup

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
)

// The flags of AddFaultFlags.
const (
	BlockedPercentFlag = "blocked-percent"
	ZoneLossFlag       = "zone-loss"
)

// AddFaultFlags adds the flags that name the faults to tolerate.
func AddFaultFlags(command *cobra.Command, faults *placement.Faults) {
	command.Flags().IntVar(&faults.BlockedPercent, BlockedPercentFlag, placement.DefaultBlockedPercent,
		fmt.Sprintf("size the groups for an attack on this `PERCENTAGE` of the nodes, up to %d", placement.MaxBlockedPercent))
	command.Flags().BoolVar(&faults.HasZoneLoss, ZoneLossFlag, false, "size the groups for the loss of a zone during that attack")
}
