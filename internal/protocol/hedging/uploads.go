package hedging

import (
	"slices"
	"time"
)

// A client cannot observe the progress of an upload. If a hedge does not answer either, and a node answers a probe while
// its attempt is pending, the client's own link is the likely cause, and duplicates would only share it.
const (
	// MinUploadSize is the least body that ReviewUploads probes for or aborts.
	MinUploadSize = minUploadSampleSize
	// maxDuplicateDuration is the time that a hedge gets to answer.
	maxDuplicateDuration = 2 * time.Second
	probeInterval        = time.Second
	// ProbeTimeout allows for the queue of a full link. An answered probe counts for as long.
	ProbeTimeout = 4 * time.Second
)

// ReviewUploads returns the indexes of the attempts whose node the owner must probe, and of those that it must abort.
// The owner calls it after StartAttempt, and records no failure of an aborted attempt.
func (c *Call) ReviewUploads(now time.Duration) (probedIndexes, abortedIndexes []int) {
	if c.bodySize < MinUploadSize || len(c.attempts) < 2 {
		return nil, nil
	}
	var pendingIndexes []int
	for index, attempt := range c.attempts {
		if !attempt.isFailed {
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	position := slices.IndexFunc(pendingIndexes, func(index int) bool { return now < c.attempts[index].responsiveUntil })
	if position >= 0 && len(pendingIndexes) > 1 && now >= c.attempts[pendingIndexes[1]].startedAt+maxDuplicateDuration {
		c.attempts[pendingIndexes[position]].isExclusive = true
		abortedIndexes = slices.Delete(slices.Clone(pendingIndexes), position, position+1)
	}
	for _, index := range pendingIndexes {
		switch attempt := &c.attempts[index]; {
		case slices.Contains(abortedIndexes, index):
			c.markFailed(index, now)
			attempt.isScored = true
		case now >= max(attempt.startedAt, attempt.probedAt)+probeInterval:
			attempt.probedAt, probedIndexes = now, append(probedIndexes, index)
		}
	}
	return probedIndexes, abortedIndexes
}

// RecordProbeAnswer counts an answer from the node of an attempt.
func (c *Call) RecordProbeAnswer(index int, now time.Duration) {
	c.attempts[index].responsiveUntil = now + ProbeTimeout
}

func (c *Call) hasExclusiveUpload(now time.Duration) bool {
	return slices.ContainsFunc(c.attempts, func(upload attempt) bool {
		return upload.isExclusive && !upload.isFailed && now < upload.responsiveUntil
	})
}
