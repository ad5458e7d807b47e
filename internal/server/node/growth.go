package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// A few nodes with all their files from before a growth are a whole cluster to each other, and know no later node to ask.
// So the later nodes send them beacons. See journal/bug-founders-serve-old-values.md.
const beaconInterval = 200 * time.Millisecond

// getBeaconKey returns bytes that all cluster files of a cluster share, and that clients do not have.
func getBeaconKey(genesis wire.Genesis) []byte {
	key := slices.Concat(genesis.ClusterID[:], genesis.Nodes[0].PublicKeys[0][:])
	for _, token := range genesis.Tokens {
		key = append(key, token.Hash[:]...)
	}
	return key
}

// sendBeacons returns when ctx ends, or at once on one of the cluster's first nodes.
func (n *Node) sendBeacons(ctx context.Context, genesis wire.Genesis, self wire.NodeID) {
	for int(self) >= len(genesis.Nodes) && sleepUntilDone(ctx, beaconInterval) {
		// An error means that ctx has ended.
		receivers, _ := api.Call(ctx, n, func(_ api.Operations, done func([]wire.NodeID, error)) {
			done(n.core.DrawBeaconReceivers(&genesis), nil)
		})
		for _, receiver := range receivers {
			n.transport.SendBeacon(receiver)
		}
	}
}

func (n *Node) handleBeacon(sender wire.NodeID) {
	n.loop.Run(func() {
		if n.core.HandleBeacon(sender) {
			n.logger.Error(`a node that this one has never known says that it is in the cluster, so this node's files may be from before a growth. `+
				`If the cluster has that node, restart this one with the cluster.yaml from "shiftkv cluster export" of that node`, "sender", sender)
		}
	})
}

// checkSingleNodeUpgrade refuses an unconfirmed data directory of a cluster of one from before format 7. Such a cluster could
// grow, so the directory may be a snapshot from before that. Opening it records the confirmation, because it raises the format.
func checkSingleNodeUpgrade(configuration config.Node, genesis wire.Genesis, fileSystem vfs.FS) error {
	isAlone := len(config.GetLatestRoster(genesis)) == 1
	if !isAlone || configuration.IsSingleNodeConfirmed || !storage.HasEarlierFormat(fileSystem, configuration.DataDirectory) {
		return nil
	}
	return errors.New(`the data directory is from a release in which a cluster of one node could grow, and the cluster file has one node. ` +
		`If no node was ever added, run "shiftkv serve" once with --confirm-single-node. ` +
		`Otherwise these files precede the growth: start the node with the cluster.yaml from "shiftkv cluster export"`)
}
