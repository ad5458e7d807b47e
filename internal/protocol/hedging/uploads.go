package hedging

import (
	"math"
	"slices"
	"time"
)

// A client learns the progress of an upload only from probes. As with downloads, it keeps the duplicate that will end first.
const (
	// MinUploadSize is the least body that ReviewUploads probes for or aborts.
	MinUploadSize = 16 << 10
	// maxDuplicateDuration is the time for which two uploads may share the link.
	maxDuplicateDuration = 2 * time.Second
	uploadProbeInterval  = time.Second
	// Most of a body of up to maxBufferedSize is sent or buffered by then, so an abort would only discard its answer.
	maxBufferedSize = 768 << 10
	// ProbeTimeout allows for the queue of a full link. An answered probe counts for as long.
	ProbeTimeout = 4 * time.Second
)

type uploadProgress struct {
	probedAt, responsiveUntil time.Duration
	// receivedSize stays zero behind a load balancer, which sends a probe to any node.
	receivedSize int
}

func (a *attempt) isResponsive(now time.Duration) bool { return !a.isFailed && now < a.responsiveUntil }

// projectUploadEnd returns milliseconds, or infinity if no probe has reported progress.
func (a *attempt) projectUploadEnd(bodySize int) float64 {
	if a.receivedSize == 0 {
		return math.Inf(1)
	}
	duration := a.responsiveUntil - ProbeTimeout - a.startedAt
	return float64(a.startedAt.Milliseconds()) + float64(duration.Milliseconds())*float64(bodySize)/float64(a.receivedSize)
}

// ReviewUploads returns the indexes of the attempts whose node the owner must probe, and of those that it must abort.
// The owner calls it after StartAttempt, and records no failure of an aborted attempt.
func (c *Call) ReviewUploads(now time.Duration) (probedIndexes, abortedIndexes []int) {
	if c.bodySize < MinUploadSize || len(c.attempts) < 2 {
		return nil, nil
	}
	keptIndex := c.selectUpload(now)
	for index := range c.attempts {
		switch upload := &c.attempts[index]; {
		case upload.isFailed:
		case keptIndex >= 0 && index != keptIndex:
			c.endAttempt(index, now)
			upload.isScored, abortedIndexes = true, append(abortedIndexes, index)
		case now >= max(upload.startedAt, upload.probedAt)+uploadProbeInterval:
			upload.probedAt, probedIndexes = now, append(probedIndexes, index)
		}
	}
	return probedIndexes, abortedIndexes
}

// selectUpload returns the index of the only upload that should continue, or -1 if all should. Without reported progress it is
// the newest, because the others have had their time, but a body that fits a socket's buffer is then not worth an abort.
func (c *Call) selectUpload(now time.Duration) (keptIndex int) {
	keptIndex, earliestEnd := -1, math.Inf(1)
	for index, upload := range c.attempts {
		if endsAt := upload.projectUploadEnd(c.bodySize); upload.isResponsive(now) && endsAt <= earliestEnd {
			keptIndex, earliestEnd = index, endsAt
		}
	}
	isInBuffer := math.IsInf(earliestEnd, 1) && c.bodySize <= maxBufferedSize
	if isInBuffer || now < c.getLastStart()+maxDuplicateDuration {
		return -1
	}
	return keptIndex
}

// RecordProbeAnswer counts an answer from the node of an attempt, which has receivedSize bytes of its body.
func (c *Call) RecordProbeAnswer(index, receivedSize int, now time.Duration) {
	c.attempts[index].responsiveUntil = now + ProbeTimeout
	c.attempts[index].receivedSize = max(c.attempts[index].receivedSize, receivedSize)
}

// hasResponsiveUpload reports whether an upload probably advances on a slow link. One without reported progress may be lost
// behind a load balancer, so it counts only for the time that the call's duplicates may take, or that a recent upload has taken.
func (c *Call) hasResponsiveUpload(now time.Duration) bool {
	duration := time.Duration(c.bodySize*(len(c.attempts)-1)) * duplicateDelayPerByte
	if sample := c.class.uplink.smallSample; sample.answeredAt > c.attempts[0].startedAt-maxDuplicateDelay {
		duration = max(duration, sample.duration)
	}
	lostAt := c.getLastStart() + duration + c.class.schedule.MaxDelay
	return slices.ContainsFunc(c.attempts, func(upload attempt) bool {
		return upload.isResponsive(now) && (upload.receivedSize > 0 || now < lostAt)
	})
}
