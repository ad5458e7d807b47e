package core

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// With these limits, a collection from 4,096 nodes takes 6 s if none of them answers.
const (
	maxConcurrentReports = 1024
	reportTimeout        = 1500 * time.Millisecond
	reportRetryDelay     = 300 * time.Millisecond
)

// Reporter sets its fields of report, and then calls done on the event loop. If that takes over a second, the
// node may count as unreachable.
type Reporter func(report *wire.NodeReport, done func())

// AddReporter makes reporter contribute to each report of this node. Reporters start in the order of their addition.
func (n *Node) AddReporter(reporter Reporter) { n.reporters = append(n.reporters, reporter) }

func (n *Node) handleReportRequest(caller rpc.Caller, request *wire.NodeReportRequest) {
	status := n.GetNodeStatus()
	report := &wire.NodeReport{IsReady: status.IsReady, CatalogVersion: status.CatalogVersion, Incarnation: n.endpoint.Incarnation}
	reporters := n.reporters
	if request.ChecksStreams {
		// Only CollectNodeReports sets ChecksStreams. The periodic requests of neighbours need neither check.
		reporters = append(slices.Clip(reporters), n.reportStreams, n.refreshRefillReport)
	}
	rpc.RunParallel(len(reporters), len(reporters), func(index int, done func(error)) {
		reporters[index](report, func() { done(nil) })
	}, func(error) { caller.Reply(report) })
}

// CollectNodeReports implements api.Operations.
func (n *Node) CollectNodeReports(done func([]api.ReportedNode, error)) {
	n.collectReports(n.directory.Catalog.Roster.Nodes, &wire.NodeReportRequest{ChecksStreams: true}, done)
}

func (n *Node) collectReports(roster []wire.Node, request *wire.NodeReportRequest, done func([]api.ReportedNode, error)) {
	nodes := make([]api.ReportedNode, len(roster))
	rpc.RunParallel(len(roster), maxConcurrentReports, func(index int, done func(error)) {
		nodes[index].Node = roster[index]
		race := &rpc.Race{Class: wire.ClassBackground, Delay: reportRetryDelay, Deadline: n.endpoint.Clock.Now() + reportTimeout}
		race.OnTimeout = func() { done(nil) }
		race.RunRound = func(int) {
			race.Call(roster[index].ID, request, func(reply wire.Value) {
				race.Finish()
				nodes[index].Report, _ = reply.(*wire.NodeReport)
				done(nil)
			})
		}
		n.endpoint.StartRace(race)
	}, func(err error) { done(nodes, err) })
}
