package core

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// trafficService answers and collects traffic reports. It runs one collection at a time, which concurrent callers share.
type trafficService struct {
	endpoint    *rpc.Endpoint
	getRoster   func() []wire.Node
	getReport   func() wire.TrafficReport
	collections rpc.Batcher[func([]api.NodeTraffic, error)]
}

func (n *Node) startTrafficReports() {
	s := &trafficService{endpoint: n.endpoint, getRoster: n.reports.getRoster, getReport: func() (empty wire.TrafficReport) { return empty }}
	s.collections = rpc.Batcher[func([]api.NodeTraffic, error)]{Clock: n.endpoint.Clock, MaxRunning: 1, RunBatch: s.runCollection}
	n.traffic = s
	rpc.Handle(n.endpoint, func(caller rpc.Caller, _ *wire.TrafficRequest) { caller.Reply(new(s.getReport())) })
}

// SetTrafficReporter makes getReport the source of this node's traffic reports. It must not wait.
func (n *Node) SetTrafficReporter(getReport func() wire.TrafficReport) {
	n.traffic.getReport = getReport
}

// CollectTrafficReports implements api.Operations.
func (n *Node) CollectTrafficReports(done func([]api.NodeTraffic, error)) {
	n.traffic.collections.Add(done)
}

func (s *trafficService) runCollection(waiters []func([]api.NodeTraffic, error)) {
	roster := s.getRoster()
	nodes := make([]api.NodeTraffic, len(roster))
	for index, node := range roster {
		nodes[index].Node = node
	}
	s.endpoint.StartFanOut(&rpc.FanOut{
		Nodes: wire.ListNodeIDs(roster), Request: &wire.TrafficRequest{}, Timeout: reportTimeout + s.endpoint.RoundTrip.GetFarthestDistance(),
		AcceptReply: func(index int, reply wire.Value) bool {
			nodes[index].Report, _ = reply.(*wire.TrafficReport)
			return true
		},
		Done: func() {
			for _, done := range waiters {
				done(nodes, nil)
			}
			s.collections.FinishBatch()
		},
	})
}
