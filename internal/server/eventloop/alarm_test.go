package eventloop

import (
	"testing"
	"time"
)

func TestSystemTimerFollowsTheEarliestDeadline(t *testing.T) {
	loop, err := NewWithSystemTimer(Hooks{})
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	loop.Run(func() { loop.RunAfter(1<<63-1, func() { t.Error("the timer with the longest delay ran") }) })
	for index := range 300 {
		delay, elapsed := time.Duration(index%3-1)*100*time.Microsecond, make(chan time.Duration, 1)
		loop.Run(func() {
			startedAt := loop.Now()
			loop.RunAfter(0, func() { t.Error("a stopped timer ran") }).Stop()
			// The inner timer needs a batch of its own, which only the alarm can start.
			loop.RunAfter(0, func() { loop.RunAfter(delay, func() { elapsed <- loop.Now() - startedAt }) })
		})
		select {
		case actual := <-elapsed:
			if actual < delay {
				t.Fatalf("a timer with a delay of %v ran after %v", delay, actual)
			}
		case <-time.After(time.Minute):
			t.Fatalf("a timer with a delay of %v did not run", delay)
		}
	}
	// Close must also return while the alarm keeps starting batches.
	var restartTimer func()
	restartTimer = func() { loop.RunAfter(0, restartTimer) }
	loop.Run(restartTimer)
}
