package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A leader sends a heartbeat activeHeartbeatInterval after its last entry. That announces the commit,
	// and makes Raft resend what was lost.
	activeHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval   = time.Second
	// missingTimeout is how long a member may leave the leader's messages unanswered before it is missing.
	missingTimeout = 5 * idleHeartbeatInterval / 2
	// snapshotTimeout is the time after which a snapshot that was not acknowledged may be sent again. It doubles
	// for each further snapshot to that member, up to maxSnapshotDoublings times.
	snapshotTimeout      = 2 * time.Second
	maxSnapshotDoublings = 3
	// maxLedTermCount bounds a barrier reply. Forgetting a term can only make a read wait for a commit.
	maxLedTermCount = 4
)

// leader is what a member knows of the others while it leads, and the schedule of its heartbeats. Between its terms
// it keeps the values of the last one.
type leader struct {
	*membership
	log  *raftLog
	raft *raftNode

	members         []memberProgress
	heartbeatAt     time.Duration
	lastHeartbeatAt time.Duration
	nextPollAt      time.Duration
	// announceAt is when a heartbeat must announce the last commit, unless an append has done so. An earlier
	// heartbeatAt serves only the periodic tasks, and the members that do not keep up.
	announceAt time.Duration
	// lastIndex is the end of the leader's log, synced or not.
	lastIndex uint64
	// terms holds the last terms that this process has led. It is replaced, never modified.
	terms []uint64
	// committed is the last entry that this process has committed as a leader.
	committed wire.Position
	// appendLatency is the time until a member acknowledges an append, with its queues and its sync.
	appendLatency hedging.Latency
	// timedBatch is one of the undecided batches, if there are any.
	timedBatch sentAppend
}

type memberProgress struct {
	heardAt time.Duration
	// clockOffset is the member's wall clock less the leader's monotonic clock. It is zero until measured.
	clockOffset  time.Duration
	isRecovering bool
	// hasAnsweredHeartbeat means that the member has also reported its restart, if any, in this term.
	hasAnsweredHeartbeat bool
	// skipsHeartbeat drops the heartbeat of the running tick.
	skipsHeartbeat bool
	// needsAppendProbe allows one MsgApp without entries.
	needsAppendProbe bool
	// snapshotCount counts the snapshots since the member last accepted an append.
	snapshotCount int
	// snapshotIndex is the index of the first of those snapshots whose later entries the log still has.
	snapshotIndex uint64
	// acceptedIndex is the last entry that the member has acknowledged in this term.
	acceptedIndex uint64
	appendLimiter repeatLimiter
	appendTimer   appendTimer
	// catchUpIndex ends the last append of committed entries.
	catchUpIndex uint64
	// sentCommit is the highest commit index that was sent to the member.
	sentCommit uint64
	// polledAt is the time of the last heartbeat to the member.
	polledAt time.Duration
}

// startTerm counts every member as heard from, so that none is missing before it has had missingTimeout to answer.
func (l *leader) startTerm() {
	now := l.endpoint.Clock.Now()
	l.members, l.lastIndex = make([]memberProgress, len(l.nodes)), l.log.writtenIndex+1
	l.heartbeatAt, l.lastHeartbeatAt, l.nextPollAt = now+activeHeartbeatInterval, now, 0
	for member := range l.members {
		l.members[member].heardAt = now
	}
	l.appendLatency, l.timedBatch = hedging.Latency{Minimum: minAppendTimeout, Maximum: maxRepeatDelay, DeviationCount: 4}, sentAppend{l.lastIndex, now}
	l.terms = keepLastElements(append(slices.Clone(l.terms), l.raft.term), maxLedTermCount)
	l.endpoint.Counters.Elections++
	if observe := l.config.Observer.OnLeader; observe != nil {
		observe(l.address.Shard, l.address.Epoch, l.raft.term)
	}
}

// recordCommit must be called when the commit index has advanced. A leader advances it only to an entry of its own term.
func (l *leader) recordCommit() {
	if l.raft.isLeader() {
		l.committed = wire.Position{Term: l.raft.term, Index: l.raft.commit}
	}
}

func (l *leader) hasUndecidedEntries() bool { return l.raft.commit < l.lastIndex }

// getSilence returns the time since the last response of member.
func (l *leader) getSilence(member int) time.Duration {
	return l.endpoint.Clock.Now() - l.members[member].heardAt
}

func (l *leader) isMissing(member int) bool {
	return member != l.selfIndex && l.getSilence(member) > missingTimeout
}

// isServing reports that member is this one, or answers it and is not recovering.
func (l *leader) isServing(member int) bool {
	return member == l.selfIndex || !l.members[member].isRecovering && !l.isMissing(member)
}

// hasAnswered reports that member has responded in this term.
func (l *leader) hasAnswered(member int) bool { return l.members[member].clockOffset != 0 }

// getActiveHeartbeatInterval grows under congestion, because each response to a heartbeat can make Raft repeat an append.
func (l *leader) getActiveHeartbeatInterval() time.Duration {
	return min(activeHeartbeatInterval+l.endpoint.GetBackoff()/2, idleHeartbeatInterval)
}

// sendHeartbeats ticks Raft, which may also make this leader step down for lack of a quorum.
func (l *leader) sendHeartbeats() {
	now := l.endpoint.Clock.Now()
	l.lastHeartbeatAt, l.heartbeatAt = now, now+idleHeartbeatInterval
	if l.hasUndecidedEntries() {
		l.heartbeatAt = now + l.getActiveHeartbeatInterval()
	}
	if now < l.announceAt {
		l.heartbeatAt = min(l.heartbeatAt, l.announceAt)
	}
	for member := range l.members {
		progress := &l.members[member]
		progress.skipsHeartbeat = !l.needsHeartbeat(member)
		if progress.skipsHeartbeat && progress.hasAppendInTransit() && !l.isMissing(member) {
			l.heartbeatAt = min(l.heartbeatAt, now+l.getActiveHeartbeatInterval())
		}
	}
	l.raft.callNode(func(node *raft.RawNode) { node.Tick() })
}

// takeHeartbeat reports whether to send a heartbeat to member. Appends and their responses replace it in a busy group.
func (l *leader) takeHeartbeat(member int, commit uint64) bool {
	progress := &l.members[member]
	if progress.skipsHeartbeat {
		progress.skipsHeartbeat = false
		return false
	}
	progress.polledAt, progress.sentCommit = l.endpoint.Clock.Now(), max(progress.sentCommit, commit)
	return true
}

// expectAppend lets the batch at appendAt announce the last commit instead of a heartbeat.
func (l *leader) expectAppend(appendAt time.Duration) {
	if !l.hasUndecidedEntries() {
		l.announceAt = appendAt + activeHeartbeatInterval
		l.heartbeatAt = max(l.heartbeatAt, min(l.announceAt, l.lastHeartbeatAt+idleHeartbeatInterval))
	}
}

// appendEntries proposes entries as one batch.
func (l *leader) appendEntries(entries []*pb.Entry) {
	if l.lastIndex += uint64(len(entries)); l.raft.commit >= l.timedBatch.endIndex {
		l.timedBatch = sentAppend{l.lastIndex, l.endpoint.Clock.Now()}
	}
	l.announceAt = l.endpoint.Clock.Now() + l.getActiveHeartbeatInterval()
	l.heartbeatAt = min(l.announceAt, l.lastHeartbeatAt+idleHeartbeatInterval)
	l.pollPausedMembers()
	l.raft.stepMessage(&pb.Message{Type: pb.MsgProp.Enum(), From: new(getRaftID(l.selfIndex)), Entries: entries})
}

// pollPausedMembers sends a heartbeat to each member to which Raft sends no append until it responds. Appends
// postpone the group's heartbeat, so one lost probe would otherwise leave that member behind for a second.
func (l *leader) pollPausedMembers() {
	now := l.endpoint.Clock.Now()
	if now < l.nextPollAt {
		return
	}
	l.nextPollAt = now + l.getActiveHeartbeatInterval()*3/4
	l.raft.visitProgress(func(member int, progress tracker.Progress) {
		if isReachable := member != l.selfIndex && l.getSilence(member) < missingTimeout; isReachable && progress.MsgAppFlowPaused && l.needsHeartbeat(member) {
			l.raft.sendHeartbeat(member, progress.Match)
		}
	})
}

// takeAppend reports whether message may be sent to member now.
func (l *leader) takeAppend(member int, message *wire.RaftMessage) bool {
	if !l.raft.isLeader() {
		return true
	}
	now, progress := l.endpoint.Clock.Now(), &l.members[member]
	if !progress.appendLimiter.takeSend(message.Entries, now, l.getAppendTimeout()) {
		return false
	}
	progress.appendTimer.recordSend(message, progress.acceptedIndex, now)
	progress.sentCommit = max(progress.sentCommit, min(message.Commit, message.Log.Index+uint64(len(message.Entries))))
	return true
}

// takeAppendProbe reports whether to send a MsgApp without entries. Raft sends one to every member after
// each commit, which doubles the cost of a write; the next entry or heartbeat carries the commit instead.
// One is still needed after a heartbeat response or a rejection, to find where a member's log ends.
func (l *leader) takeAppendProbe(member int) bool {
	if !l.raft.isLeader() || !l.members[member].needsAppendProbe {
		return false
	}
	l.members[member].needsAppendProbe = false
	return true
}

// recordResponse requires that this member leads.
func (l *leader) recordResponse(member int, response *wire.RaftMessage) {
	now, progress := l.endpoint.Clock.Now(), &l.members[member]
	progress.heardAt, progress.isRecovering = now, false
	progress.clockOffset = time.Duration(response.SentAt)*time.Millisecond - now
	isHeartbeatResponse := pb.MessageType(response.Type) == pb.MsgHeartbeatResp
	progress.hasAnsweredHeartbeat = progress.hasAnsweredHeartbeat || isHeartbeatResponse
	progress.needsAppendProbe = response.IsReject || isHeartbeatResponse && !l.isAwaitingAppend(member)
	if !response.IsReject && !isHeartbeatResponse {
		progress.snapshotCount = 0
		if response.Term == l.raft.term {
			l.recordAcceptedIndex(progress, response.Log.Index)
		}
	}
}

// rejectsAcceptedEntry reports a rejection that was delayed, or whose sender has lost the entry. Raft would
// answer the second kind with the same append, without end.
func (l *leader) rejectsAcceptedEntry(member int, response *wire.RaftMessage) bool {
	isCurrentRejection := response.IsReject && response.Term == l.raft.term
	return isCurrentRejection && response.Log.Index <= l.members[member].acceptedIndex
}

// recordRecoveryStatus moves the next heartbeat forward if the status of member has changed. That heartbeat starts the
// member's recovery, or its catch-up.
func (l *leader) recordRecoveryStatus(member int, isRecovering bool) (hasChanged bool) {
	if l.members[member].isRecovering == isRecovering {
		return false
	}
	l.members[member].isRecovering, l.members[member].hasAnsweredHeartbeat = isRecovering, false
	l.heartbeatAt = min(l.heartbeatAt, l.lastHeartbeatAt+l.getActiveHeartbeatInterval())
	return true
}

// hasVotingMajority reports that a majority is not known to be recovering.
func (l *leader) hasVotingMajority() bool {
	votingCount := len(l.nodes)
	for _, progress := range l.members {
		if progress.isRecovering {
			votingCount--
		}
	}
	return votingCount >= l.majority
}

// watchSnapshot lets Raft resume a member whose snapshot was lost.
func (l *leader) watchSnapshot(member int) {
	if !l.raft.isLeader() {
		return
	}
	progress := &l.members[member]
	timeout := snapshotTimeout << min(progress.snapshotCount, maxSnapshotDoublings)
	if progress.snapshotCount == 0 || l.log.getTerm(progress.snapshotIndex) == 0 {
		progress.snapshotIndex = l.log.base.Applied.Index
	}
	progress.snapshotCount++
	l.endpoint.Clock.RunAfter(timeout, func() {
		l.raft.callNode(func(node *raft.RawNode) { node.ReportSnapshot(getRaftID(member), raft.SnapshotFailure) })
	})
}

// listMemberClocks returns the known wall times of the members, in ascending order.
func (l *leader) listMemberClocks() []wire.Timestamp {
	now := l.endpoint.Clock.Now()
	clocks := []wire.Timestamp{l.endpoint.GetLocalTimestamp()}
	for _, progress := range l.members {
		if progress.clockOffset != 0 {
			clocks = append(clocks, wire.Timestamp((progress.clockOffset + now).Milliseconds()))
		}
	}
	slices.Sort(clocks)
	return clocks
}

// listCatchUpIndexes returns, for each member that has needed a snapshot and answers this leader, the index after
// which it needs the entries.
func (l *leader) listCatchUpIndexes() (indexes []uint64) {
	if !l.raft.isLeader() {
		return nil
	}
	for member, progress := range l.members {
		if progress.snapshotIndex > 0 && l.getSilence(member) < missingTimeout {
			indexes = append(indexes, max(progress.acceptedIndex, progress.snapshotIndex))
		}
	}
	return indexes
}
