package scenario

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// Followers are apps that each watch some keys, from the rotation phase to the end of the recovery.
type Followers struct {
	PerNode  float64 `yaml:"per_node"`
	KeyCount int     `yaml:"keys"`
	// HotShare of the followers have the hot key among their keys. It is written once in every HotWritePeriod.
	HotShare       float64       `yaml:"hot_share"`
	HotWritePeriod time.Duration `yaml:"hot_write_period"`
	// ZipfExponent is that of the other keys, and zero for a uniform distribution.
	ZipfExponent float64 `yaml:"zipf_exponent"`
	// RampUp is the time in which the followers start.
	RampUp        time.Duration  `yaml:"ramp_up"`
	Reconnections []Reconnection `yaml:"reconnections"`
}

// Reconnection breaks the connections of Share of the followers at once.
type Reconnection struct {
	Start time.Duration `yaml:"start"`
	Share float64       `yaml:"share"`
}

// GetFollowerCount returns the followers of the whole cluster.
func (s Scenario) GetFollowerCount() int {
	if s.Followers == nil {
		return 0
	}
	return int(math.Ceil(s.Followers.PerNode * float64(s.NodeCount)))
}

// GetRampUp returns the time in which the readers and the followers reach their full load.
func (s Scenario) GetRampUp() time.Duration {
	return max(s.Workload.RampUp, cmp.Or(s.Followers, &Followers{}).RampUp)
}

func (f *Followers) applyDefaults() {
	if f != nil {
		f.KeyCount, f.HotWritePeriod, f.RampUp = cmp.Or(f.KeyCount, 5), cmp.Or(f.HotWritePeriod, time.Second), cmp.Or(f.RampUp, 30*time.Second)
	}
}

func (v validator) validateFollowers(s *Scenario) {
	followers := s.Followers
	if followers == nil {
		hasWatchPromise := slices.ContainsFunc(s.Gates.Promises, func(promise string) bool { return strings.HasPrefix(promise, "W") })
		v.require(!hasWatchPromise, "gates.promises", s.Gates.Promises, "none of W1 to W3 without followers")
		return
	}
	v = v.enter("followers")
	requireRange(v, "per_node", followers.PerNode, 0.01, 20_000)
	requireRange(v, "keys", followers.KeyCount, 1, min(publicapi.MaxBatchKeys, s.Keys.Count))
	v.requireShare("hot_share", followers.HotShare)
	v.requireDuration("hot_write_period", followers.HotWritePeriod, time.Millisecond)
	requireRange(v, "zipf_exponent", followers.ZipfExponent, 0, 10)
	v.require(0 < followers.RampUp && followers.RampUp < s.Schedule.Rotation, "ramp_up", followers.RampUp, "a positive duration under schedule.rotation")
	for index, reconnection := range followers.Reconnections {
		item := v.enterItem("reconnections", index)
		item.requireDuration("start", reconnection.Start, 0)
		item.requireShare("share", reconnection.Share)
	}
}
