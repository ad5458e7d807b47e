package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestUnavailableShardsDoNotDelayTheQueriesOfOthers(t *testing.T) {
	const queryTimeout = 3 * time.Second
	for _, shardCount := range []int{32, 128, 1024} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, endTimes := time.Now(), make([]time.Duration, shardCount+1)
			visitShards(0, shardCount, func(shard wire.ShardID) {
				time.Sleep(queryTimeout)
				endTimes[shard] = time.Since(startedAt)
			})
			for shard, endTime := range endTimes {
				if endTime < queryTimeout || endTime > queryTimeout+time.Second {
					t.Fatalf("the query of shard %d of %d ended after %v", shard, shardCount, endTime)
				}
			}
		})
	}
}
