package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyAReplacementTakesOverAPublicURL(t *testing.T) {
	catalog := api.Catalog{
		Nodes: []wire.Node{{Address: "old", PublicURL: "url", PublicKeys: []wire.PublicKey{{1}}}}, NextNodeID: 1, InitialKeys: slices.Values([]api.InitialKey{}),
	}
	nodes := []wire.Node{{Address: "new", PublicURL: "url", PublicKeys: []wire.PublicKey{{2}}}}
	if _, _, err := planAddition(catalog, nodes, nil); err == nil {
		t.Error("an addition took the public URL of node 0")
	}
	if ids, _, err := planAddition(catalog, nodes, []wire.NodeID{0}); !slices.Equal(ids, []wire.NodeID{1}) {
		t.Errorf("the replacement got the IDs %v and the error %v, expected [1]", ids, err)
	}
}

func TestNodeAtTheAddressOfAStoppedNodeCanBeCorrected(t *testing.T) {
	stopped := wire.Node{Address: "address", PublicURL: "url", PublicKeys: []wire.PublicKey{{1}}}
	moved := wire.Node{ID: 1, Address: "address", PublicURL: "url", PublicKeys: []wire.PublicKey{{2}}}
	catalog := api.Catalog{Nodes: []wire.Node{stopped, moved}, NextNodeID: 2, InitialKeys: slices.Values([]api.InitialKey{})}
	moved.Zone = "corrected"
	if _, update, err := planAddition(catalog, []wire.Node{moved}, nil); len(update.PutNodes) != 1 || update.PutNodes[0].ID != 1 || update.PutNodes[0].Zone != moved.Zone {
		t.Errorf("planned %+v with the error %v, expected the new zone of node 1", update.PutNodes, err)
	}
}
