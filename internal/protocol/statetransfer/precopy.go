package statetransfer

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// PrecopyInterval separates the rounds of a pre-copy.
	PrecopyInterval = 500 * time.Millisecond
	// PrecopyTimeout ends an attempt in which too few members have a copy or are advancing toward one.
	PrecopyTimeout     = 10 * time.Second
	maxPrecopyDuration = 10 * time.Minute
	precopySourceCount = 4
)

// Precopy is a leader's attempt to have each future member copy the state from a random current one. A copy is only in
// memory and authorizes nothing: it shortens the time between the seal and the successor's first commit.
// The caller fills the exported fields, and starts the result of NewRace.
type Precopy struct {
	Group   wire.GroupAddress
	Members []wire.Member
	// IsResumed is set if an earlier leader has already waited for the slower members.
	IsResumed bool
	// GetQuorum returns the number of copies that are enough.
	GetQuorum func() int
	// DrawSources returns the current members that can send the state, in random order. It returns at least one.
	DrawSources     func() []wire.NodeID
	GetAppliedIndex func() uint64
	// OnRepeat runs before each round but the first.
	OnRepeat func()
	// OnProgress runs when a quorum is advancing, which postpones the deadline.
	OnProgress func(deadline time.Duration)
	// Done receives Members, those with a copy first, once all have one, or a quorum after the first round.
	Done func(members []wire.Member)

	endpoint *rpc.Endpoint
	race     rpc.Race
	// hasCopy and isAdvancing are indexed like Members. isAdvancing covers one round.
	hasCopy, isAdvancing []bool
	// minIndex is the applied index of the previous round, which every healthy source has reached.
	minIndex    uint64
	maxDeadline time.Duration
}

// NewRace returns the race that runs the pre-copy. Done does not run after a timeout.
func (p *Precopy) NewRace(endpoint *rpc.Endpoint) *rpc.Race {
	now := endpoint.Clock.Now()
	p.endpoint, p.maxDeadline = endpoint, now+maxPrecopyDuration
	p.hasCopy, p.isAdvancing = make([]bool, len(p.Members)), make([]bool, len(p.Members))
	p.race = rpc.Race{Class: wire.ClassMaintenance, Delay: PrecopyInterval, Deadline: now + PrecopyTimeout, RunRound: p.runRound}
	p.race.OnTimeout = func() {
		endpoint.Counters.FailedPrecopies++
		endpoint.Logger.Debug("too few nodes copied a shard's state, so its rotation starts again", "copy_count", countTrue(p.hasCopy), "member_count", len(p.Members))
	}
	return &p.race
}

func (p *Precopy) hasQuorum(flags []bool) bool { return countTrue(flags) >= p.GetQuorum() }

func countTrue(flags []bool) (count int) {
	for _, isSet := range flags {
		if isSet {
			count++
		}
	}
	return count
}

// runRound also asks the members that have a copy, so that few entries remain to be fetched after the seal.
func (p *Precopy) runRound(round int) {
	if p.hasQuorum(p.hasCopy) {
		p.finish()
		return
	}
	if round > 0 {
		p.OnRepeat()
	}
	copy(p.isAdvancing, p.hasCopy)
	sources := p.DrawSources()
	for memberIndex, member := range p.Members {
		// Each member starts at another source, so that few sources send the state twice.
		request := &wire.PrecopyRequest{Group: p.Group, Incarnation: member.Incarnation, MinIndex: p.minIndex}
		request.Sources = p.endpoint.OrderCandidates(sources, memberIndex%len(sources))[:min(precopySourceCount, len(sources))]
		p.race.Call(member.Node, request, func(body wire.Value) { p.recordReply(memberIndex, body) })
	}
	p.minIndex = p.GetAppliedIndex()
}

func (p *Precopy) recordReply(memberIndex int, body wire.Value) {
	switch reply := body.(type) {
	case *wire.Refusal:
		p.isAdvancing[memberIndex] = reply.Reason == wire.RefusalInProgress
	case *wire.Acknowledgement:
		p.hasCopy[memberIndex], p.isAdvancing[memberIndex] = true, true
		if hasAllCopies := !slices.Contains(p.hasCopy, false); hasAllCopies || p.IsResumed && p.hasQuorum(p.hasCopy) {
			p.finish()
		}
	}
	// The term may end before the next round.
	if p.hasQuorum(p.isAdvancing) {
		p.race.Deadline = min(p.endpoint.Clock.Now()+PrecopyTimeout, p.maxDeadline)
		p.OnProgress(p.race.Deadline)
	}
}

func (p *Precopy) finish() {
	p.race.Finish()
	var ready, others []wire.Member
	for memberIndex, member := range p.Members {
		if p.hasCopy[memberIndex] {
			ready = append(ready, member)
		} else {
			others = append(others, member)
		}
	}
	p.Done(append(ready, others...))
}
