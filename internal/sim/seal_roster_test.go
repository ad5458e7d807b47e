package sim_test

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestLeaderWithStaleCatalogKeepsTheGroupsCatalogVersion(t *testing.T) {
	config := newConfig()
	config.NodeCount = 100
	f := startFixture(t, config)
	staleNodes := excludeNodes(f.getNonMembers(), f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)
	removed := staleNodes[len(staleNodes)-1]
	dropMessages(f, func(sent message, view *wire.View) bool {
		return view.Shard == wire.SystemShard && slices.Contains(staleNodes, sent.to)
	})
	version := f.updateCatalog(api.CatalogUpdate{DeleteNodes: []wire.NodeID{removed}})
	f.Crash(removed)
	isLeaderCurrent := func() bool { return f.GetNode(f.getLeader()).GetNodeStatus().CatalogVersion >= version }
	f.waitUntil("the leader's new catalog", isLeaderCurrent)
	staleSealCount := 0
	for range 6 {
		if !isLeaderCurrent() {
			staleSealCount++
		}
		f.rotate(1)
		actual := f.getDescriptor().CatalogVersion
		f.require(actual >= version, "CatalogVersion is %d after %d seals of stale leaders, expected at least %d", actual, staleSealCount, version)
	}
	f.require(staleSealCount > 0, "no leader had a stale catalog")
}
