// Package faultplan expands the attacks and faults of a scenario into a list of events. The list depends
// only on the scenario and the snapshot, so every machine computes the same one.
package faultplan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/attacker"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// randomStream separates the plan's random sequence from the other uses of the seed.
const randomStream = 1 << 63

// Event is one fault of a set of nodes. Times are offsets from the start of the attack phase.
type Event struct {
	// Exactly one of Mode and Kind is set.
	Mode       scenario.AttackMode
	Kind       scenario.FaultKind
	Nodes      []wire.NodeID
	Start, End time.Duration
	// DropPercents has one element for each of Nodes, if Mode is set.
	DropPercents []int
	Flood        scenario.Flood
	// BackupAt is when the data directory is copied for a FaultOldDisk.
	BackupAt time.Duration
	// WriteShare is the share of the writes that a FaultLoseWriteReplies affects.
	WriteShare float64
	Slowdown   slowdown.Slowdown
	// Zone is the index of the zone of a FaultIsolateZone.
	Zone int
}

// IsDiskFault reports whether the event empties or rolls back a disk. Such an event has exactly one node.
func (e Event) IsDiskFault() bool {
	return e.Kind == scenario.FaultWipe || e.Kind == scenario.FaultOldDisk
}

type planner struct {
	scenario     scenario.Scenario
	snapshot     attacker.Snapshot
	machineNodes []wire.NodeID
	random       *rand.Rand
	events       []Event
}

// Build returns the events of s, sorted by Start. Apart from FaultKillAll, FaultKillMachine and FaultSlowMachine, events
// that overlap in time have no node in common, so crashes add to the attacked nodes, and both add to a lost zone.
// FaultKillMachine kills machineNodes, or acts like FaultKill if there are none.
func Build(s scenario.Scenario, snapshot attacker.Snapshot, machineNodes []wire.NodeID) []Event {
	p := planner{scenario: s, snapshot: snapshot, machineNodes: machineNodes, random: rand.New(rand.NewPCG(s.Seed, randomStream))}
	for _, fault := range s.Faults {
		if fault.IsZoneFault() {
			p.addPeriodicFault(fault)
		}
	}
	for _, attack := range s.Attacks {
		p.addAttack(attack)
	}
	for _, fault := range s.Faults {
		switch end := fault.GetEnd(s.Duration); {
		case fault.Start >= end || fault.IsZoneFault():
		case fault.Kind == scenario.FaultRollingCrash:
			p.addRollingCrash(fault)
		case fault.Kind == scenario.FaultLoseWriteReplies:
			p.events = append(p.events, Event{Kind: fault.Kind, Start: fault.Start, End: end, WriteShare: fault.Share})
		case fault.Kind == scenario.FaultSlowMachine:
			nodes := p.getAllNodes()
			p.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
			p.events = append(p.events, Event{Kind: fault.Kind, Nodes: nodes[:fault.GetNodeCount(s.NodeCount)], Start: fault.Start, End: end, Slowdown: fault.Slowdown})
		default:
			p.addPeriodicFault(fault)
		}
	}
	slices.SortStableFunc(p.events, func(left, right Event) int { return cmp.Compare(left.Start, right.Start) })
	return p.events
}

func (p *planner) addAttack(attack scenario.Attack) {
	end := attack.GetEnd(p.scenario.Duration)
	budget := attack.GetNodeCount(p.scenario.NodeCount)
	idleNodes := p.getIdleNodes(attack.Start, end)
	onTime := cmp.Or(attack.OnTime, end-attack.Start)
	var nodes, candidates []wire.NodeID
	for start := attack.Start; start < end; start += onTime + attack.OffTime {
		if nodes == nil || attack.IsMoving {
			// A moving attack returns to a node only after it has been through all the others.
			if candidates = subtractNodes(candidates, nodes); len(candidates) < budget {
				candidates = subtractNodes(idleNodes, nodes)
			}
			nodes = p.snapshot.ChooseNodes(attack.Target, candidates, budget, p.random)
		}
		event := Event{
			Mode: attack.Mode, Nodes: nodes, Start: start, End: min(start+onTime, end),
			Flood: attack.Flood,
		}
		for index := range nodes {
			dropPercent := 100
			if attack.IsLossless(index) {
				dropPercent = 0
			} else if attack.Mode.IsFlood() {
				dropPercent = 40 + 10*p.random.IntN(6)
			}
			event.DropPercents = append(event.DropPercents, dropPercent)
		}
		p.events = append(p.events, event)
	}
}

// addRollingCrash keeps a constant number of nodes down. The first crashes last up to twice the downtime,
// which staggers all later restarts.
func (p *planner) addRollingCrash(fault scenario.Fault) {
	end := fault.GetEnd(p.scenario.Duration)
	slotCount := fault.GetNodeCount(p.scenario.NodeCount)
	for slot := range slotCount {
		start := fault.Start
		restart := start + fault.Downtime + fault.Downtime*time.Duration(slot)/time.Duration(slotCount)
		for ; start < end; start, restart = restart, restart+fault.Downtime {
			p.addProcessEvents(Event{Kind: scenario.FaultKill, Start: start, End: min(restart, end)}, 1)
		}
	}
}

func (p *planner) addPeriodicFault(fault scenario.Fault) {
	end := fault.GetEnd(p.scenario.Duration)
	for start := fault.Start; start < end; start += cmp.Or(fault.Period, end) {
		event := Event{
			Kind: fault.Kind, Start: start, End: min(start+fault.Downtime, p.scenario.Duration),
			BackupAt: start - fault.BackupAge,
		}
		switch fault.Kind {
		case scenario.FaultKillAll:
			event.Nodes = p.getAllNodes()
		case scenario.FaultKillMachine:
			event.Nodes = p.machineNodes
		case scenario.FaultIsolateZone, scenario.FaultBlockZone:
			event.Zone = p.scenario.FindZone(fault.Zone)
			nodeZones := p.scenario.AssignZones()
			event.Nodes = slices.DeleteFunc(p.getAllNodes(), func(id wire.NodeID) bool { return nodeZones[id] != event.Zone })
			if fault.Kind == scenario.FaultBlockZone {
				event.Kind, event.Mode, event.DropPercents = "", scenario.ModeBlock, slices.Repeat([]int{100}, len(event.Nodes))
			}
		}
		if len(event.Nodes) > 0 {
			p.events = append(p.events, event)
		} else {
			p.addProcessEvents(event, fault.GetNodeCount(p.scenario.NodeCount))
		}
	}
}

// addProcessEvents adds one copy of event for each of nodeCount random nodes.
func (p *planner) addProcessEvents(event Event, nodeCount int) {
	// The margin excludes a node that restarts at this very moment.
	idleNodes := p.getIdleNodes(event.Start-1, event.End+1)
	for _, index := range p.random.Perm(len(idleNodes))[:min(nodeCount, len(idleNodes))] {
		event.Nodes = []wire.NodeID{idleNodes[index]}
		p.events = append(p.events, event)
	}
}

// getIdleNodes returns the sorted nodes that have no event between start and end.
func (p *planner) getIdleNodes(start, end time.Duration) []wire.NodeID {
	var busyNodes []wire.NodeID
	for _, event := range p.events {
		isExclusive := event.Kind != scenario.FaultKillAll && event.Kind != scenario.FaultSlowMachine
		if isExclusive && event.Start < end && start < event.End {
			busyNodes = append(busyNodes, event.Nodes...)
		}
	}
	slices.Sort(busyNodes)
	return subtractNodes(p.getAllNodes(), busyNodes)
}

func (p *planner) getAllNodes() []wire.NodeID {
	nodes := make([]wire.NodeID, p.scenario.NodeCount)
	for index := range nodes {
		nodes[index] = wire.NodeID(index)
	}
	return nodes
}

func subtractNodes(nodes, sortedExclusions []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id wire.NodeID) bool {
		_, isExcluded := slices.BinarySearch(sortedExclusions, id)
		return isExcluded
	})
}
