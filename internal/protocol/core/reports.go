package core

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	reportTimeout = 1500 * time.Millisecond
	// maxRunningCollections lets the two requests of one health check wait at the same time.
	maxRunningCollections = 2
	// A health check makes the nodes probe in a roster of up to maxProbedRosterSize. In a larger one, each node probes
	// after every half to whole maxProbeInterval instead.
	maxProbedRosterSize = 32
	maxProbeInterval    = time.Minute
)

// Probe tests a part of the node, sets its fields of report, and then calls done on the event loop. If that takes over
// a second, the node may count as unreachable.
type Probe func(report *wire.NodeReport, done func())

// reportService answers and collects node reports. A report is from memory: it has the results of the last probes,
// which cost a sync and TLS handshakes. One run of those is in progress at most.
type reportService struct {
	endpoint  *rpc.Endpoint
	getRoster func() []wire.Node
	reporters []func(*wire.NodeReport)
	probes    []Probe
	// refreshReporters precedes the reporters in a request that needs a probe.
	refreshReporters  func(done func())
	checkSampledPaths func(done func(map[wire.NodeID]pathFaults))

	probeResults wire.NodeReport
	probeWaiters []func()
	collections  rpc.Batcher[collectionWaiter]
}

type collectionWaiter struct {
	needsProbe bool
	done       func([]api.ReportedNode, error)
}

func (n *Node) startReports() {
	s := &reportService{
		endpoint: n.endpoint, getRoster: func() []wire.Node { return n.directory.Catalog.Roster.Nodes },
		probes: []Probe{n.reportPaths}, refreshReporters: n.verifier.RefreshVerification, checkSampledPaths: n.checkSampledPaths,
	}
	s.collections = rpc.Batcher[collectionWaiter]{Clock: n.endpoint.Clock, MaxRunning: maxRunningCollections, RunBatch: s.runCollection}
	n.reports = s
	n.AddReporter(func(report *wire.NodeReport) {
		report.HasUnknownCommand, report.Formats = n.endpoint.Counters.UnknownCommands > 0, n.endpoint.GetFormats()
		report.IsReady, report.CatalogVersion, report.Incarnation = n.GetNodeStatus().IsReady, n.directory.Catalog.Version, n.endpoint.Incarnation
	})
	rpc.Handle(n.endpoint, s.handleRequest)
	s.schedulePeriodicProbes(n.endpoint.DrawDuration(maxProbeInterval))
}

// AddReporter makes reporter set its fields of each report, after the probes and the earlier reporters. It must not wait.
func (n *Node) AddReporter(reporter func(*wire.NodeReport)) {
	n.reports.reporters = append(n.reports.reporters, reporter)
}

// AddProbe makes probe contribute to the reports of this node.
func (n *Node) AddProbe(probe Probe) { n.reports.probes = append(n.reports.probes, probe) }

// CollectNodeReports implements api.Operations.
func (n *Node) CollectNodeReports(done func([]api.ReportedNode, error)) {
	n.reports.collections.Add(collectionWaiter{needsProbe: true, done: done})
}

// CollectRecentNodeReports implements api.Operations.
func (n *Node) CollectRecentNodeReports(done func([]api.ReportedNode, error)) {
	n.reports.collections.Add(collectionWaiter{needsProbe: n.reports.isRosterSmall(), done: done})
}

func (s *reportService) isRosterSmall() bool { return len(s.getRoster()) <= maxProbedRosterSize }

func (s *reportService) schedulePeriodicProbes(delay time.Duration) {
	s.endpoint.Clock.RunAfter(delay, func() {
		if !s.isRosterSmall() {
			s.runProbes(func() {})
		}
		s.schedulePeriodicProbes(maxProbeInterval - s.endpoint.DrawDuration(maxProbeInterval/2))
	})
}

// runProbes shares a run that is in progress, so that a slow probe does not make the repeats of its request start others.
func (s *reportService) runProbes(done func()) {
	if s.probeWaiters = append(s.probeWaiters, done); len(s.probeWaiters) > 1 {
		return
	}
	results := new(wire.NodeReport)
	rpc.RunParallel(len(s.probes), len(s.probes), func(index int, done func(error)) {
		s.probes[index](results, func() { done(nil) })
	}, func(error) {
		waiters := s.probeWaiters
		s.probeResults, s.probeWaiters = *results, nil
		for _, waiter := range waiters {
			waiter()
		}
	})
}

func (s *reportService) handleRequest(caller rpc.Caller, request *wire.NodeReportRequest) {
	var steps []func(done func())
	if request.NeedsProbe {
		steps = append(steps, s.runProbes, s.refreshReporters)
	}
	rpc.RunParallel(len(steps), len(steps), func(index int, done func(error)) {
		steps[index](func() { done(nil) })
	}, func(error) {
		report := s.probeResults
		for _, reporter := range s.reporters {
			reporter(&report)
		}
		caller.Reply(&report)
	})
}

func (s *reportService) runCollection(waiters []collectionWaiter) {
	needsProbe := slices.ContainsFunc(waiters, func(waiter collectionWaiter) bool { return waiter.needsProbe })
	var nodes []api.ReportedNode
	var sample map[wire.NodeID]pathFaults
	pendingCount := 2
	finishStep := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		markDividedNodes(nodes, s.endpoint.Self, sample)
		for _, waiter := range waiters {
			waiter.done(nodes, nil)
		}
		s.collections.FinishBatch()
	}
	s.collectReports(s.getRoster(), needsProbe, func(reported []api.ReportedNode) { nodes = reported; finishStep() })
	// Periodic checks of a large cluster must cause no handshakes.
	if needsProbe {
		s.checkSampledPaths(func(checked map[wire.NodeID]pathFaults) { sample = checked; finishStep() })
	} else {
		finishStep()
	}
}

func (s *reportService) collectReports(roster []wire.Node, needsProbe bool, done func([]api.ReportedNode)) {
	nodes, startedAt := make([]api.ReportedNode, len(roster)), s.endpoint.Clock.Now()
	for index, node := range roster {
		nodes[index].Node = node
	}
	distance := s.endpoint.RoundTrip.GetFarthestDistance()
	timeout := reportTimeout + distance
	if needsProbe {
		// Two peers are at most twice as far from each other as from this node.
		timeout += getStreamCheckTimeout(2*distance) - minStreamCheckTimeout
	}
	s.endpoint.StartFanOut(&rpc.FanOut{
		Nodes: wire.ListNodeIDs(roster), Request: &wire.NodeReportRequest{NeedsProbe: needsProbe}, Timeout: timeout,
		AcceptReply: func(index int, reply wire.Value) bool {
			nodes[index].Report, _ = reply.(*wire.NodeReport)
			return true
		},
		Done: func() {
			// A node that cannot decode the request has answered it with a notice.
			for index, node := range nodes {
				if node.Report == nil {
					nodes[index].FormatMismatch = s.endpoint.FindFormatMismatch(node.ID, startedAt-formatMismatchLifetime)
				}
			}
			done(nodes)
		},
	})
}
