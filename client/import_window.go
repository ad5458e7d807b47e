package client

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	// slowUploadDuration is a little less than the time after which a node ends a transfer.
	slowUploadDuration = 14 * time.Second
	minImportWindow    = 16 << 10
	// maxSampleAge includes a request that ended shortly before an attempt that then timed out.
	maxSampleAge = bulkAttemptTimeout + 5*time.Second
	// importWindowDivisor takes 256 full requests to one in 4 timeouts, which fit into defaultBulkTimeout.
	importWindowDivisor = 4
)

// importWindow limits the bytes of a client's import requests in progress. They share its link, and each must
// arrive within a node's transfer timeout. Another one does the same for the responses to scans and feeds.
type importWindow struct {
	mutex sync.Mutex
	// limit is zero until an upload has been too slow. reductionCount counts its reductions.
	limit, usedSize, reductionCount int
	// released, unless nil, is closed by the next releaseShare.
	released chan struct{}
	// sample describes a recent successful request.
	sample struct {
		size     int
		duration time.Duration
		endedAt  time.Time
	}
}

// recordSample keeps a larger sample for a short time, because latency dominates the duration of a small request.
func (window *importWindow) recordSample(size int, duration time.Duration) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if sample := &window.sample; size >= sample.size/2 || time.Since(sample.endedAt) > maxSampleAge-bulkAttemptTimeout {
		sample.size, sample.duration, sample.endedAt = size, duration, time.Now()
	}
}

// isLinkFast reports whether the sample shows that a node, and not the link, has delayed a request of size bytes.
func (window *importWindow) isLinkFast(size int) bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	sample := window.sample
	return time.Since(sample.endedAt) < maxSampleAge && sample.duration*time.Duration(size) < slowUploadDuration/2*time.Duration(sample.size)
}

// importShare is the part of an importWindow that one request uses.
type importShare struct {
	entryCount, size, reductionCount int
}

// acquireShare waits until the window has room for leading entries. A single entry may exceed an unused window.
func (window *importWindow) acquireShare(ctx context.Context, entries []Entry) (importShare, error) {
	return window.acquireMeasuredShare(ctx, func(maxSize int) (int, int) { return measureBatch(entries, maxSize) })
}

func (window *importWindow) acquireMeasuredShare(ctx context.Context, measure func(maxSize int) (entryCount, size int)) (importShare, error) {
	for {
		window.mutex.Lock()
		share := importShare{reductionCount: window.reductionCount}
		if share.entryCount, share.size = measure(maxBatchSize); window.limit != 0 && share.size > window.limit {
			share.entryCount, share.size = measure(window.limit)
		}
		if window.limit == 0 || window.usedSize == 0 || window.usedSize+share.size <= window.limit {
			window.usedSize += share.size
			window.mutex.Unlock()
			return share, nil
		}
		if window.released == nil {
			window.released = make(chan struct{})
		}
		released := window.released
		window.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return importShare{}, ctx.Err()
		}
	}
}

// releaseShare enlarges a window in use by an eighth of share if isFast.
func (window *importWindow) releaseShare(share importShare, isFast bool) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if isFast && window.limit != 0 && window.limit < 2*window.usedSize+maxBatchSize {
		window.limit += share.size / 8
	}
	if window.usedSize -= share.size; window.released != nil {
		close(window.released)
		window.released = nil
	}
}

// reduceLimit counts the slow uploads of one window once. It returns false if share has a window that cannot shrink.
func (window *importWindow) reduceLimit(share importShare) (isReduced bool) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if share.reductionCount != window.reductionCount {
		return true
	}
	if window.usedSize <= minImportWindow || window.usedSize == share.size && share.entryCount == 1 {
		return false
	}
	window.limit = max(minImportWindow, window.usedSize/importWindowDivisor)
	window.reductionCount++
	return true
}

// isUploadTooSlow also accepts a network error, because a node that closes the connection can hide its response.
func (reply *reply) isUploadTooSlow(duration time.Duration) bool {
	return reply.status == http.StatusRequestTimeout || reply.networkError != nil && !reply.isUnsent && duration >= slowUploadDuration
}
