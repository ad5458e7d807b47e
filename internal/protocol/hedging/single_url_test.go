package hedging

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestUnansweredReadThroughOneURLMakesTwelveAttempts(t *testing.T) {
	class := NewReadClass()
	call := NewCall(NewSelector([]string{"proxy"}, rand.New(rand.NewPCG(1, 1))), &class, 0, 0)
	for now := time.Duration(0); now < 2*time.Second; now = call.GetWakeTime(now) {
		for isDue := true; isDue; {
			_, isDue = call.StartAttempt(now)
		}
		if now < time.Second && len(call.attempts) > 3 {
			t.Fatalf("%d attempts at %v, expected at most 3", len(call.attempts), now)
		}
	}
	if len(call.attempts) < 12 {
		t.Errorf("%d attempts within 2 s, expected at least 12", len(call.attempts))
	}
}
