package client

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

var errMismatchedResponse = errors.New("the response lacks the request's " + publicapi.RequestIDHeader + ": a proxy may have removed the header or repeated a response")

// sharedBuffers sends no request. It only lends its pools of buffers to every endpoint of the process.
var sharedBuffers fasthttp.HostClient

// sharedBufferTransport replaces fasthttp's default transport, which has two sync.Pools for each endpoint. A pool
// takes one global mutex at its first use after each garbage collection, so with thousands of them the attempts
// queue there, holding their connections. See journal/overload.md.
type sharedBufferTransport struct{}

// attemptKey is the key of a request's *reply among its user values.
type attemptKey struct{}

// RoundTrip implements fasthttp.RoundTripper. It never asks for a retry: a resend inside the library would hide an
// attempt that may have been delivered.
func (sharedBufferTransport) RoundTrip(pool *fasthttp.HostClient, request *fasthttp.Request, response *fasthttp.Response) (bool, error) {
	deadline := time.Now().Add(request.GetTimeOut())
	connection, err := pool.AcquireConn(request.GetTimeOut(), request.ConnectionClose())
	if err != nil {
		return false, err
	}
	if attempt, isAttempt := request.UserValue(attemptKey{}).(*reply); isAttempt && connection.LastUseTime().IsZero() {
		attempt.hasHandshake.Store(true)
	}
	err = exchangeMessages(connection.Conn(), request, response, deadline)
	if err != nil || request.ConnectionClose() || response.ConnectionClose() || response.StatusCode() == fasthttp.StatusSwitchingProtocols {
		pool.CloseConn(connection)
	} else {
		pool.ReleaseConn(connection)
	}
	return false, err
}

func exchangeMessages(connection net.Conn, request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) error {
	if err := connection.SetDeadline(deadline); err != nil {
		return err
	}
	writer := sharedBuffers.AcquireWriter(connection)
	err := request.Write(writer)
	if err == nil {
		err = writer.Flush()
	}
	if sharedBuffers.ReleaseWriter(writer); err != nil {
		return err
	}
	reader := sharedBuffers.AcquireReader(connection)
	defer sharedBuffers.ReleaseReader(reader)
	response.SkipBody = request.Header.IsHead()
	if err := response.ReadLimitBody(reader, maxResponseSize); err != nil {
		return err
	}
	return checkRequestID(request, response)
}

// checkRequestID lets a response without the request's ID say nothing about a key or about a write's outcome.
func checkRequestID(request *fasthttp.Request, response *fasthttp.Response) error {
	if bytes.Equal(response.Header.Peek(publicapi.RequestIDHeader), request.Header.Peek(publicapi.RequestIDHeader)) {
		return nil
	}
	if isRefusalWithoutAnswer(response) {
		response.ResetBody()
		return nil
	}
	return fmt.Errorf("HTTP status %d: %w", response.StatusCode(), errMismatchedResponse)
}

// isRefusalWithoutAnswer reports the error of a proxy, or one that a node may send before it has read the request.
func isRefusalWithoutAnswer(response *fasthttp.Response) bool {
	switch string(response.Header.Peek(publicapi.ProblemHeader)) {
	case "", publicapi.ErrOverloaded.Type, publicapi.ErrHeaderTooLarge.Type, publicapi.ErrMalformedRequest.Type:
		return response.StatusCode() >= fasthttp.StatusBadRequest
	default:
		return false
	}
}
