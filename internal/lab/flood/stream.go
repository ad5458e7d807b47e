package flood

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// requestTimeout also limits how far a stream catches up with its schedule after slow responses.
	requestTimeout = 2 * time.Second
	// redialDelay prevents a busy loop while the node is down.
	redialDelay = 10 * time.Millisecond
)

// stream sends one request at a time to one node, and replaces its connection whenever that ends.
type stream struct {
	sender   *Sender
	address  string
	requests scenario.FloodRequests
	random   *rand.Rand
	request  []byte
	// meanInterval separates Poisson arrivals. If it is zero, the stream never pauses.
	meanInterval time.Duration
	// scheduled is the time of the next request.
	scheduled time.Time
}

// sendRequests sends until ctx ends.
func (s *stream) sendRequests(ctx context.Context) {
	dialer, sendRequest := s.sender.httpDialer, s.sendRead
	switch s.requests {
	case scenario.RequestsHandshakes:
		dialer, sendRequest = s.sender.tcpDialer, s.sendClientHello
	case scenario.RequestsWatches:
		sendRequest = s.sendWatch
	}
	for s.scheduled = time.Now(); s.waitForArrival(ctx); {
		connection, err := dialer.DialNode(ctx, s.address, time.Now().Add(requestTimeout))
		if err != nil {
			s.sender.FailedCount.Add(1)
			timing.SleepUntil(ctx, time.Now().Add(redialDelay))
			continue
		}
		closeConnection := func() { _ = connection.Close() } // The attacker has no data to lose.
		cancelClose := context.AfterFunc(ctx, closeConnection)
		for isOpen := true; isOpen; {
			isOpen = connection.SetDeadline(time.Now().Add(requestTimeout)) == nil && sendRequest(connection) && s.waitForArrival(ctx)
		}
		cancelClose()
		closeConnection()
	}
}

func (s *stream) waitForArrival(ctx context.Context) bool {
	skipped := max(0, time.Since(s.scheduled)-requestTimeout)
	s.scheduled = s.scheduled.Add(skipped + time.Duration(s.random.ExpFloat64()*float64(s.meanInterval)))
	return timing.SleepUntil(ctx, s.scheduled)
}

func (s *stream) sendRead(connection net.Conn) (isReusable bool) {
	sender, now := s.sender, timing.GetHistoryTime()
	read := history.Operation{Kind: history.KindGet, Key: sender.drawKey(s.requests, s.random), Phase: history.PhaseFlood, Scheduled: now, Call: now}
	// A key's name has no character that a query must escape.
	s.request = fmt.Appendf(s.request[:0], "GET %s?key=%s HTTP/1.1\r\nHost: %s\r\n\r\n", publicapi.KeyValuePath, sender.keys.GetName(read.Key), s.address)
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	if dialing.ExchangeRequest(connection, connection, s.request, response) != nil {
		sender.FailedCount.Add(1)
		return false
	}
	switch {
	case response.StatusCode() == fasthttp.StatusOK:
		read.SetReadValue(response.Body())
		read.Version = wire.Version(publicapi.ParseETag(response.Header.Peek(fasthttp.HeaderETag)))
	case string(response.Header.Peek(publicapi.ProblemHeader)) == publicapi.ErrKeyNotFound.Type:
		read.Outcome = history.OutcomeNotFound
	default:
		sender.RefusedCount.Add(1)
		return !response.ConnectionClose()
	}
	read.Return = timing.GetHistoryTime()
	sender.config.Recorder.Record(read)
	sender.AnsweredCount.Add(1)
	return !response.ConnectionClose()
}
