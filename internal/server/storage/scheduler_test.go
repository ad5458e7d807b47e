package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

type scriptedDatabase struct {
	pebble.DBForCompaction
	schedule func() bool
}

func (d scriptedDatabase) Schedule(pebble.CompactionGrantHandle) bool { return d.schedule() }

func TestSchedulerRepeatsItsOfferAfterAConcurrentRefusal(t *testing.T) {
	var scheduler serialScheduler
	offerCount := 0
	scheduler.Register(1, scriptedDatabase{schedule: func() bool {
		if offerCount++; offerCount == 1 {
			if isGranted, _ := scheduler.TrySchedule(); isGranted {
				t.Error("TrySchedule granted a second compaction")
			}
		}
		return false
	}})
	_, grant := scheduler.TrySchedule()
	grant.Done()
	if isGranted, _ := scheduler.TrySchedule(); !isGranted || offerCount != 2 {
		t.Errorf("isGranted = %t after %d offers, expected true after 2", isGranted, offerCount)
	}
}
