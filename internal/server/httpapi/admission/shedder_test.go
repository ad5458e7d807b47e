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
