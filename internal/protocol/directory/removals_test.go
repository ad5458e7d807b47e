package directory

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCompareRosterCountsRemovedAddedAndReplacedNodes(t *testing.T) {
	nodes := []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	catalog := &Catalog{genesisNodes: nodes[:4], Roster: &Roster{Nodes: nodes[1:]}}
	for index, update := range []api.CatalogUpdate{
		{PutNodes: nodes[:4]},
		{DeleteNodes: []wire.NodeID{0}},
		{PutNodes: nodes[4:], PutInitialKeys: []api.InitialKey{{Key: wire.PublicKey{4}, Node: 4}}},
		{PutNodes: nodes[1:2], PutInitialKeys: []api.InitialKey{{Key: wire.PublicKey{1}, Node: 1}}},
	} {
		for _, record := range EncodeUpdate(update) {
			record.Version = wire.Version(index + 1)
			catalog.records.Set(record.Key, record)
		}
	}
	for version, expected := range map[wire.Version]struct {
		retained   []wire.NodeID
		totalCount int
	}{1: {[]wire.NodeID{2, 3}, 6}, 2: {[]wire.NodeID{2, 3}, 5}, 3: {[]wire.NodeID{2, 3, 4}, 5}, 4: {[]wire.NodeID{1, 2, 3, 4}, 4}} {
		if retained, totalCount := catalog.CompareRoster(version); !slices.Equal(retained, expected.retained) || totalCount != expected.totalCount {
			t.Errorf("CompareRoster(%d) = %v and %d, expected %+v", version, retained, totalCount, expected)
		}
	}
}
