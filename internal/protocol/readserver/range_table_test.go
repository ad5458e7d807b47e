package readserver

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func listSplitKeys() []string {
	splitKeys := []string{""}
	for position := 1; position < maxRelayCount; position++ {
		splitKeys = append(splitKeys, fmt.Sprintf("%03d", position))
	}
	return splitKeys
}

func TestReadsThatKeepMovingUseAllRelays(t *testing.T) {
	const runLength = 4
	table := rangeTable{splitKeys: listSplitKeys()}
	for position := range maxRelayCount * runLength {
		_, laneCount := table.routeKey(table.splitKeys[position/runLength], maxRelayCount)
		if position >= rangeHistoryLength && laneCount != maxRelayCount {
			t.Fatalf("read %d has %d lanes, expected %d", position, laneCount, maxRelayCount)
		}
	}
}

// Each coordinator has a table of its own, and they must still load no relay with much more than its share.
func TestLanesFollowTheSkewAmongRanges(t *testing.T) {
	const coordinatorCount, readCount = 200, 400
	splitKeys := listSplitKeys()
	for _, attackedCount := range []int{1, 4, 16, 32, maxRelayCount} {
		random, loads, firstLaneCount := rand.New(rand.NewPCG(1, 2)), map[[2]int]int{}, 0
		for range coordinatorCount {
			table := rangeTable{splitKeys: splitKeys}
			for range readCount {
				key := splitKeys[random.IntN(attackedCount)] + "/key"
				rangeIndex, laneCount := table.routeKey(key, maxRelayCount)
				if _, keys := table.findRange(key); !keys.ContainsKey(key) {
					t.Fatalf("key %q was routed to the range %+v", key, keys)
				}
				lane := random.IntN(laneCount)
				if loads[[2]int{rangeIndex, lane}]++; lane == 0 {
					firstLaneCount++
				}
			}
		}
		for relay, load := range loads {
			if share := coordinatorCount * readCount / maxRelayCount; load > 5*share {
				t.Errorf("with %d ranges, relay %v has %d reads, expected at most 5 times %d", attackedCount, relay, load, share)
			}
		}
		if attackedCount == maxRelayCount && firstLaneCount < coordinatorCount*readCount*96/100 {
			t.Errorf("%d of %d even reads used the first lane, expected at least 96%%", firstLaneCount, coordinatorCount*readCount)
		}
	}
}
