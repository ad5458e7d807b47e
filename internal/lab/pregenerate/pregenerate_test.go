package pregenerate

import (
	"math"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestResultsFollowTheWritesOfEachShard(t *testing.T) {
	options := Options{Genesis: wire.Genesis{ShardCount: 128}, Keys: keyspace.Keyspace{Seed: 1, PreloadedCount: 200_000_000}, WriteRate: 5000, ZipfExponent: 0.99}
	counts, totalCount := countResults(&options), 0
	for _, count := range counts {
		totalCount += count
	}
	expectedCount := options.WriteRate * index.DefaultResultRetention.Seconds()
	hottestShare := float64(counts[wire.GetShard(options.Keys.GetName(0), options.Genesis.ShardCount)]) / expectedCount
	t.Logf("%d results, of which the hottest shard has %.0f", totalCount, hottestShare*expectedCount)
	if math.Abs(float64(totalCount)/expectedCount-1) > 0.001 || counts[wire.SystemShard] != 0 || hottestShare < 0.05 || hottestShare > 0.06 {
		t.Errorf("%d results, of which the hottest shard has %.3f, expected %.0f and 0.05 to 0.06", totalCount, hottestShare, expectedCount)
	}
}
