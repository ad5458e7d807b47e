package sim_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestRemovalIgnoresALostValueThatTheNodeNeverHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.NodeCount, config.Tuning.CopyCount, config.Settings.IsRelocationPaused = 36, 0, false
		f := startFixture(t, config)
		holders := f.listNodesWithValue(f.save(f.NewPut(0, objectSize)))
		drained := excludeNodes(f.ListNodes(), holders...)[:2]
		f.setDraining(true, drained...)
		// Nodes with full disks leave every group, so their crash stops no shard.
		f.setSpaceLevel(env.SpaceVeryLow, holders)
		f.rotate(3)
		f.Crash(holders...)
		f.SetLayoutFrozen(false)
		f.RunFor(time.Minute)
		via := excludeNodes(f.ListNodes(), slices.Concat(holders, drained)...)[0]
		// Each new absence changes the holders, and a removal is refused until the shard has counted its copies again.
		f.pollUntil("the count of copies after the last absence", func() bool {
			status := f.GetNode(via).GetNodeStatus()
			return len(status.AbsentNodes) == len(holders) && f.getStatus().Copies.HolderVersion >= status.HolderVersion
		})
		f.freezeLayout()
		violation := f.RemoveDrainedNode(via, drained[0])
		f.save(f.NewPut(0, objectSize))
		err := f.RemoveDrainedNode(via, drained[1])
		f.require(err == nil, "the removal after a new write of the key returned %v", err)
		knownbug.ExpectFailure(t, "bug-small-cluster-stops-rotating", violation)
	})
}
