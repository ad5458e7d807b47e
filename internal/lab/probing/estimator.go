// Package probing infers a key's group from the latency of reads while candidate nodes are blocked. It does
// no I/O, so the simulator and the harness share it. journal/probing.md has the measurements.
package probing

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// SlotDuration is how long one member serves a shard's reads. Slots are aligned with the wall clock.
	SlotDuration = 100 * time.Millisecond
	// One observation is the minimum latency of ReadCount reads, ReadInterval apart, within one slot. The
	// minimum removes the wait for a paced barrier.
	ReadCount    = 7
	ReadInterval = 5 * time.Millisecond
	// The thresholds are just below the minimum hedge delays of a barrier and of a coordinator.
	barrierHedgeThreshold = 14 * time.Millisecond
	memberHedgeThreshold  = 29 * time.Millisecond
	// noiseShare is the assumed share of observations whose outcome is independent of the blocked set.
	noiseShare = 0.1
	// updateInterval is the number of observations between two updates of the posterior.
	updateInterval = 10
	// sweepCount is the number of samples of an update. Each follows one proposed swap for every node.
	sweepCount = 60
)

type outcome int

const (
	outcomeNoHedge outcome = iota
	// outcomeBarrierHedge means that more of the members that the barrier asked were blocked than it had spares.
	outcomeBarrierHedge
	// outcomeMemberHedge means that the member of the slot was blocked.
	outcomeMemberHedge
	outcomeCount
)

func classifyLatency(latency time.Duration) outcome {
	switch {
	case latency >= memberHedgeThreshold:
		return outcomeMemberHedge
	case latency >= barrierHedgeThreshold:
		return outcomeBarrierHedge
	}
	return outcomeNoHedge
}

// Config holds the public parameters of the cluster, and the attacker's limits.
type Config struct {
	NodeCount, GroupSize int
	// Budget is the greatest number of nodes that are blocked at once.
	Budget int
	// MaxObservationCount is the number of recent observations to use. Older ones may be of an earlier group.
	MaxObservationCount int
}

type observation struct {
	blocked []wire.NodeID
	outcome outcome
}

// likelihoodTable holds the log-likelihood of each outcome, by the number of blocked members.
type likelihoodTable [][outcomeCount]float64

// Estimator samples the posterior distribution of the group with the Metropolis algorithm. It is not safe for
// concurrent use.
type Estimator struct {
	config       Config
	random       *rand.Rand
	observations []observation
	pendingCount int
	// tables is indexed by the number of spare members that a barrier asks, which is estimated too.
	tables []likelihoodTable
	// sample is a permutation of the nodes. Its first GroupSize elements are the state of the Markov chain.
	sample []wire.NodeID
	// probabilities holds each node's posterior probability of being a member.
	probabilities []float64
}

// NewEstimator returns an estimator with a uniform prior.
func NewEstimator(config Config, random *rand.Rand) *Estimator {
	e := &Estimator{config: config, random: random}
	for _, index := range random.Perm(config.NodeCount) {
		e.sample = append(e.sample, wire.NodeID(index))
		e.probabilities = append(e.probabilities, float64(config.GroupSize)/float64(config.NodeCount))
	}
	for spareCount := range config.GroupSize - placement.GetMajority(config.GroupSize) + 1 {
		e.tables = append(e.tables, buildLikelihoodTable(config.GroupSize, spareCount))
	}
	return e
}

func buildLikelihoodTable(groupSize, spareCount int) likelihoodTable {
	table, askedCount := make(likelihoodTable, groupSize+1), placement.GetMajority(groupSize)-1+spareCount
	for blockedCount := range table {
		memberOdds := float64(blockedCount) / float64(groupSize)
		barrierOdds := (1 - memberOdds) * placement.GetHypergeometricTail(groupSize-1, min(blockedCount, groupSize-1), askedCount, spareCount+1)
		for index, odds := range [outcomeCount]float64{1 - memberOdds - barrierOdds, barrierOdds, memberOdds} {
			table[blockedCount][index] = math.Log((1-noiseShare)*odds + noiseShare/float64(outcomeCount))
		}
	}
	return table
}

// ChooseTrialSet returns the next nodes to block. It prefers the nodes whose membership is least certain, and
// limits the expected number of members, because a barrier that always hedges reveals nothing.
func (e *Estimator) ChooseTrialSet() []wire.NodeID { return e.chooseSetWithMemberShare(0.14) }

func (e *Estimator) chooseSetWithMemberShare(maxMemberShare float64) []wire.NodeID {
	const minWeight = 0.02
	scores := make([]float64, e.config.NodeCount)
	for id, probability := range e.probabilities {
		scores[id] = (minWeight + probability*(1-probability)) / e.random.ExpFloat64()
	}
	nodes, expectedCount := selectHighest(scores, e.config.Budget), 0.0
	for index, id := range nodes {
		if expectedCount += e.probabilities[id]; expectedCount >= maxMemberShare*float64(e.config.GroupSize) {
			return nodes[:index+1]
		}
	}
	return nodes
}

// ObserveLatency adds the minimum latency of one slot's reads. It retains blocked.
func (e *Estimator) ObserveLatency(blocked []wire.NodeID, latency time.Duration) {
	e.observations = append(e.observations, observation{blocked, classifyLatency(latency)})
	e.observations = e.observations[max(0, len(e.observations)-e.config.MaxObservationCount):]
	if e.pendingCount++; e.pendingCount >= updateInterval {
		e.updatePosterior(sweepCount)
	}
}

// ChooseBestSet returns the Budget nodes that are most likely to be members.
func (e *Estimator) ChooseBestSet() []wire.NodeID {
	e.updatePosterior(10 * sweepCount)
	return selectHighest(e.probabilities, e.config.Budget)
}

func (e *Estimator) updatePosterior(sampleCount int) {
	e.pendingCount = 0
	members, others := e.sample[:e.config.GroupSize], e.sample[e.config.GroupSize:]
	if len(others) == 0 {
		return
	}
	indexesByNode := make([][]int, e.config.NodeCount)
	for index, observed := range e.observations {
		for _, id := range observed.blocked {
			indexesByNode[id] = append(indexesByNode[id], index)
		}
	}
	blockedCounts := make([]int, len(e.observations))
	for _, id := range members {
		for _, index := range indexesByNode[id] {
			blockedCounts[index]++
		}
	}
	table := e.selectTable(blockedCounts)
	// changeMembership adds (1) or removes (-1) a member, and returns the change of the log-likelihood.
	changeMembership := func(id wire.NodeID, delta int) (change float64) {
		for _, index := range indexesByNode[id] {
			observed, count := e.observations[index].outcome, blockedCounts[index]
			change += table[count+delta][observed] - table[count][observed]
			blockedCounts[index] = count + delta
		}
		return change
	}
	clear(e.probabilities)
	for range sampleCount {
		for index := range others {
			member, other := &members[e.random.IntN(len(members))], &others[index]
			if changeMembership(*member, -1)+changeMembership(*other, 1) > -e.random.ExpFloat64() {
				*member, *other = *other, *member
			} else {
				changeMembership(*other, -1)
				changeMembership(*member, 1)
			}
		}
		for _, id := range members {
			e.probabilities[id] += 1 / float64(sampleCount)
		}
	}
}

// selectTable returns the table with the maximum likelihood, given the blocked members of each observation.
func (e *Estimator) selectTable(blockedCounts []int) (best likelihoodTable) {
	bestSum := math.Inf(-1)
	for _, table := range e.tables {
		sum := 0.0
		for index, observed := range e.observations {
			sum += table[blockedCounts[index]][observed.outcome]
		}
		if sum > bestSum {
			best, bestSum = table, sum
		}
	}
	return best
}

// selectHighest returns the count nodes with the highest scores, in descending order of score.
func selectHighest(scores []float64, count int) []wire.NodeID {
	nodes := make([]wire.NodeID, len(scores))
	for index := range nodes {
		nodes[index] = wire.NodeID(index)
	}
	slices.SortStableFunc(nodes, func(left, right wire.NodeID) int { return cmp.Compare(scores[right], scores[left]) })
	return nodes[:count]
}

// DrawCoordinator returns a random node that is not in blocked, which must leave one. A random coordinator
// rarely suspects the member of the slot.
func DrawCoordinator(nodeCount int, blocked []wire.NodeID, random *rand.Rand) wire.NodeID {
	for {
		if id := wire.NodeID(random.IntN(nodeCount)); !slices.Contains(blocked, id) {
			return id
		}
	}
}

// CountBlockedMembers returns the size of the intersection of blocked and members.
func CountBlockedMembers(blocked, members []wire.NodeID) (count int) {
	for _, id := range members {
		if slices.Contains(blocked, id) {
			count++
		}
	}
	return count
}
