package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

const (
	minIdealShare, goalIdealShare = 0.8, 0.95
	goodputWindowSeconds          = 2
	// goodputBinsPerSecond aligns the windows with a burst, which starts anywhere within a second of the report.
	goodputBinsPerSecond = 50
	// gatedCapacityFactor is the load at which A9 limits the goodput.
	gatedCapacityFactor = 2
	// minDeliveredShare of a burst's reads must be offered, and become attempts, which allows for random arrivals.
	minDeliveredShare = 0.95
)

// Capacity is the highest rate of reads per second without a miss, and when it was measured.
type Capacity struct {
	ReadRate float64 `json:"reads_per_second"`
	Interval
}

// Burst is a window in which reads arrive at CapacityFactor times the capacity.
type Burst struct {
	Interval
	// Offset is the start in the attack phase. Unlike Interval, it is exactly equal on all machines.
	Offset         time.Duration `json:"offset_ns"`
	CapacityFactor float64       `json:"capacity_factor"`
	// CallCount counts the scheduled reads that were passed to a client, which may withhold their attempts.
	CallCount int64 `json:"call_count"`
	// AttemptCount counts the readers' HTTP attempts, with hedges and retries.
	AttemptCount int64 `json:"attempt_count"`
	// PreventedCount counts further attempts, for which the generator had no free descriptor.
	PreventedCount int64 `json:"prevented_count"`
}

func (b Burst) hasGoodputGate() bool { return math.Abs(b.CapacityFactor-gatedCapacityFactor) < 1e-6 }

// getCapacityFactor returns the rate of count events in burst, over the capacity.
func (e *evaluation) getCapacityFactor(burst Burst, count int64) float64 {
	return divide(float64(count), burst.End.Sub(burst.Start).Seconds()*e.input.Capacity.ReadRate)
}

// getOfferedFactor leaves out one call for each prevented attempt, which may have been the call's only one.
func (e *evaluation) getOfferedFactor(burst Burst) float64 {
	return e.getCapacityFactor(burst, max(burst.CallCount-burst.PreventedCount, 0))
}

// getRefusalRatio returns r, the CPU time of a bare refusal over the nodes' CPU time for a read at capacity.
func (e *evaluation) getRefusalRatio() float64 {
	trial := Input{Baseline: e.input.Capacity.Interval, Samples: e.input.Samples}
	schedule := newSchedule(&trial)
	load, seconds, microseconds := newClusterLoad(&trial, &schedule), schedule.getContainedSeconds(trial.Baseline), 0.0
	for second := seconds.first; second < seconds.end; second++ {
		microseconds += load.seconds[second].total[metricCPUMicroseconds]
	}
	readCost := divide(microseconds, e.input.Capacity.ReadRate*float64(seconds.countSeconds()))
	return divide(float64(e.input.RefusalCost)/float64(time.Microsecond), readCost)
}

func (s *schedule) getGoodputBin(instant history.Time) int {
	return int(instant.Sub(s.span.Start) / (time.Second / goodputBinsPerSecond))
}

// findWorstGoodput returns the least reads per second of any 2 s of burst after the first 2 s.
func (e *evaluation) findWorstGoodput(burst Burst) (rate float64, isMeasured bool) {
	const binCount = goodputWindowSeconds * goodputBinsPerSecond
	bins := e.traffic.FineGoodput
	endBin := min(e.schedule.getGoodputBin(burst.End), len(bins))
	for first := max(e.schedule.getGoodputBin(burst.Start)+binCount, 0); first+binCount <= endBin; first += goodputBinsPerSecond {
		if current := sumSeconds(bins, secondRange{first, first + binCount}) / goodputWindowSeconds; !isMeasured || current < rate {
			rate, isMeasured = current, true
		}
	}
	return rate, isMeasured
}

func sumSeconds(counts []float64, seconds secondRange) (sum float64) {
	for second := seconds.first; second < seconds.end; second++ {
		sum += counts[second]
	}
	return sum
}

// requireDelivery withdraws a pass if the generator did not offer the load of burst, or if the clients withheld it. No
// promise may depend on their throttle.
func (e *evaluation) requireDelivery(gate Gate, burst Burst) Gate {
	offered, attempted := e.getOfferedFactor(burst), e.getCapacityFactor(burst, burst.AttemptCount)
	if gate.Status == StatusPassed && min(offered, attempted) < minDeliveredShare*burst.CapacityFactor {
		return gate.setInconclusive(fmt.Sprintf("the calls, less %d attempts without a descriptor, were %.2f times the capacity, and the attempts %.2f, expected %.2f; %s",
			burst.PreventedCount, offered, attempted, burst.CapacityFactor, gate.Measured))
	}
	return gate
}

func (e *evaluation) evaluateGoodput() Gate {
	gate := Gate{ID: "A9", Description: "Goodput in every 2 s after the first, at twice the capacity", Limit: "80% of the ideal", Goal: "95%"}
	index := slices.IndexFunc(e.input.Bursts, Burst.hasGoodputGate)
	if index < 0 {
		return gate.setInconclusive("no burst at twice the capacity")
	}
	burst, capacity := e.input.Bursts[index], e.input.Capacity.ReadRate
	attemptFactor, refusalRatio := e.getCapacityFactor(burst, burst.AttemptCount), e.getRefusalRatio()
	goodput, isMeasured := e.findWorstGoodput(burst)
	if !isMeasured || refusalRatio == 0 {
		return gate.setInconclusive("the burst is too short, or the capacity or the cost of a refusal was not measured")
	}
	ideal := capacity * divide(1-attemptFactor*refusalRatio, 1-refusalRatio)
	figures := fmt.Sprintf("%.0f reads/s; ideal %.0f, capacity %.0f, m = %.2f, r = %.4f", goodput, ideal, capacity, attemptFactor, refusalRatio)
	if ideal <= 0 {
		return gate.setInconclusive("refusing the attempts would take the whole capacity: " + figures)
	}
	share := goodput / ideal
	if share >= minIdealShare && burst.PreventedCount > 0 {
		// The limit acts as a window that all apps share.
		return gate.setInconclusive(fmt.Sprintf("the generator's descriptor limit prevented %d attempts: %s", burst.PreventedCount, figures))
	}
	gate.IsGoalMet = new(share >= goalIdealShare)
	return e.requireDelivery(gate.setVerdict(share >= minIdealShare, share, "%.0f%% (%s)", 100*share, figures), burst)
}

// evaluateBurstGates covers the bursts other than A9's. Above the capacity, A7 and the memory gate judge the nodes.
func (e *evaluation) evaluateBurstGates() (gates []Gate) {
	for _, burst := range e.input.Bursts {
		var gate Gate
		switch {
		case burst.hasGoodputGate():
			continue
		case burst.CapacityFactor <= 1:
			seconds := e.schedule.getOverlappingSeconds(burst.Interval)
			missCount := sumSeconds(e.traffic.AllReads.Misses, seconds)
			gate = Gate{ID: "surge", Description: "Reads in a surge within the capacity are right within 2 s", Limit: "every read"}.
				setVerdict(missCount == 0, missCount, "%.0f misses in %.0f reads at %.2g times the capacity",
					missCount, sumSeconds(e.traffic.AllReads.Counts, seconds), burst.CapacityFactor)
		default:
			goodput, _ := e.findWorstGoodput(burst)
			factor := e.getOfferedFactor(burst)
			gate = Gate{ID: "overload-sent", Description: "The generator delivered the overload", Limit: formatNumber(burst.CapacityFactor) + " times the capacity"}.
				setVerdict(true, factor, "calls at %.1f and attempts at %.1f times the capacity, and %d without a descriptor; goodput %.0f%% of the capacity in the worst 2 s",
					factor, e.getCapacityFactor(burst, burst.AttemptCount), burst.PreventedCount, 100*divide(goodput, e.input.Capacity.ReadRate))
		}
		gates = append(gates, e.requireDelivery(gate, burst))
	}
	return gates
}
