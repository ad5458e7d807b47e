package adminapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// Probes start once a response is probeDelay late. One that has no response after probeTimeout is lost.
	probeDelay, probeInterval, probeTimeout = 500 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second
	// minCopyInterval gives a copy the time to be answered.
	minCopyInterval = time.Second
	// After maxConsecutiveLossCount lost probes, the URL counts as unresponsive.
	maxConsecutiveLossCount = 12
)

var errUnresponsive = errors.New("the node has accepted the connection, but answers no request")

// lossDetector distinguishes a lost request from a slow one. Its probes have no token, so a node refuses them at once,
// without work in the cluster. If one is lost, then the node, or one behind the same load balancer, is blocked or paused.
type lossDetector struct {
	// losses asks for another copy of the request. silence is closed if none can succeed.
	losses, silence chan struct{}

	// lateQuery fires once a query has used half of its time. A proxy may drop one request and no probe.
	lateQuery <-chan time.Time

	client     *Client
	ctx        context.Context
	stopProbes context.CancelFunc
	started    sync.Once
}

func newLossDetector(ctx context.Context, client *Client, isQuery bool) *lossDetector {
	detector := &lossDetector{client: client, losses: make(chan struct{}, 1), silence: make(chan struct{})}
	detector.ctx, detector.stopProbes = context.WithCancel(ctx)
	if deadline, exists := ctx.Deadline(); exists && isQuery {
		detector.lateQuery = time.After(time.Until(deadline) / 2)
	}
	return detector
}

// startProbes follows each connection of a copy, so that a slow lookup or handshake counts as no loss.
func (detector *lossDetector) startProbes() {
	if detector.client.detectsLosses {
		detector.started.Do(func() { go detector.runProbes() })
	}
}

func (detector *lossDetector) runProbes() {
	results, lossCount := make(chan bool), 0
	var copiedAt time.Time
	requestCopy := func() {
		if time.Since(copiedAt) >= minCopyInterval && len(detector.losses) == 0 {
			copiedAt = time.Now()
			detector.losses <- struct{}{}
		}
	}
	for nextProbe := time.After(probeDelay); lossCount < maxConsecutiveLossCount; {
		select {
		case <-detector.ctx.Done():
			return
		case <-nextProbe:
			nextProbe = time.After(probeInterval)
			go detector.sendProbe(results)
		case <-detector.lateQuery:
			requestCopy()
		case isLost := <-results:
			if isLost {
				lossCount++
				requestCopy()
			} else {
				lossCount = 0
			}
		}
	}
	close(detector.silence)
}

// sendProbe counts only a timeout as a loss. A node that refuses connections may be completing its last requests.
func (detector *lossDetector) sendProbe(results chan<- bool) {
	ctx, cancel := context.WithTimeout(detector.ctx, probeTimeout)
	defer cancel()
	ctx, avoidAddress := detector.client.traceConnection(ctx, func() {})
	if probe, err := http.NewRequestWithContext(ctx, http.MethodGet, detector.client.baseURL+NodePath, nil); err == nil {
		if response, err := detector.client.transport.RoundTrip(probe); err == nil {
			// Reading the body keeps the connection. Only the arrival of a response matters.
			_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxPromptBodySize))
			_ = response.Body.Close()
		}
	}
	isLost := errors.Is(ctx.Err(), context.DeadlineExceeded)
	if isLost {
		avoidAddress()
	}
	select {
	case results <- isLost:
	case <-detector.ctx.Done():
	}
}
