package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const (
	// maxResponseSize leaves room for the endpoint list of the largest cluster.
	maxResponseSize = 8 << 20
	// maxRetryAfter limits how long one response can exclude an endpoint.
	maxRetryAfter = 10 * time.Second
)

func (request *request) newID() string {
	id := strconv.FormatUint(rand.Uint64(), 32)
	if request.writeID != "" && (request.ifMatch != nil || request.ifNoneMatch != nil) {
		return publicapi.ConditionalRequestIDPrefix + id
	}
	return id
}

func (endpoint *endpoint) encodeRequest(attempt *reply, httpRequest *fasthttp.Request) {
	request, kind, header := attempt.request, attempt.kind, &httpRequest.Header
	header.SetMethod(request.method)
	header.SetHost(endpoint.base.Host)
	header.SetRequestURI(endpoint.base.EscapedPath() + request.target)
	header.Set(publicapi.RequestIDHeader, cmp.Or(attempt.uploadID, request.newID()))
	clusterID := cmp.Or(request.clusterID, endpoint.client.cluster.getID())
	if clusterID != "" {
		header.Set(publicapi.ClusterIDHeader, clusterID)
	}
	if endpoint.client.config.DisableKeepAlives {
		header.SetConnectionClose()
	}
	if request.needsToken && endpoint.client.config.Token != "" {
		header.Set(fasthttp.HeaderAuthorization, "Bearer "+endpoint.client.config.Token)
	}
	if kind != hedging.FirstAttempt && !request.needsToken {
		header.Set(publicapi.AttemptHeader, string(kind))
	}
	if request.acceptsGzip {
		header.Set(fasthttp.HeaderAcceptEncoding, "gzip")
	}
	if request.writeID != "" {
		header.Set(publicapi.WriteIDHeader, request.writeID)
		endpoint.client.cluster.countWrites(clusterID, 1)
	}
	if request.method == fasthttp.MethodPut || request.method == fasthttp.MethodPost {
		header.Set(publicapi.SizeHeader, strconv.Itoa(len(request.body)))
	}
	if request.ifMatch != nil {
		header.SetBytesV(fasthttp.HeaderIfMatch, request.ifMatch)
	}
	if request.ifNoneMatch != nil {
		header.SetBytesV(fasthttp.HeaderIfNoneMatch, request.ifNoneMatch)
	}
	if request.allowsRecreation {
		header.Set(publicapi.AllowRecreationHeader, "true")
	}
	if request.method == fasthttp.MethodPost {
		header.SetContentType(cmp.Or(request.contentType, "application/json"))
		if strings.HasPrefix(request.target, publicapi.RunPath) {
			header.Set(publicapi.AnnouncesWritesHeader, "true")
		}
	}
	httpRequest.SetBodyRaw(request.body)
}

func decodeResponse(httpResponse *fasthttp.Response, reply *reply) {
	body, err := readCompleteBody(httpResponse)
	if reply.networkError = err; err != nil {
		return
	}
	header := &httpResponse.Header
	if reply.status = header.StatusCode(); httpResponse.SkipBody || reply.isBulk {
		reply.clusterID = string(header.Peek(publicapi.ClusterIDHeader))
		reply.receivedSize, _ = fasthttp.ParseUint(header.Peek(publicapi.ReceivedSizeHeader))
	}
	if reply.status < fasthttp.StatusBadRequest {
		reply.valueSize, _ = fasthttp.ParseUint(header.Peek(publicapi.SizeHeader))
		reply.version = publicapi.ParseETag(header.Peek(fasthttp.HeaderETag))
		reply.body = bytes.Clone(body)
		return
	}
	if seconds, err := fasthttp.ParseUint(header.Peek(fasthttp.HeaderRetryAfter)); err == nil {
		reply.retryAfter = time.Duration(min(seconds, int(maxRetryAfter/time.Second))) * time.Second
	}
	reply.isClusterOverloaded = string(header.Peek(publicapi.OverloadHeader)) == publicapi.ClusterOverload
	problemType := string(header.Peek(publicapi.ProblemHeader))
	switch problemType {
	case "":
	case publicapi.ErrKeyNotFound.Type:
		reply.problem = publicapi.ErrKeyNotFound
	default:
		reply.problem = new(Problem)
		if json.Unmarshal(body, reply.problem) != nil {
			*reply.problem = Problem{Type: problemType, Title: problemType, Status: reply.status}
		}
	}
}
