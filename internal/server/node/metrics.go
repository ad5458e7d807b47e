package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

func (n *Node) newRegistry(service *admin.Service) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
		&clusterCollector{admin.NewSurveyor(service)},
		prometheus.CollectorFunc(n.collectProcessMetrics),
		prometheus.CollectorFunc(n.publicMonitor.collectMetrics),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { metricSink(metrics).addTransport(n.transport.GetCounters()) }),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { metricSink(metrics).addDatagrams(n.GetSentDatagramCounts()) }),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { metricSink(metrics).addStorage(n.store.GetStatistics()) }),
	)
	return registry
}

// metricSink receives the metrics of one scrape.
type metricSink chan<- prometheus.Metric

func (sink metricSink) addMetric(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc("shiftkv_"+name, help, nil, labels), valueType, value)
}

func (sink metricSink) addCounter(name, help string, value uint64) {
	sink.addMetric(prometheus.CounterValue, name, help, float64(value), nil)
}

func (sink metricSink) addGauge(name, help string, value float64) {
	sink.addMetric(prometheus.GaugeValue, name, help, value, nil)
}

func (sink metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	sink.addGauge(name, help, value)
}

func (sink metricSink) addTransport(counters transport.Counters) {
	sink.addCounter("transport_received_packets_total", "UDP datagrams received on the peer port.", counters.PacketsIn)
	sink.addCounter("transport_sent_packets_total", "UDP datagrams sent to peers.", counters.PacketsOut)
	sink.addCounter("transport_received_bytes_total", "Bytes received in datagrams and on streams.", counters.BytesIn)
	sink.addCounter("transport_sent_bytes_total", "Bytes sent in datagrams and on streams.", counters.BytesOut)
	sink.addCounter("transport_handshakes_total", "Sessions established with peers.", counters.Handshakes)
	sink.addCounter("transport_inbound_streams_total", "Authenticated stream connections from peers.", counters.StreamsIn)
	sink.addCounter("transport_outbound_streams_total", "Authenticated stream connections to peers.", counters.StreamsOut)
	for cause, count := range counters.Drops {
		sink.addMetric(prometheus.CounterValue, "transport_drops_total", "Discarded datagrams, messages and streams, by cause.",
			float64(count), prometheus.Labels{"cause": transport.DropCause(cause).String()})
	}
}

func (sink metricSink) addDatagrams(countsByKind map[string]uint64) {
	for kind, count := range countsByKind {
		sink.addMetric(prometheus.CounterValue, "transport_sent_datagrams_total", "UDP datagrams sent to peers, by the kind of their first message.",
			float64(count), prometheus.Labels{"kind": kind})
	}
}

func (sink metricSink) addStorage(statistics storage.Statistics) {
	sink.addCounter("storage_writes_total", "Atomic writes committed.", statistics.WriteCount)
	sink.addCounter("storage_syncs_total", "Group commits that ended with an fsync.", statistics.SyncCount)
	sink.addMetric(prometheus.CounterValue, "storage_sync_seconds_total", "Time spent in synced commits.", statistics.SyncDuration.Seconds(), nil)
	sink.addCounter("storage_write_stalls_total", "Times that writes waited for a flush or a compaction.", statistics.WriteStallCount)
	sink.addCounter("storage_reads_total", "Point reads executed.", statistics.ReadCount)
	sink.addCounter("storage_refused_reads_total", "Point reads refused because the queue was full.", statistics.RefusedReadCount)
	sink.addCounter("storage_failed_reads_total", "Point reads of a damaged or unreadable value.", statistics.FailedReadCount)
	sink.addCounter("storage_repaired_blocks_total", "Damaged blocks that were replaced.", statistics.RepairedBlockCount)
	sink.addGauge("storage_queued_write_bytes", "Size of the writes that wait for the disk.", float64(statistics.QueuedWriteBytes))
	sink.addGauge("storage_disk_bytes", "Size of the database's files.", float64(statistics.DiskBytes))
	sink.addFlag("storage_overloaded", "1 if free space is low or the write queue is full or stalled.", statistics.IsOverloaded)
}
