package tstore

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// checkQuorumTicks is the number of heartbeats after which a leader without a quorum steps down.
	checkQuorumTicks = 10
	// maxAppendBytes keeps an append below the size that needs a stream.
	maxAppendBytes   = 60 << 10
	maxInflightBytes = 4 * maxAppendBytes
	maxInflightCount = 64
)

// raftStatus is a copy of the RawNode's status after the last call into it.
type raftStatus struct {
	role     raft.StateType
	term     uint64
	leaderID uint64
	commit   uint64
}

// raftListener receives the output of a raftNode. Its methods may call back into that node.
type raftListener interface {
	// handleRaftStatus runs after each call into the RawNode.
	handleRaftStatus(previous raftStatus)
	// flushProposals runs once for each batch of events, before its output is processed.
	flushProposals()
	// appendToLog takes a MsgStorageAppend. base is the state of its snapshot, or nil if it has none.
	appendToLog(request *pb.Message, base *index.State)
	// applyCommitted takes a MsgStorageApply.
	applyCommitted(request *pb.Message)
	sendRaftMessage(*pb.Message)
	// handleReadyEnd runs after the output of each Ready has been passed on, and before any other event.
	handleReadyEnd()
	// handleCandidacySynced runs just before the vote requests are sent.
	handleCandidacySynced()
	// handleRaftIdle runs once the RawNode has no further output.
	handleRaftIdle()
	// leaveGroup runs after the library has panicked. It must call markFailed.
	leaveGroup(cause string)
}

// raftNode drives an etcd RawNode with asynchronous storage writes. Only a leader is ticked, because a
// follower's timeout inside the library uses crypto/rand, which no seed replays.
type raftNode struct {
	*membership
	log      *raftLog
	listener raftListener

	node *raft.RawNode
	raftStatus
	// appliedIndex is the last entry that Raft has handed over. The state machine may be further.
	appliedIndex uint64
	// restoredState is the state of the snapshot that the RawNode is stepping.
	restoredState    *index.State
	isReadyScheduled bool
	// hasFailed is never cleared. The member then steps no message.
	hasFailed bool
}

// open starts the RawNode from the log. The commit index starts at the log's snapshot.
func (n *raftNode) open() {
	if n.log.base != nil {
		n.appliedIndex = n.log.base.Applied.Index
	}
	hardState := n.log.hardState
	requireSuccess(n.log.storage.SetHardState(&pb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: new(n.appliedIndex)}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: getRaftID(n.selfIndex), Storage: n.log.storage, Logger: quietLogger{},
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes, MaxCommittedSizePerReady: 64 << 20,
	})
	requireSuccess(err)
	n.node, n.term, n.commit = node, hardState.Term, n.appliedIndex
}

func (n *raftNode) isLeader() bool { return n.role == raft.StateLeader && !n.isRetired }

func (n *raftNode) hasLeader() bool { return n.leaderID != raft.None }

// getLeaderIndex requires hasLeader.
func (n *raftNode) getLeaderIndex() int { return int(n.leaderID - 1) }

func (n *raftNode) isStopped() bool { return n.isRetired || n.hasFailed }

func (n *raftNode) markFailed() {
	n.hasFailed, n.role, n.leaderID = true, raft.StateFollower, raft.None
}

// recordSnapshotSynced must be called once a snapshot at appliedIndex has replaced the log.
func (n *raftNode) recordSnapshotSynced(appliedIndex uint64) { n.appliedIndex = appliedIndex }

func (n *raftNode) recordApplied(entryIndex uint64) { n.appliedIndex = max(n.appliedIndex, entryIndex) }

// visitProgress passes visit the leader's view of each member, in the order of their indexes.
func (n *raftNode) visitProgress(visit func(member int, progress tracker.Progress)) {
	n.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { visit(int(id-1), progress) })
}

// sendHeartbeat sends one heartbeat outside a tick. Its commit index must not exceed matchIndex, the last entry that member
// is known to share with this leader.
func (n *raftNode) sendHeartbeat(member int, matchIndex uint64) {
	n.listener.sendRaftMessage(&pb.Message{Type: pb.MsgHeartbeat.Enum(), To: new(getRaftID(member)), Term: new(n.term), Commit: new(min(matchIndex, n.commit))})
}

// callNode calls into the RawNode, and reports its new status. The library panics on input that
// contradicts its log, which takes more old disks than the group tolerates. That must not stop the node's
// other groups, and this member must not guess, so it never steps a message again.
func (n *raftNode) callNode(call func(*raft.RawNode)) {
	if n.isStopped() {
		return
	}
	if cause := catchPanic(func() { call(n.node) }); cause != nil {
		n.listener.leaveGroup(fmt.Sprint(cause))
		return
	}
	status, previous := n.node.BasicStatus(), n.raftStatus
	n.raftStatus = raftStatus{role: status.RaftState, term: status.GetTerm(), leaderID: status.Lead, commit: status.GetCommit()}
	n.listener.handleRaftStatus(previous)
	n.scheduleReady()
}

func catchPanic(call func()) (cause any) {
	defer func() { cause = recover() }()
	call()
	return nil
}

// stepMessage steps one message. Step fails only for a message that Raft has no use for.
func (n *raftNode) stepMessage(message *pb.Message) {
	n.callNode(func(node *raft.RawNode) { _ = node.Step(message) })
}

// raiseTerm raises the member's term to at least term, which also ends a candidacy or a leadership.
func (n *raftNode) raiseTerm(term uint64) {
	if id := getRaftID(n.selfIndex); term > n.term {
		n.stepMessage(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: &id, Term: &term})
	}
}

func (n *raftNode) deliverResponses(responses []*pb.Message) {
	for _, response := range responses {
		if response.GetTo() == getRaftID(n.selfIndex) {
			n.stepMessage(response)
		} else if response.GetTo() != raft.None {
			n.listener.sendRaftMessage(response)
		}
	}
}

// stepSnapshot steps a MsgSnap that carries state. Its Ready is handled at once, while restoredState is set.
func (n *raftNode) stepSnapshot(message *pb.Message, state *index.State) {
	message.Snapshot = &pb.Snapshot{Metadata: n.log.getSnapshotMetadata(state.Applied)}
	n.restoredState = state
	n.stepMessage(message)
	n.processReady()
	n.restoredState = nil
}

// scheduleReady processes the output of the current batch of events together, so that it shares one sync.
func (n *raftNode) scheduleReady() {
	if !n.isReadyScheduled {
		n.isReadyScheduled = true
		n.endpoint.Clock.RunAfterBatch(func() {
			n.listener.flushProposals()
			n.processReady()
			n.isReadyScheduled = false
		})
	}
}

// processReady sends, stores and applies the RawNode's output, until it has none.
func (n *raftNode) processReady() {
	for !n.isStopped() && n.node.HasReady() {
		var voteRequests []*pb.Message
		var applyRequest *pb.Message
		for _, message := range n.node.Ready().Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				var base *index.State
				if !raft.IsEmptySnap(message.GetSnapshot()) {
					base = n.restoredState
				}
				n.listener.appendToLog(message, base)
			case pb.MsgStorageApply:
				applyRequest = message
			case pb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				n.listener.sendRaftMessage(message)
			}
		}
		// The library lets a candidate ask for votes before its term is synced. Recovery counts a member
		// that forgets a term against the limit on old disks, so the requests wait.
		if len(voteRequests) > 0 {
			n.log.runAfterSync(func() {
				n.listener.handleCandidacySynced()
				n.deliverResponses(voteRequests)
			})
		}
		if applyRequest != nil {
			n.listener.applyCommitted(applyRequest)
		}
		n.listener.handleReadyEnd()
	}
	n.listener.handleRaftIdle()
}

// runAfterSync runs callback once everything that the RawNode has done is synced, unless it has stopped by then.
func (n *raftNode) runAfterSync(callback func()) {
	n.processReady()
	n.log.runAfterSync(func() {
		if !n.isStopped() {
			callback()
		}
	})
}

func getRaftID(member int) uint64 { return uint64(member + 1) }

func decodeEntry(entry *pb.Entry) wire.Entry {
	return wire.Entry{Position: wire.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}, Command: entry.GetData()}
}

func encodeEntry(entry wire.Entry) *pb.Entry {
	return &pb.Entry{Term: &entry.Position.Term, Index: &entry.Position.Index, Data: entry.Command}
}

// quietLogger drops the library's messages, which name members, and keeps its panics.
type quietLogger struct{}

func (quietLogger) Debug(...any)                        {}
func (quietLogger) Debugf(string, ...any)               {}
func (quietLogger) Info(...any)                         {}
func (quietLogger) Infof(string, ...any)                {}
func (quietLogger) Warning(...any)                      {}
func (quietLogger) Warningf(string, ...any)             {}
func (quietLogger) Error(...any)                        {}
func (quietLogger) Errorf(string, ...any)               {}
func (quietLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (quietLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (quietLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (quietLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
