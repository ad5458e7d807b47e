package attacker

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ChooseNodes returns up to budget of the candidates, which must be sorted by ID. The result is sorted, and
// depends only on the arguments.
func (s Snapshot) ChooseNodes(strategy scenario.AttackTarget, candidates []wire.NodeID, budget int, random *rand.Rand) []wire.NodeID {
	candidates = slices.Clone(candidates)
	budget = min(budget, len(candidates))
	if budget == 0 {
		return nil
	}
	if strategy == scenario.TargetEndpoints {
		return candidates[:budget]
	}
	// The order of the candidates breaks ties.
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	search := greedySearch{candidates: candidates, isCandidate: map[wire.NodeID]bool{}, isChosen: map[wire.NodeID]bool{}}
	for _, id := range candidates {
		search.isCandidate[id] = true
	}
	if strategy == scenario.TargetHottest || strategy == scenario.TargetGroups {
		search.targets = s.getGroupTargets()
	}
	if strategy == scenario.TargetHottest || strategy == scenario.TargetCopies || strategy == scenario.TargetPrefixes {
		search.targets = append(search.targets, s.getObjectTargets(strategy == scenario.TargetPrefixes)...)
	}
	for len(search.chosen) < budget {
		search.chooseNext(budget - len(search.chosen))
	}
	slices.Sort(search.chosen)
	return search.chosen
}

// greedySearch repeatedly disables the target with the greatest read share for each additional node.
type greedySearch struct {
	targets     []target
	candidates  []wire.NodeID
	isCandidate map[wire.NodeID]bool
	isChosen    map[wire.NodeID]bool
	chosen      []wire.NodeID
}

// chooseNext disables the best target that costs at most budget nodes. If there is none, it spends the
// budget on the nodes that serve the most reads.
func (g *greedySearch) chooseNext(budget int) {
	nodeScores := map[wire.NodeID]float64{}
	bestNodes, bestCost, bestScore := g.candidates, budget, 0.0
	for _, target := range g.targets {
		cost := target.countMissing(func(id wire.NodeID) bool { return g.isChosen[id] })
		if cost <= 0 {
			continue
		}
		score := target.readShare / float64(cost)
		for _, id := range target.nodes {
			nodeScores[id] += score
		}
		isFeasible := cost <= budget && target.countMissing(func(id wire.NodeID) bool { return g.isCandidate[id] }) <= 0
		if isFeasible && score > bestScore {
			bestNodes, bestCost, bestScore = target.nodes, cost, score
		}
	}
	// Among the members of a group, prefer those that also bring other targets closer to failure.
	available := slices.DeleteFunc(slices.Clone(bestNodes), func(id wire.NodeID) bool { return g.isChosen[id] || !g.isCandidate[id] })
	slices.SortStableFunc(available, func(left, right wire.NodeID) int { return cmp.Compare(nodeScores[right], nodeScores[left]) })
	for _, id := range available[:bestCost] {
		g.isChosen[id] = true
		g.chosen = append(g.chosen, id)
	}
}
