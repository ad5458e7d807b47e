package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyAFirstJoinIsRecorded(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0}}, NextNodeID: 1, InitialKeys: slices.Values([]api.InitialKey{})}
	ids, addition, err := planAddition(catalog, []wire.Node{{Address: "address", PublicURL: "url", PublicKeys: []wire.PublicKey{{1}}}}, nil)
	if err != nil || !slices.Equal(addition.AwaitFirstJoins, ids) {
		t.Fatalf("got %+v and error %v, expected AwaitFirstJoins %v", addition, err, ids)
	}
	catalog.Nodes, catalog.UnjoinedNodes = append(catalog.Nodes, addition.PutNodes...), ids
	for id, expected := range [][]wire.NodeID{nil, {1}} {
		join, err := PlanJoin(catalog, catalog.Nodes[id], 1, func() (wire.Timestamp, error) { return 1, nil })
		if err != nil || !slices.Equal(join.CompleteFirstJoins, expected) {
			t.Errorf("node %d: got CompleteFirstJoins %v and error %v, expected %v", id, join.CompleteFirstJoins, err, expected)
		}
	}
}
