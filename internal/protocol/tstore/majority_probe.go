package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// The interval between probes doubles up to probeIntervalPerMember times the group size, or to the interval of
	// heartbeats. A group thus sends at least 10 probes a second, and no more than its leader's heartbeats and their responses.
	probeIntervalPerMember = 100 * time.Millisecond
	// majorityProbeTimeout lets a congested member's reply count.
	majorityProbeTimeout = 5 * time.Second
)

// majorityProber replaces the barriers' retries and the campaigns of a member that no majority answers. Those ask the
// whole group several times a second, and cannot succeed. It instead asks one missing member at a time.
//
// The first reply of a missing member makes it ask all the others, and their requests make those members do the same. So
// once the network works, the first probe of any member resumes the whole group within a few round trips. For the
// same reason, a wrong suspension costs two round trips. It affects only liveness. See journal/groups-without-majority.md.
type majorityProber struct {
	*membership
	machine *stateMachine
	// onResume runs when a suspension has ended.
	onResume func()

	// repliedAt holds the time of each member's last reply to a barrier, a campaign or a probe.
	repliedAt []time.Duration
	// missing holds the members that have not replied since the suspension, in the order of the next probes. It is nil
	// unless this member is suspended.
	missing   []int
	resumedAt time.Duration

	timer    env.Timer
	interval time.Duration
	// hasNewReply makes the next round ask every missing member, at nextBroadcastAt or later.
	hasNewReply     bool
	nextBroadcastAt time.Duration
	// nextReactionAt limits the probes that requests start, because their senders may receive nothing.
	nextReactionAt time.Duration
}

// isSuspended reports that this member must start no request to the whole group.
func (p *majorityProber) isSuspended() bool { return p.missing != nil }

func (p *majorityProber) isMajorityWithout(missing []int) bool {
	return len(p.nodes)-len(missing) >= p.majority
}

func (p *majorityProber) getMaxInterval() time.Duration {
	return min(time.Duration(len(p.nodes))*probeIntervalPerMember, idleHeartbeatInterval)
}

// checkMajority suspends this member unless a majority has replied since askedAt. Every member must have been asked since then.
func (p *majorityProber) checkMajority(askedAt time.Duration) {
	if p.isSuspended() || p.resumedAt >= askedAt {
		return
	}
	var missing []int
	for offset := 1; offset < len(p.nodes); offset++ {
		if member := (p.selfIndex + offset) % len(p.nodes); p.repliedAt[member] < askedAt {
			missing = append(missing, member)
		}
	}
	if !p.isMajorityWithout(missing) {
		p.missing, p.interval, p.hasNewReply = missing, p.endpoint.RoundTrip.GetTimeout(), false
		p.runRound()
	}
}

// recordReply must be called for each reply of member, and for a refusal too.
func (p *majorityProber) recordReply(member int) {
	now, index := p.endpoint.Clock.Now(), slices.Index(p.missing, member)
	if p.repliedAt[member] = now; index < 0 {
		return
	}
	p.missing = slices.Delete(p.missing, index, index+1)
	if p.isMajorityWithout(p.missing) {
		p.timer.Stop()
		p.missing, p.resumedAt = nil, now
		p.onResume()
	} else if !p.hasNewReply {
		p.timer.Stop()
		p.hasNewReply, p.interval = true, p.endpoint.RoundTrip.GetTimeout()
		p.timer = p.endpoint.Clock.RunAfter(max(0, p.nextBroadcastAt-now), p.runRound)
	}
}

// recordMessage must be called for each other message of member, which proves only one direction of the link.
func (p *majorityProber) recordMessage(member int) {
	if !slices.Contains(p.missing, member) {
		return
	}
	if now := p.endpoint.Clock.Now(); now >= p.nextReactionAt {
		p.nextReactionAt = now + p.getMaxInterval()
		p.probeMembers(member)
	}
}

func (p *majorityProber) runRound() {
	if p.isRetired {
		return
	}
	if p.hasNewReply {
		p.hasNewReply, p.nextBroadcastAt = false, p.endpoint.Clock.Now()+p.interval+p.endpoint.GetBackoff()
		p.probeMembers(p.missing...)
	} else {
		p.probeMembers(p.missing[0])
		p.missing = append(p.missing[1:], p.missing[0])
	}
	// The random part keeps the members of a group from probing at the same instants.
	p.timer = p.endpoint.Clock.RunAfter(p.interval/2+p.endpoint.DrawDuration(p.interval), p.runRound)
	p.interval = min(2*p.interval, p.getMaxInterval())
}

// probeMembers sends a barrier's request, because a node that knows a later group answers that with its descriptor.
func (p *majorityProber) probeMembers(members ...int) {
	request := &wire.BarrierRequest{Group: p.address, Applied: p.machine.getCheckpoint()}
	race := &rpc.Race{Class: wire.ClassBackground, Delay: majorityProbeTimeout, Deadline: p.endpoint.Clock.Now() + majorityProbeTimeout}
	race.RunRound = func(int) {
		for _, member := range members {
			race.Call(p.nodes[member], request, func(wire.Value) { p.recordReply(member) })
		}
	}
	p.endpoint.StartRace(race)
}
