package listener

import (
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// RequestMetrics describes the requests of the public listener.
type RequestMetrics struct {
	RequestCount atomic.Uint64
	durations    *prometheus.HistogramVec
	// observers caches the elements of durations, which hashes its labels under a lock. It is copied on each change.
	observers atomic.Pointer[[]labeledObserver]
}

type labeledObserver struct {
	prometheus.Observer
	operation string
	status    int
}

// NewRequestMetrics returns metrics that are not registered yet.
func NewRequestMetrics() *RequestMetrics {
	return &RequestMetrics{durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shiftkv_http_request_duration_seconds",
		Help:    "Time from the headers of a public request to the start of its response.",
		Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5},
	}, []string{"operation", "code"})}
}

// RecordResponse adds a response to the histogram of durations.
func (metrics *RequestMetrics) RecordResponse(operation string, status int, duration time.Duration) {
	metrics.getObserver(operation, status).Observe(duration.Seconds())
}

func (metrics *RequestMetrics) getObserver(operation string, status int) prometheus.Observer {
	var cached []labeledObserver
	if observers := metrics.observers.Load(); observers != nil {
		cached = *observers
	}
	for _, observer := range cached {
		if observer.status == status && observer.operation == operation {
			return observer.Observer
		}
	}
	// A concurrent addition may be lost, and is then repeated.
	observer := metrics.durations.WithLabelValues(operation, strconv.Itoa(status))
	metrics.observers.Store(new(append(slices.Clip(cached), labeledObserver{observer, operation, status})))
	return observer
}

// GetCollectors returns the metrics of the requests, and those of connections.
func (metrics *RequestMetrics) GetCollectors(connections *ConnectionTable) []prometheus.Collector {
	return []prometheus.Collector{
		metrics.durations,
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_requests_total", Help: "Requests received on the public listener."},
			func() float64 { return float64(metrics.RequestCount.Load()) }),
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "shiftkv_http_connections", Help: "Open connections of the public listener."},
			func() float64 { return float64(connections.GetCount()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_dropped_connections_total", Help: "Connections evicted or refused at the limit."},
			func() float64 { return float64(connections.droppedCount.Load()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_refused_handshakes_total", Help: "TLS handshakes refused for lack of processor time."},
			func() float64 { return float64(connections.refusedHandshakeCount.Load()) }),
	}
}
