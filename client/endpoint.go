package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// Each endpoint's limit on connections is its share of connectionBudget, within minConnections and
	// maxConnections. The latter is below a node's own limit.
	connectionBudget               = 8192
	minConnections, maxConnections = 8, 640
	// idleTimeout is shorter than a node's, so that a request rarely meets a closing connection.
	idleTimeout = 50 * time.Second
	// dialTimeout allows TCP one retransmission of SYN, and includes the TLS handshake.
	dialTimeout = 3 * time.Second
	// maxResponseSize leaves room for the endpoint list of the largest cluster.
	maxResponseSize = 8 << 20
)

// endpoint is the connection pool and the health of one node.
type endpoint struct {
	health
	url, host, basePath string
	config              *Config
	cluster             *clusterBinding
	pool                *fasthttp.HostClient
	isClosed            atomic.Bool
}

// dialError marks a failure before any byte of a request was sent.
type dialError struct{ error }

func (err dialError) Unwrap() error { return err.error }

func newEndpoint(lifetime context.Context, base *url.URL, config *Config) *endpoint {
	address := net.JoinHostPort(base.Hostname(), cmp.Or(base.Port(), "80"))
	var tlsConfig *tls.Config
	if base.Scheme == "https" {
		address = net.JoinHostPort(base.Hostname(), cmp.Or(base.Port(), "443"))
		tlsConfig = newTLSConfig(config.TLSConfig, base.Hostname())
	}
	return &endpoint{url: base.String(), host: base.Host, basePath: base.EscapedPath(), config: config, pool: &fasthttp.HostClient{
		Addr:                     address,
		MaxIdleConnDuration:      idleTimeout,
		ConnPoolStrategy:         fasthttp.LIFO,
		NoDefaultUserAgentHeader: true,
		DisablePathNormalizing:   true,
		SecureErrorLogMessage:    true,
		Transport:                sharedBufferTransport{},
		DialTimeout: func(address string, timeout time.Duration) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(lifetime, min(timeout, dialTimeout))
			defer cancel()
			connection, err := dialEndpoint(ctx, config, address, tlsConfig)
			if err != nil {
				return nil, dialError{err}
			}
			return connection, nil
		},
	}}
}

// newTLSConfig gives each endpoint its own session cache: a cache is keyed by host name, but nodes on one
// host do not share ticket keys.
func newTLSConfig(template *tls.Config, hostname string) *tls.Config {
	config := cmp.Or(template, &tls.Config{MinVersion: tls.VersionTLS12}).Clone()
	config.ServerName = cmp.Or(config.ServerName, hostname)
	config.NextProtos = []string{"http/1.1"}
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}

func dialEndpoint(ctx context.Context, config *Config, address string, tlsConfig *tls.Config) (net.Conn, error) {
	connection, err := config.DialContext(ctx, "tcp", address)
	// After an orderly close the kernel keeps retransmitting an abandoned request, which prolongs the overload
	// that made it time out. A reset discards it. If the option cannot be set, only that benefit is lost.
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP && err == nil {
		_ = tcpConnection.SetLinger(0)
	}
	if err != nil || tlsConfig == nil {
		return connection, err
	}
	tlsConnection := tls.Client(connection, tlsConfig)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return tlsConnection, nil
}

func (endpoint *endpoint) close() {
	endpoint.isClosed.Store(true)
	endpoint.pool.CloseIdleConnections()
}

// send transmits reply.request at most once, and stores the result in reply.
func (endpoint *endpoint) send(reply *reply, timeout time.Duration) {
	httpRequest, httpResponse := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(httpRequest)
	defer fasthttp.ReleaseResponse(httpResponse)
	endpoint.encodeRequest(reply.request, httpRequest)
	httpRequest.SetUserValue(attemptKey{}, reply)
	err := endpoint.pool.DoTimeout(httpRequest, httpResponse, timeout)
	if err == nil {
		err = endpoint.cluster.checkResponse(httpRequest, httpResponse)
	}
	if endpoint.isClosed.Load() {
		endpoint.pool.CloseIdleConnections()
	}
	if err != nil {
		_, isDialError := errors.AsType[dialError](err)
		reply.networkError, reply.isUnsent = err, isDialError || errors.Is(err, fasthttp.ErrNoFreeConns)
		if !reply.isUnsent && !isTimeout(err) {
			// If the node has restarted, each idle connection would waste one more attempt.
			endpoint.pool.CloseIdleConnections()
		}
		return
	}
	decodeResponse(httpResponse, reply)
}

func isTimeout(err error) bool {
	return errors.Is(err, fasthttp.ErrTimeout) || errors.Is(err, os.ErrDeadlineExceeded)
}

func (endpoint *endpoint) encodeRequest(request *request, httpRequest *fasthttp.Request) {
	header := &httpRequest.Header
	header.SetMethod(request.method)
	header.SetHost(endpoint.host)
	header.SetRequestURI(endpoint.basePath + request.target)
	header.Set(publicapi.RequestIDHeader, strconv.FormatUint(rand.Uint64(), 32))
	if clusterID := endpoint.cluster.getID(); clusterID != "" {
		header.Set(publicapi.ClusterIDHeader, clusterID)
	}
	if endpoint.config.DisableKeepAlives {
		header.SetConnectionClose()
	}
	if request.needsToken && endpoint.config.Token != "" {
		header.Set(fasthttp.HeaderAuthorization, "Bearer "+endpoint.config.Token)
	}
	if request.writeID != "" {
		header.Set(publicapi.WriteIDHeader, request.writeID)
	}
	if request.ifMatch != nil {
		header.SetBytesV(fasthttp.HeaderIfMatch, request.ifMatch)
	}
	if request.ifNoneMatch != nil {
		header.SetBytesV(fasthttp.HeaderIfNoneMatch, request.ifNoneMatch)
	}
	if request.method == fasthttp.MethodPost {
		header.SetContentType(cmp.Or(request.contentType, "application/json"))
	}
	httpRequest.SetBodyRaw(request.body)
}

func decodeResponse(httpResponse *fasthttp.Response, reply *reply) {
	header := &httpResponse.Header
	reply.status, reply.contentLength = header.StatusCode(), header.ContentLength()
	if reply.status < fasthttp.StatusBadRequest {
		reply.version = publicapi.ParseETag(header.Peek(fasthttp.HeaderETag))
		reply.body = bytes.Clone(httpResponse.Body())
		return
	}
	if seconds, err := fasthttp.ParseUint(header.Peek(fasthttp.HeaderRetryAfter)); err == nil {
		reply.retryAfter = time.Duration(min(seconds, int(maxRetryAfter/time.Second))) * time.Second
	}
	problemType := string(header.Peek(publicapi.ProblemHeader))
	switch problemType {
	case "":
	case publicapi.ErrKeyNotFound.Type:
		reply.problem = publicapi.ErrKeyNotFound
	default:
		reply.problem = new(Problem)
		if json.Unmarshal(httpResponse.Body(), reply.problem) != nil {
			*reply.problem = Problem{Type: problemType, Title: problemType, Status: reply.status}
		}
	}
}
