package slowdown

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestPausesTakePausedShareOfTheTime(t *testing.T) {
	slowdown, random := Slowdown{PausedShare: 0.3, MaxPause: 200 * time.Millisecond}, rand.New(rand.NewPCG(1, 1))
	var totalTime, pausedTime, longestPause time.Duration
	for range 100_000 {
		runTime, pauseTime := slowdown.DrawPause(random)
		totalTime, pausedTime, longestPause = totalTime+runTime+pauseTime, pausedTime+pauseTime, max(longestPause, pauseTime)
	}
	share := float64(pausedTime) / float64(totalTime)
	if math.Abs(share-slowdown.PausedShare) > 0.005 || longestPause.Round(time.Millisecond) != slowdown.MaxPause {
		t.Errorf("pauses of up to %v took %.3f of the time, expected %+v", longestPause, share, slowdown)
	}
}
