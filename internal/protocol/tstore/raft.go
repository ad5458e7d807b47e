package tstore

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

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

// raftState drives an etcd RawNode with asynchronous storage writes. Only a leader is ticked, because a
// follower's timeout inside the library uses crypto/rand, which no seed replays.
type raftState struct {
	node *raft.RawNode
	// These fields copy the RawNode's status after each step.
	role     raft.StateType
	term     uint64
	leaderID uint64
	commit   uint64
	// appliedIndex is the last entry that Raft has handed over. The state machine may be further.
	appliedIndex uint64
	// restoredState is the state of the snapshot that the RawNode is stepping.
	restoredState    *index.State
	snapshotTransfer *transfer
	isReadyScheduled bool
	reordered        reorderBuffer
	// hasFailed is set by leaveGroup. The member then steps no message.
	hasFailed bool
}

func getRaftID(member int) uint64 { return uint64(member + 1) }

func decodeEntry(entry *pb.Entry) wire.Entry {
	return wire.Entry{Position: wire.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}, Command: entry.GetData()}
}

func encodeEntry(entry wire.Entry) *pb.Entry {
	return &pb.Entry{Term: &entry.Position.Term, Index: &entry.Position.Index, Data: entry.Command}
}

func (g *group) openRaft() {
	g.raft.appliedIndex = g.getApplied().Index
	hardState := g.log.hardState
	requireSuccess(g.log.storage.SetHardState(&pb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: new(g.raft.appliedIndex)}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: getRaftID(g.selfIndex), Storage: g.log.storage, Logger: quietLogger{},
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes, MaxCommittedSizePerReady: 64 << 20,
	})
	requireSuccess(err)
	g.raft.node, g.raft.term, g.raft.commit = node, hardState.Term, g.raft.appliedIndex
}

// runRaft calls into the RawNode, and reacts to its new status. The library panics on input that
// contradicts its log, which takes more old disks than the group tolerates. That must not stop the node's
// other groups, and this member must not guess, so it never steps a message again.
func (g *group) runRaft(call func(*raft.RawNode)) {
	if g.isRetired || g.raft.hasFailed {
		return
	}
	if cause := catchPanic(func() { call(g.raft.node) }); cause != nil {
		g.leaveGroup(fmt.Sprint(cause))
		return
	}
	status, previous := g.raft.node.BasicStatus(), g.raft
	g.raft.role, g.raft.term, g.raft.leaderID, g.raft.commit = status.RaftState, status.GetTerm(), status.Lead, status.GetCommit()
	if g.raft.commit > previous.commit {
		g.recordCommitProgress()
	}
	if g.raft.leaderID != previous.leaderID || g.raft.term != previous.term {
		g.handleLeaderChange(previous.role == raft.StateLeader, g.raft.term != previous.term)
	}
	g.scheduleReady()
}

func catchPanic(call func()) (cause any) {
	defer func() { cause = recover() }()
	call()
	return nil
}

// stepMessage steps one message. Step fails only for a message that Raft has no use for.
func (g *group) stepMessage(message *pb.Message) {
	g.runRaft(func(node *raft.RawNode) { _ = node.Step(message) })
}

// fetchSnapshot steps a MsgSnap once its state has arrived from the sender, which is only a delay to Raft.
func (g *group) fetchSnapshot(sender int, message *pb.Message, checkpoint wire.Checkpoint) {
	if g.raft.snapshotTransfer.isRunning() || g.isInstalling() {
		return
	}
	g.raft.snapshotTransfer = g.store.startTransfer(g.nodes[sender], g.address, checkpoint, func(state *index.State) {
		if state != nil && !g.isRecovering {
			g.stepSnapshot(message, state)
		}
	})
}

// stepSnapshot steps a MsgSnap that carries state. Its Ready is handled at once, while state is at hand.
func (g *group) stepSnapshot(message *pb.Message, state *index.State) {
	message.Snapshot = &pb.Snapshot{Metadata: g.log.getSnapshotMetadata(state.Applied)}
	g.raft.restoredState = state
	g.stepMessage(message)
	g.processReady()
	g.raft.restoredState = nil
}

// installState gives an empty log the state from which the group starts. A MsgSnap without a term or a
// sender keeps the member's term and vote.
func (g *group) installState(state *index.State) {
	if g.state == nil {
		g.stepSnapshot(&pb.Message{Type: pb.MsgSnap.Enum()}, state)
	}
}

// raiseTerm raises the member's term to at least term, which also ends a candidacy or a leadership.
func (g *group) raiseTerm(term uint64) {
	if id := getRaftID(g.selfIndex); term > g.raft.term {
		g.stepMessage(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: &id, Term: &term})
	}
}

func (g *group) scheduleReady() {
	if !g.raft.isReadyScheduled {
		g.raft.isReadyScheduled = true
		g.endpoint.Clock.RunAfterBatch(func() {
			g.flushProposals()
			g.processReady()
			g.raft.isReadyScheduled = false
		})
	}
}

// processReady sends, stores and applies the RawNode's output, until it has none.
func (g *group) processReady() {
	for !g.isRetired && !g.raft.hasFailed && g.raft.node.HasReady() {
		var voteRequests []*pb.Message
		var applyRequest *pb.Message
		for _, message := range g.raft.node.Ready().Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				g.appendToLog(message)
			case pb.MsgStorageApply:
				applyRequest = message
			case pb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				g.sendRaftMessage(message)
			}
		}
		// The library lets a candidate ask for votes before its term is synced. Recovery counts a member
		// that forgets a term against the limit on old disks, so the requests wait.
		if len(voteRequests) > 0 {
			g.log.runAfterSync(func() {
				g.extendCandidacy()
				g.deliverResponses(voteRequests)
			})
		}
		if applyRequest != nil {
			g.applyCommitted(applyRequest)
		}
	}
	g.watchUndecidedEntries()
	g.scheduleTimer()
}

func (g *group) appendToLog(request *pb.Message) {
	if g.overwritesStoredCommit(request.GetEntries()) {
		g.leaveGroup("an append contradicts an entry that an earlier process has applied")
		return
	}
	var base *index.State
	if !raft.IsEmptySnap(request.GetSnapshot()) {
		base = g.raft.restoredState
		g.replaceState(base.Clone())
	}
	g.log.write(request, base, func() {
		if base != nil {
			g.raft.appliedIndex = base.Applied.Index
		}
		g.deliverResponses(request.GetResponses())
		g.applyKnownSeal()
		g.scheduleReady()
	})
	if base != nil {
		g.finishApplying()
	}
}

func (g *group) applyCommitted(request *pb.Message) {
	for _, entry := range request.GetEntries() {
		g.applyEntry(decodeEntry(entry))
		g.raft.appliedIndex = max(g.raft.appliedIndex, entry.GetIndex())
	}
	g.deliverResponses(request.GetResponses())
	if g.state.Applied.Index == g.raft.appliedIndex && g.state.Successor == nil && !g.isRetired && !g.raft.hasFailed {
		g.log.compact(g.state, g.getCompactionBytes(), g.listCatchUpIndexes)
	}
	g.finishApplying()
}

func (g *group) deliverResponses(responses []*pb.Message) {
	for _, response := range responses {
		if response.GetTo() == getRaftID(g.selfIndex) {
			g.stepMessage(response)
		} else if response.GetTo() != raft.None {
			g.sendRaftMessage(response)
		}
	}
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
