package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The limit is two groups. Neither rotation is sealed, so the node is free again afterwards.
func TestPrecopiesCountTowardTheMembershipLimit(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ShardCount = 40, 2
	f := startFixture(t, config)
	nodes, groups := f.ListNodes(), f.GetNode(0).GetNodeStatus().Directory
	for _, group := range groups {
		nodes = excludeNodes(nodes, group.Members...)
	}
	probeNode := func() *wire.ProbeReply { return f.sendRequest(nodes[0], &wire.ProbeRequest{}).(*wire.ProbeReply) }
	for _, shard := range []wire.ShardID{1, 2} {
		f.sendRequest(nodes[0], &wire.ProbeRequest{IsForJob: true})
		reply := probeNode()
		f.require(!reply.IsBusy, "the node is busy before the pre-copy of shard %d", shard)
		descriptor := f.sendRequest(0, &wire.ViewRequest{Group: wire.GroupAddress{Shard: shard}}).(*wire.Refusal).Descriptor
		f.sendRequest(nodes[0], &wire.PrecopyRequest{Group: descriptor.Group, Incarnation: reply.Member.Incarnation, Sources: descriptor.GetNodes()})
	}
	// The reservations of the probes expire first.
	f.RunFor(2 * time.Second)
	f.require(probeNode().IsBusy, "the node is not busy after two pre-copies")
	f.RunFor(3 * time.Second)
	f.require(!probeNode().IsBusy, "the node is busy after its pre-copies have expired")
}

// Lost messages prolong each probe, so several leaders probe a node before any of them starts its pre-copy.
func TestSimultaneousRotationsKeepTheMembershipLimit(t *testing.T) {
	t.Parallel()
	const roundCount, membershipLimit = 10, 2
	config := newConfig()
	config.NodeCount, config.ShardCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 256, 5, 27, 4*time.Second
	f := startFixture(t, config)
	f.Network.Conditions.LossRate = 0.05
	excessCount := 0
	for range roundCount {
		f.SetLayoutFrozen(false)
		f.RunFor(2 * time.Second)
		f.freezeLayout()
		groupCounts := make([]int, config.NodeCount)
		for _, group := range f.GetNode(0).GetNodeStatus().Directory {
			for _, member := range group.Members {
				if groupCounts[member]++; groupCounts[member] > membershipLimit {
					excessCount++
				}
			}
		}
	}
	f.require(excessCount == 0, "%d memberships exceeded the limit of %d", excessCount, membershipLimit)
}
