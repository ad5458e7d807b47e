package node

import "errors"

// ErrResumed means that the process may continue from a snapshot of its memory, so that it has forgotten votes and
// holds an expired lease. A new Start is safe, because it recovers as after any restart.
var ErrResumed = errors.New("the machine may have resumed from a snapshot of its memory: its generation counter has changed")

// resumptionDetector compares the hypervisor's count of restores with that at the node's start. It reads no clock, because
// a restart at an ordinary step could stop the cluster. See journal/bug-memory-snapshot-repeats-state.md.
type resumptionDetector struct {
	getGeneration     func() uint64
	initialGeneration uint64
	isResumed         bool
	// failures receives ErrResumed once.
	failures chan error
}

func newResumptionDetector(getGeneration func() uint64) *resumptionDetector {
	return &resumptionDetector{getGeneration: getGeneration, initialGeneration: getGeneration(), failures: make(chan error, 1)}
}

// hasResumed stays true once it is.
func (d *resumptionDetector) hasResumed() bool {
	if !d.isResumed && d.getGeneration() != d.initialGeneration {
		d.isResumed = true
		d.failures <- ErrResumed
	}
	return d.isResumed
}
