package series

import (
	"strconv"
	"time"
)

// Observer is the place at which the latency of a request is measured.
type Observer string

// The observers of reads.
const (
	ObserverReader      Observer = "reader"
	ObserverCoordinator Observer = "coordinator"
)

// The observers of writes.
const (
	ObserverWriteCoordinator Observer = "write_coordinator"
	ObserverWriteRelay       Observer = "write_relay"
	ObserverWriteLeader      Observer = "write_leader"
)

// The events that every latency class has. Its other events are parts of the latency. Durations are in microseconds.
const EventCount, EventLatency = "count", "latency"

// LatencyClasses holds the least latency of each class, in ascending order.
var LatencyClasses = []time.Duration{
	0, 16 * time.Millisecond, 32 * time.Millisecond, 64 * time.Millisecond, 128 * time.Millisecond, 256 * time.Millisecond, 512 * time.Millisecond, 1024 * time.Millisecond,
}

// GetGroup returns the group of the latency class that contains latency.
func (o Observer) GetGroup(latency time.Duration) string {
	var class time.Duration
	for _, least := range LatencyClasses {
		if latency >= least {
			class = least
		}
	}
	return string(o) + "_from_" + strconv.FormatInt(class.Milliseconds(), 10) + "_ms"
}

// AddLatency counts a request in its latency class, and returns the group to which AddDuration adds its parts.
func (c *Counter) AddLatency(observer Observer, latency time.Duration) (group string) {
	group = observer.GetGroup(latency)
	c.AddCount(group, EventCount, 1)
	c.AddDuration(group, EventLatency, latency)
	return group
}

// AddDuration adds the microseconds of duration to the count of the name GROUP.EVENT.
func (c *Counter) AddDuration(group, event string, duration time.Duration) {
	c.AddCount(group, event, int(duration.Microseconds()))
}
