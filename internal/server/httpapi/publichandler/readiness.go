package publichandler

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	// failedReadinessLifetime exceeds the interval of a load balancer's health checks.
	failedReadinessLifetime = time.Minute
	// maxClosesPerSecond bounds the handshakes of the clients that return to this node.
	maxClosesPerSecond = 100
)

// connectionCloser moves clients off a node that has failed a health check. A load balancer then sends it no new
// connection, but leaves the open ones, and a browser's script cannot close those.
type connectionCloser struct {
	// failedAt is the time of the last health check, or nil if the node passed that.
	failedAt atomic.Pointer[time.Time]
	closes   *rate.Limiter
}

// shouldClose does not block. A stream of events counts as a failure, because it can fail after its status.
func (closer *connectionCloser) shouldClose(response *listener.Response) bool {
	if response.Status < http.StatusServiceUnavailable && response.Events == nil {
		return false
	}
	failedAt := closer.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < failedReadinessLifetime && closer.closes.Allow()
}

func (handler *Handler) serveReadiness(request *listener.Request) listener.Response {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return listener.NewProblemResponse(publicapi.ErrNotReady)
	}
	if status.IsReady {
		handler.closer.failedAt.Store(nil)
	} else {
		handler.closer.failedAt.Store(new(time.Now()))
	}
	result := handler.serveLiveness(request)
	if !status.IsReady && status.FormatMismatch != "" {
		result = listener.NewProblemResponse(publicapi.ErrNotReady.WithDetail("%s", status.FormatMismatch))
	} else if !status.IsReady || request.Connection.IsDraining() {
		result = listener.NewProblemResponse(publicapi.ErrNotReady)
	}
	result.ExtraHeaders = append(result.ExtraHeaders, listener.Header{Name: publicapi.NodeIDHeader, Value: strconv.Itoa(int(status.ID))})
	return result
}
