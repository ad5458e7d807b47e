package report

import (
	"fmt"
	"slices"
	"time"
)

// A run beyond either limit measures its machines, not the cluster.
const (
	MaxGeneratorLag = 50 * time.Millisecond
	maxStolenShare  = 0.1
)

// collapseMissShare is the share of missed reads above which a run has collapsed.
const collapseMissShare = 0.01

// MachineUsage holds shares of one machine's CPU time during the attack phase.
type MachineUsage struct {
	Machine        int     `json:"machine"`
	BusyShare      float64 `json:"busy_share"`
	StolenShare    float64 `json:"stolen_share"`
	GeneratorShare float64 `json:"generator_share"`
}

// Validity says whether the run can decide the gates that depend on timing.
type Validity struct {
	// IsValid depends on GeneratorLag, in milliseconds, and MedianStolenShare alone.
	IsValid           bool    `json:"is_valid"`
	GeneratorLag      float64 `json:"generator_lag_p999_ms"`
	MedianStolenShare float64 `json:"median_stolen_share"`
	MaxBusyShare      float64 `json:"max_busy_share"`
	MaxGeneratorShare float64 `json:"max_generator_share"`
}

func decideValidity(input *Input) Validity {
	validity := Validity{GeneratorLag: float64(input.GeneratorLag) / float64(time.Millisecond)}
	var stolenShares []float64
	for _, machine := range input.Machines {
		stolenShares = append(stolenShares, machine.StolenShare)
		validity.MaxBusyShare = max(validity.MaxBusyShare, machine.BusyShare)
		validity.MaxGeneratorShare = max(validity.MaxGeneratorShare, machine.GeneratorShare)
	}
	if count := len(stolenShares); count > 0 {
		slices.Sort(stolenShares)
		validity.MedianStolenShare = (stolenShares[(count-1)/2] + stolenShares[count/2]) / 2
	}
	validity.IsValid = input.GeneratorLag <= MaxGeneratorLag && validity.MedianStolenShare <= maxStolenShare
	return validity
}

// String gives the figures with their limits.
func (v Validity) String() string {
	return fmt.Sprintf("generator lag %.0f ms at p99.9 (limit %d), host steal %.1f%% (limit %.0f%%); busiest machine %.0f%% busy, busiest generator %.0f%% of its machine",
		v.GeneratorLag, MaxGeneratorLag.Milliseconds(), 100*v.MedianStolenShare, 100*maxStolenShare, 100*v.MaxBusyShare, 100*v.MaxGeneratorShare)
}

// applyToGates withdraws the verdicts of an invalid run, the passes too. The measured values remain.
// After a collapse of reads the failures remain too, because its retries can be the cause of the generator's lag.
func (v Validity) applyToGates(gates []Gate, reads ClassSummary) []Gate {
	hasCollapsed := float64(reads.MissCount) > collapseMissShare*float64(reads.Count)
	for index := range gates {
		gate := &gates[index]
		if keepsStatus := v.IsValid || gate.Status == StatusNotExercised || hasCollapsed && gate.Status == StatusFailed; !keepsStatus {
			gate.Status, gate.IsGoalMet = StatusInvalid, nil
		}
	}
	return gates
}
