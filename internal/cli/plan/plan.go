// Package plan calculates the sizes, the odds and the resources of a cluster. docs/sizing.md states the model.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Input describes a cluster and its load.
type Input struct {
	NodeCount int
	// ShardCount, unless zero, replaces the default for a new cluster of NodeCount nodes.
	ShardCount, ZoneCount           int
	KeyCount                        int64
	KeySize, ValueSize              int
	ReadRate, WriteRate             float64
	EpochDuration, RelocationPeriod time.Duration
	Faults                          placement.Faults
}

// Plan is the result for one Input.
type Plan struct {
	Sizes     Sizes     `json:"sizes"`
	Odds      Odds      `json:"odds"`
	Resources Resources `json:"resources"`
	// DefaultShards is the same cluster with the default shard count, if Input.ShardCount is smaller.
	DefaultShards *Plan `json:"default_shards,omitempty"`
	// DefaultFaults is the same cluster with groups for the default faults, if Input.Faults differs.
	DefaultFaults *Plan    `json:"default_faults,omitempty"`
	Warnings      []string `json:"warnings,omitempty"`
}

// Sizes are the counts that the nodes derive from the roster.
type Sizes struct {
	NodeCount         int  `json:"node_count"`
	ZoneCount         int  `json:"zone_count"`
	BlockedPercent    int  `json:"blocked_percent"`
	HasZoneLoss       bool `json:"tolerates_zone_loss"`
	DownCount         int  `json:"down_count"`
	ShardCount        int  `json:"shard_count"`
	GroupSize         int  `json:"group_size"`
	Majority          int  `json:"majority"`
	RollbackLimit     int  `json:"rollback_limit"`
	RecoveryQuorum    int  `json:"recovery_quorum"`
	HandoverQuorum    int  `json:"handover_quorum"`
	ZoneMemberLimit   int  `json:"zone_seat_limit"`
	CopyCount         int  `json:"copy_count"`
	RequiredCopyCount int  `json:"required_copy_count"`
}

// Odds are probabilities. Those of an object assume that it has only the required copies. All count the crashed nodes.
type Odds struct {
	ShardStall                  float64 `json:"shard_stall"`
	ObjectWithRootsBlocked      float64 `json:"object_with_roots_blocked"`
	ObjectWithRegionsBlocked    float64 `json:"object_with_regions_blocked"`
	ZoneLossStall               float64 `json:"zone_loss_stall"`
	ZoneLossUnderAttackStall    float64 `json:"zone_loss_under_attack_stall"`
	ObjectInLostZone            float64 `json:"object_in_lost_zone"`
	ObjectInLostZoneUnderAttack float64 `json:"object_in_lost_zone_under_attack"`
	RecoveryWait                float64 `json:"recovery_wait"`
}

func (input Input) validate() error {
	return errors.Join(
		checkRange("the node count", input.NodeCount, 1, math.MaxUint16),
		checkRange("the shard count", input.ShardCount, 0, math.MaxUint16-1),
		checkRange("the zone count", input.ZoneCount, 1, max(1, input.NodeCount)),
		checkRange("the key count", input.KeyCount, 0, 1e15),
		checkRange("the key size", input.KeySize, 1, wire.MaxKeySize),
		checkRange("the value size", input.ValueSize, 0, wire.MaxValueSize),
		checkRange("the read rate", input.ReadRate, 0, 1e12),
		checkRange("the write rate", input.WriteRate, 0, 1e12),
		checkRange("the epoch", input.EpochDuration, time.Millisecond, math.MaxInt64),
		checkRange("the relocation period", input.RelocationPeriod, time.Second, math.MaxInt64),
	)
}

func checkRange[Number cmp.Ordered](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be from %v to %v", name, value, minimum, maximum)
}

// Calculate returns the plan for input.
func Calculate(input Input) (Plan, error) {
	if err := input.validate(); err != nil {
		return Plan{}, err
	}
	defaultShardCount := placement.GetShardCount(input.NodeCount)
	shardCount := cmp.Or(input.ShardCount, defaultShardCount)
	if err := input.getDimensions(shardCount).CheckFaults(input.Faults); err != nil {
		return Plan{}, err
	}
	result := calculateForShards(input, shardCount)
	if !input.Faults.IsDefault() {
		defaultInput := input
		defaultInput.Faults = placement.Faults{}
		result.DefaultFaults = new(calculateForShards(defaultInput, shardCount))
	}
	if result.Sizes.ShardCount < defaultShardCount {
		result.DefaultShards = new(calculateForShards(input, defaultShardCount))
	}
	return result, nil
}

func (input Input) getDimensions(shardCount int) placement.Dimensions {
	return placement.Dimensions{NodeCount: input.NodeCount, ShardCount: shardCount}.DivideIntoZones(input.ZoneCount)
}

func calculateForShards(input Input, shardCount int) Plan {
	nodeCount, faults, dimensions := input.NodeCount, input.Faults, input.getDimensions(shardCount)
	blockedCount, downCount := faults.GetBlockedCount(nodeCount), faults.GetDownCount(nodeCount)
	groupSize, copyCount := dimensions.GetGroupSize(faults), min(placement.MaxCopyCount, nodeCount)
	requiredCount := placement.GetRequiredCopyCount(nodeCount, copyCount)
	result := Plan{
		Sizes: Sizes{
			NodeCount: nodeCount, ZoneCount: input.ZoneCount, ShardCount: shardCount,
			BlockedPercent: faults.GetBlockedPercent(), HasZoneLoss: faults.HasZoneLoss, DownCount: downCount,
			GroupSize: groupSize, Majority: placement.GetMajority(groupSize), RollbackLimit: placement.GetRollbackLimit(groupSize),
			RecoveryQuorum: placement.GetRecoveryQuorum(groupSize), HandoverQuorum: placement.GetHandoverQuorum(groupSize),
			ZoneMemberLimit: dimensions.GetLargestZoneShare(groupSize), CopyCount: copyCount, RequiredCopyCount: requiredCount,
		},
		Odds: Odds{
			ShardStall:                  placement.GetStallOdds(nodeCount, shardCount, groupSize, faults),
			ObjectWithRootsBlocked:      placement.GetTargetedLossOdds(nodeCount, downCount, requiredCount, false),
			ObjectWithRegionsBlocked:    placement.GetTargetedLossOdds(nodeCount, downCount, requiredCount, true),
			ZoneLossStall:               dimensions.GetZoneStallOdds(groupSize, 0),
			ZoneLossUnderAttackStall:    dimensions.GetZoneStallOdds(groupSize, blockedCount),
			ObjectInLostZone:            dimensions.GetZoneLossOdds(requiredCount, 0),
			ObjectInLostZoneUnderAttack: dimensions.GetZoneLossOdds(requiredCount, blockedCount),
			RecoveryWait:                placement.GetRecoveryWaitOdds(nodeCount, shardCount, groupSize, faults),
		},
	}
	result.Resources = calculateResources(input, result.Sizes)
	result.Warnings = getWarnings(result)
	return result
}

func getWarnings(result Plan) (warnings []string) {
	const (
		// maxStateSize is what a member can hold twice, as it does during a rotation, in its memory.
		maxStateSize          = 16 << 20
		maxMaintenanceTraffic = 300e3
		// maxZoneLossOdds exceeds placement.MaxStallOdds, because an attacker cannot repeat the loss of a zone at will.
		maxZoneLossOdds = 0.01
	)
	if resources := result.Resources; resources.ShardWriteRate > resources.MaxShardWriteRate {
		warnings = append(warnings, fmt.Sprintf("A shard would get %.0f writes/s, and refuses a sustained rate above %.0f.", resources.ShardWriteRate, resources.MaxShardWriteRate))
	}
	groupCount := min(int(math.Ceil(result.Resources.GroupsPerNode))+1, result.Sizes.ShardCount)
	if rate := float64(index.ComputeResultLimit(256<<20, groupCount)) / index.DefaultResultRetention.Seconds(); rate < min(result.Resources.ShardWriteRate, result.Resources.MaxShardWriteRate) {
		warnings = append(warnings, fmt.Sprintf("With a memory_limit of 256 MiB, a shard refuses a sustained rate above %.0f writes/s. More memory raises that rate.", rate))
	}
	if result.Resources.ShardStateBytes > maxStateSize {
		warnings = append(warnings, "A shard's state exceeds 16 MiB. Each member keeps it in memory, so a node may exceed 128 MiB.")
	}
	if result.Resources.MaintenanceBytesPerSecond > maxMaintenanceTraffic {
		warnings = append(warnings, "Maintenance exceeds 300 kB/s a node. A longer epoch or relocation period lowers it, and lengthens the exposure.")
	}
	if result.Odds.ZoneLossStall > maxZoneLossOdds {
		warnings = append(warnings, "The loss of one zone can stall shards until the zone returns. Use more zones.")
	}
	return warnings
}
