package sim_test

import (
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// Each objectValueStride-th key of a hotShardContent has a value in the p-store. The other values are as large as its reference.
const objectValueStride, objectValueSize, recentValueSize = 8, 1 << 10, 99

// hotShardContent is a shard with the full state of TestScale. All of its keys hash to it, so clients can read them.
type hotShardContent struct {
	shard      wire.ShardID
	shardCount int
	keys       []string
	// recentPositions lists the keys that have a record in recent, with a value of recentValueSize.
	recentPositions []int
	isRecent        map[int]bool
}

func newHotShardContent(shard wire.ShardID, shardCount int) *hotShardContent {
	c := &hotShardContent{shard: shard, shardCount: shardCount, isRecent: map[int]bool{}}
	for position := range keysPerShard {
		c.keys = append(c.keys, c.completeKey(sim.GetKeyName(history.KeyIndex(firstScaleKey+position*shardCount))+"/key-of-a-typical-length-"))
	}
	return c
}

// completeKey appends a number to prefix, so that the result belongs to the shard.
func (c *hotShardContent) completeKey(prefix string) string {
	key := []byte(prefix)
	for suffix := int64(0); wire.GetShard(string(key), c.shardCount) != c.shard; suffix++ {
		key = strconv.AppendInt(key[:len(prefix)], suffix, 36)
	}
	return string(key)
}

func (c *hotShardContent) GetCount() int              { return len(c.keys) }
func (c *hotShardContent) GetKey(position int) string { return c.keys[position] }

func (c *hotShardContent) GetValueSize(position int) int {
	if position%objectValueStride == 0 {
		return objectValueSize
	}
	return recentValueSize + 1
}

func (c *hotShardContent) GetValue(position int) []byte {
	value := make([]byte, c.GetValueSize(position))
	copy(value, c.keys[position])
	return value
}

// getCurrentValue returns what a read of the key at position must return.
func (c *hotShardContent) getCurrentValue(position int) []byte {
	if !c.isRecent[position] {
		return c.GetValue(position)
	}
	return c.GetValue(position)[:recentValueSize]
}

// fillState adds the results of the hottest shard, and fills recent to its budget.
func (c *hotShardContent) fillState(genesis *wire.Genesis, snapshot *wire.State) {
	snapshot.Results = drawResults(genesis, hottestResultCount)
	snapshot.Metadata.Version++
	random := simenv.NewRandom(1, 1)
	for size := 0; size < int(index.GetRecentBudget(float64(len(snapshot.Pages)))); {
		if position := random.IntN(len(c.keys)); !c.isRecent[position] {
			c.isRecent[position], c.recentPositions = true, append(c.recentPositions, position)
			record := wire.Record{Key: c.keys[position], Version: snapshot.Metadata.Version, Inline: c.getCurrentValue(position)}
			snapshot.Recent, size = append(snapshot.Recent, record), size+page.GetRecordSize(&record)
		}
	}
}

// buildRecords returns the disks of a cluster with groups of groupSize. The other shards have few keys.
func (c *hotShardContent) buildRecords(t *testing.T, genesis *wire.Genesis, groupSize int) map[wire.NodeID][]env.Mutation {
	const coldKeyCount = 1000
	records, nodes := map[wire.NodeID][]env.Mutation{}, []wire.NodeID(nil)
	for _, node := range genesis.Nodes {
		nodes = append(nodes, node.ID)
	}
	layout := core.NewInitialLayout(genesis, genesis.CreatedAt, nodes)
	layout.SetGroupSize(groupSize)
	for offset := range c.shardCount {
		shard := wire.ShardID(offset + 1)
		var content core.InitialContent = fillerContent{coldKeyCount, keysPerShard * c.shardCount / coldKeyCount, offset}
		if layout.EditState = nil; shard == c.shard {
			content, layout.EditState = c, func(snapshot *wire.State) { c.fillState(genesis, snapshot) }
		}
		err := layout.BuildShard(shard, content, func(node wire.NodeID, mutations []env.Mutation) error {
			records[node] = append(records[node], mutations...)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return records
}
