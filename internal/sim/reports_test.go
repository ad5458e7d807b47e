package sim_test

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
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
	f := startFixture(t, newConfig())
	dropMessages(f, func(sent message, body wire.Value) bool {
		return sent.to == blocked && len(wire.AppendValue(nil, body)) > env.MaxFragmentCount*env.FragmentSize
	})
	nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
	f.require(err == nil && len(nodes) == f.Config.NodeCount, "got %d nodes and error %v", len(nodes), err)
	for _, node := range nodes {
		f.require(node.Report != nil && node.Report.AreStreamsBlocked == (node.ID == blocked), "node %d reported %+v", node.ID, node.Report)
	}
}
