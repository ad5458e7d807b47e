// Package series counts named events in steps of 5 s, so that a report can show how a run developed on each machine.
//
// A name has the form GROUP.EVENT, and a report has one table for each group.
package series

import (
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// StepDuration is the resolution of a series.
const StepDuration = 5 * time.Second

// GetStepIndex numbers the steps from the origin of instant, so all machines have the same steps.
func GetStepIndex(instant history.Time) int64 { return int64(instant) / int64(StepDuration) }

// Counts maps names to amounts.
type Counts map[string]float64

// AddCounts adds every element of other.
func (c Counts) AddCounts(other Counts) {
	for name, count := range other {
		c[name] += count
	}
}

// GetIncrease returns the elements that have grown since earlier, by their growth.
func (c Counts) GetIncrease(earlier Counts) Counts {
	increase := Counts{}
	for name, count := range c {
		if count > earlier[name] {
			increase[name] = count - earlier[name]
		}
	}
	return increase
}

var (
	wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)
	// eventNames caches the result for each field name, because a node converts its counters every second.
	eventNames sync.Map
)

// AddFields adds each uint64 field of the struct counters that is not zero. The field PacketsIn gets the name GROUP.packets_in.
// Other fields are left out.
func (c Counts) AddFields(group string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() != reflect.Uint64 || value.Uint() == 0 {
			continue
		}
		event, isKnown := eventNames.Load(field.Name)
		if !isKnown {
			event = strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))
			eventNames.Store(field.Name, event)
		}
		c[group+"."+event.(string)] += float64(value.Uint())
	}
}

// Step is what one machine counted in one step.
type Step struct {
	Index  int64  `json:"index"`
	Counts Counts `json:"counts"`
	// Notes describe a few of the events.
	Notes []string `json:"notes,omitempty"`
}

// Counter is safe for concurrent use. It has no mutex, on which the reads of a burst would queue.
type Counter struct {
	// counts maps a counterKey to its *atomic.Int64.
	counts sync.Map
}

type counterKey struct{ group, event string }

// AddCount adds delta to the count of the name GROUP.EVENT.
func (c *Counter) AddCount(group, event string, delta int) {
	count, isKnown := c.counts.Load(counterKey{group, event})
	if !isKnown {
		count, _ = c.counts.LoadOrStore(counterKey{group, event}, new(atomic.Int64))
	}
	count.(*atomic.Int64).Add(int64(delta))
}

// TakeCounts returns the counts since its last call that are not zero.
func (c *Counter) TakeCounts() Counts {
	counts := Counts{}
	for key, stored := range c.counts.Range {
		if count := stored.(*atomic.Int64).Swap(0); count != 0 {
			counts[key.(counterKey).group+"."+key.(counterKey).event] = float64(count)
		}
	}
	return counts
}
