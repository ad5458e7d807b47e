package client

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A response is large from largeResponseSize bytes on, which is below TCP's initial window.
	largeResponseSize = 8 << 10
	// Beyond maxDuplicateSize bytes, a download ends if another has received as much within maxProgressAge.
	maxDuplicateSize = 32 << 10
	maxProgressAge   = 100 * time.Millisecond
)

var errDuplicateDownload = errors.New("another attempt has received more of the same response")

// downloadProgress describes the attempt of a call that has received the most. It is advisory, so its fields change separately.
type downloadProgress struct{ size, receivedAt atomic.Int64 }

// getLastProgress returns zero unless a large response has begun.
func (progress *downloadProgress) getLastProgress() time.Duration {
	return time.Duration(progress.receivedAt.Load())
}

// downloadReader reads the response of one attempt, and keeps duplicates from sharing a slow link.
type downloadReader struct {
	source io.Reader
	call   *call
	size   int64
}

func (reader *downloadReader) Read(buffer []byte) (int, error) {
	size, err := reader.source.Read(buffer)
	if reader.size += int64(size); reader.size < largeResponseSize || size == 0 {
		return size, err
	}
	progress, now := &reader.call.download, reader.call.client.getTime()
	switch {
	case reader.size > progress.size.Load() || now-progress.getLastProgress() > maxProgressAge:
		progress.size.Store(reader.size)
		progress.receivedAt.Store(int64(now))
	case reader.size > maxDuplicateSize:
		return 0, errDuplicateDownload
	}
	return size, err
}
