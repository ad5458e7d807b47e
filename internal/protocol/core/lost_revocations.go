package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// revocationDelayPerNode spreads the nodes' attempts, so that most find the revocations committed.
	revocationDelayPerNode = 5 * time.Millisecond
	revocationRetryDelay   = time.Second
)

// repeatLostRevocations commits again those of revocations that the system shard has lost.
func (n *Node) repeatLostRevocations(revocations directory.Revocations) {
	catalog := n.directory.Catalog
	n.endpoint.Clock.RunAfter(n.endpoint.DrawDuration(revocationDelayPerNode*time.Duration(1+len(catalog.Roster.Nodes))), func() {
		// Without the cluster time, the plan may spare administrators that a later one revokes.
		update, isFinal := catalog.PlanLostRevocations(revocations), n.endpoint.HasClusterTime() || len(revocations) == 0
		finish := func(_ wire.Version, err error) {
			if err != nil || !isFinal {
				n.endpoint.Clock.RunAfter(revocationRetryDelay, func() { n.repeatLostRevocations(revocations) })
			}
		}
		if len(update.DeleteTokens) == 0 {
			finish(0, nil)
		} else {
			n.UpdateCatalog(update, finish)
		}
	})
}
