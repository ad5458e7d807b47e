package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// maxRefusedShareAge is how long a request that gets only refusals keeps its share. Until then, it may have met one faulty node.
const maxRefusedShareAge = 5 * time.Second

// downloadShare is the part of Client.scanWindow that one bulkRequest uses.
type downloadShare struct {
	importShare
	window     *importWindow
	acquiredAt time.Time
	isReleased bool
}

// runDownload runs download once scanWindow has room, and again after each reduction of that window. download must
// use share in its bulkRequest. The waits for the window do not count against timeout.
func (client *Client) runDownload(ctx context.Context, timeout time.Duration, download func(ctx context.Context, share *downloadShare) error) error {
	for hasRenewedTimeout := false; ; {
		// The shortest response can have the largest value.
		acquired, err := client.scanWindow.acquireMeasuredShare(ctx, func(int) (int, int) { return 1, MaxValueSize })
		if err != nil {
			return fmt.Errorf("%w while other downloads used the link: %w", ErrUnavailable, err)
		}
		share := &downloadShare{importShare: acquired, window: &client.scanWindow, acquiredAt: time.Now()}
		bounded, cancel := context.WithTimeout(ctx, timeout)
		err = download(bounded, share)
		wasRefused := share.isReleased
		cancel()
		share.release(err == nil && time.Since(share.acquiredAt) < slowUploadDuration/2)
		if !errors.Is(err, errWindowReduced) {
			return err
		}
		// After an outage, all refused requests download at once. That failure must not leave them without time for their turn.
		if wasRefused && !hasRenewedTimeout {
			hasRenewedTimeout = true
		} else {
			timeout -= time.Since(share.acquiredAt)
		}
	}
}

// release may be called more than once.
func (share *downloadShare) release(isFast bool) {
	if !share.isReleased {
		share.isReleased = true
		share.window.releaseShare(share.importShare, isFast)
	}
}

// handleFailure returns errWindowReduced if call must wait for the window again. A call that the nodes keep refusing does
// not use the link, so it continues without its share, which would stop the downloads of the available shards.
func (share *downloadShare) handleFailure(call *call, failure *reply) error {
	call.client.mutex.Lock()
	isDownloading := call.downloads.IsInProgress()
	call.client.mutex.Unlock()
	switch age := time.Since(share.acquiredAt); {
	case failure.status >= http.StatusBadRequest && !isDownloading:
		if age >= maxRefusedShareAge {
			share.release(false)
		}
	case call.downloadCount.Load() > 0 && age >= slowUploadDuration && (share.isReleased || share.window.reduceLimit(share.importShare)):
		return errWindowReduced
	}
	return nil
}
