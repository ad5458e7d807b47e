package probing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// memberSearch searches for the member of each slot separately, and uses only the coordinator's hedge. That
// needs several trials with one member: members that serve slots in turn, or trials shorter than a slot.
type memberSearch struct {
	config Config
	random *rand.Rand
	// slotPeriod is the number of slots after which the same member is assumed to serve again.
	slotPeriod int
	searches   []*slotSearch
}

type slotSearch struct {
	// probabilities is each node's posterior probability of being the member of the slot.
	probabilities []float64
	// pendingCounts counts each node's trials that have no result yet.
	pendingCounts []int
}

func (m *memberSearch) getSearch(slot int) *slotSearch {
	for len(m.searches) <= slot%m.slotPeriod {
		count := m.config.NodeCount
		m.searches = append(m.searches, &slotSearch{slices.Repeat([]float64{1 / float64(count)}, count), make([]int, count)})
	}
	return m.searches[slot%m.slotPeriod]
}

// startTrial returns the most probable nodes, up to half of the probability, and the receiver of the result.
func (m *memberSearch) startTrial(slot int) ([]wire.NodeID, func(time.Duration)) {
	const errorOdds = 0.05
	search, scores := m.getSearch(slot), make([]float64, m.config.NodeCount)
	for id, probability := range search.probabilities {
		scores[id] = probability * (1 + m.random.Float64()/10) / float64(1+search.pendingCounts[id])
	}
	var blocked []wire.NodeID
	blockedProbability := 0.0
	for _, id := range selectHighest(scores, m.config.Budget) {
		if blockedProbability < 0.5 {
			blocked, blockedProbability = append(blocked, id), blockedProbability+search.probabilities[id]
			search.pendingCounts[id]++
		}
	}
	return blocked, func(latency time.Duration) {
		factor := errorOdds / (1 - errorOdds)
		if classifyLatency(latency) == outcomeMemberHedge {
			factor = 1 / factor
		}
		sum := 1.0
		for _, id := range blocked {
			sum += search.probabilities[id] * (factor - 1)
			search.probabilities[id] *= factor
			search.pendingCounts[id]--
		}
		for id := range search.probabilities {
			search.probabilities[id] /= sum
		}
	}
}

func (m *memberSearch) chooseBestSet() []wire.NodeID {
	scores := make([]float64, m.config.NodeCount)
	for _, search := range m.searches {
		for id, probability := range search.probabilities {
			scores[id] += probability
		}
	}
	return selectHighest(scores, m.config.Budget)
}
