package attacker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func listNodes(first, end int) (nodes []wire.NodeID) {
	for id := first; id < end; id++ {
		nodes = append(nodes, wire.NodeID(id))
	}
	return nodes
}

func TestChooseNodesDisablesTheMostValuableTargets(t *testing.T) {
	snapshot := Snapshot{
		Groups: []Group{{listNodes(0, 5), 0}, {listNodes(10, 15), 0.1}, {listNodes(20, 25), 0.6}, {listNodes(23, 28), 0.3}},
		Objects: []Object{
			{Holders: listNodes(30, 34), ReadShare: 0.2, Keys: []history.KeyIndex{1}},
			{Holders: listNodes(40, 44), ReadShare: 0.001, Keys: []history.KeyIndex{2}, HasChosenPrefix: true},
		},
	}
	for _, test := range []struct {
		strategy       scenario.AttackTarget
		budget         int
		expectedShards []wire.ShardID
		expectedKeys   []history.KeyIndex
	}{
		// Nodes 23 and 24 are in both groups, so 4 nodes break two majorities.
		{scenario.TargetHottest, 4, []wire.ShardID{2, 3}, nil},
		{scenario.TargetHottest, 8, []wire.ShardID{2, 3}, []history.KeyIndex{1}},
		{scenario.TargetHottest, 2, nil, nil},
		{scenario.TargetGroups, 8, []wire.ShardID{1, 2, 3}, nil},
		{scenario.TargetCopies, 4, nil, []history.KeyIndex{1}},
		{scenario.TargetPrefixes, 4, nil, []history.KeyIndex{2}},
	} {
		nodes := snapshot.ChooseNodes(test.strategy, listNodes(0, 50), test.budget, rand.New(rand.NewPCG(1, 1)))
		shards, keys := snapshot.FindDamage(nodes)
		if len(slices.Compact(nodes)) != test.budget || !slices.Equal(shards, test.expectedShards) || !slices.Equal(keys, test.expectedKeys) {
			t.Errorf("%+v: nodes %v disable shards %v and keys %v", test, nodes, shards, keys)
		}
	}
}

func TestLargeSnapshotFitsOneValueAndKeepsChosenPrefixes(t *testing.T) {
	const nodeCount, keyCount, shardCount = 4096, 20_000, 256
	random := rand.New(rand.NewPCG(1, 1))
	drawNodes := func(count int) (nodes []wire.NodeID) {
		for range count {
			nodes = append(nodes, wire.NodeID(random.IntN(nodeCount)))
		}
		return nodes
	}
	builder := NewSnapshotBuilder(scenario.Scenario{
		Keys: scenario.Keys{Count: keyCount}, Workload: scenario.Workload{ZipfExponent: 0.99},
		Attacks: []scenario.Attack{{Prefixes: []string{"newsroom-00000199/"}}},
	}, shardCount)
	pageHolders := drawNodes(16)
	for key := range history.KeyIndex(keyCount) {
		builder.AddEntries([]adminapi.LayoutEntry{{Key: []byte(builder.keys.GetName(key)), ValueHolders: drawNodes(16), PageHolders: pageHolders}})
	}
	shards := make([]adminapi.ShardStatus, shardCount+1)
	for index := range shards {
		shards[index].Members = drawNodes(37)
	}
	encoded, err := builder.Build(shards, time.Now()).Encode()
	if err != nil || len(encoded) > wire.MaxValueSize {
		t.Fatalf("Encode returned %d bytes, %v", len(encoded), err)
	}
	decoded, err := DecodeSnapshot(encoded, nodeCount)
	if count := len(decoded.getObjectTargets(true)); err != nil || count != 101 {
		t.Fatalf("decoded %d objects with the prefix, expected 100 values and 1 page: %v", count, err)
	}
	if _, err := DecodeSnapshot(encoded, 10); err == nil {
		t.Error("DecodeSnapshot accepted node IDs outside the cluster")
	}
}
