package clustertime

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestMinorityCannotMoveMajorityTime(t *testing.T) {
	const trueTime = wire.Timestamp(1_800_000_000_000)
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		nodeCount := 1 + random.IntN(sampleSize)
		var clocks []wire.Timestamp
		// The wrong clocks agree with each other, which is the worst case.
		offset := (random.Int64N(2001) - 1000) << random.IntN(30)
		for range random.IntN((nodeCount + 1) / 2) {
			clocks = append(clocks, trueTime+wire.Timestamp(offset))
		}
		correctCount := random.IntN(nodeCount - len(clocks) + 1)
		for range correctCount {
			clocks = append(clocks, trueTime)
		}
		slices.Sort(clocks)
		bounds, exists := findQuorumBounds(clocks, nodeCount/2+1)
		result, exists := bounds.getMidpoint(), exists && bounds.isNarrow()
		if exists && result.ToTime().Sub(trueTime.ToTime()).Abs() > maxSpread/2 || !exists && correctCount > nodeCount/2 {
			t.Fatalf("the measurement is %d and %t, expected %d", result, exists, trueTime)
		}
	}
}
