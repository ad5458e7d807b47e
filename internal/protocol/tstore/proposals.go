package tstore

import (
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// An append costs every member a sync, so appends are paced in proportion to the group size. See journal/fresh-values.md.
const (
	appendIntervalPerPeer = 8 * time.Millisecond
	// maxAppendInterval lets the next batch announce a commit, before a heartbeat would.
	maxAppendInterval = activeHeartbeatInterval * 9 / 10
	// A batch stops lingering once it has minFullBatchSize writes, and one for each membersPerWrite members. That bounds
	// the syncs of a write. See journal/write-cost.md.
	minFullBatchSize, membersPerWrite = 5, 5
	// While appends wait in queues, every batch lingers, up to an interval of queueTimesPerBatch times that wait.
	queueTimesPerBatch = 3
	// At a queue delay of valueLimitQueueDelay, the copies of the pending values may have pendingCopyLimit bytes. See journal/write-fan-out.md.
	valueLimitQueueDelay = 60 * time.Millisecond
	queuePeakHalfLife    = 500 * time.Millisecond
	pendingCopyLimit     = 500 << 10
	minQueueSign         = 20 * time.Millisecond
)

// fullDisksDuration spans the time until a flush that has failed is tried again.
const fullDisksDuration = 5 * time.Second

func getAppendInterval(groupSize int) time.Duration {
	return min(time.Duration(placement.GetMajority(groupSize)-2)*appendIntervalPerPeer, maxAppendInterval)
}

// GetMaxLinger returns how long a batch may wait for more writes after its interval.
func GetMaxLinger(groupSize int) time.Duration {
	if groupSize <= groupclient.MaxLocalGroupSize {
		return 0
	}
	return 2 * getAppendInterval(groupSize)
}

// proposalQueue batches proposals. A member without a leader queues them too, and answers once it knows the leader.
type proposalQueue struct {
	*membership
	log       *raftLog
	raft      *raftNode
	leader    *leader
	proposers *proposerTable
	repeats   *repeatedWrites
	confirmer *zoneConfirmer

	entries []*pb.Entry
	// encodeSeal, unless nil, returns the entry that ends the next batch.
	encodeSeal func(batch []*pb.Entry) *pb.Entry
	// nextAppendAt is the earliest time of the next batch. getAppendTime returns the actual one.
	nextAppendAt   time.Duration
	lingerUntil    time.Duration
	hasUrgentEntry bool
	mergedCount    int
	timer          env.Timer
	disksFullUntil time.Duration
	// peakQueueDelay is the result of measureQueueDelay at peakUpdatedAt.
	peakQueueDelay, peakUpdatedAt time.Duration
	// isPaused keeps a leader from appending, while it transfers its leadership.
	isPaused bool
}

func (q *proposalQueue) setPaused(isPaused bool) {
	if q.isPaused != isPaused {
		q.isPaused = isPaused
		q.raft.scheduleReady()
	}
}

func (q *proposalQueue) recordFullDisks() {
	q.disksFullUntil = q.endpoint.Clock.Now() + fullDisksDuration
}

// refusesInlineValue reports that write would add a value to logs on full disks. Its holders must then decide.
func (q *proposalQueue) refusesInlineValue(write *wire.Write) bool {
	hasInlineValue := !write.Record.IsTombstone && write.Record.Value == nil
	if !hasInlineValue || !q.raft.isLeader() {
		return false
	}
	return q.endpoint.Clock.Now() < q.disksFullUntil || q.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient
}

// exceedsValueLimit reports that write would add a value, for which this member's link has no room. The limit falls with the square
// of the queue that the node's round trips show, so writes yield before reads miss their deadline. One value is always admitted.
// It applies during an election too, because the winner would otherwise append every waiting value at once.
func (q *proposalQueue) exceedsValueLimit(write *wire.Write) bool {
	if q.repeats.pendingSize == 0 {
		return false
	}
	ratio := float64(q.measureQueueDelay()) / float64(valueLimitQueueDelay)
	return float64(q.repeats.pendingSize*(len(q.nodes)-1))*ratio*ratio > pendingCopyLimit && q.repeats.addsValue(write)
}

// measureQueueDelay returns the recent peak of the node's queue delay. The present one is lowest between two batches,
// and would admit a batch that overflows the queue.
func (q *proposalQueue) measureQueueDelay() time.Duration {
	now := q.endpoint.Clock.Now()
	q.peakQueueDelay = time.Duration(float64(q.peakQueueDelay) * math.Exp2(-float64(now-q.peakUpdatedAt)/float64(queuePeakHalfLife)))
	q.peakUpdatedAt = now
	// CheckCongestion sends pings, so it needs a sign of a queue first.
	if max(q.leader.getAppendQueueTime(), q.endpoint.GetQueueDelay()) >= minQueueSign && q.endpoint.CheckCongestion() {
		q.peakQueueDelay = max(q.peakQueueDelay, q.endpoint.MeasureAvoidableDelay())
	}
	return q.peakQueueDelay
}

// queueProposal sends the result of command to caller, unless that is nil.
func (q *proposalQueue) queueProposal(command *wire.Command, caller *rpc.Caller) {
	if caller != nil && q.proposers.addCaller(command, *caller) {
		return
	}
	if command.Token != 0 {
		command.ResultLimit = uint32(q.computeResultLimit())
		if now, isMeasured := q.endpoint.GetClusterTime(); isMeasured {
			command.ProposedAt = now
		}
	}
	q.entries = append(q.entries, &pb.Entry{Data: wire.EncodeCommand(q.repeats.replaceRepeat(command))})
	q.mergedCount += len(command.Merged)
	q.extendLinger(command.GetKind().GetProperties().MayLinger)
	q.raft.scheduleReady()
}

// proposeProgress makes sure that an entry is on its way to be committed.
func (q *proposalQueue) proposeProgress() {
	if len(q.entries) > 0 {
		q.extendLinger(false)
		q.raft.scheduleReady()
	} else if !q.leader.hasUndecidedEntries() {
		q.queueProposal(&wire.Command{Body: &wire.NoOp{}}, nil)
	}
}

// queueSeal makes the result of encodeSeal the last entry of the next batch.
func (q *proposalQueue) queueSeal(encodeSeal func(batch []*pb.Entry) *pb.Entry) {
	q.encodeSeal = encodeSeal
	q.raft.scheduleReady()
}

// extendLinger must be called for each queued entry. An entry without mayLinger ends the lingering of its batch.
func (q *proposalQueue) extendLinger(mayLinger bool) {
	q.hasUrgentEntry = q.hasUrgentEntry || !mayLinger
	if now := q.endpoint.Clock.Now(); now < q.lingerUntil {
		q.lingerUntil = now + getAppendInterval(len(q.nodes))
	}
}

// getAppendTime returns when the queue is due. A write that arrives during the interval starts it again. Writers that wait
// for their previous write all arrive at its start, so they lose almost nothing.
func (q *proposalQueue) getAppendTime() time.Duration {
	if q.encodeSeal != nil {
		return q.nextAppendAt
	}
	linger := max(0, queueTimesPerBatch*q.leader.getAppendQueueTime()-getAppendInterval(len(q.nodes)))
	if isFull := len(q.entries)+q.mergedCount >= max(minFullBatchSize, len(q.nodes)/membersPerWrite); !isFull && !q.hasUrgentEntry {
		linger = max(linger, q.lingerUntil-q.nextAppendAt)
	}
	return q.nextAppendAt + min(linger, GetMaxLinger(len(q.nodes)))
}

// flushEntries appends the queue as one batch. While a sync or the pacing delays it, the queue grows.
func (q *proposalQueue) flushEntries() {
	switch now, isEmpty := q.endpoint.Clock.Now(), len(q.entries) == 0 && q.encodeSeal == nil; {
	case isEmpty || !q.raft.hasLeader():
	case !q.raft.isLeader():
		q.refuseAll(&wire.Refusal{Reason: wire.RefusalNotLeader, Leader: &q.nodes[q.raft.getLeaderIndex()]})
	case q.isPaused:
	case now < q.getAppendTime():
		q.scheduleFlush(q.getAppendTime())
	// In a large group, a further batch would only lengthen the queue that delays the last one.
	case GetMaxLinger(len(q.nodes)) > 0 && q.leader.isCommitLate(getAppendInterval(len(q.nodes))):
	case !q.log.isSyncing():
		// Every earlier entry is now in the synced log, which encodeSeal relies on.
		batch := q.entries
		if q.encodeSeal != nil {
			batch = append(batch, q.encodeSeal(batch))
		}
		q.startBatch(now + getAppendInterval(len(q.nodes)))
		q.leader.appendEntries(batch)
	}
}

// startBatch empties the queue. The next batch leaves at appendAt at the earliest.
func (q *proposalQueue) startBatch(appendAt time.Duration) {
	q.entries, q.encodeSeal, q.hasUrgentEntry, q.mergedCount = nil, nil, false, 0
	q.nextAppendAt, q.lingerUntil = appendAt, appendAt
	q.proposers.recordAppend()
}

func (q *proposalQueue) scheduleFlush(appendAt time.Duration) {
	if q.timer != nil {
		q.timer.Stop()
	}
	q.timer = q.endpoint.Clock.RunAfter(appendAt-q.endpoint.Clock.Now(), q.raft.scheduleReady)
	q.leader.expectAppend(appendAt)
}

// refuseAll tells every proposer to try elsewhere. An entry that is in the log may still commit.
func (q *proposalQueue) refuseAll(refusal *wire.Refusal) {
	q.proposers.refuseAll(refusal)
	q.repeats.discardAll()
	q.confirmer.discardResults()
	q.startBatch(0)
	q.timer = nil
}

// computeResultLimit assumes that every member has the leader's memory. A node outside some groups can have one more than its share.
func (q *proposalQueue) computeResultLimit() int {
	shardCount, nodeCount := q.config.ShardCount, max(len(q.directory.Catalog.Roster.Nodes), len(q.nodes))
	return ComputeResultLimit(q.config.MemoryLimit, min((shardCount*len(q.nodes)+nodeCount-1)/nodeCount+1, shardCount))
}

// fixedMemorySize is what a busy process needs at any memory limit, for its program, Pebble, buffers and garbage.
const fixedMemorySize = 112 << 20

// ComputeResultLimit is index.ComputeResultLimit, but gives the results at most 3/4 of what fixedMemorySize leaves,
// or 12 MiB if that is more.
func ComputeResultLimit(memoryLimit int64, groupCount int) int {
	return index.ComputeResultLimit(min(memoryLimit, max(2*(memoryLimit-fixedMemorySize), 32<<20)), groupCount)
}
