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
	precopyTimeout = 10 * time.Second
	// precopyIdleTimeout lets a transfer outlast the replacement of a silent leader.
	precopyIdleTimeout = idleLeaderTimeout + 4*precopyInterval
	maxPrecopyDuration = 10 * time.Minute
	precopySourceCount = 4
)

// precopy is a leader's attempt to have each future member copy the state from a random current one.
type precopy struct {
	// retainedCount is the number of members that stay in the group without a copy.
	retainedCount int

	group   *group
	race    rpc.Race
	members []wire.Member
	// hasCopy and isAdvancing are indexed like members. isAdvancing covers one round.
	hasCopy, isAdvancing []bool
	// minIndex is the applied index of the previous round, which every healthy source has reached.
	minIndex    uint64
	maxDeadline time.Duration
	// isResumed is set if an earlier leader has already waited for the slower members.
	isResumed bool
}

// precopyState proposes the seal, with the members that have a copy first, once all have one, or majority + 2k after the first round.
func (g *group) precopyState(members []wire.Member, drawnAt wire.Timestamp, order wire.DrawOrder, isResumed bool, retainedCount int) {
	now := g.endpoint.Clock.Now()
	p := &precopy{
		group: g, members: members, hasCopy: make([]bool, len(members)), isAdvancing: make([]bool, len(members)),
		maxDeadline: now + maxPrecopyDuration, isResumed: isResumed, retainedCount: retainedCount,
	}
	p.race = rpc.Race{Class: wire.ClassMaintenance, Delay: precopyInterval, Deadline: now + precopyTimeout, RunRound: p.runRound}
	p.race.OnTimeout = func() {
		g.endpoint.Counters.FailedPrecopies++
		g.endpoint.Logger.Debug("too few nodes copied a shard's state, so its rotation starts again", "copy_count", countTrue(p.hasCopy), "member_count", len(members))
	}
	// Elections must not prolong a pre-copy that does not advance.
	if !isResumed {
		g.rotation.planDeadline = p.race.Deadline
	}
	g.rotation.race, g.rotation.plan = &p.race, wire.PrecopyNotice{Group: g.address, Term: g.raft.term, Members: members, DrawnAt: drawnAt, Order: order}
	g.endpoint.StartRace(&p.race)
}

// announcePrecopy lets the next leader resume this member's pre-copy, if it has one.
func (g *group) announcePrecopy() {
	notice := g.rotation.plan
	if notice.Timeout = g.rotation.planDeadline - g.endpoint.Clock.Now(); notice.Timeout > 0 {
		g.notifyMembers(wire.ClassMaintenance, &notice)
	}
}

func (g *group) handlePrecopyNotice(_ rpc.Caller, _ int, notice *wire.PrecopyNotice) {
	successor := wire.Descriptor{Members: notice.Members}
	if notice.Term >= g.rotation.plan.Term && !g.rotation.race.IsRunning() && successor.HasDistinctMembers() {
		g.rotation.plan, g.rotation.planDeadline = *notice, g.endpoint.Clock.Now()+min(notice.Timeout, precopyTimeout)
	}
}

func (p *precopy) getQuorum() int {
	return placement.GetQuorums(len(p.members), getRollbackLimit(p.group.directory.Catalog.Roster)).Handover - p.retainedCount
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
func (p *precopy) runRound(round int) {
	g := p.group
	if countTrue(p.hasCopy) >= p.getQuorum() {
		p.finish()
		return
	}
	if round > 0 {
		g.announcePrecopy()
	}
	copy(p.isAdvancing, p.hasCopy)
	sources := g.drawPrecopySources()
	for memberIndex, member := range p.members {
		// Each member starts at another source, so that few sources send the state twice.
		request := &wire.PrecopyRequest{Group: g.address, Incarnation: member.Incarnation, MinIndex: p.minIndex}
		request.Sources = g.endpoint.OrderCandidates(sources, memberIndex%len(sources))[:min(precopySourceCount, len(sources))]
		p.race.Call(member.Node, request, func(body wire.Value) { p.recordReply(memberIndex, body) })
	}
	p.minIndex = g.machine.getApplied().Index
}

func (p *precopy) recordReply(memberIndex int, body wire.Value) {
	switch reply := body.(type) {
	case *wire.Refusal:
		p.isAdvancing[memberIndex] = reply.Reason == wire.RefusalInProgress
	case *wire.Acknowledgement:
		if p.hasCopy[memberIndex], p.isAdvancing[memberIndex] = true, true; !slices.Contains(p.hasCopy, false) || p.isResumed && countTrue(p.hasCopy) >= p.getQuorum() {
			p.finish()
		}
	}
	// The term may end before the next round.
	if countTrue(p.isAdvancing) >= p.getQuorum() {
		p.group.rotation.planDeadline = min(p.group.endpoint.Clock.Now()+precopyTimeout, p.maxDeadline)
		p.race.Deadline = p.group.rotation.planDeadline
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
	g := p.group
	g.rotation.plan.Members, g.rotation.plan.IsComplete = append(ready, others...), true
	// Otherwise the next leader that has committed an entry proposes the seal.
	canSeal := g.raft.isLeader() && g.machine.getApplied().Term == g.raft.term
	if !canSeal || p.isResumed {
		g.announcePrecopy()
	}
	if canSeal {
		g.proposeSeal(g.rotation.plan.Members, g.rotation.plan.DrawnAt, g.rotation.plan.Order)
	}
}

// drawPrecopySources returns the members that answer the leader, in random order.
func (g *group) drawPrecopySources() (sources []wire.NodeID) {
	for _, member := range g.endpoint.Random.Perm(len(g.nodes)) {
		if g.leader.isServing(member) {
			sources = append(sources, g.nodes[member])
		}
	}
	return sources
}
