package tstore

import (
	"testing"
	"time"
)

func TestOnlyABusySlotLengthensTheBarrierInterval(t *testing.T) {
	const peerCount = 21
	for slotReaderCount, expected := range map[int]time.Duration{
		5: 3500 * time.Microsecond, busySlotReaderCount: maxBusyInterval, 200: maxBusyInterval, 2100: 4 * time.Millisecond,
	} {
		if interval := getSharingInterval(slotReaderCount, peerCount); interval != expected {
			t.Errorf("getSharingInterval(%d, %d) = %v, expected %v", slotReaderCount, peerCount, interval, expected)
		}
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
