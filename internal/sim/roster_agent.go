package sim

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

const rosterPollInterval = 500 * time.Millisecond

// clusterFile is the part of a node's cluster file that follows the roster.
type clusterFile struct {
	nodes   []wire.Node
	version wire.Version
}

// pollRostersPeriodically models the roster agent of each server: it updates the cluster file, and joins once the node is ready.
func (c *Cluster) pollRostersPeriodically() {
	for _, target := range c.nodes {
		target.machine.Submit(func() {
			status := target.protocol.GetNodeStatus()
			if status.CatalogVersion > max(1, target.clusterFile.version) {
				target.clusterFile = clusterFile{status.Nodes, status.CatalogVersion}
			}
			if _, isDue := target.findJoiningEntry(status.Nodes); isDue && status.IsReady {
				target.commitJoin(c.Config.ShardCount)
			}
		})
	}
	c.Schedule(rosterPollInterval, c.pollRostersPeriodically)
}

func (n *node) findJoiningEntry(roster []wire.Node) (_ wire.Node, exists bool) {
	entry, _ := admin.FindNode(roster, n.machine.ID)
	return entry, entry.PendingSteps&wire.StepJoin != 0 && entry.PublicKeys[0] == n.publicKey
}

// commitJoin ignores errors, because the next poll repeats it.
func (n *node) commitJoin(shardCount int) {
	n.protocol.GetCatalog(true, func(catalog api.Catalog, err error) {
		entry, isDue := n.findJoiningEntry(catalog.Nodes)
		if err != nil || !isDue {
			return
		}
		entry.PendingSteps &^= wire.KeyReplacementSteps // Simulated nodes have no private keys to replace.
		n.protocol.MeasureClusterTime(func(now wire.Timestamp, timeErr error) {
			update, err := admin.PlanJoin(catalog, entry, shardCount, func() (wire.Timestamp, error) { return now, timeErr })
			if update.ExpectedVersion = catalog.Version; err == nil {
				n.protocol.UpdateCatalog(update, func(wire.Version, error) {})
			}
		})
	})
}
