package node

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// Node 1 never answers at the address of the entry.
func TestRemovedEntryOfANodeThatNeverMovedHasNoEffectAfterARestart(t *testing.T) {
	clusterFile := filepath.Join(t.TempDir(), "cluster.yaml")
	roster := []wire.Node{{ID: 0, Address: "127.0.0.1:7001"}, {ID: 1, Address: "127.0.0.1:7004"}}
	loadMoves := func() addressMoves {
		moves, err := loadAddressMoves(clusterFile, wire.ClusterID{}, 0)
		if err != nil {
			t.Fatal(err)
		}
		return moves
	}
	agent := rosterAgent{configuration: config.Node{PeerAddresses: config.PeerAddresses{1: "127.0.0.2:7004"}}, savedNodes: roster, moves: loadMoves()}
	if err := agent.updateAddressMoves(t.Context(), api.NodeStatus{IsReady: true}); err != nil {
		t.Fatal(err)
	}
	var violation error
	if address := loadMoves().getPendingAddresses(roster).GetAddress(roster[1]); address != roster[1].Address {
		violation = fmt.Errorf("without peer_addresses, node 1 has the address %s, expected %s", address, roster[1].Address)
	}
	knownbug.ExpectFailure(t, "bug-abandoned-move-blocks-restart", violation)
}
