package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// startWithTwoOutsideNodes returns a cluster of 64 nodes with two outside the large zone, and the check for the reserved stop of the first.
func startWithTwoOutsideNodes(t *testing.T) (_ *fixture, checkStop func() error) {
	config := newConfig()
	config.NodeCount, config.ShardCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 64, 32, 0, 5*time.Second
	f := startFixture(t, config)
	outside := f.ListNodes()[:2]
	f.setSmallZone(outside...)
	stop := wire.StopReservation{Node: outside[0], ExpiresAt: wire.NewTimestamp(f.GetWallTime().Add(time.Minute))}
	f.updateCatalog(api.CatalogUpdate{Stops: &wire.StopReservations{Reservations: []wire.StopReservation{stop}}})
	f.SetLayoutFrozen(false)
	var nodes []adminapi.NodeHealth
	for index, id := range f.ListNodes() {
		if nodes = append(nodes, adminapi.NodeHealth{ID: id, IsReachable: true, Zone: "a"}); slices.Contains(outside, id) {
			nodes[index].Zone = "b"
		}
	}
	return f, func() error {
		status := adminapi.ClusterStatus{NodeHealth: nodes}
		for shard, group := range f.GetNode(0).GetNodeStatus().Directory {
			status.Shards = append(status.Shards, adminapi.ShardStatus{Shard: wire.ShardID(shard), IsAvailable: true, Members: group.Members, ActiveMembers: group.Members})
		}
		return safety.CheckGroupZonesCanSpare(status, outside[:1])
	}
}

// "ok-to-stop --wait" reserves the stop once checkStop is its only error.
func TestStopOutsideALargeZoneIsApprovedWithManyShards(t *testing.T) {
	t.Parallel()
	const checkCount = 5
	f, checkStop := startWithTwoOutsideNodes(t)
	f.RunFor(7 * time.Second)
	for range checkCount {
		f.RunFor(7 * time.Second)
		checkError := checkStop()
		f.require(checkError == nil, "during the reservation, the check returned %v", checkError)
	}
	f.RunFor(40 * time.Second)
	f.require(checkStop() != nil, "every group still has the second outside node after the expiry of the reservation")
}
