package httpapi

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
)

// minCompressedSize is about one packet. Compressing less saves nothing.
const minCompressedSize = 1 << 10

// acceptedGzip matches an Accept-Encoding that lists gzip with a weight above zero (RFC 9110, section 12.5.3).
var acceptedGzip = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(,|$|;\s*q=[0.]*[1-9])`)

// serveEndpoints handles GET /v1/endpoints.
func (handler *publicHandler) serveEndpoints(request *request) response {
	status, err := handler.node.getCachedStatus()
	if err != nil || len(status.Nodes) == 0 {
		return newProblemResponse(publicapi.ErrNotReady)
	}
	list := handler.endpointCache.getList(handler.node.clusterID, status)
	if _, query := splitTarget(request.target); !bytes.Equal(query, []byte(publicapi.CompactEndpointsQuery)) {
		return handler.chargeResponse(request, list.plainSize, list.newPlainResponse)
	}
	result := list.newCompactResponse(request.headers)
	return handler.chargeResponse(request, max(len(result.body), 1), func() response { return result })
}

func (handler *publicHandler) chargeResponse(request *request, size int, newResponse func() response) response {
	client := request.connection.client
	if !handler.responses.Acquire(client, size) {
		return newProblemResponse(publicapi.ErrOverloaded)
	}
	result := newResponse()
	result.onSent = func() { handler.responses.Release(client, size) }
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
	list := &encodedEndpoints{catalogVersion: status.CatalogVersion}
	isListed := map[string]bool{}
	for _, node := range status.Nodes {
		if isListed[node.PublicURL] {
			continue // A replacement may have the URL of the node that it replaces.
		}
		isListed[node.PublicURL] = true
		list.urls = append(list.urls, node.PublicURL)
		list.plainSize += len(node.PublicURL) + len(`"",`)
	}
	document := publicapi.NewEndpointList(clusterID, uint64(status.CatalogVersion), list.urls)
	if list.digest, list.compact = document.Digest, newJSONResponse(document).body; len(list.compact) >= minCompressedSize {
		list.compressed = fasthttp.AppendGzipBytes(nil, list.compact)
	}
	cache.list = list
	return list
}

func (list *encodedEndpoints) newPlainResponse() response {
	urls := make([]string, len(list.urls))
	for index, urlIndex := range rand.Perm(len(urls)) {
		urls[index] = list.urls[urlIndex]
	}
	return newJSONResponse(publicapi.EndpointsResponse{Endpoints: urls})
}

func (list *encodedEndpoints) newCompactResponse(headers headerReader) response {
	condition, problem := parseCondition(headers)
	if problem != nil {
		return newProblemResponse(problem)
	}
	// The tag is weak, because it covers neither the version nor the encoding.
	result := response{status: http.StatusNotModified, extraHeaders: []header{
		{"ETag", string(publicapi.AppendETag([]byte("W/"), list.digest))}, {"Vary", "Accept-Encoding"},
	}}
	if condition.IfNoneMatch.Contains(wire.Version(list.digest)) {
		return result
	}
	result.status, result.contentType, result.body = http.StatusOK, "application/json", list.compact
	if encodings, _ := headers.getHeader("Accept-Encoding"); list.compressed != nil && acceptedGzip.Match(encodings) {
		result.body, result.extraHeaders = list.compressed, append(result.extraHeaders, header{"Content-Encoding", "gzip"})
		result.decodedBodySize = len(list.compact)
	}
	return result
}
