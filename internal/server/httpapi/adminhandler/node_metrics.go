package adminhandler

import (
	"reflect"
	"regexp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// nodeCollector exports one api.NodeStatus for each scrape. Every field of api.Counters becomes a counter:
// PeerRequests is shiftkv_peer_requests_total. The array SlowReads gets the label "cause".
type nodeCollector struct {
	node          *nodeaccess.Node
	counters      []*prometheus.Desc
	ready, groups *prometheus.Desc
}

// NewNodeCollector returns the collector of the metrics in the status of node.
func NewNodeCollector(node *nodeaccess.Node) prometheus.Collector {
	collector := &nodeCollector{
		node:   node,
		ready:  prometheus.NewDesc("shiftkv_ready", "1 if the node is ready, else 0.", nil, nil),
		groups: prometheus.NewDesc("shiftkv_groups", "Groups that the node is a member of.", nil, nil),
	}
	wordBoundary := regexp.MustCompile(`([a-z0-9])([A-Z])`)
	for field := range reflect.TypeFor[api.Counters]().Fields() {
		name := strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))
		help := "Number of " + strings.ReplaceAll(name, "_", " ") + " since the process started."
		var labels []string
		if field.Type.Kind() == reflect.Array {
			labels = []string{"cause"}
		}
		collector.counters = append(collector.counters, prometheus.NewDesc("shiftkv_"+name+"_total", help, labels, nil))
	}
	return collector
}

// Describe implements prometheus.Collector.
func (collector *nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- collector.ready
	descriptions <- collector.groups
	for _, metric := range watchMetrics {
		descriptions <- metric.description
	}
	for _, description := range collector.counters {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (collector *nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	status, err := collector.node.GetStatus()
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
	for _, metric := range watchMetrics {
		metrics <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(&status.Watches))
	}
	counters := reflect.ValueOf(status.Counters)
	for index, description := range collector.counters {
		switch counter := counters.Field(index).Interface().(type) {
		case uint64:
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter))
		case [wire.WaitCauseCount]uint64:
			for cause, count := range counter {
				metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), wire.WaitCause(cause).String())
			}
		}
	}
}
