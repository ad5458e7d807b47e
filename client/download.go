package client

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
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
)

var errDuplicateDownload = errors.New("another attempt has received more of the same response")

// download is the part of a response that one attempt has received.
type download struct {
	size                  int
	startedAt, receivedAt time.Duration
}

func (received download) isMuchFaster(other download, now time.Duration) bool {
	return float64(received.size)*float64(now-other.startedAt) > minRateFactor*float64(other.size)*float64(now-received.startedAt)
}

// downloadProgress describes the large responses of a call.
type downloadProgress struct {
	mutex sync.Mutex
	count int
	// leading has received the most.
	leading download
	// isLinkIdle is set once a probe has shown that the client's link does not limit the download.
	isLinkIdle atomic.Bool
}

// getLastProgress returns the time to which large responses postpone the start of a round, or zero.
func (progress *downloadProgress) getLastProgress() time.Duration {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.count == 1 && (progress.leading.size > maxDuplicateSize || progress.isLinkIdle.Load()) {
		return min(progress.leading.receivedAt, progress.leading.startedAt+maxSoloDuration)
	}
	return progress.leading.receivedAt
}

func (progress *downloadProgress) getLeadingSize() int {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	return progress.leading.size
}

// recordProgress reports whether received should continue.
func (progress *downloadProgress) recordProgress(received download, isNew bool) bool {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if isNew {
		progress.count++
	}
	if received.size > progress.leading.size || received.receivedAt-progress.leading.receivedAt > maxProgressAge {
		progress.leading = received
		return true
	}
	return received.size <= maxDuplicateSize || received.isMuchFaster(progress.leading, received.receivedAt)
}

// downloadReader reads the response of one attempt, and keeps duplicates from sharing a slow link.
type downloadReader struct {
	source      io.Reader
	call        *call
	url         string
	requestedAt time.Duration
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
	if !reader.call.download.recordProgress(reader.download, isNew) {
		return 0, errDuplicateDownload
	}
	reader.reviewLink()
	return size, err
}
