package adminhandler

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// watchMetrics exports api.NodeStatus.Watches.
var watchMetrics = []watchMetric{
	newWatchGauge("followers", "Open watches.", func(s *api.WatchStatus) int { return s.FollowerCount }),
	newWatchGauge("keys", "Distinct keys that have a follower.", func(s *api.WatchStatus) int { return s.KeyCount }),
	newWatchGauge("key_bytes", "Estimated memory of the followed keys and their values.", func(s *api.WatchStatus) int { return s.ByteCount }),
	newWatchGauge("queued_reads", "Followed keys that wait for the budget of reads.", func(s *api.WatchStatus) int { return s.QueuedReadCount }),
	newWatchCounter("changes", "States passed to followers.", func(s *api.WatchStatus) uint64 { return s.Changes }),
	newWatchCounter("reads", "Reads of followed keys.", func(s *api.WatchStatus) uint64 { return s.Reads }),
	newWatchCounter("resumed_keys", "First reads that a follower's resume parameter made unnecessary.", func(s *api.WatchStatus) uint64 { return s.ResumedKeys }),
	newWatchCounter("polls", "Polls sent to relays.", func(s *api.WatchStatus) uint64 { return s.Polls }),
	newWatchCounter("relayed_polls", "Polls received as a relay.", func(s *api.WatchStatus) uint64 { return s.RelayedPolls }),
	newWatchCounter("refusals", "Watches refused at a limit.", func(s *api.WatchStatus) uint64 { return s.Refusals }),
	newWatchCounter("evictions", "Watches ended to free a slot or memory.", func(s *api.WatchStatus) uint64 { return s.Evictions }),
	newWatchCounter("unavailable", "Watches ended because a key could not be shown to be current.", func(s *api.WatchStatus) uint64 { return s.UnavailableCount }),
}

type watchMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*api.WatchStatus) float64
}

func newWatchGauge(name, help string, getValue func(*api.WatchStatus) int) watchMetric {
	return watchMetric{prometheus.NewDesc("shiftkv_watch_"+name, help, nil, nil), prometheus.GaugeValue, func(s *api.WatchStatus) float64 { return float64(getValue(s)) }}
}

func newWatchCounter(name, help string, getValue func(*api.WatchStatus) uint64) watchMetric {
	return watchMetric{prometheus.NewDesc("shiftkv_watch_"+name+"_total", help, nil, nil), prometheus.CounterValue, func(s *api.WatchStatus) float64 { return float64(getValue(s)) }}
}
