package node

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

const (
	// surveyInterval is the mean time between two surveys in the whole cluster, if every node is scraped.
	surveyInterval = 5 * time.Second
	// surveyLifetime is how long a node exports the result of its survey.
	surveyLifetime = time.Minute
	// scrapeTimeout bounds how long a scrape waits for the event loop and for a survey.
	scrapeTimeout = 2 * time.Second
)

// clusterCollector exports the gauges that describe the whole cluster. Some need a survey, which asks every
// shard. Each node surveys at an interval that grows with the node count, so the total cost is constant, and
// which nodes report says nothing about placement.
type clusterCollector struct {
	service *admin.Service

	mutex       sync.Mutex
	attemptedAt time.Time

	surveyMutex sync.Mutex
	survey      adminapi.ClusterStatus
	surveyedAt  time.Time
}

// Describe implements prometheus.Collector. It sends nothing, because the set of gauges varies.
func (*clusterCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status, err := c.service.GetNodeStatus(ctx)
	if err != nil {
		return
	}
	sink := metricSink(metrics)
	sink.addFlag("relocation_paused", "1 if relocation is paused.", status.IsRelocationPaused)
	sink.addGauge("clock_error_seconds", "How far this node's wall clock is ahead of the majority's.", status.ClockError.Seconds())
	if status.IsReady {
		oldestAge := 0.0
		for _, group := range status.Directory {
			oldestAge = max(oldestAge, status.Time.ToTime().Sub(group.DrawnAt.ToTime()).Seconds())
		}
		sink.addGauge("oldest_group_age_seconds", "Age of the oldest group in this node's directory.", oldestAge)
	}
	// An unready node surveys too, because no node is ready while all shards wait for a recovery.
	c.runSurveyIfDue(ctx, status)
	c.surveyMutex.Lock()
	defer c.surveyMutex.Unlock()
	if time.Since(c.surveyedAt) < surveyLifetime {
		sink.addSurvey(c.survey)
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

// computeTurnAge returns the time since this node's last turn to survey. Multiples of the golden ratio spread the turns
// of any consecutive nodes evenly over the cycle, so some node has a result even while many are down.
// Joining and draining nodes may all be down, so the active nodes have a cycle without them.
func computeTurnAge(status api.NodeStatus) time.Duration {
	isSelf := func(node wire.Node) bool { return node.ID == status.ID }
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node wire.Node) bool { return node.IsDraining })
	if !slices.ContainsFunc(nodes, isSelf) {
		nodes = status.Nodes
	}
	cycle := (surveyInterval * time.Duration(max(1, len(nodes)))).Milliseconds()
	rank := slices.IndexFunc(nodes, isSelf)
	return time.Duration((int64(status.Time)+int64(float64(rank)*math.Phi*float64(cycle)))%cycle) * time.Millisecond
}

// runSurveyIfDue waits for the survey until ctx ends. A slower one serves the next scrape.
func (c *clusterCollector) runSurveyIfDue(ctx context.Context, status api.NodeStatus) {
	now := time.Now()
	if c.attemptedAt.IsZero() {
		c.attemptedAt = now.Add(-surveyLifetime)
	}
	if now.Sub(c.attemptedAt) <= computeTurnAge(status) {
		return
	}
	c.attemptedAt = now
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		surveyContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyLifetime)
		defer cancel()
		if survey, err := c.service.GetClusterStatus(surveyContext, wire.Token{}); err == nil {
			c.surveyMutex.Lock()
			defer c.surveyMutex.Unlock()
			c.survey, c.surveyedAt = survey, time.Now()
		}
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
