package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// clusterCollector exports the gauges that describe the whole cluster.
type clusterCollector struct {
	surveyor *admin.Surveyor
}

// Describe implements prometheus.Collector. It sends nothing, because the set of gauges varies.
func (*clusterCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	status, survey, err := c.surveyor.Scrape(context.Background())
	if err != nil {
		return
	}
	sink := metricSink(metrics)
	sink.addFlag("relocation_paused", "1 if relocation is paused.", status.IsRelocationPaused)
	sink.addFlag("frozen", "1 if the cluster refuses writes for a move between clusters.", (status.Succession.IsFrozen || status.Succession.AwaitsRetirement) && !status.Succession.IsRetired())
	sink.addFlag("retired", "1 if the cluster sends its clients to a successor.", status.Succession.IsRetired())
	sink.addGauge("active_format", "The newest format that this node knows to be finalized.", float64(status.Formats.Active))
	sink.addGauge("program_format", "The newest format that this node's program runs.", float64(status.Formats.Newest))
	sink.addGauge("clock_error_seconds", "How far this node's wall clock is ahead of the majority's.", status.ClockError.Seconds())
	if status.IsReady {
		oldestAge := 0.0
		for _, group := range status.Directory {
			oldestAge = max(oldestAge, status.Time.ToTime().Sub(group.DrawnAt.ToTime()).Seconds())
		}
		sink.addGauge("oldest_group_age_seconds", "Age of the oldest group in this node's directory.", oldestAge)
	}
	if survey != nil {
		sink.addSurvey(*survey)
	}
}

func (sink metricSink) addSurvey(survey adminapi.ClusterStatus) {
	// An unavailable shard may have the oldest placement.
	if survey.UnavailableShardCount == 0 {
		sink.addGauge("exposure_age_seconds", "Age of the oldest live placement, at this node's last survey. Aggregate with max. "+
			"It is advisory, because it follows from the nodes' clocks.", survey.ExposureAgeSeconds)
	}
	fullCount := 0
	for _, shard := range survey.Shards {
		if shard.IsFull {
			fullCount++
		}
	}
	sink.addGauge("unavailable_shards", "Shards that did not answer this node's last survey.", float64(survey.UnavailableShardCount))
	sink.addGauge("diverged_shards", "Shards with an unacknowledged divergence, at this node's last survey.", float64(len(survey.ListDivergedShards())))
	sink.addGauge("full_shards", "Shards that refuse the writes of at least one token, at this node's last survey.", float64(fullCount))
}
