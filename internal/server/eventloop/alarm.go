package eventloop

import "time"

// alarm starts a batch when the earliest timer is due. Only the owner of the loop calls arm and disarm.
type alarm interface {
	// arm replaces the previous delay.
	arm(delay time.Duration)
	disarm()
	// close may wait for a batch that the alarm has started.
	close()
}

// runtimeAlarm is a timer of the Go runtime.
type runtimeAlarm struct{ timer *time.Timer }

func newRuntimeAlarm(onExpiry func()) runtimeAlarm {
	created := runtimeAlarm{time.AfterFunc(time.Hour, onExpiry)}
	created.disarm()
	return created
}

func (a runtimeAlarm) arm(delay time.Duration) { a.timer.Reset(delay) }
func (a runtimeAlarm) disarm()                 { a.timer.Stop() }
func (a runtimeAlarm) close()                  { a.disarm() }
