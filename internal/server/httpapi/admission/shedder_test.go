package admission

import (
	"testing"
	"time"
)

func TestShedderAdmitsItsCountThenProbesAndFinallyExpires(t *testing.T) {
	var shedder Shedder
	start := time.Now()
	expectAdmissions := func(offset time.Duration, expected int) {
		t.Helper()
		count := 0
		for count < 10 && shedder.TryTakeSlot(start.Add(offset)) {
			count++
		}
		if count != expected {
			t.Errorf("admitted %d requests at %v, expected %d", count, offset, expected)
		}
	}
	expectAdmissions(0, 10)
	shedder.SetFreeCount(2, start)
	expectAdmissions(0, 2)
	shedder.SetFreeCount(-5, start)
	expectAdmissions(probeInterval-1, 0)
	expectAdmissions(probeInterval, 1)
	expectAdmissions(2*probeInterval, 1)
	expectAdmissions(countLifetime, 10)
}

func TestConnectionPermitsFollowTheAdmittedReadsOnlyUnderALimit(t *testing.T) {
	const unlimitedCount = 10 * maxPermitCount
	var shedder Shedder
	start := time.Now()
	expectPermits := func(offset time.Duration, expected int) {
		t.Helper()
		count := 0
		for count < unlimitedCount && shedder.TryTakeConnectionPermit(start.Add(offset)) {
			count++
		}
		if count != expected {
			t.Errorf("took %d permits at %v, expected %d", count, offset, expected)
		}
	}
	expectPermits(0, unlimitedCount)
	shedder.SetFreeCount(5, start)
	expectPermits(0, maxPermitCount)
	for range 20 {
		shedder.TryTakeSlot(start)
	}
	expectPermits(0, 5)
	expectPermits(time.Second, permitsPerSecond)
	expectPermits(countLifetime, unlimitedCount)
	shedder.SetFreeCount(0, start.Add(countLifetime))
	shedder.RemoveLimit()
	expectPermits(countLifetime, unlimitedCount)
}
