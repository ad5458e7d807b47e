package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/jorvik-press/shiftkv/internal/history"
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

func measureOperation(operation *history.Operation, schedule *schedule) measuredOperation {
	deadline := readDeadline
	if operation.IsWrite() {
		deadline = writeDeadline
	}
	scheduled := getScheduledTime(operation)
	measured := measuredOperation{
		second:   schedule.getSecond(scheduled),
		latency:  min(max(operation.Return.Sub(scheduled), time.Microsecond), maxLatency),
		isError:  !operation.IsSuccessful(),
		isAttack: schedule.attack.Contains(scheduled),
	}
	measured.isMiss = measured.isError || measured.latency > deadline
	if measured.isError {
		measured.latency = max(measured.latency, deadline)
	}
	return measured
}

// latencySeries accumulates one class of operations by the second in which each was scheduled.
type latencySeries struct {
	// histograms holds microseconds. An element is nil for a second without operations.
	histograms     []*hdrhistogram.Histogram
	counts, misses []float64
	summary        ClassSummary
}

func newLatencySeries(secondCount int) *latencySeries {
	return &latencySeries{
		histograms: make([]*hdrhistogram.Histogram, secondCount),
		counts:     make([]float64, secondCount),
		misses:     make([]float64, secondCount),
	}
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatency.Microseconds(), 2) }

func (s *latencySeries) add(operation measuredOperation) {
	if s.histograms[operation.second] == nil {
		s.histograms[operation.second] = newHistogram()
	}
	_ = s.histograms[operation.second].RecordValue(operation.latency.Microseconds()) // The latency is in range.
	s.counts[operation.second]++
	s.summary.Count++
	if operation.isAttack {
		s.summary.AttackCount++
	}
	if operation.isError {
		s.summary.ErrorCount++
	}
	if operation.isMiss {
		s.misses[operation.second]++
		s.summary.MissCount++
		if operation.isAttack {
			s.summary.AttackMissCount++
		}
	}
}

func (s *latencySeries) mergeHistograms(seconds secondRange) *hdrhistogram.Histogram {
	merged := newHistogram()
	for second := seconds.first; second < seconds.end; second++ {
		if s.histograms[second] != nil {
			merged.Merge(s.histograms[second])
		}
	}
	return merged
}

// getPercentile returns milliseconds, or zero if histogram is nil or empty.
func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	if histogram == nil || histogram.TotalCount() == 0 {
		return 0
	}
	return float64(histogram.ValueAtPercentile(percentile)) / 1000
}

func (s *latencySeries) listPercentiles(percentile float64) []float64 {
	values := make([]float64, len(s.histograms))
	for second, histogram := range s.histograms {
		values[second] = getPercentile(histogram, percentile)
	}
	return values
}

func (s *latencySeries) summarize() ClassSummary {
	summary := s.summary
	if summary.Count == 0 {
		return summary
	}
	secondCount := len(s.histograms)
	total := s.mergeHistograms(secondRange{0, secondCount})
	summary.P50, summary.P99 = getPercentile(total, 50), getPercentile(total, 99)
	summary.P999, summary.Max = getPercentile(total, 99.9), getPercentile(total, 100)
	maxima, worst := s.listPercentiles(100), 0
	for second := range secondCount {
		if s.misses[second] > s.misses[worst] || s.misses[second] == s.misses[worst] && maxima[second] > maxima[worst] {
			worst = second
		}
	}
	summary.WorstSecond, summary.WorstSecondCount, summary.WorstSecondMissCount = worst, int(s.counts[worst]), int(s.misses[worst])
	length := min(latencyWindowSeconds, secondCount)
	for first := 0; first+length <= secondCount; first++ {
		if p999 := getPercentile(s.mergeHistograms(secondRange{first, first + length}), 99.9); p999 > summary.WorstWindowP999 {
			summary.WorstWindowP999, summary.WorstWindowStart = p999, first
		}
	}
	return summary
}
