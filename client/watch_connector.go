package client

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The interval between attempts grows by attemptIntervalFactor, so seven start within 5 s, and a long outage costs
// the cluster one attempt of each follower every maxAttemptInterval. Failures do not shorten it.
const (
	minAttemptInterval, maxAttemptInterval = 500 * time.Millisecond, 5 * time.Second
	attemptIntervalFactor                  = 1.2
)

// acceptedAttemptDelay is the least time from the headers of a stream to the next attempt. Otherwise a burst of followers
// that slows the nodes would multiply itself.
const acceptedAttemptDelay = time.Second

// streamConnector opens the successive streams of one watchBatch, at random nodes. One goroutine uses it.
type streamConnector struct {
	client    *Client
	getTime   func() time.Duration
	onFailure func(error)
	interval  time.Duration
	// retryTimes has the nodes that were tried since the last stable stream, and the time of getTime from which each
	// may be asked again. clusterRetryTime applies to all nodes.
	retryTimes       map[string]time.Duration
	clusterRetryTime time.Duration
	drawCount        int
}

// streamAttempt has a stream or a failure. With neither, it reports that the node has accepted the request.
type streamAttempt struct {
	url     string
	stream  *watchStream
	failure *reply
}

func newStreamConnector(client *Client, getTime func() time.Duration, onFailure func(error)) *streamConnector {
	return &streamConnector{client: client, getTime: getTime, onFailure: onFailure, interval: minAttemptInterval, retryTimes: map[string]time.Duration{}}
}

// openStream starts attempts after delay, and returns the first stream whose first event begins, or nil once ctx has ended.
func (connector *streamConnector) openStream(ctx context.Context, request *request, delay time.Duration) *watchStream {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts, isPending, timer := make(chan streamAttempt), map[string]bool{}, time.NewTimer(delay)
	defer timer.Stop()
	for nextAttemptAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			if endpoint := connector.drawEndpoint(isPending); endpoint != nil {
				isPending[endpoint.url] = true
				go connector.runAttempt(ctx, endpoint, request, attempts)
			}
			nextAttemptAt = time.Now().Add(connector.interval*3/4 + rand.N(connector.interval/2))
			connector.interval = min(time.Duration(math.Round(float64(connector.interval)*attemptIntervalFactor)), maxAttemptInterval)
		case attempt := <-attempts:
			switch {
			case attempt.stream != nil:
				return attempt.stream
			case attempt.failure != nil:
				delete(isPending, attempt.url)
				connector.recordFailure(attempt.url, attempt.failure)
			case time.Until(nextAttemptAt) < acceptedAttemptDelay:
				nextAttemptAt = time.Now().Add(acceptedAttemptDelay)
			}
		}
		timer.Reset(time.Until(nextAttemptAt))
	}
}

func (connector *streamConnector) runAttempt(ctx context.Context, endpoint *endpoint, request *request, attempts chan<- streamAttempt) {
	reportAttempt := func(attempt streamAttempt) {
		select {
		case attempts <- attempt:
		case <-ctx.Done():
			if attempt.stream != nil {
				attempt.stream.close()
			}
		}
	}
	attempt := streamAttempt{url: endpoint.url, failure: &reply{request: request}}
	attempt.stream = openWatchStream(ctx, endpoint, attempt.failure, connector.getTime, func() { reportAttempt(streamAttempt{}) })
	reportAttempt(attempt)
}

// drawEndpoint prefers a node that has not failed. It returns nil if every node is pending, or within its Retry-After.
func (connector *streamConnector) drawEndpoint(isPending map[string]bool) *endpoint {
	now, client := connector.getTime(), connector.client
	if now < connector.clusterRetryTime {
		return nil
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.scheduleRefresh(client.getTime())
	isIdle := func(url string) bool { return !isPending[url] && connector.retryTimes[url] <= now }
	isUntried := func(url string) bool {
		_, hasFailed := connector.retryTimes[url]
		return !hasFailed && isIdle(url)
	}
	filters := []func(string) bool{isUntried, isIdle}
	if connector.drawCount++; client.list.isCombined && connector.drawCount%2 == 1 {
		// All of a successor's own URLs may be unreachable.
		filters = slices.Insert(filters, 0, func(url string) bool { return isIdle(url) && client.fixed.list.hasURL(url) })
	}
	for _, isEligible := range filters {
		if url, isFound := client.selector.DrawNode(client.getTime(), isEligible); isFound {
			client.counters.Attempts++
			return client.getEndpoint(url)
		}
	}
	return nil
}

func (connector *streamConnector) recordFailure(url string, failure *reply) {
	connector.retryTimes[url] = connector.getTime() + failure.retryAfter
	if failure.isClusterOverloaded {
		connector.clusterRetryTime = connector.retryTimes[url]
	}
	connector.onFailure(fmt.Errorf("%s: %w", url, failure.getError()))
}

func (connector *streamConnector) resetBackoff() {
	connector.interval = minAttemptInterval
	clear(connector.retryTimes)
}

// drawReconnectionDelay spreads the followers whose streams end together.
func (connector *streamConnector) drawReconnectionDelay() time.Duration {
	return connector.interval - minAttemptInterval + rand.N(maxReconnectionJitter)
}
