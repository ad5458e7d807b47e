package machinespeed

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestSharesAreOfAllProcessors(t *testing.T) {
	earlier := Counters{ReadAt: time.Unix(0, 0), coreCount: 4, machine: procfs.CPUStat{Idle: 100, Steal: 10}, process: 1}
	later := Counters{ReadAt: time.Unix(10, 0), coreCount: 4, machine: procfs.CPUStat{Idle: 110, Steal: 15}, process: 21}
	if actual, expected := later.GetSharesSince(earlier), (Shares{Busy: 0.75, Stolen: 0.125, Process: 0.5}); actual != expected {
		t.Errorf("the shares are %+v, expected %+v", actual, expected)
	}
}

func TestStallMakesEveryWakeUpInItLate(t *testing.T) {
	const count = 10
	lags := runWakeUps(t.Context(), time.Now().Add(-time.Hour), count)
	if len(lags) != count || lags[count-1] < time.Hour-count*wakeUpInterval {
		t.Errorf("the lags are %v, expected %d of about an hour", lags, count)
	}
}
