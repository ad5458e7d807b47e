package client

import (
	"context"
	"net"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// connectionRace opens the connection of one attempt. If its node has not accepted it within hedging.ConnectionRaceDelay, further
// nodes are dialed. Only the first that accepts gets the TLS handshake and the request.
type connectionRace struct {
	call    *call
	attempt *reply
	timeout time.Duration
	results chan dialResult
	// client.mutex guards the remaining fields. winner is nil until a TCP connection has opened.
	winner      *endpoint
	cancelDials map[*endpoint]context.CancelFunc
}

type dialResult struct {
	endpoint   *endpoint
	connection net.Conn
	err        error
}

// openConnection returns a new connection for attempt, whose endpoint it may change from first.
func (call *call) openConnection(first *endpoint, attempt *reply, timeout time.Duration, cause calltrace.DialCause) dialResult {
	race := &connectionRace{call: call, attempt: attempt, timeout: timeout, results: make(chan dialResult, 1+hedging.RacersPerCall), cancelDials: map[*endpoint]context.CancelFunc{}}
	mutex := &call.client.mutex
	mutex.Lock()
	race.startDial(first, cause)
	mutex.Unlock()
	dialedAt, timer := call.client.getTime(), time.NewTimer(hedging.ConnectionRaceDelay)
	defer timer.Stop()
	// A node whose connections have worked is as likely to be slow as to be blocked, which the hedges cover.
	if cause == calltrace.DialAllBusy || cause == calltrace.DialAfterExpiry {
		timer.Stop()
	}
	ageTimer := time.NewTimer(hedging.MaxAbandonedDialDuration)
	defer ageTimer.Stop()
	var stopped <-chan struct{}
	for pendingCount := 1; ; {
		select {
		case <-ageTimer.C:
			stopped = call.stopped
		case <-stopped:
			stopped = nil
			mutex.Lock()
			race.cancelLosingDials()
			mutex.Unlock()
		case <-timer.C:
			pendingCount += race.startRacers(dialedAt)
		case result := <-race.results:
			mutex.Lock()
			isWinner := result.endpoint == race.winner
			mutex.Unlock()
			if pendingCount--; isWinner || pendingCount == 0 {
				return result
			}
		}
	}
}

func (race *connectionRace) startRacers(dialedAt time.Duration) (count int) {
	call, client := race.call, race.call.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if race.winner != nil || !call.isCurrentAttempt(race.attempt) {
		return 0
	}
	urls := call.policy.StartConnectionRace(dialedAt, client.getTime())
	for _, url := range urls {
		race.startDial(client.getEndpoint(url), calltrace.DialRace)
	}
	return len(urls)
}

// startDial needs client.mutex. A hedge gets another address of the name than the attempts that its call still waits for.
func (race *connectionRace) startDial(endpoint *endpoint, cause calltrace.DialCause) {
	race.call.traceDial(cause)
	ctx, cancel := context.WithTimeout(race.call.client.lifetime, race.timeout)
	race.cancelDials[endpoint] = cancel
	go func() {
		defer cancel()
		for _, connection := range endpoint.pending.listConnections(race.call) {
			endpoint.dialer.AvoidAddress(connection.RemoteAddr().String())
		}
		connection, err := endpoint.dialer.DialIf(ctx, func() bool { return race.claimAttempt(endpoint) })
		race.results <- dialResult{endpoint, connection, err}
	}()
}

// claimAttempt reports whether endpoint is the first whose TCP connection has opened.
func (race *connectionRace) claimAttempt(endpoint *endpoint) bool {
	call, client := race.call, race.call.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if race.winner != nil {
		return race.winner == endpoint
	}
	race.winner, race.attempt.endpoint = endpoint, endpoint
	race.cancelLosingDials()
	if call.isCurrentAttempt(race.attempt) {
		call.policy.RecordConnection(race.attempt.index, endpoint.url, client.getTime())
	}
	return true
}

// cancelLosingDials needs client.mutex.
func (race *connectionRace) cancelLosingDials() {
	for dialed, cancelDial := range race.cancelDials {
		if dialed != race.winner {
			cancelDial()
		}
	}
}
