package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Before format 7, a cluster of one could grow, and copies of its first node's files may still exist. A node with those
// files knows no peer to ask. IDs only grow, so it has the lowest ID of any later roster, and the next nodes send it
// beacons. No other cluster has ever had a roster of one, or sends beacons. See journal/bug-first-node-serves-alone.md.
const (
	beaconInterval    = 400 * time.Millisecond
	beaconSenderCount = 8
	// beaconTimeout is how long a node that is alone in its roster waits for a beacon before it opens its listeners.
	beaconTimeout = 3 * beaconInterval
)

// getBeaconKey returns bytes that all cluster files of a cluster share, and that clients do not have.
func getBeaconKey(genesis wire.Genesis) []byte {
	key := slices.Concat(genesis.ClusterID[:], genesis.Nodes[0].PublicKeys[0][:])
	for _, token := range genesis.Tokens {
		key = append(key, token.Hash[:]...)
	}
	return key
}

func (n *Node) getCatalog(ctx context.Context) (api.Catalog, error) {
	return api.Call(ctx, n, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(false, done) })
}

// sendBeacons returns when ctx ends, or at once if the cluster was created with several nodes.
func (n *Node) sendBeacons(ctx context.Context, genesis wire.Genesis, self wire.NodeID) {
	for len(genesis.Nodes) == 1 && sleepUntilDone(ctx, beaconInterval) {
		catalog, _ := n.getCatalog(ctx) // After an error, the roster is empty.
		nodes := catalog.Nodes[:min(len(catalog.Nodes), 1+beaconSenderCount)]
		if slices.IndexFunc(nodes, func(node wire.Node) bool { return node.ID == self }) > 0 {
			n.transport.SendBeacon(nodes[0].ID)
		}
	}
}

// handleBeacon ends the node if its catalog has never had sender. A node that was removed may still send beacons.
func (n *Node) handleBeacon(sender wire.NodeID) {
	n.loop.Run(func() {
		n.core.GetCatalog(false, func(catalog api.Catalog, _ error) {
			if sender >= catalog.NextNodeID && len(n.outdatedRoster) == 0 {
				n.outdatedRoster <- &ConfigurationError{Cause: fmt.Errorf("the cluster has node %d, but the data directory and the cluster file are from "+
					`a time when this node was alone: start it with an empty data directory, and the cluster.yaml from "shiftkv cluster export"`, sender)}
			}
		})
	})
}

// waitForBeacons returns an error if the node is alone in its roster, and the cluster has grown.
func (n *Node) waitForBeacons() error {
	if !n.startsAlone {
		return nil
	}
	select {
	case err := <-n.outdatedRoster:
		return err
	case <-time.After(beaconTimeout):
		return nil
	}
}
