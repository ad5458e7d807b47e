package httpapi

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// requestMetrics describes the requests of the public listener.
type requestMetrics struct {
	requestCount atomic.Uint64
	durations    *prometheus.HistogramVec
}

func newRequestMetrics() *requestMetrics {
	return &requestMetrics{durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shiftkv_http_request_duration_seconds",
		Help:    "Time from the headers of a public request to the start of its response.",
		Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5},
	}, []string{"operation", "code"})}
}

func (metrics *requestMetrics) recordResponse(operation string, status int, duration time.Duration) {
	metrics.durations.WithLabelValues(operation, strconv.Itoa(status)).Observe(duration.Seconds())
}

func registerMetrics(registry *prometheus.Registry, node *nodeAccess, metrics *requestMetrics, connections *connectionTable) error {
	for _, collector := range []prometheus.Collector{
		metrics.durations,
		newNodeCollector(node),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_requests_total", Help: "Requests received on the public listener."},
			func() float64 { return float64(metrics.requestCount.Load()) }),
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "shiftkv_http_connections", Help: "Open connections of the public listener."},
			func() float64 { return float64(connections.getCount()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_dropped_connections_total", Help: "Connections evicted or refused at the limit."},
			func() float64 { return float64(connections.droppedCount.Load()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shiftkv_http_refused_handshakes_total", Help: "TLS handshakes refused for lack of processor time."},
			func() float64 { return float64(connections.refusedHandshakeCount.Load()) }),
	} {
		if err := registry.Register(collector); err != nil {
			return fmt.Errorf("register HTTP metrics: %w", err)
		}
	}
	return nil
}

// nodeCollector exports one api.NodeStatus for each scrape. Every field of api.Counters becomes a counter:
// PeerRequests is shiftkv_peer_requests_total.
type nodeCollector struct {
	node          *nodeAccess
	counters      []*prometheus.Desc
	ready, groups *prometheus.Desc
}

func newNodeCollector(node *nodeAccess) *nodeCollector {
	collector := &nodeCollector{
		node:   node,
		ready:  prometheus.NewDesc("shiftkv_ready", "1 if the node is ready, else 0.", nil, nil),
		groups: prometheus.NewDesc("shiftkv_groups", "Groups that the node is a member of.", nil, nil),
	}
	wordBoundary := regexp.MustCompile(`([a-z0-9])([A-Z])`)
	for field := range reflect.TypeFor[api.Counters]().Fields() {
		name := strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))
		help := "Number of " + strings.ReplaceAll(name, "_", " ") + " since the process started."
		collector.counters = append(collector.counters, prometheus.NewDesc("shiftkv_"+name+"_total", help, nil, nil))
	}
	return collector
}

// Describe implements prometheus.Collector.
func (collector *nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- collector.ready
	descriptions <- collector.groups
	for _, description := range collector.counters {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (collector *nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	status, err := collector.node.getStatus()
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(collector.ready, err)
		return
	}
	ready := 0.0
	if status.IsReady {
		ready = 1
	}
	metrics <- prometheus.MustNewConstMetric(collector.ready, prometheus.GaugeValue, ready)
	metrics <- prometheus.MustNewConstMetric(collector.groups, prometheus.GaugeValue, float64(status.GroupCount))
	counters := reflect.ValueOf(status.Counters)
	for index, description := range collector.counters {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counters.Field(index).Uint()))
	}
}
