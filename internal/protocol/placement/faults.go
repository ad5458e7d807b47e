package placement

import (
	"cmp"
	"fmt"
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// DefaultBlockedPercent of the nodes may be blocked in every cluster, while CrashedPercent more are down.
	DefaultBlockedPercent, CrashedPercent = 10, 2
	// MaxBlockedPercent keeps the nodes that are down below the 30% at which a node suspects its own network.
	MaxBlockedPercent = 20
	// MaxGroupSize bounds the cost of a barrier, a write and a rotation, which all grow with the group.
	MaxGroupSize = 127
)

// Faults are the simultaneous faults that the groups are sized for. The zero value is the default.
type Faults struct {
	// BlockedPercent, unless zero, replaces DefaultBlockedPercent.
	BlockedPercent int `json:"blocked_percent"`
	// HasZoneLoss adds the loss of any one zone.
	HasZoneLoss bool `json:"zone_loss"`
}

// GetFaults returns the faults that settings name, with the default applied.
func GetFaults(settings wire.Settings) Faults {
	faults := Faults{BlockedPercent: int(settings.BlockedPercent), HasZoneLoss: settings.ToleratesZoneLoss}
	faults.BlockedPercent = faults.GetBlockedPercent()
	return faults
}

// ApplyTo returns settings with these faults. It stores the default as zero.
func (f Faults) ApplyTo(settings wire.Settings) wire.Settings {
	if settings.BlockedPercent, settings.ToleratesZoneLoss = 0, f.HasZoneLoss; f.GetBlockedPercent() != DefaultBlockedPercent {
		settings.BlockedPercent = uint8(f.GetBlockedPercent())
	}
	return settings
}

// GetBlockedPercent applies the default, and the limits that CheckRange enforces.
func (f Faults) GetBlockedPercent() int {
	return min(max(f.BlockedPercent, DefaultBlockedPercent), MaxBlockedPercent)
}

// IsDefault reports that f equals the zero value in effect.
func (f Faults) IsDefault() bool {
	return f.GetBlockedPercent() == DefaultBlockedPercent && !f.HasZoneLoss
}

// CheckRange returns an error if BlockedPercent is neither zero nor within its limits.
func (f Faults) CheckRange() error {
	return CheckBlockedPercent(cmp.Or(f.BlockedPercent, DefaultBlockedPercent))
}

// CheckBlockedPercent returns an error unless percent is within its limits.
func CheckBlockedPercent(percent int) error {
	if percent < DefaultBlockedPercent || percent > MaxBlockedPercent {
		return fmt.Errorf("the blocked share is %d%%, and must be from %d%% to %d%%", percent, DefaultBlockedPercent, MaxBlockedPercent)
	}
	return nil
}

// String names the faults.
func (f Faults) String() string {
	if f.HasZoneLoss {
		return fmt.Sprintf("%d%% blocked, %d%% crashed and a lost zone", f.GetBlockedPercent(), CrashedPercent)
	}
	return fmt.Sprintf("%d%% blocked and %d%% crashed", f.GetBlockedPercent(), CrashedPercent)
}

// GetBlockedCount rounds down.
func (f Faults) GetBlockedCount(nodeCount int) int { return nodeCount * f.GetBlockedPercent() / 100 }

func getCrashedCount(nodeCount int) int { return scalePercent(nodeCount, CrashedPercent) }

// GetDownShare returns the share of the nodes that are blocked or crashed.
func (f Faults) GetDownShare() float64 { return float64(f.GetBlockedPercent()+CrashedPercent) / 100 }

// GetDownCount returns the number of nodes that are blocked or crashed.
func (f Faults) GetDownCount(nodeCount int) int {
	return scalePercent(nodeCount, f.GetBlockedPercent()+CrashedPercent)
}

func scalePercent(count, percent int) int { return int(math.Round(float64(count*percent) / 100)) }
