package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestResetWithoutSurvivorsKeepsTheWritesBeforeTheLastRotation(t *testing.T) {
	config := newConfig()
	config.Tuning.SkipsValueRetention, config.Tuning.CopyCount = false, 8
	s, _ := startDisjointGroupsWithConfig(t, 1, config)
	s.restoreKeys(s.closeShard(), "paged")
	isShared := func(node wire.NodeID) bool {
		return slices.Contains(s.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members, node)
	}
	for s.rotate(1); slices.ContainsFunc(s.getMembers(), isShared); s.rotate(1) {
	}
	s.via = s.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members[0]
	s.RunFor(time.Minute)
	members := s.getMembers()
	s.Crash(members...)
	s.restoreKeys(s.removeNodesAndReset(members))
	s.requireValue("paged", backupValue)
}
