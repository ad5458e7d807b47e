package report

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

func TestResolvedWriteCountsAsAnErrorAtItsTimeout(t *testing.T) {
	schedule := newSchedule(&Input{Attack: getInterval(0, 100), WriteTimeout: 10 * time.Second})
	for returnSecond, expected := range map[float64]measuredOperation{
		7:  {latency: 7 * time.Second, isMiss: true, isAttack: true},
		69: {latency: 11 * time.Second, isError: true, isMiss: true, isAttack: true},
	} {
		write := history.Operation{
			Kind: history.KindPut, Outcome: history.OutcomeSaved, Scheduled: getTime(0), Call: getTime(1), Return: getTime(returnSecond),
		}
		if measured := measureOperation(&write, &schedule); measured != expected {
			t.Errorf("a write that returned at %v s counts as %+v, expected %+v", returnSecond, measured, expected)
		}
	}
}
