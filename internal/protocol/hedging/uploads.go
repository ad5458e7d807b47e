package hedging

import (
	"slices"
	"time"
)

// A client learns the progress of an upload only from probes. If a hedge does not answer either, and a node answers a probe while
// its attempt is pending, the client's own link is the likely cause, and duplicates would only share it.
const (
	// MinUploadSize is the least body that ReviewUploads probes for or aborts.
	MinUploadSize = 16 << 10
	// maxDuplicateDuration is the time that a hedge gets to answer.
	maxDuplicateDuration = 2 * time.Second
	// A hedge whose node answers probes too gets longer, because a flooded node or a load balancer also answers them.
	maxResponsiveDuplicateDuration = 5 * time.Second
	probeInterval                  = time.Second
	// ProbeTimeout allows for the queue of a full link. An answered probe counts for as long.
	ProbeTimeout = 4 * time.Second
)

// ReviewUploads returns the indexes of the attempts whose node the owner must probe, and of those that it must abort.
// The owner calls it after StartAttempt, and records no failure of an aborted attempt.
func (c *Call) ReviewUploads(now time.Duration) (probedIndexes, abortedIndexes []int) {
	pendingIndexes := c.listHedgedUploads()
	if keptIndexes := c.selectExclusiveUploads(pendingIndexes, now); len(keptIndexes) > 0 {
		for _, index := range pendingIndexes {
			upload := &c.attempts[index]
			upload.isExclusive = slices.Contains(keptIndexes, index)
			if !upload.isExclusive && (!upload.isSpeculative || now >= upload.startedAt+maxDuplicateDuration) {
				abortedIndexes = append(abortedIndexes, index)
			}
		}
	}
	for _, index := range pendingIndexes {
		switch attempt := &c.attempts[index]; {
		case slices.Contains(abortedIndexes, index):
			c.markFailed(index, now)
			attempt.isScored = true
		case !attempt.isSpeculative && now >= max(attempt.startedAt, attempt.probedAt)+probeInterval:
			attempt.probedAt, probedIndexes = now, append(probedIndexes, index)
		}
	}
	return probedIndexes, abortedIndexes
}

// listHedgedUploads returns the indexes of the pending attempts, if the call has repeated a body of at least MinUploadSize bytes.
func (c *Call) listHedgedUploads() (pendingIndexes []int) {
	if c.bodySize < MinUploadSize || len(c.attempts) < 2 {
		return nil
	}
	for index, attempt := range c.attempts {
		if !attempt.isFailed {
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	return pendingIndexes
}

// selectExclusiveUploads returns the oldest of pendingIndexes whose nodes answer, or a hedge that has overtaken it.
// It returns none while all may continue.
func (c *Call) selectExclusiveUploads(pendingIndexes []int, now time.Duration) []int {
	if len(pendingIndexes) < 2 || now < c.attempts[pendingIndexes[1]].startedAt+maxDuplicateDuration {
		return nil
	}
	responsive := slices.DeleteFunc(slices.Clone(pendingIndexes), func(index int) bool { return now >= c.attempts[index].responsiveUntil })
	if len(responsive) > 1 && now < c.attempts[responsive[1]].startedAt+maxResponsiveDuplicateDuration {
		return responsive[:2]
	}
	if len(responsive) > 1 && c.attempts[responsive[1]].hasOvertaken(&c.attempts[responsive[0]]) {
		return responsive[1:2]
	}
	return responsive[:min(1, len(responsive))]
}

// hasOvertaken is false for attempts at one URL, because a load balancer sends their probes to any node.
func (hedge *attempt) hasOvertaken(earlier *attempt) bool {
	return hedge.node != earlier.node && hedge.receivedSize > earlier.receivedSize
}

// RecordProbeAnswer counts an answer from the node of an attempt, which has receivedSize bytes of its body.
func (c *Call) RecordProbeAnswer(index, receivedSize int, now time.Duration) {
	c.attempts[index].responsiveUntil = now + ProbeTimeout
	c.attempts[index].receivedSize = max(c.attempts[index].receivedSize, receivedSize)
}

// findExclusiveUpload returns the index of an upload that ReviewUploads has kept or is about to keep, or -1.
func (c *Call) findExclusiveUpload(now time.Duration) int {
	if keptIndexes := c.selectExclusiveUploads(c.listHedgedUploads(), now); len(keptIndexes) > 0 {
		return keptIndexes[0]
	}
	return slices.IndexFunc(c.attempts, func(upload attempt) bool {
		return upload.isExclusive && !upload.isFailed && now < upload.responsiveUntil
	})
}

// mayBeLost allows for a load balancer, which answers probes for an upload that is lost. No node then reports any received bytes.
func (c *Call) mayBeLost(upload *attempt, now time.Duration) bool {
	dueAt := c.attempts[len(c.attempts)-1].startedAt + time.Duration(c.bodySize*(len(c.attempts)-1))*duplicateDelayPerByte
	return upload.receivedSize == 0 && now >= dueAt
}
