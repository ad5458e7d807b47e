package client

import (
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// A response is large from largeResponseSize bytes on, which its first full packet exceeds.
	largeResponseSize = 1200
	// Beyond maxDuplicateSize bytes, a download ends if another has received as much within maxProgressAge.
	maxDuplicateSize = 32 << 10
	maxProgressAge   = 100 * time.Millisecond
	// Beyond maxDuplicateSize, a call's only download postpones hedges for maxSoloDuration. A second one then shows
	// whether the node or the link is slow.
	maxSoloDuration = 300 * time.Millisecond
	// A duplicate continues while it is minRateFactor times as fast as the download that has received the most.
	minRateFactor = 2
	// A link sample releases the hedges of downloads that it exceeds in rate by minSampleRateFactor.
	minSampleRateFactor = 4
)

var errDuplicateDownload = errors.New("another attempt has received more of the same response")

// download is the part of a response that one attempt has received.
type download struct {
	// number counts the downloads of a call from 1.
	number, size                       int
	requestedAt, startedAt, receivedAt time.Duration
}

// isFarSlower reports whether received has lasted maxSoloDuration at a fraction of the rate of sample.
func (received download) isFarSlower(sample download) bool {
	duration := received.receivedAt - received.startedAt
	return duration >= maxSoloDuration &&
		float64(sample.size)*float64(duration) > minSampleRateFactor*float64(received.size)*float64(sample.receivedAt-sample.requestedAt)
}

func (received download) isMuchFaster(other download, now time.Duration) bool {
	return float64(received.size)*float64(now-other.startedAt) > minRateFactor*float64(other.size)*float64(now-received.startedAt)
}

// downloadProgress describes the large responses of a call.
type downloadProgress struct {
	mutex sync.Mutex
	// leading has received the most.
	newest, leading download
	// isLinkIdle is set once a probe has shown that the client's link does not limit the call's only download.
	isLinkIdle bool
}

// getLastProgress returns the time to which large responses postpone the start of a round, or zero.
func (progress *downloadProgress) getLastProgress(linkSample download) time.Duration {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	newest, leading := progress.newest, progress.leading
	isBelowSample := newest.startedAt < linkSample.receivedAt+linkProbeInterval && newest.isFarSlower(linkSample) && leading.isFarSlower(linkSample)
	if newest.number == 1 && (leading.size > maxDuplicateSize || progress.isLinkIdle) || isBelowSample {
		return min(leading.receivedAt, newest.startedAt+maxSoloDuration)
	}
	return leading.receivedAt
}

// getLinkSample returns the duplicate that has answered the call after a probe showed an idle link. Other calls rely only on
// that, because a probe alone also passes a full link that has fair queuing or a short queue.
func (progress *downloadProgress) getLinkSample() (sample download, isFound bool) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	return progress.leading, progress.isLinkIdle && progress.leading.number > 1
}

func (progress *downloadProgress) recordIdleLink() {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.isLinkIdle = progress.isLinkIdle || progress.newest.number == 1
}

func (progress *downloadProgress) getLeadingSize() int {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	return progress.leading.size
}

// recordProgress numbers received if it is new, and reports whether it should continue.
func (progress *downloadProgress) recordProgress(received *download) bool {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if received.number == 0 {
		received.number = progress.newest.number + 1
	}
	if received.number >= progress.newest.number {
		progress.newest = *received
	}
	if received.size > progress.leading.size || received.receivedAt-progress.leading.receivedAt > maxProgressAge {
		progress.leading = *received
		return true
	}
	return received.size <= maxDuplicateSize || received.isMuchFaster(progress.leading, received.receivedAt)
}

// downloadReader reads the response of one attempt, and keeps duplicates from sharing a slow link.
type downloadReader struct {
	source io.Reader
	call   *call
	url    string
	download
}

func (reader *downloadReader) Read(buffer []byte) (int, error) {
	size, err := reader.source.Read(buffer)
	isNew := reader.size < largeResponseSize
	if reader.size += size; reader.size < largeResponseSize || size == 0 {
		return size, err
	}
	if reader.receivedAt = reader.call.client.getTime(); isNew {
		reader.startedAt = reader.receivedAt
	}
	if !reader.call.download.recordProgress(&reader.download) {
		return 0, errDuplicateDownload
	}
	reader.reviewLink()
	return size, err
}
