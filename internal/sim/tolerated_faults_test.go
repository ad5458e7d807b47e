package sim_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startSizedFixture returns a cluster with the real group size, whose groups rotate only for a reason.
func startSizedFixture(t *testing.T, nodeCount, zoneCount int, faults placement.Faults) *fixture {
	config := newConfig()
	config.NodeCount, config.ZoneCount, config.Tuning.GroupSize, config.Tuning.CopyCount = nodeCount, zoneCount, 0, 0
	config.Settings.EpochDuration = time.Hour
	config.Settings = faults.ApplyTo(config.Settings)
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	return f
}

func TestFaultsChangeUnderLoadAndCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 96
		f := startSizedFixture(t, nodeCount, 4, placement.Faults{})
		load := &growthLoad{nodeCount: nodeCount / 2}
		load.scheduleOperations(f)
		for index, step := range []struct {
			request      adminapi.MaintenanceRequest
			expectedSize int
		}{
			{adminapi.MaintenanceRequest{BlockedPercent: new(15)}, 27},
			{adminapi.MaintenanceRequest{HasZoneLoss: new(true)}, 63},
			{adminapi.MaintenanceRequest{BlockedPercent: new(10)}, 43},
			{adminapi.MaintenanceRequest{HasZoneLoss: new(false)}, 19},
		} {
			crashed := []wire.NodeID{wire.NodeID(nodeCount - 1 - index), wire.NodeID(nodeCount/2 + index)}
			f.requestMaintenance(step.request)
			f.Crash(crashed...)
			f.RunFor(wire.CutoffMargin)
			f.Restart(crashed...)
			f.RunFor(7 * time.Second)
			f.requireGroupSizes(step.expectedSize)
			f.require(f.getStatus().RollbackLimit == step.expectedSize/6, "k is %d in a group of %d", f.getStatus().RollbackLimit, step.expectedSize)
		}
		f.require(load.readCount > 500 && load.errorCount == 0, "load = %+v, expected over 500 reads, and no error", *load)
		load.isStopped = true
	})
}

func TestFaultsThatNoGroupToleratesAreRefusedOrReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startSizedFixture(t, 48, 4, placement.Faults{HasZoneLoss: true})
		f.requireGroupSizes(23)
		for detail, request := range map[string]adminapi.MaintenanceRequest{"more zones": {BlockedPercent: new(20)}, "from 10% to 20%": {BlockedPercent: new(0)}} {
			_, err := f.RequestMaintenance(0, request)
			f.require(err != nil && strings.Contains(err.Error(), detail), "RequestMaintenance(%v) returned %v, expected %q", request, err, detail)
		}
		update := api.CatalogUpdate{PutNodes: slices.Clone(f.Genesis.Nodes[:36])}
		for index := range update.PutNodes {
			update.PutNodes[index].Zone = "merged"
		}
		f.updateCatalog(update)
		f.requestMaintenance(adminapi.MaintenanceRequest{Rotate: true})
		f.RunFor(10 * time.Second)
		f.requireGroupSizes(17)
		status, err := f.GetClusterStatus(0)
		f.require(err == nil && status.Faults.HasZoneLoss && status.GetDimensions().CheckFaults(status.Faults) != nil, "the status is %+v, with error %v", status, err)
	})
}

// The largest groups still serve, recover and rotate while all of their faults happen at once.
func TestLargestGroupSurvivesItsFaults(t *testing.T) {
	t.Parallel()
	const nodeCount, zoneCount = 256, 6
	faults := placement.Faults{BlockedPercent: placement.MaxBlockedPercent, HasZoneLoss: true}
	f := startSizedFixture(t, nodeCount, zoneCount, faults)
	f.requireGroupSizes(119)
	write, epoch := f.save(f.NewPut(0, objectSize)), f.getEpoch()
	others := excludeNodes(f.ListNodes()[1:], f.ListZoneNodes(1)...)
	f.Random.Shuffle(len(others), func(first, second int) { others[first], others[second] = others[second], others[first] })
	f.Crash(append(f.ListZoneNodes(1), others[:faults.GetDownCount(nodeCount)]...)...)
	f.requireValue(0, 0, write)
	f.waitUntil("a rotation", func() bool { return f.getEpoch() > epoch })
	f.requireValue(0, 0, f.saveVia(0, f.NewPut(0, objectSize)))
}
