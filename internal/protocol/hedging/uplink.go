package hedging

import "time"

// The bodies that a client is sending postpone the hedges of all its writes, because an abort may not recall what is in a socket's
// buffer. On a fast link, the first answer bounds that delay.
const (
	// uploadDelayPerByte assumes a link of 16 Mbit/s.
	uploadDelayPerByte = 500 * time.Nanosecond
	// duplicateDelayPerByte allows duplicates about 270 kbit/s.
	duplicateDelayPerByte = 30 * time.Microsecond
	maxDuplicateDelay     = 8 * time.Second
	// A duplicate counts from smallBodySize on, with at most largeBodySize, so one lost hedge delays the others by at most 2 s.
	// The latency of a large body says something about the link's rate.
	smallBodySize, largeBodySize = 4 << 10, 64 << 10
	// uploadTimeFactor allows for concurrent uploads that share the link unequally.
	uploadTimeFactor   = 4
	uploadPollInterval = 100 * time.Millisecond
)

// uplink describes the bodies of the pending attempts of unfinished calls.
type uplink struct {
	// pendingSize has all bodies, and duplicateSize the counted size of those beyond one for each call.
	pendingSize, duplicateSize int
	// These are the last answered attempts with at least smallBodySize and largeBodySize bytes.
	smallSample, largeSample uploadSample
}

type uploadSample struct {
	size                 int
	duration, answeredAt time.Duration
}

func (u *uplink) recordUpload(sample uploadSample) {
	if sample.size >= smallBodySize {
		u.smallSample = sample
	}
	if sample.size >= largeBodySize {
		u.largeSample = sample
	}
}

// countUploads follows a change of the number of pending attempts by difference.
func (c *Call) countUploads(difference int) {
	link := &c.class.uplink
	if link.pendingSize += difference * c.bodySize; c.bodySize >= smallBodySize {
		link.duplicateSize -= c.duplicateSize
		c.duplicateSize = min(c.bodySize, largeBodySize) * max(c.getPendingCount()-1, 0)
		link.duplicateSize += c.duplicateSize
	}
}

// getUploadDelay returns the time by which pending bodies lengthen a round.
func (c *Call) getUploadDelay() time.Duration {
	link := &c.class.uplink
	return c.limitUploadDelay(time.Duration(link.pendingSize)*uploadDelayPerByte, c.bodySize, link.largeSample)
}

// isUploadPostponed reports whether pending duplicates, or the progress of the call's own upload, rule out another duplicate.
func (c *Call) isUploadPostponed(now time.Duration) bool {
	if c.bodySize < smallBodySize || c.getPendingCount() == 0 {
		return false
	}
	size := c.class.uplink.duplicateSize
	// A call's own hedge postpones only its third attempt, which gives the probes of ReviewUploads time.
	if len(c.attempts) != 2 {
		size -= c.duplicateSize
	}
	delay := c.limitUploadDelay(min(time.Duration(size)*duplicateDelayPerByte, maxDuplicateDelay), max(size, c.bodySize), c.class.uplink.smallSample)
	return size > 0 && now < c.getLastStart()+c.firstDelay+delay || c.hasResponsiveUpload(now)
}

// limitUploadDelay bounds delay by the time of size bytes at the rate of a recent upload, because delay also counts the attempts
// that wait at an unresponsive node.
func (c *Call) limitUploadDelay(delay time.Duration, size int, upload uploadSample) time.Duration {
	if len(c.attempts) == 0 || upload.answeredAt <= c.attempts[0].startedAt-c.class.schedule.MaxDelay || upload.size == 0 {
		return delay
	}
	// The first of several simultaneous uploads to end says less about the others than one that started later.
	if upload.answeredAt-upload.duration < c.attempts[0].startedAt+c.firstDelay {
		upload.duration *= uploadTimeFactor
	}
	return min(delay, upload.duration*time.Duration(max(size, upload.size))/time.Duration(upload.size))
}
