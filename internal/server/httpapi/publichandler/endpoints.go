package publichandler

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"regexp"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// minCompressedSize is about one packet. Compressing less saves nothing.
const minCompressedSize = 1 << 10

// acceptedGzip matches an Accept-Encoding that lists gzip with a weight above zero (RFC 9110, section 12.5.3).
var acceptedGzip = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(,|$|;\s*q=[0.]*[1-9])`)

// serveEndpoints handles GET /v1/endpoints.
func (handler *Handler) serveEndpoints(request *listener.Request) listener.Response {
	status, err := handler.node.GetCachedStatus()
	if err != nil || len(status.Nodes) == 0 {
		return listener.NewProblemResponse(publicapi.ErrNotReady)
	}
	list := handler.endpointCache.getList(handler.node.ClusterID, status)
	if retired := handler.retirement.Load(); retired != nil {
		list = retired.endpoints
	}
	if _, query := listener.SplitTarget(request.Target); !bytes.Equal(query, []byte(publicapi.CompactEndpointsQuery)) {
		return handler.chargeResponse(request, list.plainSize, list.newPlainResponse)
	}
	result := list.newCompactResponse(request.Headers)
	return handler.chargeResponse(request, max(len(result.Body), 1), func() listener.Response { return result })
}

func (handler *Handler) chargeResponse(request *listener.Request, size int, newResponse func() listener.Response) listener.Response {
	client := request.Connection.Client
	if !handler.responses.Acquire(client, size) {
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	result := newResponse()
	result.OnSent = func() { handler.responses.Release(client, size) }
	return result
}

// endpointCache encodes the roster once for each version of the catalog.
type endpointCache struct {
	mutex sync.Mutex
	list  *encodedEndpoints
}

// encodedEndpoints is immutable.
type encodedEndpoints struct {
	catalogVersion      wire.Version
	digest              uint64
	urls                []string
	plainSize           int
	compact, compressed []byte
}

func (cache *endpointCache) getList(clusterID string, status api.NodeStatus) *encodedEndpoints {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.list != nil && cache.list.catalogVersion == status.CatalogVersion {
		return cache.list
	}
	document, urls := publicapi.NewRosterList(clusterID, status.CatalogVersion, status.Nodes)
	cache.list = encodeEndpoints(document.WithPredecessors(status.Succession.Predecessors), urls)
	cache.list.catalogVersion = status.CatalogVersion
	return cache.list
}

func encodeEndpoints(document publicapi.EndpointList, urls []string) *encodedEndpoints {
	list := &encodedEndpoints{urls: urls}
	for _, url := range urls {
		list.plainSize += len(url) + len(`"",`)
	}
	if list.digest, list.compact = document.Digest, listener.NewJSONResponse(document).Body; len(list.compact) >= minCompressedSize {
		list.compressed = fasthttp.AppendGzipBytes(nil, list.compact)
	}
	return list
}

func (list *encodedEndpoints) newPlainResponse() listener.Response {
	urls := make([]string, len(list.urls))
	for index, urlIndex := range rand.Perm(len(urls)) {
		urls[index] = list.urls[urlIndex]
	}
	return listener.NewJSONResponse(publicapi.EndpointsResponse{Endpoints: urls})
}

func (list *encodedEndpoints) newCompactResponse(headers listener.HeaderReader) listener.Response {
	condition, problem := parseCondition(headers)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	// The tag is weak, because it covers neither the version nor the encoding.
	result := listener.Response{Status: http.StatusNotModified, ExtraHeaders: []listener.Header{
		{Name: "ETag", Value: string(publicapi.AppendETag([]byte("W/"), list.digest))}, {Name: "Vary", Value: "Accept-Encoding"},
	}}
	if condition.IfNoneMatch.Contains(wire.Version(list.digest)) {
		return result
	}
	result.Status, result.ContentType, result.Body = http.StatusOK, "application/json", list.compact
	if encodings, _ := headers.GetHeader("Accept-Encoding"); list.compressed != nil && acceptedGzip.Match(encodings) {
		result.Body, result.ExtraHeaders = list.compressed, append(result.ExtraHeaders, listener.Header{Name: "Content-Encoding", Value: "gzip"})
		result.DecodedBodySize = len(list.compact)
	}
	return result
}
