package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// Overrides replace values of the file. A zero or nil field has no effect.
type Overrides struct {
	NodeCount int
	KeyCount  int
	Seed      *uint64
	Duration  time.Duration
	// RateFactor multiplies the rates of reads and writes.
	RateFactor float64
	// FloodReadsPerNode replaces the rate of every flood, also an unlimited one.
	FloodReadsPerNode float64
	PeerLossPercent   *int
}

// Load reads the scenario at path. Its errors name the line of each mistake.
func Load(path string, overrides Overrides) (Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Scenario{}, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(content, overrides)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", path, err)
	}
	scenario.Name = cmp.Or(scenario.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return scenario, nil
}

// Parse decodes content, applies the defaults and overrides, and validates the result.
func Parse(content []byte, overrides Overrides) (Scenario, error) {
	scenario := getDefaults()
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&scenario); errors.Is(err, io.EOF) {
		return Scenario{}, errors.New("line 1: the scenario is empty")
	} else if err != nil {
		return Scenario{}, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return Scenario{}, err
	}
	scenario.applyOverrides(overrides)
	scenario.applyDependentDefaults()
	return scenario, validate(&scenario, document.Content[0])
}

func (s *Scenario) applyOverrides(overrides Overrides) {
	s.NodeCount = cmp.Or(overrides.NodeCount, s.NodeCount)
	s.Keys.Count = cmp.Or(overrides.KeyCount, s.Keys.Count)
	s.Duration = cmp.Or(overrides.Duration, s.Duration)
	s.Seed = *cmp.Or(overrides.Seed, &s.Seed)
	s.Network.PeerLossPercent = *cmp.Or(overrides.PeerLossPercent, &s.Network.PeerLossPercent)
	s.Workload.ReadsPerNode *= cmp.Or(overrides.RateFactor, 1)
	s.Workload.WritesPerNode *= cmp.Or(overrides.RateFactor, 1)
	for index := range s.Attacks {
		if attack := &s.Attacks[index]; attack.Mode.IsFlood() && overrides.FloodReadsPerNode != 0 {
			attack.ReadsPerNode, attack.IsUnlimited = overrides.FloodReadsPerNode, false
		}
	}
}

func getDefaults() Scenario {
	return Scenario{
		Seed:    1,
		Cluster: Cluster{Epoch: time.Minute, RelocationPeriod: 24 * time.Hour, GOMAXPROCS: 1},
		Schedule: Schedule{
			Startup: 3 * time.Minute, Preload: 10 * time.Minute, Snapshot: time.Minute, Calibration: 2 * time.Minute,
			Baseline: 10 * time.Second, Recovery: 20 * time.Second, FinalRead: 2 * time.Minute,
		},
		Keys: Keys{MeanValueSize: 1024, SnapshotCount: 100_000, SweepCount: 1_000_000},
		Workload: Workload{
			ZipfExponent: 0.99, AbsentReadShare: 0.02, DeleteShare: 0.05, ConditionalShare: 0.1,
			ColdClientShare: 0.05, WriteTimeout: 10 * time.Second, ResumesTLSSessions: true,
		},
	}
}

func (s *Scenario) applyDependentDefaults() {
	s.Schedule.Rotation = cmp.Or(s.Schedule.Rotation, 2*s.Cluster.Epoch+10*time.Second)
	s.Followers.applyDefaults()
	for index := range s.Zones {
		s.Zones[index].Weight = cmp.Or(s.Zones[index].Weight, 1)
	}
	for index := range s.Attacks {
		attack := &s.Attacks[index]
		attack.Mode = cmp.Or(attack.Mode, ModeBlock)
		attack.Target = cmp.Or(attack.Target, TargetHottest)
		if attack.Mode.IsFlood() {
			attack.Requests = cmp.Or(attack.Requests, RequestsPopular)
			attack.ConnectionCount = cmp.Or(attack.ConnectionCount, 128)
			if !attack.IsUnlimited {
				attack.ReadsPerNode = cmp.Or(attack.ReadsPerNode, 25*s.Workload.ReadsPerNode)
			}
		}
	}
}
