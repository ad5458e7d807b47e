package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// request is what every attempt of a call sends. It does not change once an attempt has started.
type request struct {
	method, target       string
	ifMatch, ifNoneMatch []byte
	writeID              string
	body                 []byte
	// contentType describes the body of a POST. The default is JSON.
	contentType             string
	needsToken, acceptsGzip bool
	// maxResponseSize, unless zero, replaces the default limit.
	maxResponseSize int
	// clusterID, unless empty, replaces that of the client.
	clusterID string
	// isIDReused means that the caller chose writeID, so an earlier call may have sent it.
	isIDReused       bool
	allowsRecreation bool
}

// reply is one attempt and, once it has passed through the call's channel, its result.
type reply struct {
	request  *request
	endpoint *endpoint
	// index counts the attempts of the request.
	index  int
	kind   hedging.AttemptKind
	isBulk bool
	// isAccepted and the times belong to the call's goroutine.
	isAccepted         bool
	startedAt, endedAt time.Time
	hasConnection      atomic.Bool
	// upload is nil for a small body. abortUpload cancels it.
	upload      context.Context
	abortUpload context.CancelFunc
	// uploadID, unless empty, is the request ID by which probes name the upload.
	uploadID string

	// networkError is set if no response arrived. isUnsent adds that no byte of the request was sent.
	networkError error
	isUnsent     bool

	// clusterID and receivedSize are set only for a HEAD request, or with isBulk. receivedSize is negative if the response does not state it.
	clusterID    string
	receivedSize int
	status       int
	version      uint64
	// valueSize is negative if the response does not state it.
	valueSize  int
	retryAfter time.Duration
	body       []byte
	// isClusterOverloaded extends retryAfter to every node.
	isClusterOverloaded bool
	// problem is set if the response is an error of a shiftkv node, as opposed to one of a proxy.
	problem *Problem
}

// isRejection reports whether every other node would respond with the same client error.
func (reply *reply) isRejection() bool { return failover.IsRejection(reply.problem, reply.status) }

func (reply *reply) isShardFull() bool {
	return reply.problem != nil && reply.problem.Type == publicapi.ErrShardFull.Type
}

// getShard returns the shard that an error names, or zero.
func (reply *reply) getShard() int {
	if reply.problem == nil {
		return 0
	}
	return reply.problem.Shard
}

func (reply *reply) isDeclined() bool {
	return reply.problem != nil && reply.problem.Type == publicapi.ErrHedgeDeclined.Type
}

// getError describes a reply that is not a success.
func (reply *reply) getError() error {
	switch {
	case reply.networkError != nil:
		return reply.networkError
	case reply.problem != nil:
		return reply.problem
	default:
		return failover.UnexpectedResponseError{Status: reply.status}
	}
}
