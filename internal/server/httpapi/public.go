package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

// publicHandler serves clients. Nothing that it sends depends on placement.
type publicHandler struct {
	node       *nodeAccess
	metrics    *requestMetrics
	authorizer authorizer
	reader     *keyReader
	// responses counts the bytes of large responses other than values, until they are sent.
	responses                *admission.Limiter[clientAddress]
	batches                  *admission.Pool[clientAddress, *connection]
	smallWrites, largeWrites *admission.Pool[wire.Digest, wire.ShardID]
	imports, scans           *admission.Limiter[wire.Digest]
	tokenRates               *tokenRates
	auditRestore             func(request *request, token wire.Token, detail string) error
	endpointCache            endpointCache
	uploads                  uploadTable
	nonces                   nonceAllocator
}

func newPublicHandler(node *nodeAccess, config Config, metrics *requestMetrics) *publicHandler {
	limits := newMemoryLimits(config.MemoryLimit)
	return &publicHandler{
		node:        node,
		metrics:     metrics,
		authorizer:  newAuthorizer(node),
		reader:      newKeyReader(node, max(config.Genesis.ShardCount, 1), limits),
		responses:   newByteLimiter(limits.mediumValueBytes),
		batches:     admission.NewPool[clientAddress, *connection](limits.batchBytes),
		smallWrites: admission.NewPool[wire.Digest, wire.ShardID](limits.smallWriteBytes),
		largeWrites: newLargeWritePool(limits.largeWriteBytes),
		imports:     admission.NewLimiter[wire.Digest](importAdmission),
		scans:       admission.NewLimiter[wire.Digest](scanAdmission),
		tokenRates:  newTokenRates(),
	}
}

func (handler *publicHandler) serveRequest(request *request) response {
	startedAt := time.Now()
	if !request.isContinued {
		handler.metrics.requestCount.Add(1)
		request.admitRequest()
	}
	operation, result := handler.routeBoundRequest(request)
	if request.connection.table.shedder.IsClusterOverloaded.Load() && request.isKeyRead() &&
		slices.Contains(result.extraHeaders, header{publicapi.ProblemHeader, publicapi.ErrOverloaded.Type}) {
		result.extraHeaders = append(result.extraHeaders, clusterOverloadHeader)
	}
	if result.status != http.StatusContinue {
		handler.metrics.recordResponse(operation, result.status, time.Since(startedAt))
	}
	return result
}

type routeFunc func(*publicHandler, *request) response

// routeRequest also returns the name of the operation, for metrics.
func (handler *publicHandler) routeRequest(request *request) (string, response) {
	if request.method == http.MethodOptions {
		return "other", newPreflightResponse()
	}
	path, query := splitTarget(request.target)
	isRead := request.method == http.MethodGet || request.method == http.MethodHead
	if suffix, hasPrefix := bytes.CutPrefix(path, []byte(publicapi.KeyValuePath)); hasPrefix && (len(suffix) == 0 || suffix[0] == '/') {
		switch {
		case isRead:
			return "read", handler.serveRead(request, suffix, query)
		case request.method == http.MethodPut || request.method == http.MethodDelete:
			defer handler.uploads.trackUpload(request)()
			return "write", handler.serveWrite(request, suffix, query)
		default:
			return "other", newMethodNotAllowedResponse("GET, HEAD, PUT, DELETE, OPTIONS")
		}
	}
	if routes, exists := bulkRoutes[string(path)]; exists {
		return handler.serveBulkRoute(routes, request, query)
	}
	var serve routeFunc
	switch string(path) {
	case publicapi.ResolvePath:
		if request.method != http.MethodPost {
			return "other", newMethodNotAllowedResponse("POST, OPTIONS")
		}
		return "resolve", handler.serveResolve(request)
	case publicapi.BatchPath:
		if request.method != http.MethodGet {
			return "other", newMethodNotAllowedResponse("GET, OPTIONS")
		}
		return "batch", handler.serveBatch(request, query)
	case publicapi.EndpointsPath:
		if request.isRefused {
			return "other", newProblemResponse(publicapi.ErrOverloaded)
		}
		serve = (*publicHandler).serveEndpoints
	case publicapi.LivenessPath:
		serve = (*publicHandler).serveProbe
	case publicapi.ReadinessPath:
		serve = (*publicHandler).serveReadiness
	default:
		return "other", newProblemResponse(publicapi.ErrUnknownPath)
	}
	if !isRead {
		return "other", newMethodNotAllowedResponse("GET, HEAD, OPTIONS")
	}
	return "other", serve(handler, request)
}

func newPreflightResponse() response {
	return response{status: http.StatusNoContent, extraHeaders: []header{
		{"Access-Control-Allow-Methods", "GET, HEAD, PUT, DELETE, POST"},
		{"Access-Control-Allow-Headers", "Authorization, Cache-Control, Content-Type, If-Match, If-None-Match, " +
			publicapi.WriteIDHeader + ", " + publicapi.WriteIDCopyHeader + ", " + publicapi.SizeHeader + ", " + publicapi.RequestIDHeader + ", " + publicapi.ClusterIDHeader},
		{"Access-Control-Max-Age", "86400"},
	}}
}

func (*publicHandler) serveLiveness(*request) response {
	return response{status: http.StatusOK, contentType: "text/plain; charset=utf-8", body: []byte("ok\n")}
}

func (handler *publicHandler) serveReadiness(request *request) response {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		return newProblemResponse(publicapi.ErrNotReady)
	}
	result := handler.serveLiveness(request)
	if !status.IsReady || request.connection.table.isDraining.Load() {
		result = newProblemResponse(publicapi.ErrNotReady)
	}
	result.extraHeaders = append(result.extraHeaders, header{publicapi.NodeIDHeader, strconv.Itoa(int(status.ID))})
	return result
}
