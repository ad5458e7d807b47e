package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ConfirmToken implements api.Operations.
func (n *Node) ConfirmToken(hash wire.Digest, source api.TokenSource, done func(wire.Token, error)) {
	refresh := n.RefreshCatalog
	switch source {
	case api.SourceSystemShard:
	case api.SourceAnyShard:
		refresh = n.RefreshRevocations
	case api.SourceShardOrPeers:
		refresh = n.refreshFromShardOrPeers
	}
	n.AuthorizeAfter(refresh, hash, wire.AllRoles, done)
}

// refreshFromShardOrPeers fails while a peer has a newer catalog, which gossip then delivers.
func (n *Node) refreshFromShardOrPeers(done func(error)) {
	n.RefreshRevocations(func(err error) {
		if err == nil {
			done(nil)
			return
		}
		n.CollectNodeReports(func(nodes []api.ReportedNode, err error) {
			if !isNewestAmongHalf(n.directory.Catalog.Version, nodes) {
				err = api.ErrUnavailable
			}
			done(err)
		})
	})
}

// isNewestAmongHalf reports whether at least half of the active nodes answered, and no node has a catalog after version.
func isNewestAmongHalf(version wire.Version, nodes []api.ReportedNode) bool {
	activeCount, reportCount := 0, 0
	for _, node := range nodes {
		if node.Report != nil && node.Report.CatalogVersion > version {
			return false
		}
		if node.IsDraining {
			continue
		}
		if activeCount++; node.Report != nil {
			reportCount++
		}
	}
	return 2*reportCount >= activeCount
}
