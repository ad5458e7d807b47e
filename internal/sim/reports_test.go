package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestOneNodeCollectsReportsWhileNoShardIsAvailable(t *testing.T) {
	f := startFixture(t, newConfig())
	nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
	for _, node := range nodes {
		f.require(node.Report != nil && node.Report.IsReady, "node %d reported %+v, expected it to be ready", node.ID, node.Report)
	}
	f.Crash(f.ListNodes()[2:]...)
	nodes, err = runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
	for _, node := range nodes {
		f.require((node.Report != nil) == (node.ID < 2), "node %d reported %+v, expected reports of nodes 0 and 1 only", node.ID, node.Report)
	}
}

func TestReportNamesTheNodeWhoseStreamsAreBlocked(t *testing.T) {
	const blocked = 3
	for _, isInbound := range []bool{true, false} {
		f := startFixture(t, newConfig())
		f.Network.IsStreamBlocked = func(from, to wire.NodeID) bool { return isInbound && to == blocked || !isInbound && from == blocked }
		nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
		f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
		for _, node := range nodes {
			f.require(node.Report != nil && node.Report.AreStreamsBlocked == (node.ID == blocked), "isInbound=%t: node %d reported %+v", isInbound, node.ID, node.Report)
		}
	}
}

// Streams open, but no large message arrives before the check's timeout.
func TestSlowTransfersDoNotCountAsBlockedStreams(t *testing.T) {
	f := startFixture(t, newConfig())
	dropMessages(f, func(_ message, body wire.Value) bool {
		return len(wire.AppendValue(nil, body)) > env.MaxFragmentCount*env.FragmentSize
	})
	nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
	for _, node := range nodes {
		f.require(node.Report != nil && !node.Report.AreStreamsBlocked, "node %d reported %+v", node.ID, node.Report)
	}
	areBlocked, err := runCall(f, 0, api.Operations.CheckOwnStreams)
	f.require(err == nil && !areBlocked, "CheckOwnStreams returned %t and error %v", areBlocked, err)
}

func TestBlockOfStreamsIsReportedOnADistantLink(t *testing.T) {
	const blocked = 3
	config := newConfig()
	config.SiteIndexes = make([]int, config.NodeCount)
	for node := range config.SiteIndexes {
		config.SiteIndexes[node] = node
	}
	config.RoundTrips = sim.NewRoundTripMatrix(config.NodeCount, 140*time.Millisecond, 150*time.Millisecond)
	f := startFixture(t, config)
	f.Network.IsStreamBlocked = func(_, to wire.NodeID) bool { return to == blocked }
	for _, id := range []wire.NodeID{0, blocked} {
		areBlocked, err := runCall(f, id, api.Operations.CheckOwnStreams)
		f.require(err == nil && areBlocked == (id == blocked), "CheckOwnStreams of node %d returned %t and error %v", id, areBlocked, err)
	}
	nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
	for _, node := range nodes {
		f.require(node.Report != nil && node.Report.AreStreamsBlocked == (node.ID == blocked), "node %d reported %+v", node.ID, node.Report)
	}
}

// Each datagram ping takes at least 300 ms, so the round trips of a new stream exceed the check's timeout.
func TestSlowNodeDoesNotReportBlockedStreams(t *testing.T) {
	const slow = 3
	f := startFixture(t, newConfig())
	pings := dropMessages(f, func(sent message, ping *wire.PingRequest) bool { return sent.from == slow && len(ping.Padding) == 0 })
	streamPings := dropMessages(f, func(sent message, ping *wire.PingRequest) bool { return sent.from == slow && len(ping.Padding) > 0 })
	var report *wire.NodeReport
	sim.StartCall(f.Cluster, 0, api.Operations.CollectNodeReports, func(nodes []api.ReportedNode, _ error) { report = nodes[slow].Report })
	for range 10 {
		f.RunFor(50 * time.Millisecond)
		delayed := pings.messages
		pings.messages = nil
		f.RunFor(300 * time.Millisecond)
		f.deliver(delayed...)
	}
	f.require(len(streamPings.messages) > 0 && report != nil && !report.AreStreamsBlocked, "after %d stream pings, the report is %+v", len(streamPings.messages), report)
}

// Each letter of zones is one node. No stream connects a node of isolated to a node outside it.
func TestReportNamesTheNodesWhoseStreamsReachNoOtherZone(t *testing.T) {
	for _, test := range []struct {
		zones              string
		isolated, expected []wire.NodeID
	}{
		{"aaabb", []wire.NodeID{3, 4}, []wire.NodeID{3, 4}},
		{"aaabbb", []wire.NodeID{3, 4, 5}, []wire.NodeID{3, 4, 5}},
		{"aaaabc", []wire.NodeID{4, 5}, []wire.NodeID{4, 5}},
		{"aabbcc", []wire.NodeID{0, 1}, []wire.NodeID{0, 1}},
		{"aaaab", []wire.NodeID{4}, []wire.NodeID{4}},
		{"aaabb", []wire.NodeID{0}, []wire.NodeID{0}},
		{"aaabb", nil, nil},
	} {
		config := newConfig()
		config.NodeCount = len(test.zones)
		f := startFixture(t, config)
		roster := slices.Clone(f.Genesis.Nodes)
		for index := range roster {
			roster[index].Zone = test.zones[index : index+1]
		}
		f.updateCatalog(api.CatalogUpdate{PutNodes: roster})
		f.RunFor(10 * time.Second)
		dropMessages(f, func(sent message, ping *wire.PingRequest) bool {
			return len(ping.Padding) > 0 && slices.Contains(test.isolated, sent.from) != slices.Contains(test.isolated, sent.to)
		})
		nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
		f.require(err == nil && len(nodes) == len(roster), "got %d nodes and error %v", len(nodes), err)
		for _, node := range nodes {
			f.require(node.Report != nil && node.Report.AreStreamsBlocked == slices.Contains(test.expected, node.ID), "%+v: node %d reported %+v", test, node.ID, node.Report)
		}
	}
}

// Each letter of sets is one node, and streams connect only equal letters. Node 0 collects the reports.
func TestBlockOfStreamsBetweenTheHalvesOfOneZoneIsReported(t *testing.T) {
	for sets, expected := range map[string][]wire.NodeID{
		"aaabbb": {3, 4, 5}, "ababab": {1, 3, 5}, "aaaabb": {4, 5}, "aabbbb": {0}, "aabcde": {2, 3, 4, 5}, "abbbbb": {0}, "aaaaaa": nil,
	} {
		config := newConfig()
		config.NodeCount = len(sets)
		f := startFixture(t, config)
		dropMessages(f, func(sent message, ping *wire.PingRequest) bool {
			return len(ping.Padding) > 0 && sets[sent.from] != sets[sent.to]
		})
		nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
		f.require(err == nil && len(nodes) == len(sets), "got %d nodes and error %v", len(nodes), err)
		for _, node := range nodes {
			f.require(node.Report != nil && node.Report.AreStreamsBlocked == slices.Contains(expected, node.ID), "%s: node %d has the report %+v", sets, node.ID, node.Report)
		}
	}
}

func TestReportNamesTheNodeThatLosesFullDatagrams(t *testing.T) {
	const faulty = 3
	for _, isInbound := range []bool{false, true} {
		f := startFixture(t, newConfig())
		dropMessages(f, func(sent message, ping *wire.PingRequest) bool {
			return len(ping.Padding) > 1 && (isInbound && sent.to == faulty || !isInbound && sent.from == faulty)
		})
		nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
		f.require(err == nil && len(nodes) > faulty, "got %d nodes and error %v", len(nodes), err)
		for _, node := range nodes {
			isExpected := node.Report != nil && node.Report.AreFullDatagramsLost == (node.ID == faulty) && !node.Report.AreStreamsBlocked
			f.require(isExpected, "isInbound=%t: node %d reported %+v", isInbound, node.ID, node.Report)
		}
	}
}

func TestBlockOfStreamsBetweenTheHalvesOfALargeZoneIsReportedPeriodically(t *testing.T) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	dropMessages(f, func(sent message, ping *wire.PingRequest) bool {
		return len(ping.Padding) > 0 && sent.from%2 != sent.to%2
	})
	f.RunFor(2 * time.Minute)
	checkReports := func(collect func(api.Operations, func([]api.ReportedNode, error))) error {
		nodes, err := runCall(f, 0, collect)
		f.require(err == nil, "the collection returned %v", err)
		if !slices.ContainsFunc(nodes, func(node api.ReportedNode) bool { return node.Report.AreStreamsBlocked }) {
			return errors.New("no report has blocked streams")
		}
		return nil
	}
	knownbug.ExpectFailure(t, "bug-nodes-join-without-tcp", checkReports(api.Operations.CollectRecentNodeReports))
	err := checkReports(api.Operations.CollectNodeReports)
	f.require(err == nil, "with probes, %v", err)
}
