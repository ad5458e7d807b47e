package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestStopOutsideALargeZoneIsApprovedWithManyShards(t *testing.T) {
	const checkCount = 5
	config := newConfig()
	config.NodeCount, config.ShardCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 64, 32, 0, 5*time.Second
	f := startFixture(t, config)
	outside := f.ListNodes()[:2]
	f.setSmallZone(outside...)
	f.SetLayoutFrozen(false)
	var nodes []adminapi.NodeHealth
	for index, id := range f.ListNodes() {
		if nodes = append(nodes, adminapi.NodeHealth{ID: id, IsReachable: true, Zone: "a"}); slices.Contains(outside, id) {
			nodes[index].Zone = "b"
		}
	}
	var obstacle error
	for range checkCount {
		f.RunFor(7 * time.Second)
		status := adminapi.ClusterStatus{NodeHealth: nodes}
		for shard, group := range f.GetNode(0).GetNodeStatus().Directory {
			status.Shards = append(status.Shards, adminapi.ShardStatus{Shard: wire.ShardID(shard), IsAvailable: true, Members: group.Members, ActiveMembers: group.Members})
		}
		if obstacle = status.CheckGroupZonesCanSpare(outside[:1]); obstacle == nil {
			break
		}
	}
	knownbug.ExpectFailure(t, "bug-ok-to-stop-ignores-group-zones", obstacle)
}
