package probing

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const siteCount = 3

var (
	siteRoundTripFlag = flag.Duration("site-round-trip", 0, "run TestMeasureCoverageOfSites with this round trip between three sites")
	siteBudgetFlag    = flag.Int("site-budget", 0, "nodes of each site that a trial blocks, or 0 for a tenth")
	lossRateFlag      = flag.Float64("loss", 1, "share of the packets of a blocked node that are lost")
)

// minGroupLifetime is 0.75 default epochs.
const minGroupLifetime = 45 * time.Second

// siteAttacker searches the members of each site separately, because each site has its own member for a slot. Node i
// of the estimator of site s is node siteCount*i+s of the cluster.
type siteAttacker struct {
	*simulation
	roundTrip  time.Duration
	siteConfig Config
	// lossRate applies to the packets of the nodes of a trial.
	lossRate   float64
	estimators [siteCount]*Estimator
}

func startSiteAttacker(t *testing.T, config Config, roundTrip time.Duration, seed uint64) *siteAttacker {
	t.Helper()
	a := &siteAttacker{
		roundTrip: roundTrip, lossRate: 1,
		simulation: startSimulationOn(t, config, sim.Config{
			Seed: seed, ZoneCount: siteCount, RoundTrips: sim.NewRoundTripMatrix(siteCount, roundTrip), Settings: wire.Settings{EpochDuration: time.Minute},
		}),
		siteConfig: Config{
			NodeCount: config.NodeCount / siteCount, GroupSize: config.GroupSize / siteCount, Budget: config.Budget / siteCount,
			MaxObservationCount: config.MaxObservationCount,
		},
	}
	return a
}

func getSiteNode(site int, index wire.NodeID) wire.NodeID { return siteCount*index + wire.NodeID(site) }

func (a *siteAttacker) unblockNodes() {
	for _, node := range a.ListNodes() {
		a.GetMachine(node).LossRate = 0
	}
}

// runTrial blocks one set at each site for a slot, and observes each site through its own coordinators.
func (a *siteAttacker) runTrial() {
	a.unblockNodes()
	for site, estimator := range a.estimators {
		blocked := estimator.ChooseTrialSet()
		for _, index := range blocked {
			a.GetMachine(getSiteNode(site, index)).LossRate = a.lossRate
		}
		drawCoordinator := func() wire.NodeID {
			return getSiteNode(site, DrawCoordinator(a.siteConfig.NodeCount, blocked, a.random))
		}
		a.startObservation(ReadInterval, drawCoordinator, func(latencies []time.Duration) {
			// Through a lossy member, only some of the reads are slow.
			latency := slices.Min(latencies)
			if a.lossRate < 1 {
				latency = slices.Max(latencies) - a.roundTrip/3
			}
			estimator.ObserveLatency(blocked, latency-a.roundTrip)
		})
	}
	a.RunFor(SlotDuration)
}

// countCoveredMembers returns the members among the nodes of all sites that are most likely to be members.
func (a *siteAttacker) countCoveredMembers() int {
	probabilities := make([]float64, a.config.NodeCount)
	for site, estimator := range a.estimators {
		estimator.ChooseBestSet()
		for index, probability := range estimator.probabilities {
			probabilities[getSiteNode(site, wire.NodeID(index))] = probability
		}
	}
	return CountBlockedMembers(selectHighest(probabilities, a.config.Budget), a.members)
}

func (a *siteAttacker) getEpoch() wire.Epoch { return a.GetShardProgress(1).AppliedEpoch }

// waitForRotation unblocks all nodes, and runs until the next group's first commit.
func (a *siteAttacker) waitForRotation(t *testing.T) {
	t.Helper()
	a.unblockNodes()
	a.SetLayoutFrozen(false)
	if epoch := a.getEpoch(); !a.RunUntil(func() bool { return a.getEpoch() > epoch }, 2*time.Minute) {
		t.Fatalf("the shard did not leave epoch %d: %v", epoch, a.GetFailure())
	}
}

func (a *siteAttacker) attackNextGroup(t *testing.T) (coveredCount int, lifetime time.Duration) {
	t.Helper()
	a.waitForRotation(t)
	return a.attackGroup(t)
}

// attackGroup attacks the current group until its successor's first commit, or for minGroupLifetime. The attacker
// learns of each rotation for free.
func (a *siteAttacker) attackGroup(t *testing.T) (coveredCount int, lifetime time.Duration) {
	t.Helper()
	epoch, startedAt := a.getEpoch(), a.Now()
	a.members = a.GetNode(a.GetShardProgress(1).Leader).GetNodeStatus().Directory[1].Members
	for site := range a.estimators {
		a.estimators[site] = NewEstimator(a.siteConfig, a.random)
	}
	for a.RunFor(SlotDuration - a.Now()%SlotDuration); a.getEpoch() == epoch && a.Now()-startedAt < minGroupLifetime; a.runTrial() {
		if err := a.GetFailure(); err != nil {
			t.Fatal(err)
		}
	}
	return a.countCoveredMembers(), a.Now() - startedAt
}

// TestMeasureCoverageOfSites prints the figures of journal/distance.md.
func TestMeasureCoverageOfSites(t *testing.T) {
	if *siteRoundTripFlag == 0 {
		t.Skip("needs -site-round-trip")
	}
	config := newConfig(*nodeCountFlag)
	for seed := range uint64(*seedCountFlag) {
		a := startSiteAttacker(t, config, *siteRoundTripFlag, seed+1)
		a.lossRate, a.siteConfig.Budget = *lossRateFlag, cmp.Or(*siteBudgetFlag, a.siteConfig.Budget)
		for _, attack := range []func(*testing.T) (int, time.Duration){a.attackNextGroup, a.attackGroup} {
			count, lifetime := attack(t)
			t.Logf("seed %d: %d members after %v; the majority is %d", seed+1, count, lifetime.Round(SlotDuration), placement.GetMajority(config.GroupSize))
		}
	}
}

// Without an early rotation, each of these attackers finds a majority.
func TestGroupAcrossSitesRotatesBeforeProbingFindsAMajority(t *testing.T) {
	config := newConfig(256)
	for _, budget := range []int{config.Budget / siteCount, 2} {
		a := startSiteAttacker(t, config, 30*time.Millisecond, 1)
		a.siteConfig.Budget = budget
		if count, lifetime := a.attackNextGroup(t); count >= placement.GetMajority(config.GroupSize) {
			t.Errorf("with %d blocked nodes at each site, the attacker found %d of %d members in %v", budget, count, config.GroupSize, lifetime)
		}
	}
}

// The attacker cannot force a second early rotation, and reads are fast again some epochs after the attack.
func TestSuccessorsOfAProbedGroupUseAllMembersForAWhile(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	config := newConfig(256)
	a := startSiteAttacker(t, config, roundTrip, 1)
	a.attackNextGroup(t)
	if count, lifetime := a.attackGroup(t); count >= placement.GetMajority(config.GroupSize) || lifetime < minGroupLifetime {
		t.Errorf("the attacker found %d of the %d members of the successor, which lived for %v", count, config.GroupSize, lifetime)
	}
	for rotationCount := 1; rotationCount <= 4; rotationCount++ {
		a.waitForRotation(t)
		a.RunFor(5 * time.Second)
		var latencies []time.Duration
		for range 40 {
			a.startObservation(ReadInterval, func() wire.NodeID { return DrawCoordinator(config.NodeCount, nil, a.random) },
				func(observed []time.Duration) { latencies = append(latencies, observed...) })
			a.RunFor(SlotDuration)
		}
		slices.Sort(latencies)
		if median := latencies[len(latencies)/2]; median < 2*roundTrip != (rotationCount == 4) {
			t.Errorf("%d rotations after the attack, the median read takes %v", rotationCount, median)
		}
	}
}

func TestProbingByLossStaysBelowAMajorityAcrossSites(t *testing.T) {
	config := newConfig(256)
	a := startSiteAttacker(t, config, 30*time.Millisecond, 1)
	a.lossRate = 0.15
	var violation error
	if count, lifetime := a.attackNextGroup(t); count >= placement.GetMajority(config.GroupSize) {
		violation = fmt.Errorf("the attacker found %d of %d members in %v", count, config.GroupSize, lifetime)
	}
	knownbug.ExpectFailure(t, "bug-probing-across-sites", violation)
}
