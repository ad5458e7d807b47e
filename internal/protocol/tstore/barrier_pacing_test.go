package tstore

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
)

func TestSharingIntervalKeepsTheBudgetOfASlot(t *testing.T) {
	const fast, slow = minPacingRoundTrip, 9 * time.Millisecond
	for name, test := range map[string]struct {
		load          slotLoad
		expectedCount int
	}{
		"one sequential client":         {slotLoad{14, 14, 16, fast}, 27},
		"32 nodes on a fast network":    {slotLoad{28, 28, 10, fast}, 13},
		"32 nodes on a slow network":    {slotLoad{28, 28, 10, slow}, 1},
		"32 nodes that shed reads":      {slotLoad{12, 12, 10, slow}, 3},
		"256 nodes":                     {slotLoad{200, 200, 16, fast}, 8},
		"256 nodes with more spares":    {slotLoad{200, 200, 22, fast}, 5},
		"256 nodes on a slow network":   {slotLoad{200, 200, 16, slow}, 3},
		"4,096 nodes with more spares":  {slotLoad{117, 117, 30, slow}, 3},
		"the first slot of 4,096 nodes": {slotLoad{117, 11, 22, slow}, 3},
		"batches of four coordinators":  {slotLoad{2200, 60, 22, fast}, 25},
		"a hot slot":                    {slotLoad{2200, 2200, 22, fast}, 25},
	} {
		// The last barrier takes the readers that are in transit at the slot's end.
		span := test.load.getSharingInterval() * time.Duration(test.expectedCount)
		if expected := groupclient.SlotDuration + test.load.roundTrip + slotEndMargin; (span - expected).Abs() > time.Microsecond {
			t.Errorf("%s: %d intervals of %v take %v, expected %v", name, test.expectedCount, test.load.getSharingInterval(), span, expected)
		}
	}
}

func TestFirstSlotPredictsItsReaderCount(t *testing.T) {
	var estimator readerRateEstimator
	for index := range 11 {
		estimator.countReader(time.Second + time.Duration(index)*time.Millisecond)
	}
	if count := estimator.predictCount(time.Second + 10*time.Millisecond); count != 100 {
		t.Errorf("predictCount = %d after 10 ms with a reader each millisecond, expected 100", count)
	}
}

func TestReaderCountOfABusySlotOutlastsHedgesAndThenExpires(t *testing.T) {
	var estimator readerRateEstimator
	for _, step := range []struct {
		start                 time.Duration
		readerCount, expected int
	}{{time.Second, 100, 100}, {3 * time.Second, 2, 100}, {9 * time.Second, 80, 100}, {18 * time.Second, 1, 100}, {20 * time.Second, 1, 1}} {
		for index := range step.readerCount {
			estimator.countReader(step.start + time.Duration(index)*time.Millisecond)
		}
		if estimator.peakCount != step.expected {
			t.Errorf("peakCount = %d after %d readers at %v, expected %d", estimator.peakCount, step.readerCount, step.start, step.expected)
		}
	}
}
