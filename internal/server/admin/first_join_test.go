package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestAdditionAwaitsTheFirstJoin(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0}}, NextNodeID: 1, InitialKeys: slices.Values([]api.InitialKey{})}
	ids, addition, err := planAddition(catalog, []wire.Node{{Address: "address", PublicURL: "url", PublicKeys: []wire.PublicKey{{1}}}}, nil)
	if err != nil || !slices.Equal(addition.AwaitFirstJoins, ids) {
		t.Fatalf("got %+v and error %v, expected AwaitFirstJoins %v", addition, err, ids)
	}
}
