package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// addressRedrawInterval is the time for a handshake at one of the two addresses of a saved move.
const addressRedrawInterval = 1500 * time.Millisecond

// addressMove is an entry of peer_addresses that the cluster file lacks. The roster shows a new address before every
// node has stored it, and nodes that restart with old addresses cannot reach each other to learn it. So each node
// keeps its moves in a file until its cluster file has them.
type addressMove struct {
	ID         wire.NodeID `json:"id"`
	OldAddress string      `json:"old_address"`
	NewAddress string      `json:"new_address"`
}

// addressMoves is the state of that file.
type addressMoves struct {
	path  string
	saved []addressMove
	// resetAddresses makes the transport use the roster's addresses. It is set only while saved replaces peer_addresses.
	resetAddresses func()
	// redrawAddresses tries the roster's address for peers that do not answer. It is set together with resetAddresses.
	redrawAddresses func()
	redrawnAt       time.Time
}

func loadAddressMoves(clusterFile string, clusterID wire.ClusterID, self wire.NodeID) (addressMoves, error) {
	moves := addressMoves{path: fmt.Sprintf("%s.moves-%x-%d", clusterFile, clusterID[:4], self), redrawnAt: time.Now()}
	content, err := os.ReadFile(moves.path)
	if errors.Is(err, fs.ErrNotExist) {
		return moves, nil
	} else if err == nil {
		err = json.Unmarshal(content, &moves.saved)
	}
	if err != nil {
		return moves, fmt.Errorf("delete %s, and set peer_addresses again: %w", moves.path, err)
	}
	return moves, nil
}

// getPendingAddresses returns the new address of each node that still has its old one in roster, or nil.
func (m addressMoves) getPendingAddresses(roster []wire.Node) (addresses config.PeerAddresses) {
	for _, move := range m.saved {
		if node, _ := admin.FindNode(roster, move.ID); node.Address == move.OldAddress {
			if addresses == nil {
				addresses = config.PeerAddresses{}
			}
			addresses[move.ID] = move.NewAddress
		}
	}
	return addresses
}

// saveMoves stores the entries of addresses that differ from roster, and deletes the file if there are none.
func (m *addressMoves) saveMoves(roster []wire.Node, addresses config.PeerAddresses) error {
	if len(addresses) == 0 && len(m.saved) == 0 {
		return nil
	}
	var moves []addressMove
	for _, node := range roster {
		if address := addresses.GetAddress(node); address != node.Address {
			moves = append(moves, addressMove{node.ID, node.Address, address})
		}
	}
	if slices.Equal(moves, m.saved) {
		return nil
	}
	content, err := json.Marshal(moves)
	if len(moves) == 0 {
		err = os.RemoveAll(m.path)
	} else if err == nil {
		err = renameio.WriteFile(m.path, content, 0o644, renameio.WithTempDir(filepath.Dir(m.path)))
	}
	if err == nil {
		err = config.SyncParentDirectory(m.path)
	}
	if err == nil {
		m.saved = moves
	}
	return err
}

// updateAddressMoves saves peer_addresses once the node is ready. A peer may never complete its move, so without that
// setting, both addresses of each saved move are tried, and the moves end as soon as the current roster is known.
func (a *rosterAgent) updateAddressMoves(ctx context.Context, status api.NodeStatus) error {
	if a.moves.resetAddresses != nil && time.Since(a.moves.redrawnAt) >= addressRedrawInterval {
		a.moves.redrawAddresses()
		a.moves.redrawnAt = time.Now()
	}
	if !status.IsReady {
		return nil
	}
	if a.moves.resetAddresses != nil {
		catalog, err := a.service.GetCatalog(ctx, true)
		if self, _ := admin.FindNode(catalog.Nodes, status.ID); err != nil || a.configuration.PeerAddresses.GetAddress(self) != self.Address {
			return err
		}
		if err := a.saveRoster(catalog.Nodes, catalog.Version); err != nil {
			return err
		}
		a.moves.resetAddresses()
		a.moves.resetAddresses, a.configuration.PeerAddresses = nil, nil
	}
	return a.moves.saveMoves(a.savedNodes, a.configuration.PeerAddresses)
}
