package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

const (
	readDeadline  = 2 * time.Second
	writeDeadline = 5 * time.Second
	// maxLatency is the top of the histograms. Their two significant digits overstate a latency by up to 1%.
	maxLatency = 10 * time.Minute
	// latencyWindowSeconds is the length of the window of A1's goal.
	latencyWindowSeconds = 5
)

// measuredOperation is an operation as the promises count it.
type measuredOperation struct {
	second int
	// latency is at least the deadline for an error, so that fast errors do not improve a percentile.
	latency                   time.Duration
	isError, isMiss, isAttack bool
}

func getDeadline(operation *history.Operation) time.Duration {
	if operation.IsWrite() {
		return writeDeadline
	}
	return readDeadline
}

func measureOperation(operation *history.Operation, schedule *schedule) measuredOperation {
	deadline, scheduled := getDeadline(operation), getScheduledTime(operation)
	measured := measuredOperation{
		second:   schedule.getSecond(scheduled),
		latency:  min(max(operation.Return.Sub(scheduled), time.Microsecond), maxLatency),
		isError:  !operation.IsSuccessful(),
		isAttack: schedule.attack.Contains(scheduled),
	}
	if timeout := schedule.writeTimeout; timeout > 0 && operation.IsWrite() && operation.Return.Sub(operation.Call) > timeout {
		// The writer had an error at its timeout, whatever a later resolution found.
		measured.latency, measured.isError = min(operation.Call.Add(timeout).Sub(scheduled), maxLatency), true
	}
	measured.isMiss = measured.isError || measured.latency > deadline
	if measured.isError {
		measured.latency = max(measured.latency, deadline)
	}
	return measured
}

// latencySeries accumulates one class of operations by the second in which each was scheduled.
type latencySeries struct {
	// Histograms holds microseconds. An element is nil for a second without operations.
	Histograms     []*encodableHistogram
	Counts, Misses []float64
	Summary        ClassSummary
}

func newLatencySeries(secondCount int) *latencySeries {
	return &latencySeries{
		Histograms: make([]*encodableHistogram, secondCount),
		Counts:     make([]float64, secondCount),
		Misses:     make([]float64, secondCount),
	}
}

func newHistogram() *encodableHistogram {
	return &encodableHistogram{hdrhistogram.New(1, maxLatency.Microseconds(), 2)}
}

func (s *latencySeries) add(operation measuredOperation) {
	if s.Histograms[operation.second] == nil {
		s.Histograms[operation.second] = newHistogram()
	}
	_ = s.Histograms[operation.second].RecordValue(operation.latency.Microseconds()) // The latency is in range.
	s.Counts[operation.second]++
	s.Summary.Count++
	if operation.isAttack {
		s.Summary.AttackCount++
	}
	if operation.isError {
		s.Summary.ErrorCount++
	}
	if operation.isMiss {
		s.Misses[operation.second]++
		s.Summary.MissCount++
		if operation.isAttack {
			s.Summary.AttackMissCount++
		}
	}
}

func (s *latencySeries) mergeHistograms(seconds secondRange) *encodableHistogram {
	merged := newHistogram()
	for second := seconds.first; second < seconds.end; second++ {
		if s.Histograms[second] != nil {
			merged.Merge(s.Histograms[second].Histogram)
		}
	}
	return merged
}

// getPercentile returns milliseconds, or zero if histogram is nil or empty.
func getPercentile(histogram *encodableHistogram, percentile float64) float64 {
	if histogram == nil || histogram.TotalCount() == 0 {
		return 0
	}
	return float64(histogram.ValueAtPercentile(percentile)) / 1000
}

func (s *latencySeries) listPercentiles(percentile float64) []float64 {
	values := make([]float64, len(s.Histograms))
	for second, histogram := range s.Histograms {
		values[second] = getPercentile(histogram, percentile)
	}
	return values
}

func (s *latencySeries) summarize() ClassSummary {
	summary := s.Summary
	if summary.Count == 0 {
		return summary
	}
	secondCount := len(s.Histograms)
	total := s.mergeHistograms(secondRange{0, secondCount})
	summary.P50, summary.P99 = getPercentile(total, 50), getPercentile(total, 99)
	summary.P999, summary.Max = getPercentile(total, 99.9), getPercentile(total, 100)
	maxima, worst := s.listPercentiles(100), 0
	for second := range secondCount {
		if s.Misses[second] > s.Misses[worst] || s.Misses[second] == s.Misses[worst] && maxima[second] > maxima[worst] {
			worst = second
		}
	}
	summary.WorstSecond, summary.WorstSecondCount, summary.WorstSecondMissCount = worst, int(s.Counts[worst]), int(s.Misses[worst])
	length := min(latencyWindowSeconds, secondCount)
	for first := 0; first+length <= secondCount; first++ {
		if p999 := getPercentile(s.mergeHistograms(secondRange{first, first + length}), 99.9); p999 > summary.WorstWindowP999 {
			summary.WorstWindowP999, summary.WorstWindowStart = p999, first
		}
	}
	return summary
}
