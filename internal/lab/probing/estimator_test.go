package probing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// drawLatency models a slot of a group of 27 whose barrier asks 14 members and needs 13.
func drawLatency(members, blocked []wire.NodeID, random *rand.Rand) time.Duration {
	first := random.IntN(len(members))
	ordered := slices.Concat(members[first:], members[:first])
	switch {
	case slices.Contains(blocked, ordered[0]):
		return 52 * time.Millisecond
	case CountBlockedMembers(blocked, ordered[1:15]) > 1:
		return 17 * time.Millisecond
	}
	return 2 * time.Millisecond
}

func TestEstimatorFindsAMajorityOfEachGroupWithinItsBudget(t *testing.T) {
	config, random := Config{NodeCount: 256, GroupSize: 27, Budget: 25, MaxObservationCount: 500}, rand.New(rand.NewPCG(1, 1))
	estimator := NewEstimator(config, random)
	for groupIndex := range 2 {
		var members []wire.NodeID
		for _, index := range random.Perm(config.NodeCount)[:config.GroupSize] {
			members = append(members, wire.NodeID(index))
		}
		for range config.MaxObservationCount {
			blocked := estimator.ChooseTrialSet()
			if len(blocked) > config.Budget {
				t.Fatalf("a trial blocks %d nodes, expected at most %d", len(blocked), config.Budget)
			}
			estimator.ObserveLatency(blocked, drawLatency(members, blocked, random))
		}
		best := estimator.ChooseBestSet()
		if count := CountBlockedMembers(best, members); count < 14 || len(best) != config.Budget {
			t.Errorf("group %d: %d of %d nodes are members, expected at least 14 of %d", groupIndex, count, len(best), config.Budget)
		}
	}
}
