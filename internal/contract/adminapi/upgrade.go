package adminapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// FinalizeUpgrade makes a format active, which cannot be undone. It succeeds without a change if that or a later one is.
var FinalizeUpgrade = Action[Finalization, Finalization]{"upgrade.finalize", "/v1/upgrade/finalize"}

// Finalization names the format to activate, and in a result the active one.
type Finalization struct {
	Format wire.Format `json:"format"`
}

func (finalization Finalization) String() string {
	return fmt.Sprintf("format=%d", finalization.Format)
}

// UpgradeState is the progress of an upgrade.
type UpgradeState string

// The states, in the order of an upgrade.
const (
	// UpgradeMixed means that a node runs a newer format than the active one, and that FinalizeUpgrade would be refused.
	UpgradeMixed UpgradeState = "mixed"
	// UpgradeReady means that FinalizeUpgrade would succeed.
	UpgradeReady UpgradeState = "ready"
	// UpgradeFinalizing means that a shard is not known to have adopted the active format.
	UpgradeFinalizing UpgradeState = "finalizing"
	// UpgradeComplete means that every shard has the active format, and that no reachable node runs a newer one.
	UpgradeComplete UpgradeState = "complete"
)

// UpgradeStatus is the output of "shiftkv upgrade status". It reveals no placement.
type UpgradeStatus struct {
	ActiveFormat wire.Format `json:"active_format"`
	// TargetFormat is the newest that the program of a reachable node runs.
	TargetFormat wire.Format  `json:"target_format"`
	State        UpgradeState `json:"state"`
	// Obstacle is the reason for UpgradeMixed.
	Obstacle string         `json:"obstacle,omitempty"`
	Nodes    []UpgradeNode  `json:"nodes"`
	Shards   []UpgradeShard `json:"shards"`
}

// UpgradeNode has these fields of NodeHealth.
type UpgradeNode struct {
	ID                wire.NodeID `json:"id"`
	IsReachable       bool        `json:"is_reachable"`
	SoftwareVersion   string      `json:"software_version,omitempty"`
	ProgramFormat     wire.Format `json:"program_format,omitempty"`
	HasFormatMismatch bool        `json:"has_format_mismatch"`
}

// UpgradeShard has the format of a shard, or zero if it did not answer.
type UpgradeShard struct {
	Shard  wire.ShardID `json:"shard"`
	Format wire.Format  `json:"format"`
}

// CountShardsBefore counts the shards that are not known to have format.
func (status ClusterStatus) CountShardsBefore(format wire.Format) (count int) {
	for _, shard := range status.Shards {
		if shard.Format.Resolve() < format {
			count++
		}
	}
	return count
}
