package workload

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

const maxRecordedLag = time.Minute

// lagRecorder measures how far the legitimate operations start behind their schedule.
type lagRecorder struct {
	mutex        sync.Mutex
	microseconds *hdrhistogram.Histogram
}

func newLagRecorder() *lagRecorder {
	return &lagRecorder{microseconds: hdrhistogram.New(1, maxRecordedLag.Microseconds(), 3)}
}

func (r *lagRecorder) recordCall(operation *history.Operation) {
	if !operation.IsLegitimate() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.microseconds.RecordValue(min(max(operation.Call.Sub(operation.Scheduled), 0), maxRecordedLag).Microseconds()) // It is in range.
}

// GetLag returns the p99.9 of the time from a legitimate operation's scheduled start to its call.
func (g *Generator) GetLag() time.Duration {
	g.lag.mutex.Lock()
	defer g.lag.mutex.Unlock()
	return time.Duration(g.lag.microseconds.ValueAtPercentile(99.9)) * time.Microsecond
}
