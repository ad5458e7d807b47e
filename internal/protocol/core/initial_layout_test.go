package core

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// numberedContent has as many keys as its value, with inline values and others.
type numberedContent int

func (c numberedContent) GetCount() int              { return int(c) }
func (c numberedContent) GetKey(index int) string    { return fmt.Sprintf("key-%06d", index) }
func (c numberedContent) GetValueSize(index int) int { return index % 300 }
func (c numberedContent) GetValue(index int) []byte {
	return bytes.Repeat([]byte{byte(index)}, c.GetValueSize(index))
}

func TestInitialLayoutOfANodeDoesNotDependOnTheOtherLocalNodes(t *testing.T) {
	genesis := &wire.Genesis{ClusterID: wire.ClusterID{1}, CreatedAt: 1 << 40, ShardCount: 1}
	var allNodes []wire.NodeID
	for id := range wire.NodeID(48) {
		genesis.Nodes = append(genesis.Nodes, wire.Node{ID: id, PublicKeys: []wire.PublicKey{{byte(id)}}})
		allNodes = append(allNodes, id)
	}
	const content = numberedContent(2*initialBatchSize + 1)
	buildRecords := func(localNodes ...wire.NodeID) (map[wire.NodeID][]env.Mutation, error) {
		records := map[wire.NodeID][]env.Mutation{}
		return records, NewInitialLayout(genesis, genesis.CreatedAt, localNodes).BuildShard(1, content, func(id wire.NodeID, mutations []env.Mutation) error {
			records[id] = append(records[id], mutations...)
			return nil
		})
	}
	expected, err := buildRecords(allNodes...)
	if err != nil || len(expected) != len(allNodes) {
		t.Fatalf("BuildShard returned error %v and records for %d nodes, expected %d", err, len(expected), len(allNodes))
	}
	for _, id := range allNodes {
		actual, err := buildRecords(id)
		if err != nil || len(actual) != 1 || !reflect.DeepEqual(actual[id], expected[id]) {
			t.Errorf("node %d has other records when it is the only local node (error: %v)", id, err)
		}
	}
}

func TestFilledRecentReachesItsBudgetAndKeepsEveryKey(t *testing.T) {
	genesis := &wire.Genesis{ClusterID: wire.ClusterID{1}, CreatedAt: 1 << 40, ShardCount: 1, Nodes: []wire.Node{{PublicKeys: []wire.PublicKey{{1}}}}}
	const content = uniformContent(200_000)
	layout := NewInitialLayout(genesis, genesis.CreatedAt, []wire.NodeID{0})
	var snapshot *wire.State
	layout.FillsRecent, layout.EditState = true, func(built *wire.State) { snapshot = built }
	if err := layout.BuildShard(1, content, func(wire.NodeID, []env.Mutation) error { return nil }); err != nil {
		t.Fatal(err)
	}
	state, err := index.LoadState(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	recordCount := len(snapshot.Recent)
	for _, row := range snapshot.Pages {
		recordCount += row.RecordCount
	}
	share := float64(state.GetRecentSize()) / index.GetRecentBudget(float64(state.GetPageCount()))
	if recordCount != content.GetCount() || share < 0.9 || share > 1.05 {
		t.Errorf("%d records, and recent has %.2f of its budget, expected %d and 0.9 to 1.05", recordCount, share, content)
	}
}

// uniformContent has as many keys as its value, with values that are too large to be inline.
type uniformContent int

func (c uniformContent) GetCount() int           { return int(c) }
func (c uniformContent) GetKey(index int) string { return fmt.Sprintf("key-%06d", index) }
func (c uniformContent) GetValueSize(int) int    { return index.DefaultInlineValueSize + 1 }
func (c uniformContent) GetValue(int) []byte     { return make([]byte, c.GetValueSize(0)) }
