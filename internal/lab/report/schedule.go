package report

import (
	"fmt"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// maxRunDuration bounds the memory of the per-second series against a wrong timestamp.
const maxRunDuration = 24 * time.Hour

// secondRange is the seconds from first up to, but not including, end.
type secondRange struct{ first, end int }

func (r secondRange) countSeconds() int { return max(0, r.end-r.first) }

// schedule numbers the seconds of a run.
type schedule struct {
	// span covers the windows of the input and every legitimate operation.
	span Interval
	// measured covers the windows of the input, or is span if there are none.
	measured Interval
	// attack is Input.Attack, or measured if that is empty.
	attack      Interval
	secondCount int
}

// GetLoadSpan returns the least interval in which every legitimate one of operations was scheduled.
func GetLoadSpan(operations []history.Operation) (span Interval) {
	for index := range operations {
		if operation := &operations[index]; operation.IsLegitimate() {
			span = getHull(span, Interval{getScheduledTime(operation), getScheduledTime(operation) + 1})
		}
	}
	return span
}

// newBoundedSchedule returns an error, and empties input, if the run is longer than maxRunDuration.
func newBoundedSchedule(input *Input) (schedule, error) {
	result := newSchedule(input)
	duration := result.span.End.Sub(result.span.Start)
	if duration >= 0 && duration <= maxRunDuration {
		return result, nil
	}
	input.Operations, input.LoadSpan, input.Baseline, input.Attack, input.Recovery = nil, Interval{}, Interval{}, Interval{}, Interval{}
	return newSchedule(input), fmt.Errorf("the windows and operations span %v, but a run may last at most %v", duration, maxRunDuration)
}

func newSchedule(input *Input) schedule {
	result := schedule{measured: getHull(getHull(input.Baseline, input.Attack), input.Recovery), attack: input.Attack}
	result.span = getHull(result.measured, getHull(input.LoadSpan, GetLoadSpan(input.Operations)))
	if result.measured.IsEmpty() {
		result.measured = result.span
	}
	if result.attack.IsEmpty() {
		result.attack = result.measured
	}
	result.secondCount = int(math.Ceil(result.getOffset(result.span.End)))
	return result
}

// getHull returns the least interval that contains a and b.
func getHull(a, b Interval) Interval {
	switch {
	case b.IsEmpty():
		return a
	case a.IsEmpty():
		return b
	default:
		return Interval{min(a.Start, b.Start), max(a.End, b.End)}
	}
}

// getScheduledTime falls back on the call, for a closed-loop client.
func getScheduledTime(operation *history.Operation) history.Time {
	if operation.Scheduled == 0 {
		return operation.Call
	}
	return operation.Scheduled
}

// getOffset returns the seconds from the start of the run to instant.
func (s *schedule) getOffset(instant history.Time) float64 {
	return instant.Sub(s.span.Start).Seconds()
}

// getSecond requires that span contains instant.
func (s *schedule) getSecond(instant history.Time) int {
	return int(instant.Sub(s.span.Start) / time.Second)
}

func (s *schedule) clampSeconds(first, end float64) secondRange {
	limit := float64(s.secondCount)
	return secondRange{int(min(max(first, 0), limit)), int(min(max(end, 0), limit))}
}

// getContainedSeconds returns the seconds that are wholly inside interval.
func (s *schedule) getContainedSeconds(interval Interval) secondRange {
	return s.clampSeconds(math.Ceil(s.getOffset(interval.Start)), math.Floor(s.getOffset(interval.End)))
}

// getOverlappingSeconds returns the seconds that interval touches.
func (s *schedule) getOverlappingSeconds(interval Interval) secondRange {
	return s.clampSeconds(math.Floor(s.getOffset(interval.Start)), math.Ceil(s.getOffset(interval.End)))
}

// getFaultInterval closes an open fault at the end of the run, and gives an instantaneous one a length.
func (s *schedule) getFaultInterval(fault Fault) Interval {
	if fault.End == 0 {
		return Interval{fault.Start, s.span.End}
	}
	return Interval{fault.Start, max(fault.End, fault.Start+1)}
}
