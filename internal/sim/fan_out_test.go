package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func startLargeFixture(t *testing.T, nodeCount, shardCount int) *fixture {
	config := newConfig()
	config.NodeCount, config.ShardCount = nodeCount, shardCount
	return startFixture(t, config)
}

func (f *fixture) confirmToken(via wire.NodeID, source api.TokenSource) error {
	_, err := runCall(f, via, func(operations api.Operations, done func(wire.Token, error)) {
		operations.ConfirmToken(f.Genesis.Tokens[0].Hash, source, done)
	})
	return err
}

// Half of a sample would answer for about every other node of the minority.
func TestSampleConfirmsNoTokenInTheLargestMinority(t *testing.T) {
	const nodeCount, attemptCount = 300, 20
	f := startLargeFixture(t, nodeCount, 1)
	nodes := f.ListNodes()
	f.Crash(nodes[nodeCount*85/100:]...)
	f.require(f.confirmToken(0, api.SourcePeerSample) == nil, "a sample does not confirm the token while 85%% of the nodes run")
	f.Crash(nodes[nodeCount/2:]...)
	f.require(f.confirmToken(0, api.SourceAllPeers) == nil, "half of the nodes do not confirm the token")
	f.Crash(nodeCount/2 - 1)
	f.require(errors.Is(f.confirmToken(0, api.SourceAllPeers), api.ErrUnavailable), "a minority confirms the token")
	for _, via := range nodes[:attemptCount] {
		f.require(errors.Is(f.confirmToken(via, api.SourcePeerSample), api.ErrUnavailable), "a sample of a minority confirms the token on node %d", via)
	}
}

func TestConfirmationKeepsFindingTheOnlyAvailableShard(t *testing.T) {
	const shardCount, availableShard, attemptCount = 32, 20, 20
	f := startLargeFixture(t, 16, shardCount)
	dropMessages(f, func(_ message, request *wire.BarrierRequest) bool { return request.Group.Shard != availableShard })
	requests := recordMessages(f, func(sent message, _ *wire.ViewRequest) bool { return sent.from == 0 })
	hasSucceeded := false
	for attempt := range attemptCount {
		// The requests to the other shards outlast a successful confirmation.
		f.RunFor(api.ReadTimeout)
		requests.messages = nil
		err, askedShards := f.confirmToken(0, api.SourceAnyShard), map[wire.ShardID]bool{}
		for _, request := range requests.messages {
			askedShards[request.Body.(*wire.ViewRequest).Group.Shard] = true
		}
		f.require(len(askedShards) <= shardCount/3, "attempt %d asked %d shards", attempt, len(askedShards))
		f.require(err == nil || !hasSucceeded, "attempt %d returned %v after a success", attempt, err)
		hasSucceeded = err == nil
	}
	f.require(hasSucceeded, "none of %d attempts found shard %d", attemptCount, availableShard)
}

func TestLargeClusterProbesPeriodicallyAndOnDemand(t *testing.T) {
	const blocked = 3
	f := startLargeFixture(t, 40, 1)
	requireBlocked := func(collect func(api.Operations, func([]api.ReportedNode, error)), expected bool) {
		t.Helper()
		nodes, err := runCall(f, 0, collect)
		f.require(err == nil && nodes[blocked].Report.AreStreamsBlocked == expected, "got %+v and error %v, expected AreStreamsBlocked = %t", nodes[blocked].Report, err, expected)
	}
	f.Network.IsStreamBlocked = func(_, to wire.NodeID) bool { return to == blocked }
	f.RunFor(time.Minute + time.Second)
	requireBlocked(api.Operations.CollectRecentNodeReports, true)
	f.Network.IsStreamBlocked = nil
	requireBlocked(api.Operations.CollectNodeReports, false)
	requireBlocked(api.Operations.CollectRecentNodeReports, false)
}
