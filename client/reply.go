package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// request is what every attempt of a call sends. It does not change once an attempt has started.
type request struct {
	method, target       string
	ifMatch, ifNoneMatch []byte
	writeID              string
	body                 []byte
	// contentType describes the body of a POST. The default is JSON.
	contentType string
	needsToken  bool
	// isIDReused means that the caller chose writeID, so an earlier call may have sent it.
	isIDReused bool
}

func (request *request) getUploadDelay() time.Duration {
	return time.Duration(len(request.body)) * uploadDelayPerByte
}

// reply is one attempt and, once it has passed through the call's channel, its result.
type reply struct {
	request   *request
	endpoint  *endpoint
	startedAt time.Time
	// isAccepted belongs to the call's goroutine.
	isAccepted bool
	isComplete atomic.Bool
	// hasHandshake is set once the attempt has opened a connection, so its node is reachable.
	hasHandshake atomic.Bool

	latency time.Duration
	// networkError is set if no response arrived. isUnsent adds that no byte of the request was sent.
	networkError error
	isUnsent     bool

	status        int
	version       uint64
	contentLength int
	retryAfter    time.Duration
	body          []byte
	// problem is set if the response is an error of a shiftkv node, as opposed to one of a proxy.
	problem *Problem
}

// isRejection reports whether every other node would respond with the same client error.
func (reply *reply) isRejection() bool {
	return reply.problem != nil && reply.status/100 == 4 && reply.status != http.StatusRequestTimeout &&
		reply.status != http.StatusTooManyRequests && reply.status != http.StatusMisdirectedRequest && !errors.Is(reply.problem, publicapi.ErrUnknownPath)
}

// isShardUnavailable reports that a node that reaches its peers got no answer for the key.
func (reply *reply) isShardUnavailable() bool {
	return reply.problem != nil && reply.problem.Type == publicapi.ErrUnavailable.Type
}

func (reply *reply) isOverloaded() bool {
	return reply.problem != nil && reply.problem.Type == publicapi.ErrOverloaded.Type
}

// isOutOfSockets reports that this process or its host had no free file descriptor or port.
func (reply *reply) isOutOfSockets() bool {
	err := reply.networkError
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

func (reply *reply) isShardFull() bool {
	return reply.problem != nil && reply.problem.Type == publicapi.ErrShardFull.Type
}

// getError describes a reply that is not a success.
func (reply *reply) getError() error {
	switch {
	case reply.networkError != nil:
		return reply.networkError
	case reply.problem != nil:
		return reply.problem
	default:
		return fmt.Errorf("unexpected response with HTTP status %d", reply.status)
	}
}

// updateHealth runs for every attempt, also after its call has returned.
func (reply *reply) updateHealth(now time.Time, promptLatency time.Duration) {
	reply.latency = now.Sub(reply.startedAt)
	reply.isComplete.Store(true)
	switch {
	case reply.isShardFull(), reply.isShardUnavailable():
		// This says nothing about the endpoint.
	case reply.retryAfter > 0:
		until := now.Add(reply.retryAfter)
		reply.endpoint.getBusyUntil(reply.request).Store(&until)
	case reply.networkError != nil || (reply.status >= http.StatusBadRequest && !reply.isRejection()):
		reply.endpoint.recordFailure(now)
	case reply.latency <= promptLatency:
		reply.endpoint.recordSuccess()
	}
}
