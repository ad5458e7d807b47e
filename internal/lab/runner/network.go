package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/faultplan"
	"github.com/jorvik-press/shiftkv/internal/lab/firewall"
	"github.com/jorvik-press/shiftkv/internal/lab/flood"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

var attackFaultKinds = map[scenario.AttackMode]report.FaultKind{
	scenario.ModeBlock:        report.FaultBlock,
	scenario.ModeBlockInbound: report.FaultBlockInbound,
	scenario.ModeBlockPeers:   report.FaultBlockPeers,
	scenario.ModeFlood:        report.FaultFlood,
	scenario.ModeFloodInbound: report.FaultFlood,
}

func (r *runner) createFloodSender(shardCount int) {
	r.floodSender = flood.NewSender(flood.Config{
		Scenario: r.Scenario, ShardCount: shardCount, TLSConfig: r.clientTLS, SourceAddresses: r.Topology.GetAttackerAddresses(),
		Index: r.Topology.FloodIndex, Count: r.Topology.FloodMachineCount, Recorder: r.recorder,
	})
}

func (r *runner) recordFloodCounts() {
	r.record.AddCount("flood requests answered", int(r.floodSender.AnsweredCount.Load()))
	r.record.AddCount("flood requests refused", int(r.floodSender.RefusedCount.Load()))
	r.record.AddCount("flood requests without a response", int(r.floodSender.FailedCount.Load()))
}

// runNetworkEvents applies attacks, isolated zones and lost replies. At each start or end of an event it installs the whole
// state at once, so a moving attack has no gap and no overlap.
func (r *runner) runNetworkEvents(ctx context.Context, events []faultplan.Event, attackStart time.Time) {
	var floods sync.WaitGroup
	defer floods.Wait()
	var boundaries []time.Duration
	for _, event := range events {
		boundaries = append(boundaries, event.Start, event.End)
	}
	slices.Sort(boundaries)
	stopByIndex := map[int]func(){}
	for _, boundary := range slices.Compact(boundaries) {
		if !timing.SleepUntil(ctx, attackStart.Add(boundary)) {
			return
		}
		offset := max(boundary, time.Since(attackStart))
		isActive := func(event faultplan.Event) bool { return event.Start <= offset && offset < event.End }
		var activeEvents []faultplan.Event
		for index, event := range events {
			if isActive(event) {
				activeEvents = append(activeEvents, event)
				if stopByIndex[index] == nil {
					stopByIndex[index] = r.startNetworkEvent(ctx, event, &floods)
				}
			}
		}
		r.applyNetworkState(activeEvents)
		for index, stop := range stopByIndex {
			if !isActive(events[index]) {
				stop()
				delete(stopByIndex, index)
			}
		}
	}
}

// startNetworkEvent records the start of event and starts its flood. It returns the function that ends both.
func (r *runner) startNetworkEvent(ctx context.Context, event faultplan.Event, floods *sync.WaitGroup) (stop func()) {
	recordEnd := func() {}
	if event.Mode == "" && r.Topology.MachineIndex == 0 {
		recordEnd = r.recordFault(report.Fault{Kind: report.FaultKind(event.Kind), Nodes: event.Nodes, Zone: event.Zone})
	} else if nodes := r.selectLocalNodes(event.Nodes); len(nodes) > 0 {
		recordEnd = r.recordFault(report.Fault{Kind: attackFaultKinds[event.Mode], Nodes: nodes})
	}
	floodContext, stopFlood := context.WithCancel(ctx)
	if r.floodSender != nil && event.Mode.IsFlood() {
		for _, id := range event.Nodes {
			floods.Go(func() { r.floodSender.FloodNode(floodContext, r.Topology.Nodes[id], event.Flood) })
		}
	}
	return func() {
		stopFlood()
		recordEnd()
	}
}

func (r *runner) applyNetworkState(activeEvents []faultplan.Event) {
	var blocks []firewall.Block
	var isolatedZones []int
	replyLossShare := 0.0
	for _, event := range activeEvents {
		replyLossShare = max(replyLossShare, event.WriteShare)
		for index, dropPercent := range event.DropPercents {
			blocks = append(blocks, firewall.Block{Node: r.Topology.Nodes[event.Nodes[index]], Mode: event.Mode, DropPercent: dropPercent})
		}
		if event.Kind == scenario.FaultIsolateZone {
			isolatedZones = append(isolatedZones, event.Zone)
		}
	}
	if len(r.Scenario.Attacks) > 0 || slices.ContainsFunc(r.Scenario.Faults, scenario.Fault.IsZoneFault) {
		r.reportProblem(r.firewall.SetIsolatedZones(isolatedZones))
		r.reportProblem(r.firewall.SetBlocks(blocks))
	}
	if r.generator != nil {
		r.generator.SetReplyLossShare(replyLossShare)
		r.generator.SetIsolatedZones(isolatedZones)
	}
}
