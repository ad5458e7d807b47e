package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
)

const (
	// minForecastDuration is the part of the attack phase from which its host steal predicts that of the whole.
	minForecastDuration = 40 * time.Second
	// lateShare is the share of a generator's operations that may be over MaxGeneratorLag late.
	lateShare = 0.001
	// maxListedMachineCount bounds the output of DescribeSlowestMachines.
	maxListedMachineCount = 10
)

// MachineFigures is what one machine has measured so far of the two figures that decide Validity.
type MachineFigures struct {
	Machine int `json:"machine"`
	// HasFixedLoad is set for a generator that cannot hand its load over to others.
	HasFixedLoad bool `json:"has_fixed_load"`
	// Speed is from before the run, or nil.
	Speed *machinespeed.Speed `json:"speed,omitempty"`
	// AttackStolenShare covers the first AttackDuration of the attack phase.
	AttackDuration    time.Duration `json:"attack_duration_ns"`
	AttackStolenShare float64       `json:"attack_stolen_share"`
	// LateCount operations were over MaxGeneratorLag late, of ExpectedCount in the whole run.
	LateCount     int `json:"late_count"`
	ExpectedCount int `json:"expected_count"`
}

// ForecastInvalidRun returns why a run of machineCount machines will be invalid, or "". figures may lack any of them.
func ForecastInvalidRun(figures []MachineFigures, machineCount int) (reason string) {
	var stolenBeforeCount, stolenDuringCount int
	for _, machine := range figures {
		if float64(machine.LateCount) > lateShare*float64(machine.ExpectedCount) {
			return fmt.Sprintf("the generator of machine %d has sent %d operations over %v late, of about %d in the whole run",
				machine.Machine, machine.LateCount, MaxGeneratorLag, machine.ExpectedCount)
		}
		// In a short measurement, one stall can exceed the limit at p99.9 by chance.
		if machine.HasFixedLoad && machine.Speed != nil && machine.Speed.LagP99 > MaxGeneratorLag {
			return fmt.Sprintf("machine %d is too slow for a generator: %v", machine.Machine, machine.Speed)
		}
		if machine.Speed != nil && machine.Speed.StolenShare > maxStolenShare {
			stolenBeforeCount++
		}
		if machine.AttackDuration >= minForecastDuration && machine.AttackStolenShare > maxStolenShare {
			stolenDuringCount++
		}
	}
	const format = "the hosts took over %.0f%% of the time of %d of %d machines %s"
	switch {
	case 2*stolenBeforeCount > machineCount:
		return fmt.Sprintf(format, 100*maxStolenShare, stolenBeforeCount, machineCount, "before the run")
	case 2*stolenDuringCount > machineCount:
		return fmt.Sprintf(format, 100*maxStolenShare, stolenDuringCount, machineCount, "in the attack phase so far")
	}
	return ""
}

// DescribeSlowestMachines returns a line for each of the machines with the most host steal before the run.
func DescribeSlowestMachines(figures []MachineFigures) string {
	measured := slices.DeleteFunc(slices.Clone(figures), func(machine MachineFigures) bool { return machine.Speed == nil })
	slices.SortFunc(measured, func(a, b MachineFigures) int {
		return cmp.Or(cmp.Compare(b.Speed.StolenShare, a.Speed.StolenShare), cmp.Compare(b.Speed.LagP999, a.Speed.LagP999))
	})
	var text strings.Builder
	for _, machine := range measured[:min(len(measured), maxListedMachineCount)] {
		fmt.Fprintf(&text, "\n  machine %d: %v", machine.Machine, machine.Speed)
	}
	return text.String()
}
