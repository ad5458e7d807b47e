package probing

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	strategyFlag  = flag.String("strategy", "", "run TestMeasureCoverage with this strategy: bayesian, turns or within-slot")
	nodeCountFlag = flag.Int("nodes", 256, "node count")
	seedCountFlag = flag.Int("seeds", 5, "number of runs")
	trialTimeFlag = flag.Duration("trial-time", SlotDuration, "how long each set is blocked; a multiple or a divisor of 100ms")
	durationFlag  = flag.Duration("duration", 240*time.Second, "virtual time of each run")
	readRateFlag  = flag.Float64("background-reads", 0, "other clients' reads of the shard, per second")
)

// strategy is an attacker. Slots are numbered from the start of the attack.
type strategy interface {
	startTrial(slot int) (blocked []wire.NodeID, observeLatency func(time.Duration))
	chooseBestSet() []wire.NodeID
}

type bayesianStrategy struct{ *Estimator }

func (b bayesianStrategy) startTrial(int) ([]wire.NodeID, func(time.Duration)) {
	blocked := b.ChooseTrialSet()
	return blocked, func(latency time.Duration) { b.ObserveLatency(blocked, latency) }
}

func (b bayesianStrategy) chooseBestSet() []wire.NodeID { return b.ChooseBestSet() }

// simulation is a cluster whose only data shard stays on one group.
type simulation struct {
	*sim.Cluster
	config    Config
	random    *rand.Rand
	members   []wire.NodeID
	isBlocked []bool
	startedAt time.Duration
	readCount int
	// trialDelay, unless zero, is added to the packets of the nodes of a trial, which then lose none.
	trialDelay time.Duration
}

func newConfig(nodeCount int) Config {
	return Config{
		NodeCount: nodeCount, GroupSize: placement.GetGroupSize(nodeCount, placement.GetShardCount(nodeCount)),
		Budget: nodeCount / 10, MaxObservationCount: math.MaxInt,
	}
}

func startSimulation(t *testing.T, config Config, seed uint64) *simulation {
	t.Helper()
	return startSimulationOn(t, config, sim.Config{Seed: seed, Settings: wire.Settings{EpochDuration: time.Hour}})
}

// startSimulationOn takes the seed, the sites and the epoch from clusterConfig.
func startSimulationOn(t *testing.T, config Config, clusterConfig sim.Config) *simulation {
	t.Helper()
	s := &simulation{config: config, random: rand.New(rand.NewPCG(clusterConfig.Seed, 0)), isBlocked: make([]bool, config.NodeCount)}
	clusterConfig.NodeCount, clusterConfig.ShardCount, clusterConfig.Tuning = config.NodeCount, 1, core.Tuning{GroupSize: config.GroupSize}
	clusterConfig.Settings.RelocationPeriod = 24 * time.Hour
	s.Cluster = sim.NewCluster(clusterConfig)
	s.RunFor(15 * time.Second)
	s.SetLayoutFrozen(true)
	s.RunFor(5 * time.Second)
	status, err := s.GetShardStatus(0, 1)
	if err != nil || len(status.Members) != config.GroupSize {
		t.Fatalf("the group is %v, expected %d members: %v", status.Members, config.GroupSize, err)
	}
	s.Network.Filter = func(message simenv.Message) simenv.Verdict {
		if s.isBlocked[message.From] || s.isBlocked[message.To] {
			return simenv.Drop
		}
		return simenv.Deliver
	}
	s.RunFor(SlotDuration - s.Now()%SlotDuration)
	s.members, s.startedAt = status.Members, s.Now()
	return s
}

// startRead reads an absent key, whose lookup needs no holder. Each read has another key, because relays would hide the members from the readers of a hot one.
func (s *simulation) startRead(via wire.NodeID, done func()) {
	s.readCount++
	key := fmt.Sprint("absent-", s.readCount)
	sim.StartCall(s.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: key}, done)
	}, func(api.ReadResult, error) { done() })
}

func (s *simulation) scheduleBackgroundReads(rate float64) {
	s.Schedule(time.Duration(s.random.ExpFloat64()/rate*float64(time.Second)), func() {
		s.startRead(DrawCoordinator(s.config.NodeCount, nil, s.random), func() {})
		s.scheduleBackgroundReads(rate)
	})
}

// runTrial blocks one set for trialTime, and makes one observation in each slot.
func (s *simulation) runTrial(attacker strategy, trialTime time.Duration) {
	blocked, observeLatency := attacker.startTrial(int((s.Now() - s.startedAt) / SlotDuration))
	for _, id := range s.ListNodes() {
		s.isBlocked[id], s.GetMachine(id).ExtraLatency = false, 0
	}
	for _, id := range blocked {
		s.isBlocked[id], s.GetMachine(id).ExtraLatency = s.trialDelay == 0, s.trialDelay
	}
	if observeHedge := observeLatency; s.trialDelay > 0 {
		// A delayed member of the slot adds the delay four times, and delayed replies to its barrier add it twice.
		observeLatency = func(latency time.Duration) {
			observeHedge(time.Duration(float64(latency) / float64(s.trialDelay) * float64(barrierHedgeThreshold/2)))
		}
	}
	interval, drawCoordinator := ReadInterval, func() wire.NodeID { return DrawCoordinator(s.config.NodeCount, blocked, s.random) }
	if trialTime < SlotDuration {
		// Reads through that many coordinators would make the member busy, and its barriers would outlast a trial.
		interval, drawCoordinator = trialTime/(2*ReadCount), sync.OnceValue(drawCoordinator)
	}
	for range max(1, trialTime/SlotDuration) {
		s.startObservation(interval, drawCoordinator, func(latencies []time.Duration) { observeLatency(slices.Min(latencies)) })
		s.RunFor(min(trialTime, SlotDuration))
	}
}

// startObservation passes done the latencies of ReadCount reads that are interval apart.
func (s *simulation) startObservation(interval time.Duration, drawCoordinator func() wire.NodeID, done func([]time.Duration)) {
	s.startReads(ReadCount, interval, drawCoordinator, done)
}

func (s *simulation) startReads(readCount int, interval time.Duration, drawCoordinator func() wire.NodeID, done func([]time.Duration)) {
	var latencies []time.Duration
	for index := range readCount {
		s.Schedule(time.Duration(index)*interval, func() {
			sentAt := s.Now()
			s.startRead(drawCoordinator(), func() {
				if latencies = append(latencies, s.Now()-sentAt); len(latencies) == readCount {
					done(latencies)
				}
			})
		})
	}
}

// measureCoverage attacks until elapsed since the start, and returns the members in the best set.
func (s *simulation) measureCoverage(attacker strategy, trialTime, elapsed time.Duration) int {
	for s.Now()-s.startedAt < elapsed && s.GetFailure() == nil {
		s.runTrial(attacker, trialTime)
	}
	return CountBlockedMembers(attacker.chooseBestSet(), s.members)
}

// TestMeasureCoverage prints the figures of journal/probing.md.
func TestMeasureCoverage(t *testing.T) {
	if *strategyFlag == "" {
		t.Skip("needs -strategy")
	}
	config := newConfig(*nodeCountFlag)
	for seed := range uint64(*seedCountFlag) {
		s := startSimulation(t, config, seed+1)
		s.trialDelay = *delayFlag
		attacker := map[string]strategy{
			"bayesian":    bayesianStrategy{NewEstimator(config, s.random)},
			"turns":       &memberSearch{config: config, random: s.random, slotPeriod: config.GroupSize},
			"within-slot": &memberSearch{config: config, random: s.random, slotPeriod: math.MaxInt},
		}[*strategyFlag]
		if attacker == nil {
			t.Fatalf("-strategy is %q, expected bayesian, turns or within-slot", *strategyFlag)
		}
		if *readRateFlag > 0 {
			s.scheduleBackgroundReads(*readRateFlag)
		}
		var counts []int
		for elapsed := 15 * time.Second; elapsed <= *durationFlag; elapsed *= 2 {
			counts = append(counts, s.measureCoverage(attacker, *trialTimeFlag, elapsed))
		}
		clear(s.isBlocked)
		if status, err := s.GetShardStatus(0, 1); err != nil || CountBlockedMembers(status.Members, s.members) != config.GroupSize {
			t.Fatalf("the group is %v, expected %v: %v, %v", status.Members, s.members, err, s.GetFailure())
		}
		t.Logf("seed %d: %v members after 15 s and each doubling; the majority is %d", seed+1, counts, placement.GetMajority(config.GroupSize))
	}
}

// In 30 s, the search in turn covers at least 13 members if members serve slots in turn, and the Bayesian
// search at least 15 if a barrier has one spare. Otherwise neither has covered more than 9.
func TestAttackersStayBelowAMajority(t *testing.T) {
	const maxCount = 11
	config, random := newConfig(256), rand.New(rand.NewPCG(1, 1))
	for name, attacker := range map[string]strategy{
		"turns":    &memberSearch{config: config, random: random, slotPeriod: config.GroupSize},
		"bayesian": bayesianStrategy{NewEstimator(config, rand.New(rand.NewPCG(1, 2)))},
	} {
		s := startSimulation(t, config, 1)
		if count := s.measureCoverage(attacker, SlotDuration, 30*time.Second); count > maxCount || s.GetFailure() != nil {
			t.Errorf("%s: the best set has %d members, expected at most %d: %v", name, count, maxCount, s.GetFailure())
		}
	}
}

func TestProbingByDelayStaysBelowAMajority(t *testing.T) {
	config := newConfig(256)
	var violation error
	// About two seeds in five reach a majority.
	for seed := uint64(1); seed <= 12 && violation == nil; seed++ {
		s := startSimulation(t, config, seed)
		s.trialDelay = 3 * time.Millisecond
		if count := s.measureCoverage(bayesianStrategy{NewEstimator(config, s.random)}, SlotDuration, time.Minute); count >= placement.GetMajority(config.GroupSize) {
			violation = fmt.Errorf("seed %d: the attacker found %d of %d members", seed, count, config.GroupSize)
		}
	}
	knownbug.ExpectFailure(t, "bug-probing-by-delay", violation)
}
