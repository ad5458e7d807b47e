package tstore

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// rotationRetryDelay separates the attempts of one leader.
	rotationRetryDelay = 500 * time.Millisecond
	// minRebalanceInterval separates the draws whose only purpose is a more even group. Each reserves memberships.
	minRebalanceInterval = 5 * time.Second
	// missingNodeTimeout is how long a group probes the one node that its successor lacks, unless that is a silent member.
	missingNodeTimeout = 2 * missingTimeout
	// sealTimeout is how long a seal waits for the leader's own sync, before the other members expect a commit.
	sealTimeout = 5 * time.Second
)

// rotation lets a leader draw a successor, have it copy the state, and propose the seal.
//
// Only the committed seal creates the successor, and it is the last entry with an effect. So a group has at most one
// successor, and any earlier step may be repeated or abandoned. The fields outlast terms, so that an election discards no progress.
type rotation struct {
	*membership
	log          *raftLog
	raft         *raftNode
	machine      *stateMachine
	recovery     *recovery
	leader       *leader
	zones        *zoneLayout
	proposals    *proposalQueue
	writeIDFloor *writeIDFloor
	generations  *generationSwitch
	schedule     *rotationSchedule
	// isFrozen points to Store.IsLayoutFrozen.
	isFrozen *bool

	nextAttemptAt, nextRebalanceAt time.Duration
	// race is the probe or the pre-copy. It continues after this member's term, until another member leads.
	race      *rpc.Race
	isSealing bool
	// sealDeadline is valid while isSealing is set.
	sealDeadline time.Duration
	// plan is the newest pre-copy of any leader. It may be resumed until planDeadline.
	plan         wire.PrecopyNotice
	planDeadline time.Duration
	// missingNodeDeadline is zero until a probe has lacked only one node.
	missingNodeDeadline time.Duration
}

func (r *rotation) startTerm() {
	r.nextAttemptAt, r.isSealing = 0, false
	r.schedule.startTerm()
}

func (r *rotation) cancelAttempt() { r.race.Finish() }

// isOverdue is false in a group that has not found enough nodes for a successor.
func (r *rotation) isOverdue() bool {
	return !*r.isFrozen && r.plan.Members != nil && r.schedule.hasOutlivedEpoch()
}

// isSealBlocked reports that this leader cannot append its seal, as on a hung disk. In an idle group, nobody else notices that.
func (r *rotation) isSealBlocked() bool {
	return r.isSealing && r.log.isSyncing() && r.endpoint.Clock.Now() >= r.sealDeadline
}

// hasCommittedInTerm reports that the state has every entry of the earlier terms, and so any earlier seal.
func (r *rotation) hasCommittedInTerm() bool { return r.machine.getApplied().Term == r.raft.term }

// startIfDue resumes the plan of an earlier leader, or starts a rotation if one is due. This member must lead.
func (r *rotation) startIfDue() {
	now := r.endpoint.Clock.Now()
	isBusy := r.isSealing || r.race.IsRunning() || now < r.nextAttemptAt
	needsSwitch := r.generations.needsSeal()
	switch hasPlan := now < r.planDeadline; {
	case isBusy || !r.hasCommittedInTerm():
	// An ordinary successor would not know that the switch is incomplete.
	case !needsSwitch && (*r.isFrozen || r.generations.isPending()):
	case hasPlan && r.plan.IsComplete:
		r.proposeSeal()
	case hasPlan:
		r.precopyState(r.plan, true)
	case needsSwitch || r.schedule.isDue():
		r.nextAttemptAt = now + rotationRetryDelay
		r.drawSuccessor(func([]wire.Member) bool { return true })
	case now >= r.nextRebalanceAt && r.schedule.canRebalance():
		// Each such rotation lowers the shortfall, so it needs no minimum age to bound their rate.
		r.nextRebalanceAt = now + minRebalanceInterval
		r.drawSuccessor(func(members []wire.Member) bool {
			return getZoneShortfall(r.directory.Catalog.Roster, members) < r.zones.getShortfall()
		})
	}
}

// drawSuccessor reads DrawnAt and Order before it draws, so the successor never claims to follow a cutoff that it precedes.
// It discards members for which isAcceptable is false.
func (r *rotation) drawSuccessor(isAcceptable func([]wire.Member) bool) {
	plan := wire.PrecopyNotice{DrawnAt: r.endpoint.GetPlacementTime(r.descriptor.DrawnAt), Order: r.schedule.getSuccessorOrder()}
	minSize := r.getMinSuccessorSize()
	minReplyCount := minSize
	needsSwitch := r.generations.needsSeal()
	if needsSwitch {
		minSize = min(minSize, len(r.nodes))
		minReplyCount = placement.GetMajority(minSize)
	} else if r.canRetainMember() {
		minReplyCount--
	}
	var probe wire.ProbeRequest
	if r.needsEveryActiveNode() || needsSwitch {
		probe = wire.ProbeRequest{IsRequiredMember: true, Shard: r.address.Shard, StateSize: r.machine.estimateStateSize()}
	}
	r.race = newMemberDraw(r.endpoint, r.directory, minReplyCount, probe, func(members []wire.Member) {
		if plan.Members = members; needsSwitch && members != nil {
			plan.Members, plan.RetainedCount = r.retainMembers(members, minSize)
		} else if len(members) < minSize {
			plan.Members, plan.RetainedCount = r.completeSuccessor(members)
		}
		if plan.Members != nil && isAcceptable(plan.Members) {
			r.precopyState(plan, false)
		}
	})
	r.endpoint.StartRace(r.race)
}

// retainMembers fills a successor up to size with members that have not answered. A generation switch must be
// possible with the bare majority that a waiver needs.
func (r *rotation) retainMembers(probed []wire.Member, size int) (members []wire.Member, retainedCount uint8) {
	members = probed
	for _, member := range r.descriptor.Members {
		if len(members) < size && !slices.ContainsFunc(probed, func(other wire.Member) bool { return other.Node == member.Node }) {
			members = append(members, member)
		}
	}
	return members, uint8(len(members) - len(probed))
}

// getMinSuccessorSize lets a group that refuses writes rotate at its current size, although a grown roster calls for more members.
func (r *rotation) getMinSuccessorSize() int {
	size := placement.GetMinGroupSize(r.directory.Catalog.Roster.GroupSize)
	if r.zones.hasIsolatedZone() {
		return min(size, len(r.nodes))
	}
	return size
}

func (r *rotation) needsEveryActiveNode() bool {
	return r.getMinSuccessorSize() == len(r.directory.Catalog.Roster.Order)
}

// canRetainMember reports that the successor needs every active node, and has a majority without one. A member
// that does not accept the probe may then stay a member, as if it lagged: the successor has its full quorums, and is not established
// without it. That replaces no unhealthy member, so only a scheduled rotation does it.
func (r *rotation) canRetainMember() bool {
	return r.needsEveryActiveNode() && r.getMinSuccessorSize() > 2 && r.schedule.isScheduled()
}

// completeSuccessor takes all active nodes but one, and returns the members of the successor, or nil. A node outside
// this group has no known incarnation, so the successor omits it. If it would then be smaller than this group, a
// draining member stays instead.
func (r *rotation) completeSuccessor(probed []wire.Member) (members []wire.Member, retainedCount uint8) {
	missingNodes := excludeNodes(r.directory.Catalog.Roster.Order, (&wire.Descriptor{Members: probed}).GetNodes()...)
	if len(missingNodes) != 1 || !r.raft.isLeader() {
		return nil, 0
	}
	if len(probed) != r.getMinSuccessorSize()-1 || !r.canRetainMember() {
		return nil, 0
	}
	now, retained := r.endpoint.Clock.Now(), r.descriptor.FindMember(missingNodes[0])
	r.missingNodeDeadline = cmp.Or(r.missingNodeDeadline, now+missingNodeTimeout)
	switch {
	case retained >= 0 && r.leader.isMissing(retained):
		return append(probed, r.descriptor.Members[retained]), 1
	case now < r.missingNodeDeadline:
		return nil, 0
	case retained < 0 && len(probed) >= len(r.nodes):
		return probed, 0
	case retained < 0:
		retained = slices.IndexFunc(r.nodes, func(node wire.NodeID) bool {
			return r.directory.Catalog.Roster.HasDrainingNode([]wire.NodeID{node}) && r.leader.isServing(r.descriptor.FindMember(node))
		})
	}
	if retained < 0 || !r.canPostponeInstall(retained) {
		return nil, 0
	}
	return append(probed, r.descriptor.Members[retained]), 1
}

// canPostponeInstall reports that the running member may have no state in the successor, until its disk accepts one. An older
// program would install it at once, and a member outside a critical zone may be needed to confirm writes although they commit.
func (r *rotation) canPostponeInstall(member int) bool {
	return r.descriptor.GetFormat() >= wire.SafetyFormat && !r.zones.isOutsideCriticalZone(member)
}

// precopyState has plan.Members copy the state, and then proposes the seal.
func (r *rotation) precopyState(plan wire.PrecopyNotice, isResumed bool) {
	precopy := &statetransfer.Precopy{
		Group: r.address, Members: plan.Members, IsResumed: isResumed, DrawSources: r.drawPrecopySources, OnRepeat: r.announcePrecopy,
		GetQuorum: func() int {
			quorum := placement.GetQuorums(len(plan.Members), getRollbackLimit(r.directory.Catalog.Roster)).Handover
			return max(quorum-int(plan.RetainedCount), placement.GetMajority(len(plan.Members)))
		},
		GetAppliedIndex: func() uint64 { return r.machine.getApplied().Index },
		OnProgress:      func(deadline time.Duration) { r.planDeadline = deadline },
		Done:            func(ordered []wire.Member) { r.finishPrecopy(ordered, isResumed) },
	}
	r.race = precopy.NewRace(r.endpoint)
	plan.Group, plan.Term = r.address, r.raft.term
	r.plan = plan
	// Elections must not prolong a pre-copy that does not advance.
	if !isResumed {
		r.planDeadline = r.race.Deadline
	}
	r.endpoint.StartRace(r.race)
}

func (r *rotation) finishPrecopy(members []wire.Member, isResumed bool) {
	r.plan.Members, r.plan.IsComplete = members, true
	// Otherwise the next leader that has committed an entry proposes the seal.
	canSeal := r.raft.isLeader() && r.hasCommittedInTerm()
	if !canSeal || isResumed {
		r.announcePrecopy()
	}
	if canSeal {
		r.proposeSeal()
	}
}

// drawPrecopySources returns the members that answer the leader, in random order.
func (r *rotation) drawPrecopySources() (sources []wire.NodeID) {
	for _, member := range r.endpoint.Random.Perm(len(r.nodes)) {
		if r.leader.isServing(member) {
			sources = append(sources, r.nodes[member])
		}
	}
	return sources
}

// announcePrecopy lets the next leader resume this member's pre-copy, if it has one.
func (r *rotation) announcePrecopy() {
	notice := r.plan
	if notice.Timeout = r.planDeadline - r.endpoint.Clock.Now(); notice.Timeout > 0 {
		r.notifyMembers(wire.ClassMaintenance, &notice)
	}
}

func (r *rotation) handlePrecopyNotice(notice *wire.PrecopyNotice) {
	successor := wire.Descriptor{Members: notice.Members}
	if notice.Term >= r.plan.Term && !r.race.IsRunning() && successor.HasDistinctMembers() {
		r.plan, r.planDeadline = *notice, r.endpoint.Clock.Now()+min(notice.Timeout, statetransfer.PrecopyTimeout)
	}
}

// proposeSeal proposes the successor of plan. If an election loses that entry, the next leader proposes it again. If two
// seals commit, only the first has an effect.
func (r *rotation) proposeSeal() {
	epoch, window := r.generations.getSuccessorEpoch(), wire.Epoch(r.config.WatermarkWindow)
	r.isSealing, r.sealDeadline = true, r.endpoint.Clock.Now()+sealTimeout
	r.writeIDFloor.advanceFloor()
	successor := &wire.Descriptor{
		Group:   wire.GroupAddress{Shard: r.address.Shard, Epoch: epoch, ID: wire.GroupID(r.endpoint.Random.Uint64())},
		Members: r.plan.Members, DrawnAt: r.plan.DrawnAt, Order: r.plan.Order, Predecessor: r.address, PredecessorNodes: r.nodes,
		Watermark: max(epoch, window) - window, RollbackLimit: uint8(getRollbackLimit(r.directory.Catalog.Roster)),
		// A leader with a stale catalog must not lower the version that leases are checked against.
		CatalogVersion:   max(r.directory.Catalog.RosterVersion, r.descriptor.CatalogVersion),
		ProbedEpochCount: r.schedule.getSuccessorProbedEpochCount(),
	}
	r.proposals.queueSeal(func(batch []*pb.Entry) *pb.Entry { return r.encodeSeal(successor, batch) })
}

// encodeSeal returns the seal that follows the synced log and batch. It applies those to a copy of the state,
// so that the seal has the digest and the watermark of the leader's state, whichever member publishes it.
func (r *rotation) encodeSeal(successor *wire.Descriptor, batch []*pb.Entry) *pb.Entry {
	state, seal := r.machine.state.Clone(), &wire.Seal{Successor: *successor}
	var unapplied []*pb.Entry
	if state.Applied.Index < r.log.last.Index {
		unapplied = r.log.getEntries(state.Applied.Index, r.log.last.Index)
	}
	for _, entry := range slices.Concat(unapplied, batch, []*pb.Entry{{Data: wire.EncodeCommand(&wire.Command{Body: seal})}}) {
		if _, err := state.Apply(wire.Entry{Position: wire.Position{Term: r.raft.term, Index: state.Applied.Index + 1}, Command: entry.GetData()}); err != nil {
			// This member stops at that entry, before the seal.
			break
		}
	}
	if successor := &seal.Successor; state.Successor != nil {
		successor.Watermark, successor.StateDigest = state.Watermark, state.StartSuccessor().GetCheckpoint().Digest
		successor.Recoveries = r.listRecoveries(successor.Group.ID, state.Applied)
	}
	return &pb.Entry{Data: wire.EncodeCommand(&wire.Command{Body: seal})}
}

// listRecoveries returns Descriptor.Recoveries for the successor that this leader proposes at the position seal.
func (r *rotation) listRecoveries(successorID wire.GroupID, seal wire.Position) []wire.RecoveryRecord {
	if !r.recovery.isUnverified() {
		return r.descriptor.Recoveries
	}
	record := wire.RecoveryRecord{
		Epoch: r.address.Epoch, SuccessorID: successorID, TermEnds: keepLastElements(append(slices.Clone(r.machine.state.TermEnds), seal), wire.MaxTermEndCount),
	}
	return keepLastElements(append(slices.Clone(r.descriptor.Recoveries), record), wire.MaxRecoveryRecordCount)
}

func keepLastElements[Element any](elements []Element, maxCount int) []Element {
	return elements[max(0, len(elements)-maxCount):]
}
