package client

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// maxConnections limits the attempts in progress at one node. Further ones wait.
const maxConnections = 256

var errCallStopped = errors.New("the call has ended")

var (
	readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
	writerPool = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}
)

// endpoint exchanges HTTP/1.1 messages with one node. It never resends: that would hide an attempt that may have been delivered.
type endpoint struct {
	client  *Client
	url     string
	base    *url.URL
	dialer  *failover.Dialer
	pool    connectionPool
	pending pendingAttempts
	slots   chan struct{}
}

func newEndpoint(client *Client, text string) *endpoint {
	base, _ := url.Parse(text) // An EndpointList holds only valid URLs.
	network := failover.Network{Resolver: client.resolver, DialContext: client.config.DialContext, TLSConfig: client.config.TLSConfig}
	return &endpoint{client: client, url: text, base: base, dialer: network.NewDialer(base), slots: make(chan struct{}, maxConnections)}
}

// send transmits reply.request at most once, and stores the result in reply.
func (endpoint *endpoint) send(call *call, reply *reply, timeout time.Duration) {
	if !endpoint.acquireSlot(call, reply) {
		reply.networkError, reply.isUnsent = errCallStopped, true
		return
	}
	defer func() { <-endpoint.slots }()
	startedAt := time.Now()
	if opened := endpoint.acquireConnection(call, reply, timeout); opened.err != nil {
		reply.networkError, reply.isUnsent = opened.err, true
	} else {
		opened.endpoint.exchangeRequest(call, reply, opened.connection, startedAt, timeout)
	}
}

func (endpoint *endpoint) exchangeRequest(call *call, reply *reply, connection net.Conn, startedAt time.Time, timeout time.Duration) {
	httpRequest, httpResponse := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(httpRequest)
	defer fasthttp.ReleaseResponse(httpResponse)
	endpoint.encodeRequest(reply, httpRequest)
	reply.hasConnection.Store(true)
	stopAbort := reply.closeOnAbort(connection)
	err := connection.SetDeadline(startedAt.Add(timeout))
	if err == nil {
		attempt := endpoint.pending.addAttempt(call, reply, connection)
		reader := &downloadReader{source: connection, call: call, header: &httpResponse.Header}
		err = exchangeMessages(reader, connection, httpRequest, httpResponse, cmp.Or(reply.request.maxResponseSize, maxResponseSize))
		reader.recordEnd()
		endpoint.pending.removeAttempt(attempt, err == nil)
	}
	// The next attempt of a bulk request follows this one, and must reach another node behind the same URL.
	isFaultyNode := reply.isBulk && err == nil && isFaultOfNode(httpResponse)
	if isFaultyNode {
		endpoint.dialer.AvoidAddress(connection.RemoteAddr().String())
	}
	if !stopAbort() || err != nil || isFaultyNode || httpRequest.ConnectionClose() || httpResponse.ConnectionClose() || httpResponse.StatusCode() == fasthttp.StatusSwitchingProtocols {
		_ = connection.Close()
		endpoint.pool.setEmptyCause(calltrace.DialAfterFailure)
	} else {
		endpoint.pool.releaseConnection(connection)
	}
	switch {
	case err == nil:
		err = endpoint.checkCluster(httpRequest, httpResponse)
	case isTimeout(err):
		endpoint.pool.closeConnectionsIdleSince(startedAt)
	case !errors.Is(err, errDuplicateDownload) && !reply.isAborted():
		// If the node has restarted, each idle connection would waste one more attempt.
		endpoint.pool.closeIdleConnections()
	}
	if reply.networkError = err; err == nil {
		decodeResponse(httpResponse, reply)
	}
}

// isFaultOfNode reports that another node may answer the request, and that this one is not merely busy.
func isFaultOfNode(response *fasthttp.Response) bool {
	switch string(response.Header.Peek(publicapi.ProblemHeader)) {
	case publicapi.ErrUnavailable.Type, publicapi.ErrNotReady.Type, publicapi.ErrFormatMismatch.Type, publicapi.ErrWrongCluster.Type:
		return true
	}
	return false
}

// acquireSlot returns false if call stops first. Behind a load balancer, attempts at an unresponsive node share the slots with all others.
func (endpoint *endpoint) acquireSlot(call *call, reply *reply) bool {
	var ticks <-chan time.Time
	for {
		if len(endpoint.slots) == maxConnections {
			endpoint.pending.expireLosingAttempts()
			if reply.index > 0 {
				endpoint.pending.expireReplacedAttempts(call)
				ticks = time.After(stallTimeout)
			}
		}
		select {
		case endpoint.slots <- struct{}{}:
			return true
		case <-call.stopped:
			return false
		case <-ticks:
		}
	}
}

// acquireConnection returns a connection to endpoint, or to another that has won a race for attempt.
func (endpoint *endpoint) acquireConnection(call *call, attempt *reply, timeout time.Duration) dialResult {
	if startedAt, isFound := endpoint.pending.findStalledStart(); isFound {
		endpoint.pool.closeConnectionsIdleSince(startedAt)
	}
	connection, cause := endpoint.pool.takeConnection()
	if connection != nil {
		return dialResult{endpoint: endpoint, connection: connection}
	}
	opened := call.openConnection(endpoint, attempt, timeout, cause)
	if opened.err != nil || opened.endpoint != endpoint {
		endpoint.pool.setEmptyCause(calltrace.DialAfterFailure)
	}
	if opened.err == nil {
		opened.endpoint.pool.setEmptyCause(calltrace.DialAllBusy)
	}
	if opened.err != nil || !call.isStopped() {
		return opened
	}
	if endpoint.client.config.DisableKeepAlives {
		_ = opened.connection.Close()
	} else {
		attempt.hasConnection.Store(true)
		opened.endpoint.pool.releaseConnection(opened.connection)
	}
	return dialResult{err: errCallStopped}
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout)
}

// isOverloadAlert reports whether a node has ended a handshake with publicapi.OverloadAlert. crypto/tls returns a received
// alert as a private type, whose text is that of tls.AlertError.
func isOverloadAlert(err error) bool {
	remote, isRemote := errors.AsType[*net.OpError](err)
	return isRemote && remote.Op == "remote error" && remote.Err.Error() == tls.AlertError(publicapi.OverloadAlert).Error()
}

func exchangeMessages(source *downloadReader, connection net.Conn, request *fasthttp.Request, response *fasthttp.Response, maxSize int) error {
	// A node may have refused the request, and closed the connection before the end of its body.
	writeErr := writeRequest(connection, request)
	if writeErr != nil {
		request.SetConnectionClose()
	}
	reader := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(reader)
	reader.Reset(source)
	response.SkipBody = request.Header.IsHead()
	if err := response.ReadLimitBody(reader, maxSize); err != nil {
		return cmp.Or(writeErr, err)
	}
	return checkRequestID(request, response)
}

func writeRequest(connection net.Conn, request *fasthttp.Request) error {
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(connection)
	if err := request.Write(writer); err != nil {
		return err
	}
	return writer.Flush()
}
