package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRemovalIgnoresALostValueThatTheNodeNeverHeld(t *testing.T) {
	for _, isInPage := range []bool{false, true} {
		t.Run(fmt.Sprintf("isInPage=%t", isInPage), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRemovalsBesideALostValue(t, isInPage) })
		})
	}
}

// lostValueScript has a value whose holders have all crashed, and two draining nodes that never held it.
type lostValueScript struct {
	*fixture
	holders, drained []wire.NodeID
	via              wire.NodeID
}

func startLostValueScript(t *testing.T, isInPage bool) lostValueScript {
	config := newConfig()
	config.NodeCount, config.Tuning.CopyCount, config.Settings.IsRelocationPaused = 36, 0, false
	f := startFixture(t, config)
	holders := f.listNodesWithValue(f.save(f.NewPut(0, objectSize)))
	if isInPage {
		f.flush()
	}
	drained := excludeNodes(f.ListNodes(), holders...)[:2]
	f.setDraining(true, drained...)
	// Nodes with full disks leave every group, so their crash stops no shard.
	f.setSpaceLevel(env.SpaceVeryLow, holders)
	f.rotate(3)
	f.Crash(holders...)
	s := lostValueScript{f, holders, drained, excludeNodes(f.ListNodes(), slices.Concat(holders, drained)...)[0]}
	s.countCopies(len(holders))
	return s
}

// Each new absence changes the holders, and a removal is refused until the shard has counted its copies again.
func (s lostValueScript) countCopies(absentCount int) {
	s.SetLayoutFrozen(false)
	s.RunFor(time.Minute)
	s.pollUntil("the count of copies after the last absence", func() bool {
		status, copies := s.GetNode(s.via).GetNodeStatus(), s.getStatus().Copies
		return len(status.AbsentNodes) == absentCount && copies.HolderVersion >= status.HolderVersion && copies.UncountedPageCount == 0
	})
	s.freezeLayout()
}

func checkRemovalsBesideALostValue(t *testing.T, isInPage bool) {
	s := startLostValueScript(t, isInPage)
	err := s.RemoveDrainedNode(s.via, s.drained[0])
	s.require(err == nil, "the removal of a node that never held the value returned %v", err)

	requireRefusal := func() {
		err := s.RemoveDrainedNode(s.via, s.holders[0])
		s.require(err != nil && strings.Contains(err.Error(), "has not confirmed"), "the removal of a holder of the lost value returned %v", err)
	}
	// The first refusal precedes the next count of a page, and the second follows it.
	s.setDraining(true, s.holders[0])
	requireRefusal()
	s.countCopies(len(s.holders))
	requireRefusal()
	if !isInPage {
		s.save(s.NewPut(0, objectSize))
		err = s.RemoveDrainedNode(s.via, s.drained[1])
		s.require(err == nil, "the removal after a new write of the key returned %v", err)
	}
}

func TestRemovalIgnoresALostValueWhoseHoldersWereRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLostValueScript(t, false)
		s.updateCatalog(api.CatalogUpdate{DeleteNodes: s.holders})
		s.countCopies(0)
		violation := s.RemoveDrainedNode(s.via, s.drained[0])
		s.save(s.NewPut(0, objectSize))
		err := s.RemoveDrainedNode(s.via, s.drained[1])
		s.require(err == nil, "the removal after a new write of the key returned %v", err)
		knownbug.ExpectFailure(t, "bug-small-cluster-stops-rotating", violation)
	})
}
