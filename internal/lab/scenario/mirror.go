package scenario

import "time"

// maxMirrorKeyCount bounds the memory of the comparison with the cluster.
const maxMirrorKeyCount = 10_000_000

// Mirror runs "shiftkv backup follow" from before the preload, and kills it during the attack phase.
type Mirror struct {
	// KillInterval is the mean time from a start to the next kill, after which it stays down for up to MaxDowntime.
	KillInterval time.Duration `yaml:"kill_interval"`
	MaxDowntime  time.Duration `yaml:"max_downtime"`
	// BaseInterval, unless zero, replaces the command's default.
	BaseInterval time.Duration `yaml:"base_interval"`
	// Outage, unless zero, is the first downtime, and must cause a gap. FeedRetention then replaces the cluster's default.
	Outage        time.Duration `yaml:"outage"`
	FeedRetention time.Duration `yaml:"feed_retention"`
}

func (v validator) validateMirror(s *Scenario) {
	if s.Mirror == nil {
		return
	}
	v.requireDuration("mirror.kill_interval", s.Mirror.KillInterval, minRepeatPeriod)
	v.requireDuration("mirror.max_downtime", s.Mirror.MaxDowntime, 0)
	v.requireDuration("mirror.base_interval", s.Mirror.BaseInterval, 0)
	v.requireDuration("mirror.outage", s.Mirror.Outage, 0)
	v.requireDuration("mirror.feed_retention", s.Mirror.FeedRetention, min(s.Mirror.Outage, time.Second))
	hasOtherFeature := s.HasControl || s.Cluster.IsLayoutFrozen || s.Cluster.UsesTLS || s.Keys.Count > maxMirrorKeyCount
	v.require(!hasOtherFeature, "mirror", "set", "no value with with_control, cluster.frozen_layout, cluster.tls or over 10 million keys")
}
