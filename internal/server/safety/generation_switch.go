package safety

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckGenerationSwitch refuses a waiver, or the acknowledgement of a divergence, while a running node has a program that does
// not switch the generation. It could lead the group or its successor, and would acknowledge writes in the old generation.
func CheckGenerationSwitch(nodes []adminapi.NodeHealth) error {
	earlierIDs := adminapi.ClusterStatus{NodeHealth: nodes}.SelectNodes(func(node adminapi.NodeHealth) bool {
		return node.IsReachable && node.ProgramFormat.Resolve() < wire.SafetyFormat
	})
	if len(earlierIDs) == 0 {
		return nil
	}
	return fmt.Errorf("nodes %s run the previous release, which could lose the writes after this recovery: restart them with the new program, and repeat the command",
		adminapi.FormatNodeIDs(earlierIDs))
}
