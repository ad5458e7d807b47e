package hedging

import "time"

// The duplicate bodies of one call postpone those of all others, because an abort may not recall what is in a socket's buffer.
// On a fast link, the first answer ends that delay.
const (
	// A body counts from minCountedSize on, with at most maxCountedSize, so one lost hedge delays the others by at most 2 s.
	minCountedSize, maxCountedSize = 4 << 10, 64 << 10
	// duplicateDelayPerByte allows duplicates about 270 kbit/s.
	duplicateDelayPerByte = 30 * time.Microsecond
	maxDuplicateDelay     = 8 * time.Second
	duplicatePollInterval = 100 * time.Millisecond
)

// uploadSample describes an answered attempt.
type uploadSample struct {
	size                 int
	duration, answeredAt time.Duration
}

func (c *Call) getPendingCount() int { return len(c.attempts) - c.failureCount }

func (c *Call) updateDuplicateSize(pendingCount int) {
	if c.bodySize >= minCountedSize {
		c.class.duplicateSize -= c.duplicateSize
		c.duplicateSize = min(c.bodySize, maxCountedSize) * max(pendingCount-1, 0)
		c.class.duplicateSize += c.duplicateSize
	}
}

func (c *Call) isDuplicatePostponed(now time.Duration) bool {
	size := c.class.duplicateSize
	// A call's own hedge postpones only its third attempt, which gives the probes of ReviewUploads time.
	if len(c.attempts) != 2 {
		size -= c.duplicateSize
	}
	if c.bodySize < minCountedSize || c.getPendingCount() == 0 || size == 0 {
		return false
	}
	delay := min(time.Duration(size)*duplicateDelayPerByte, maxDuplicateDelay)
	return now < c.attempts[len(c.attempts)-1].startedAt+c.firstDelay+c.limitUploadDelay(delay, max(size, c.bodySize), c.class.lastCountedUpload)
}
