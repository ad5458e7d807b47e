package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// peerContactTimeout is the time that a running node gets to answer its peers.
const peerContactTimeout = 10 * time.Second

const outdatedKeyHint = `If their files went back to those from "node init", peers refuse that key, and adding it again changes nothing: ` +
	`restore the newest node.key and node.key.retired, or run "shiftkv node init" in a new directory and "shiftkv node replace"`

// checkEarlierJoins follows a repeated addition, in which ids[i] is the node of entries[i]. It fails if a node that has
// replaced the key of its entry runs, but does not answer its peers. isWaiting waits for such nodes to start.
func (s *session) checkEarlierJoins(ctx context.Context, ids []wire.NodeID, entries []adminapi.Node, isWaiting bool) error {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	roster.Nodes = slices.DeleteFunc(roster.Nodes, func(node adminapi.Node) bool {
		index := slices.Index(ids, node.ID)
		return index < 0 || node.IsJoining() || slices.Contains(node.PublicKeys, entries[index].PublicKeys[0])
	})
	if err != nil || len(roster.Nodes) == 0 {
		return err
	}
	lastStoppedAt := time.Now()
	return s.waitUntil(ctx, func() (bool, string, error) {
		health, err := callAdmin(ctx, s, (*adminapi.Client).GetRecentClusterHealth)
		if err != nil {
			return false, "", err
		}
		roster.Nodes = slices.DeleteFunc(roster.Nodes, func(node adminapi.Node) bool {
			return !slices.ContainsFunc(health.Nodes, func(other adminapi.NodeHealth) bool { return other.ID == node.ID && !other.IsReachable })
		})
		if len(roster.Nodes) == 0 {
			return true, "the nodes that joined earlier answer their peers", nil
		}
		silentIDs := summarizeNodeIDs(selectIDs(roster, func(adminapi.Node) bool { return true }))
		progress := fmt.Sprintf("nodes %s have joined earlier and replaced their keys, but do not answer their peers. %s", silentIDs, outdatedKeyHint)
		if len(s.findRunningNodes(ctx, roster)) == 0 {
			lastStoppedAt = time.Now()
			return !isWaiting, progress, nil
		}
		if time.Since(lastStoppedAt) >= peerContactTimeout {
			err = notMetError{errors.New(progress)}
		}
		return false, progress, err
	})
}
