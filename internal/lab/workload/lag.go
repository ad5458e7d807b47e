package workload

import (
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

const lagResolution, maxRecordedLag = time.Millisecond, 10 * time.Second

// lagHistogram counts the legitimate operations by how far they start behind their schedule, rounded up. It has no
// mutex, on which the operations of a burst would queue.
type lagHistogram [maxRecordedLag/lagResolution + 1]atomic.Int64

func (h *lagHistogram) recordCall(operation *history.Operation) {
	if operation.IsLegitimate() {
		lag := min(max(operation.Call.Sub(operation.Scheduled), 0), maxRecordedLag)
		h[(lag+lagResolution-1)/lagResolution].Add(1)
	}
}

// GetLag returns the p99.9 of the time from a legitimate operation's scheduled start to its call.
func (g *Generator) GetLag() time.Duration {
	var totalCount, tailCount int64
	for index := range g.lag {
		totalCount += g.lag[index].Load()
	}
	for index := len(g.lag) - 1; index > 0; index-- {
		if tailCount += g.lag[index].Load(); tailCount > totalCount/1000 {
			return time.Duration(index) * lagResolution
		}
	}
	return 0
}

// CountLateOperations returns the legitimate operations that started over maxLag late, and how many it expects in all if
// the load lasts for remaining more. That estimate errs on the high side.
func (g *Generator) CountLateOperations(maxLag, remaining time.Duration) (lateCount, expectedCount int) {
	for index := range g.lag {
		count := int(g.lag[index].Load())
		if expectedCount += count; time.Duration(index)*lagResolution > maxLag {
			lateCount += count
		}
	}
	readFactor := 1.0
	for _, burst := range g.workload.Bursts {
		readFactor = max(readFactor, burst.ReadFactor)
	}
	rate := (g.workload.ReadsPerNode*readFactor + g.workload.WritesPerNode) * float64(g.config.Scenario.NodeCount) / float64(g.config.Count)
	keys := g.config.Scenario.Keys
	return lateCount, expectedCount + int(rate*max(0, remaining.Seconds())) + min(keys.Count, keys.SweepCount)/g.config.Count
}
