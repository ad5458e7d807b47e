// Package loadshare moves a run's load away from the generators whose hosts take their processors.
//
// Each generator has a weight, and sends the part of the load that its weight has of the sum. The weight depends on the
// host's steal alone, never on the results of requests. journal/load-handover.md has the measurements behind the limits.
package loadshare

import (
	"sync"
	"time"
)

const (
	// Generators fall behind their schedule from about 40% of steal on. One pauses above pauseStolenShare, and resumes below resumeStolenShare.
	pauseStolenShare, resumeStolenShare = 0.25, 0.18
	// resumeDelay is how long the steal must stay low, and rampDuration lets the readers reopen their connections gradually.
	resumeDelay, rampDuration = 5 * time.Second, 15 * time.Second
	// minWeightShare of the greatest sum remains after a pause, so the other generators have the capacity for the load.
	minWeightShare = 0.6
)

// CanPause reports whether one of generatorCount generators may pause at all.
func CanPause(generatorCount int) bool {
	return float64(generatorCount-1) >= minWeightShare*float64(generatorCount)
}

// Table holds one generator's view of all weights. It is safe for concurrent use.
type Table struct {
	mutex    sync.Mutex
	ownIndex int
	weights  []float64
	// lowStealDuration is how long the steal has been low during the current pause.
	lowStealDuration time.Duration
}

// NewTable returns the table of generator ownIndex, in which each has the full weight of 1.
func NewTable(ownIndex, generatorCount int) *Table {
	table := &Table{ownIndex: ownIndex, weights: make([]float64, generatorCount)}
	for index := range table.weights {
		table.weights[index] = 1
	}
	return table
}

// SetWeight stores the weight that another generator has published.
func (t *Table) SetWeight(index int, weight float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.weights[index] = weight
}

// RecordSteal takes this machine's steal over the last interval, measured under load, and returns its new weight.
func (t *Table) RecordSteal(stolenShare float64, interval time.Duration) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	weight, minSum := t.weights[t.ownIndex], minWeightShare*float64(len(t.weights))
	switch {
	// Generators that pause in the same interval do not know of each other. Those with the highest indexes then resume.
	case weight == 0 && t.sumWeights()+float64(countPaused(t.weights[t.ownIndex+1:])) < minSum:
		weight = 1
	case stolenShare > pauseStolenShare && t.sumWeights()-weight >= minSum:
		weight, t.lowStealDuration = 0, 0
	case weight == 0 && stolenShare >= resumeStolenShare:
		t.lowStealDuration = 0
	case weight == 0 && t.lowStealDuration < resumeDelay:
		t.lowStealDuration += interval
	default:
		weight = min(weight+float64(interval)/float64(rampDuration), 1)
	}
	t.weights[t.ownIndex] = weight
	return weight
}

// GetOwnShare returns the part of the whole load that this generator sends.
func (t *Table) GetOwnShare() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.weights[t.ownIndex] == 0 {
		return 0
	}
	return t.weights[t.ownIndex] / t.sumWeights()
}

func (t *Table) sumWeights() (sum float64) {
	for _, weight := range t.weights {
		sum += weight
	}
	return sum
}

func countPaused(weights []float64) (count int) {
	for _, weight := range weights {
		if weight == 0 {
			count++
		}
	}
	return count
}
