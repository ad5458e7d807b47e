package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDiskSpaceProbeReportsFullDisksAndLeavesNoCopy(t *testing.T) {
	f := startFixture(t, newConfig())
	objectCount := len(f.listCopies())
	for _, fullCount := range []int{0, 1, len(f.ListNodes()) - 1} {
		f.setSpaceLevel(env.SpaceLow, f.ListNodes()[:fullCount])
		isFull, err := callNode(f, 0, api.Operations.ProbeDiskSpace)
		f.require(err == nil && isFull == (fullCount > 1), "the probe returned %t and %v with %d full disks", isFull, err, fullCount)
	}
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	f.SetLayoutFrozen(false)
	f.require(f.RunUntil(func() bool { return len(f.listCopies()) == objectCount }, 3*deletionTimeout+10*f.Config.Settings.EpochDuration), "a copy of a probe remains")
}

func TestDiskSpaceProbeFailsWhileTheSecondZoneHasNoStreams(t *testing.T) {
	const blocked = 3
	f := startSpanningFixture(t, 4)
	f.setSmallZone(blocked)
	dropMessages(f, func(sent message, body wire.Value) bool {
		return sent.to == blocked && len(wire.AppendValue(nil, body)) > env.MaxFragmentCount*env.FragmentSize
	})
	_, err := runCall(f, 0, api.Operations.ProbeDiskSpace)
	f.require(err != nil, "the probe succeeded, although no large value can be stored")
}
