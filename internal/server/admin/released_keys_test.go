package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRemovalRecordsTheKeyOfARekeyedNode(t *testing.T) {
	key := wire.PublicKey{2}
	for steps, expectsRelease := range map[wire.NodeSteps]bool{0: true, wire.KeyReplacementSteps: false} {
		catalog := api.Catalog{InitialKeys: slices.Values([]api.InitialKey{{Key: wire.PublicKey{1}, Node: 1}})}
		catalog.Nodes = []wire.Node{{ID: 0}, {ID: 1, IsDraining: true, PendingSteps: steps, PublicKeys: []wire.PublicKey{key}}}
		update, err := planRemoval(catalog, adminapi.ClusterStatus{}, adminapi.NodeSelection{IDs: []wire.NodeID{1}})
		isReleased, isRetired := slices.Contains(update.DeleteInitialKeys, key), slices.Contains(update.PutInitialKeys, api.InitialKey{Key: key, Node: 1})
		if err != nil || isReleased != expectsRelease || isRetired == expectsRelease {
			t.Errorf("with steps %d, isReleased is %t, isRetired is %t and the error is %v", steps, isReleased, isRetired, err)
		}
	}
}
