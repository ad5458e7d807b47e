package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestLeaderWithStaleCatalogKeepsTheGroupsCatalogVersion(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	removed, staleNodes := others[0], slices.Concat(others[1:], s.getFollowers())
	dropMessages(s.fixture, func(sent message, _ *wire.CatalogRequest) bool { return slices.Contains(staleNodes, sent.from) })
	version := s.fixture.updateCatalog(api.CatalogUpdate{DeleteNodes: []wire.NodeID{removed}})
	s.Crash(removed)
	s.RunFor(3 * time.Second)
	s.rotate(1)
	s.require(s.getDescriptor().CatalogVersion == version, "the group was not drawn from the roster of version %d", version)
	staleSealCount := 0
	for range 10 {
		if s.GetNode(s.getLeader()).GetNodeStatus().CatalogVersion < version {
			staleSealCount++
		}
		s.rotate(1)
		actual := s.getDescriptor().CatalogVersion
		s.require(actual >= version, "CatalogVersion is %d, expected at least %d", actual, version)
	}
	s.require(staleSealCount > 0, "no leader had a stale catalog")
}
