// Package publichandler serves the HTTP API for clients: reads, writes, listing, imports and restores.
package publichandler

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/traffic"
)

// Handler serves clients. Nothing that it sends depends on placement.
type Handler struct {
	node       *nodeaccess.Node
	metrics    *listener.RequestMetrics
	authorizer nodeaccess.Authorizer
	reader     *keyReader
	// responses counts the bytes of large responses other than values, until they are sent.
	responses                *admission.Limiter[listener.ClientAddress]
	batches                  *admission.Pool[listener.ClientAddress, *listener.Connection]
	largeEvents              *eventBudget
	smallWrites, largeWrites *admission.Pool[wire.Digest, wire.ShardID]
	imports, scans           *admission.Limiter[wire.Digest]
	requestRates             *requestRates
	auditRestore             func(request *listener.Request, token wire.Token, detail string) error
	endpointCache            endpointCache
	uploads                  uploadTable
	closer                   connectionCloser
	readCalls                sync.Pool
	// retirement is nil until the cluster has a successor.
	retirement           atomic.Pointer[retirement]
	isRetirementComplete atomic.Bool
}

// Config configures a Handler.
type Config struct {
	// MemoryLimit is that of the whole process, or zero for the default.
	MemoryLimit int64
	// AuditRestore records a step of a restore. After an error, the step does not run.
	AuditRestore func(request *listener.Request, token wire.Token, detail string) error
}

// New returns a Handler that counts its requests in metrics.
func New(node *nodeaccess.Node, config Config, metrics *listener.RequestMetrics) *Handler {
	limits := newMemoryLimits(config.MemoryLimit)
	return &Handler{
		node:         node,
		metrics:      metrics,
		authorizer:   nodeaccess.NewAuthorizer(node),
		reader:       newKeyReader(node, max(node.Genesis.ShardCount, 1), limits),
		responses:    newByteLimiter(limits.mediumValueBytes),
		batches:      admission.NewPool[listener.ClientAddress, *listener.Connection](limits.batchBytes),
		largeEvents:  newEventBudget(limits.largeEventBytes),
		smallWrites:  admission.NewPool[wire.Digest, wire.ShardID](limits.smallWriteBytes),
		largeWrites:  newLargeWritePool(limits.largeWriteBytes),
		imports:      admission.NewLimiter[wire.Digest](importAdmission),
		scans:        admission.NewLimiter[wire.Digest](scanAdmission),
		requestRates: newRequestRates(),
		auditRestore: config.AuditRestore,
		closer:       connectionCloser{closes: rate.NewLimiter(maxClosesPerSecond, maxClosesPerSecond)},
	}
}

// ServeRequest implements listener.Handler.
func (handler *Handler) ServeRequest(request *listener.Request) listener.Response {
	if !request.IsContinued {
		handler.metrics.RequestCount.Add(1)
		if request.AdmitRequest(); request.IsRefused {
			handler.reportRefusals(request.Connection.GetShedder())
		}
	}
	moveParametersToHeaders(request)
	if !request.IsContinued {
		sampleRequest(request)
	}
	requestID, _ := request.Headers.GetHeader(publicapi.RequestIDHeader)
	summary := requestSummary{startedAt: request.GetReadTime(), id: string(requestID), shedder: request.Connection.GetShedder()}
	summary.monitor, summary.keyCount = request.Connection.GetTrafficMonitor(), 1
	var result listener.Response
	summary.operation, result = handler.routeBoundRequest(request)
	if summary.operation == "batch" {
		summary.keyCount = request.CountKeys()
	}
	call, isPending := result.Pending.(*readCall)
	if !isPending {
		handler.completeResponse(&summary, &result)
		return result
	}
	if call.summary, call.onReady = summary, request.OnReady; request.OnReady == nil {
		return call.waitForResponse()
	}
	return result
}

// requestSummary is what completeResponse needs of a request.
type requestSummary struct {
	operation, id string
	startedAt     time.Time
	shedder       *admission.Shedder
	monitor       *traffic.Monitor
	keyCount      int
}

// completeResponse names the cluster and the request in result, and counts it.
func (handler *Handler) completeResponse(summary *requestSummary, result *listener.Response) {
	result.ClusterID, result.RequestID = handler.node.ClusterID, summary.id
	// A health check keeps its own connection.
	result.ClosesConnection = summary.operation != "other" && handler.closer.shouldClose(result)
	if summary.operation == "read" || summary.operation == "batch" {
		result.ReportClusterOverload(summary.shedder)
	}
	if result.Status == http.StatusTooManyRequests || result.Status == http.StatusServiceUnavailable {
		summary.monitor.CountRefusals(summary.keyCount)
	}
	if result.Status != http.StatusContinue {
		handler.metrics.RecordResponse(summary.operation, result.Status, time.Since(summary.startedAt))
	}
}

type routeFunc func(*Handler, *listener.Request) listener.Response

// routeRequest also returns the name of the operation, for metrics.
func (handler *Handler) routeRequest(request *listener.Request) (string, listener.Response) {
	if request.Method == http.MethodOptions {
		return "other", newPreflightResponse()
	}
	path, query := listener.SplitTarget(request.Target)
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	if suffix, isKeyPath := cutKeyPath(path); isKeyPath {
		switch {
		case isRead:
			return "read", handler.serveRead(request, suffix, query)
		case request.Method == http.MethodPut || request.Method == http.MethodDelete:
			defer handler.uploads.trackUpload(request)()
			return "write", handler.serveWrite(request, suffix, query)
		default:
			return "other", listener.NewMethodNotAllowedResponse("GET, HEAD, PUT, DELETE, OPTIONS")
		}
	}
	if routes, exists := bulkRoutes[string(path)]; exists {
		return handler.serveBulkRoute(routes, request, query)
	}
	var serve routeFunc
	switch string(path) {
	case publicapi.ResolvePath:
		if request.Method != http.MethodPost {
			return "other", listener.NewMethodNotAllowedResponse("POST, OPTIONS")
		}
		return "resolve", handler.serveResolve(request)
	case publicapi.BatchPath:
		if request.Method != http.MethodGet {
			return "other", listener.NewMethodNotAllowedResponse("GET, OPTIONS")
		}
		return "batch", handler.serveBatch(request, query)
	case publicapi.WatchPath:
		if request.Method != http.MethodGet {
			return "other", listener.NewMethodNotAllowedResponse("GET, OPTIONS")
		}
		return "watch", handler.serveWatch(request, query)
	case publicapi.EndpointsPath:
		if request.IsRefused {
			return "other", listener.NewProblemResponse(publicapi.ErrOverloaded)
		}
		serve = (*Handler).serveEndpoints
	case publicapi.LivenessPath:
		serve = (*Handler).serveProbe
	case publicapi.ReadinessPath:
		serve = (*Handler).serveReadiness
	default:
		return "other", listener.NewProblemResponse(publicapi.ErrUnknownPath)
	}
	if !isRead {
		return "other", listener.NewMethodNotAllowedResponse("GET, HEAD, OPTIONS")
	}
	return "other", serve(handler, request)
}

func newPreflightResponse() listener.Response {
	return listener.Response{Status: http.StatusNoContent, ExtraHeaders: []listener.Header{
		{Name: "Access-Control-Allow-Methods", Value: "GET, HEAD, PUT, DELETE, POST"},
		{Name: "Access-Control-Allow-Headers", Value: "Authorization, Cache-Control, Content-Type, If-Match, If-None-Match, " +
			publicapi.WriteIDHeader + ", " + publicapi.WriteIDCopyHeader + ", " + publicapi.SizeHeader + ", " + publicapi.RequestIDHeader + ", " + publicapi.ClusterIDHeader + ", " +
			publicapi.AllowRecreationHeader + ", " + publicapi.AttemptHeader},
		{Name: "Access-Control-Max-Age", Value: "86400"},
	}}
}

func (*Handler) serveLiveness(*listener.Request) listener.Response {
	return listener.Response{Status: http.StatusOK, ContentType: "text/plain; charset=utf-8", Body: []byte("ok\n")}
}
