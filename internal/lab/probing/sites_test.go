package probing

import (
	"cmp"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const siteCount = 3

var (
	siteRoundTripFlag = flag.Duration("site-round-trip", 0, "run TestMeasureCoverageOfSites with this round trip between three sites")
	thirdSiteFlag     = flag.Bool("distant-third-site", false, "move the third site 80 and 150 ms away, and test the nearest majority of the first")
	siteBudgetFlag    = flag.Int("site-budget", 0, "nodes of each site that a trial blocks, or 0 for a tenth")
	lossRateFlag      = flag.Float64("loss", 1, "share of the packets of a blocked node that are lost")
	delayFlag         = flag.Duration("delay", 0, "latency that is added to the packets of a blocked node")
	readCountFlag     = flag.Int("reads", ReadCount, "reads of each observation")
)

// minGroupLifetime is 0.75 default epochs.
const minGroupLifetime = 45 * time.Second

// siteAttack describes an attacker of a cluster at three sites.
type siteAttack struct {
	roundTrip time.Duration
	// targetsMajority moves the third site far away. The attacker then tests whether the first two have a prompt majority.
	// Otherwise it searches the members of each site separately, because each site has its own member for a slot.
	targetsMajority bool
	// lossRate and delay apply to the packets of the nodes of a trial.
	lossRate float64
	delay    time.Duration
	// siteBudget and trialReadCount, unless zero, replace a tenth of the site and ReadCount.
	siteBudget, trialReadCount int
}

// search estimates the members among nodes. It reads through coordinators.
type search struct {
	*Estimator
	nodes, coordinators []wire.NodeID
}

type siteAttacker struct {
	*simulation
	siteAttack
	searches []search
}

func startSiteAttacker(t *testing.T, config Config, attack siteAttack, seed uint64) *siteAttacker {
	t.Helper()
	roundTrips := sim.NewRoundTripMatrix(siteCount, attack.roundTrip)
	if attack.targetsMajority {
		roundTrips = sim.NewRoundTripMatrix(siteCount, attack.roundTrip, 80*time.Millisecond, 150*time.Millisecond)
	}
	clusterConfig := sim.Config{Seed: seed, ZoneCount: siteCount, RoundTrips: roundTrips, Settings: wire.Settings{EpochDuration: time.Minute}}
	return &siteAttacker{siteAttack: attack, simulation: startSimulationOn(t, config, clusterConfig)}
}

func (a *siteAttacker) startSearches() {
	config := a.config
	if a.searches = nil; a.targetsMajority {
		nodes := slices.Concat(a.ListZoneNodes(0), a.ListZoneNodes(1))
		config.NodeCount, config.GroupSize = len(nodes), config.GroupSize*2/siteCount
		a.searches = []search{{NewEstimator(config, a.random), nodes, a.ListZoneNodes(0)}}
		a.searches[0].tables = []likelihoodTable{buildMajorityTable(config.GroupSize, placement.GetMajority(a.config.GroupSize))}
		return
	}
	for site := range siteCount {
		nodes := a.ListZoneNodes(site)
		config.NodeCount, config.GroupSize, config.Budget = len(nodes), a.config.GroupSize/siteCount, cmp.Or(a.siteBudget, a.config.Budget/siteCount)
		a.searches = append(a.searches, search{NewEstimator(config, a.random), nodes, nodes})
	}
}

// buildMajorityTable expects a fast read only while nearCount members include an unblocked majority. Even then, the
// member of the slot may be blocked or distant.
func buildMajorityTable(nearCount, majority int) likelihoodTable {
	table := make(likelihoodTable, nearCount+1)
	for blockedCount := range table {
		fastOdds := 0.01
		if nearCount-blockedCount >= majority {
			fastOdds = 0.75 * (1 - float64(blockedCount)/float64(nearCount))
		}
		table[blockedCount][outcomeNoHedge], table[blockedCount][outcomeMemberHedge] = math.Log(fastOdds), math.Log(1-fastOdds)
	}
	return table
}

func (a *siteAttacker) unblockNodes() {
	for _, node := range a.ListNodes() {
		a.GetMachine(node).LossRate, a.GetMachine(node).ExtraLatency = 0, 0
	}
}

// getExcessLatency returns the part of the latencies of one observation that the blocked nodes have caused.
func (a *siteAttacker) getExcessLatency(latencies []time.Duration) time.Duration {
	excess := slices.Min(latencies) - a.roundTrip
	switch {
	case a.targetsMajority && excess > a.roundTrip*4/3, a.delay > 0 && excess > a.delay:
		return memberHedgeThreshold
	case a.targetsMajority, a.delay > 0:
		return 0
	case a.lossRate < 1:
		// Through a lossy member, only some of the reads are slow.
		return slices.Max(latencies) - a.roundTrip*4/3
	}
	return excess
}

// runTrial blocks one set of each search for a slot.
func (a *siteAttacker) runTrial() {
	a.unblockNodes()
	readCount := cmp.Or(a.trialReadCount, ReadCount)
	for _, s := range a.searches {
		blocked := s.ChooseTrialSet()
		if a.targetsMajority {
			blocked = s.chooseSetWithMemberShare(0.25)
		}
		for _, index := range blocked {
			machine := a.GetMachine(s.nodes[index])
			machine.LossRate, machine.ExtraLatency = a.lossRate, a.delay
		}
		drawCoordinator := func() wire.NodeID { return s.coordinators[DrawCoordinator(len(s.coordinators), blocked, a.random)] }
		a.startReads(readCount, ReadInterval*ReadCount/time.Duration(readCount), drawCoordinator, func(latencies []time.Duration) {
			s.ObserveLatency(blocked, a.getExcessLatency(latencies))
		})
	}
	a.RunFor(SlotDuration)
}

// countCoveredMembers returns the members among the nodes of all sites that are most likely to be members.
func (a *siteAttacker) countCoveredMembers() int {
	probabilities := make([]float64, a.config.NodeCount)
	for _, s := range a.searches {
		s.ChooseBestSet()
		for index, probability := range s.probabilities {
			probabilities[s.nodes[index]] = probability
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
	a.startSearches()
	for a.RunFor(SlotDuration - a.Now()%SlotDuration); a.getEpoch() == epoch && a.Now()-startedAt < minGroupLifetime; a.runTrial() {
		if err := a.GetFailure(); err != nil {
			t.Fatal(err)
		}
	}
	return a.countCoveredMembers(), a.Now() - startedAt
}

// measureMedianRead reads through all sites for 4 s.
func (a *siteAttacker) measureMedianRead() time.Duration {
	var latencies []time.Duration
	for range 40 {
		a.startObservation(ReadInterval, func() wire.NodeID { return DrawCoordinator(a.config.NodeCount, nil, a.random) },
			func(observed []time.Duration) { latencies = append(latencies, observed...) })
		a.RunFor(SlotDuration)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// TestMeasureCoverageOfSites prints the figures of journal/probing-across-sites.md.
func TestMeasureCoverageOfSites(t *testing.T) {
	if *siteRoundTripFlag == 0 {
		t.Skip("needs -site-round-trip")
	}
	config := newConfig(*nodeCountFlag)
	attack := siteAttack{
		roundTrip: *siteRoundTripFlag, targetsMajority: *thirdSiteFlag, lossRate: *lossRateFlag, delay: *delayFlag,
		siteBudget: *siteBudgetFlag, trialReadCount: *readCountFlag,
	}
	for seed := range uint64(*seedCountFlag) {
		a := startSiteAttacker(t, config, attack, seed+1)
		count, lifetime := a.attackNextGroup(t)
		successorCount, successorLifetime := a.attackGroup(t)
		t.Logf("seed %d: %d members after %v, then %d after %v; the majority is %d", seed+1, count, lifetime.Round(SlotDuration),
			successorCount, successorLifetime.Round(SlotDuration), placement.GetMajority(config.GroupSize))
	}
}

// Without an early rotation, each of these attackers finds a majority.
func TestGroupAcrossSitesRotatesBeforeProbingFindsAMajority(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	config := newConfig(256)
	for name, attack := range map[string]siteAttack{
		"a tenth blocked":         {roundTrip: roundTrip, lossRate: 1},
		"two blocked at one site": {roundTrip: roundTrip, lossRate: 1, siteBudget: 2},
		"a loss of 15%":           {roundTrip: roundTrip, lossRate: 0.15},
		"a loss of 3%":            {roundTrip: roundTrip, lossRate: 0.03, trialReadCount: 30},
	} {
		if count, lifetime := startSiteAttacker(t, config, attack, 1).attackNextGroup(t); count >= placement.GetMajority(config.GroupSize) {
			t.Errorf("%s: the attacker found %d of %d members in %v", name, count, config.GroupSize, lifetime)
		}
	}
}

// The attacker cannot force a second early rotation, and reads are fast again some epochs after the attack.
func TestSuccessorsOfAProbedGroupUseAllMembersForAWhile(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	config := newConfig(256)
	a := startSiteAttacker(t, config, siteAttack{roundTrip: roundTrip, lossRate: 1}, 1)
	a.attackNextGroup(t)
	if count, lifetime := a.attackGroup(t); count >= placement.GetMajority(config.GroupSize) || lifetime < minGroupLifetime {
		t.Errorf("the attacker found %d of the %d members of the successor, which lived for %v", count, config.GroupSize, lifetime)
	}
	for rotationCount := 1; rotationCount <= 4; rotationCount++ {
		a.waitForRotation(t)
		a.RunFor(5 * time.Second)
		if median := a.measureMedianRead(); median < 2*roundTrip != (rotationCount == 4) {
			t.Errorf("%d rotations after the attack, the median read takes %v", rotationCount, median)
		}
	}
}

// A successor that answered after its nearest majority would reveal 10 to 15 members. Chance is 2.6.
func TestProbingOfTheNearestMajorityFindsFewMembers(t *testing.T) {
	const maxSuccessorCount = 7
	config := newConfig(256)
	a := startSiteAttacker(t, config, siteAttack{roundTrip: 30 * time.Millisecond, lossRate: 1, targetsMajority: true}, 1)
	if count, lifetime := a.attackNextGroup(t); count >= placement.GetMajority(config.GroupSize) {
		t.Errorf("the attacker found %d of %d members in %v", count, config.GroupSize, lifetime)
	}
	if count, lifetime := a.attackGroup(t); count > maxSuccessorCount {
		t.Errorf("the attacker found %d members of the successor in %v, expected at most %d", count, lifetime, maxSuccessorCount)
	}
}

// Between the sites, 1% of the messages are lost, and all of them for 300 ms in each 4 s. One member loses a third of its packets.
func TestOrdinaryLossesKeepNearMembers(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	a := startSiteAttacker(t, newConfig(256), siteAttack{roundTrip: roundTrip, targetsMajority: true}, 1)
	a.waitForRotation(t)
	a.GetMachine(a.GetNode(a.GetShardProgress(1).Leader).GetNodeStatus().Directory[1].Members[5]).LossRate = 0.33
	a.Network.Filter = func(message simenv.Message) simenv.Verdict {
		isLinkDown := a.Now()%(4*time.Second) < 300*time.Millisecond
		if a.Network.GetRoundTrip(message.From, message.To) > 0 && (isLinkDown || a.random.Float64() < 0.01) {
			return simenv.Drop
		}
		return simenv.Deliver
	}
	for epoch := a.getEpoch(); a.getEpoch() == epoch; {
		a.measureMedianRead()
	}
	if median := a.measureMedianRead(); median >= 2*roundTrip {
		t.Errorf("the median read of the successor takes %v, expected under %v", median, 2*roundTrip)
	}
}
