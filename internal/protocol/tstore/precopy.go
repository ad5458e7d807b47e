package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	precopyInterval = 500 * time.Millisecond
	// precopyTimeout ends an attempt in which too few members have a copy or are advancing toward one.
	precopyTimeout     = 10 * time.Second
	precopyIdleTimeout = 5 * precopyInterval
	maxPrecopyDuration = 10 * time.Minute
	precopySourceCount = 4
)

// precopy is a leader's attempt to have each future member copy the state from a random current one.
type precopy struct {
	group   *group
	race    rpc.Race
	members []wire.Member
	// hasCopy and isAdvancing are indexed like members. isAdvancing covers one round.
	hasCopy, isAdvancing []bool
	// minIndex is the applied index of the previous round, which every healthy source has reached.
	minIndex    uint64
	maxDeadline time.Duration
	done        func([]wire.Member)
}

// precopyState calls done, with the members that have a copy first, once all have one, or majority + 2k after the first round.
func (g *group) precopyState(members []wire.Member, done func([]wire.Member)) {
	now := g.endpoint.Clock.Now()
	p := &precopy{
		group: g, members: members, hasCopy: make([]bool, len(members)), isAdvancing: make([]bool, len(members)),
		maxDeadline: now + maxPrecopyDuration, done: done,
	}
	p.race = rpc.Race{Class: wire.ClassMaintenance, Delay: precopyInterval, Deadline: now + precopyTimeout, RunRound: p.runRound}
	p.race.OnTimeout = func() {
		g.endpoint.Logger.Warn("too few nodes copied a shard's state, so its rotation starts again", "copy_count", countTrue(p.hasCopy), "member_count", len(members))
	}
	g.leader.rotation.race = &p.race
	g.endpoint.StartRace(&p.race)
}

func countTrue(flags []bool) (count int) {
	for _, isSet := range flags {
		if isSet {
			count++
		}
	}
	return count
}

// runRound also asks the members that have a copy, so that few entries remain to be fetched after the seal.
func (p *precopy) runRound(int) {
	g := p.group
	quorum := placement.GetQuorums(len(p.members), int(g.store.getRollbackLimit())).Handover
	if countTrue(p.hasCopy) >= quorum {
		p.finish()
		return
	}
	if countTrue(p.isAdvancing) >= quorum {
		p.race.Deadline = min(g.endpoint.Clock.Now()+precopyTimeout, p.maxDeadline)
	}
	copy(p.isAdvancing, p.hasCopy)
	sources := g.drawPrecopySources()
	for memberIndex, member := range p.members {
		// Each member starts at another source, so that few sources send the state twice.
		request := &wire.PrecopyRequest{Group: g.address, Incarnation: member.Incarnation, MinIndex: p.minIndex}
		request.Sources = g.endpoint.OrderCandidates(sources, memberIndex%len(sources))[:min(precopySourceCount, len(sources))]
		p.race.Call(member.Node, request, func(body wire.Value) { p.recordReply(memberIndex, body) })
	}
	p.minIndex = g.getApplied().Index
}

func (p *precopy) recordReply(memberIndex int, body wire.Value) {
	switch reply := body.(type) {
	case *wire.Refusal:
		p.isAdvancing[memberIndex] = reply.Reason == wire.RefusalInProgress
	case *wire.Acknowledgement:
		if p.hasCopy[memberIndex], p.isAdvancing[memberIndex] = true, true; !slices.Contains(p.hasCopy, false) {
			p.finish()
		}
	}
}

func (p *precopy) finish() {
	p.race.Finish()
	var ready, others []wire.Member
	for memberIndex, member := range p.members {
		if p.hasCopy[memberIndex] {
			ready = append(ready, member)
		} else {
			others = append(others, member)
		}
	}
	p.done(append(ready, others...))
}

// drawPrecopySources returns the members that answer the leader, in random order.
func (g *group) drawPrecopySources() (sources []wire.NodeID) {
	heardAfter := g.endpoint.Clock.Now() - missingTimeout
	for _, member := range g.endpoint.Random.Perm(len(g.nodes)) {
		if progress := &g.leader.members[member]; member == g.selfIndex || !progress.isRecovering && progress.heardAt >= heardAfter {
			sources = append(sources, g.nodes[member])
		}
	}
	return sources
}
