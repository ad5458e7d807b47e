package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/bulk-window.md has the measurements.
const (
	// The sizes of a window are in datagrams.
	minBulkWindowSize, maxBulkWindowSize = 64, 16384
	// A ping that waits for over MaxBulkQueueDelay halves the window, and a faster one may double it.
	MaxBulkQueueDelay = 10 * time.Millisecond
	// A window that lasts for bulkWindowLifetime cannot have built a queue, so it is renewed without a ping.
	bulkWindowLifetime = 200 * time.Millisecond
	// At a standing delay of bulkPauseScale, the pause between two windows equals that delay.
	bulkPauseScale = 4 * time.Millisecond
	// maxBulkPause keeps groups rotating on nodes that stay slow for another reason.
	maxBulkPause = 500 * time.Millisecond
)

// bulkWindow keeps writes or maintenance from filling this node's link, behind whose queue its reads would wait.
//
// After each window of datagrams it pings near peers. A ping passes the same queue, so a reply proves that the datagrams
// have left, and only that opens the next window. The link thus holds about one window, whatever its rate.
type bulkWindow struct {
	endpoint *Endpoint
	// isDeferrable makes the window yield to a standing delay too. Otherwise it only adds no queue to that, because the
	// delay may have another cause, and a write that was admitted must meet its deadline.
	isDeferrable bool
	hasBacklog   func() bool
	// onOpen runs at the end of each wait.
	onOpen func()

	size int
	// freeCount is negative after a message that was larger than the rest of the window.
	freeCount int
	openedAt  time.Duration
	isWaiting bool
	// baseDelay, unless isDeferrable, is the least delay of a ping since the window last had its minimum size.
	baseDelay time.Duration
}

func (w *bulkWindow) isOpen() bool {
	if !w.isWaiting && (w.size == 0 || w.endpoint.Clock.Now() >= w.openedAt+bulkWindowLifetime+w.getPause()) {
		w.resetSize(minBulkWindowSize)
	}
	return w.freeCount > 0
}

func (w *bulkWindow) resetSize(size int) {
	w.size = min(max(size, minBulkWindowSize), maxBulkWindowSize)
	w.freeCount, w.openedAt, w.isWaiting = w.size, w.endpoint.Clock.Now(), false
}

// getPause grows with the square of the standing delay, which nearly all round trips have. Many nodes share a link, and one
// window of each in every round trip would keep it full.
func (w *bulkWindow) getPause() time.Duration {
	if !w.isDeferrable {
		return 0
	}
	_, commonDelay := w.endpoint.getAvoidableDelays()
	delay := float64(max(0, commonDelay))
	return time.Duration(min(delay*delay/float64(bulkPauseScale), float64(maxBulkPause)))
}

// chargeDatagrams must follow their Send, so that the pings do too.
func (w *bulkWindow) chargeDatagrams(count int) {
	if w.freeCount -= count; w.freeCount > 0 || w.isWaiting {
		return
	}
	w.isWaiting = true
	e := w.endpoint
	race := &Race{Class: wire.ClassBackground, Delay: e.RoundTrip.Excess.GetTimeout(), Deadline: e.Clock.Now() + pingTimeout}
	race.OnTimeout = func() { w.openAfter(0, minBulkWindowSize) }
	race.RunRound = func(int) {
		sentAt := e.Clock.Now()
		for _, peer := range w.drawPingedPeers() {
			race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
				race.Finish()
				w.recordRoundTrip(peer, e.Clock.Now()-sentAt)
			})
		}
	}
	e.StartRace(race)
}

// drawPingedPeers returns two peers, so that the first reply rarely waits for a blocked or slow one. They are distinct if
// possible, and only then near.
func (w *bulkWindow) drawPingedPeers() [2]wire.NodeID {
	e := w.endpoint
	drawPeerExcept := func(excluded wire.NodeID) wire.NodeID {
		isUsable := func(peer wire.NodeID) bool { return peer != excluded && !e.IsSuspected(peer) }
		if peer := e.drawPeer(func(peer wire.NodeID) bool { return e.RoundTrip.IsNear(peer) && isUsable(peer) }); isUsable(peer) {
			return peer
		}
		return e.drawPeer(isUsable)
	}
	first := drawPeerExcept(e.Self)
	return [2]wire.NodeID{first, drawPeerExcept(first)}
}

func (w *bulkWindow) recordRoundTrip(peer wire.NodeID, roundTrip time.Duration) {
	e, size := w.endpoint, w.size
	if peer != e.Self {
		e.observeRoundTrip(peer, roundTrip)
	}
	delay := max(0, roundTrip-e.RoundTrip.GetDistance(peer)-e.RoundTrip.allPeers.getUnavoidableExcess(e.RoundTrip.Excess.GetBase()))
	if !w.isDeferrable && (size == minBulkWindowSize || delay < w.baseDelay) {
		w.baseDelay = delay
	}
	// The quarter allows for the jitter of baseDelay.
	if delay > w.baseDelay+max(w.baseDelay/4, MaxBulkQueueDelay) {
		size /= 2
	} else if w.hasBacklog() {
		size *= 2
	}
	w.openAfter(w.getPause(), size)
}

func (w *bulkWindow) openAfter(pause time.Duration, size int) {
	w.endpoint.Clock.RunAfter(pause, func() {
		w.resetSize(size)
		w.onOpen()
	})
}
