package tstore

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sendRaftMessage converts and sends a message of the RawNode, unless a rule of this package drops it.
func (g *group) sendRaftMessage(message *pb.Message) {
	member, kind := int(message.GetTo()-1), message.GetType()
	if g.isRetired || kind == pb.MsgApp && len(message.GetEntries()) == 0 && !g.leader.takeAppendProbe(member) {
		return
	}
	converted := &wire.RaftMessage{
		Group: g.address, Type: int32(kind), Term: message.GetTerm(), Commit: message.GetCommit(), Applied: g.machine.getCheckpoint(),
		Log:      wire.Position{Term: message.GetLogTerm(), Index: message.GetIndex()},
		IsReject: message.GetReject(), RejectHint: message.GetRejectHint(), SentAt: g.endpoint.GetLocalTimestamp(),
	}
	envelope := wire.Envelope{Class: wire.ClassMaintenance, IsReply: raft.IsResponseMsg(kind), Body: converted}
	switch kind {
	case pb.MsgApp:
		converted.Entries = make([]wire.Entry, len(message.GetEntries()))
		for index, entry := range message.GetEntries() {
			converted.Entries[index] = decodeEntry(entry)
			if scope, _ := wire.GetCommandScope(entry.GetData()); scope == wire.ScopeOneKey {
				envelope.Class = wire.ClassWrite
			}
		}
		if !g.leader.takeAppend(member, converted.Entries) {
			return
		}
	case pb.MsgAppResp:
		envelope.Class = wire.ClassWrite
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		envelope.Class = wire.ClassBackground
	case pb.MsgSnap:
		converted.Snapshot = new(g.store.transfers.PinState(g.address, g.log.base))
		g.leader.watchSnapshot(member)
	case pb.MsgVote, pb.MsgPreVote:
		if converted.Log.IsBefore(g.recovery.getVotingFloor()) {
			return
		}
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		if !converted.IsReject {
			g.election.postponeCampaign(kind == pb.MsgVoteResp)
		}
	}
	if kind == pb.MsgVote || kind == pb.MsgVoteResp {
		converted.FenceSet = g.recovery.fenceSet
	}
	g.endpoint.SendEnvelope(g.nodes[member], envelope)
}

// handleRaftMessage steps a peer's message, unless the member is recovering or a recovery rule drops it.
func (g *group) handleRaftMessage(_ rpc.Caller, sender int, received *wire.RaftMessage) {
	kind := pb.MessageType(received.Type)
	if received.Term == 0 || sender == g.selfIndex || g.divergence.detectDivergence(received.Applied) {
		return
	}
	isFromLeader := (kind == pb.MsgApp || kind == pb.MsgHeartbeat || kind == pb.MsgSnap) && received.Term >= g.raft.term
	if isFromLeader {
		g.recordLeaderContact(sender)
	}
	if kind == pb.MsgHeartbeat && g.recovery.hasRestarted {
		g.endpoint.Notify(g.nodes[sender], wire.ClassBackground, g.recovery.newNotice())
	}
	if g.recovery.isRecovering {
		return
	}
	message := &pb.Message{
		Type: &kind, From: new(getRaftID(sender)), To: new(getRaftID(g.selfIndex)), Term: &received.Term,
		LogTerm: &received.Log.Term, Index: &received.Log.Index, Commit: &received.Commit,
		Reject: &received.IsReject, RejectHint: &received.RejectHint,
	}
	switch kind {
	case pb.MsgApp:
		// A rejection would make the leader send the state that is already on its way.
		if g.installer.isInstalling() {
			return
		}
		for index, entry := range received.Entries {
			if entry.Position.Index != received.Log.Index+1+uint64(index) || !g.machine.hasState() && received.Log.Index == 0 {
				return
			}
			message.Entries = append(message.Entries, encodeEntry(entry))
		}
		g.reordered.stepAppend(message)
		return
	case pb.MsgSnap:
		if received.Snapshot != nil {
			g.installer.fetchSnapshot(sender, message, *received.Snapshot)
		}
		return
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if g.raft.isLeader() {
			if g.leader.rejectsAcceptedEntry(sender, received) {
				return
			}
			g.leader.recordResponse(sender, received)
			g.writeIDFloor.correctGenesisFloor(received.SentAt)
		}
	case pb.MsgVote, pb.MsgPreVote, pb.MsgVoteResp, pb.MsgPreVoteResp:
		if !g.recovery.passesFence(kind, received.FenceSet) || !g.recovery.passesFloor(kind, received.Log) {
			return
		}
		g.election.forgetExpiredLeader()
	case pb.MsgHeartbeat:
	default:
		return
	}
	g.raft.stepMessage(message)
	if kind == pb.MsgAppResp {
		g.handover.checkEstablished()
	}
}

func (g *group) handleRaftStatus(previous raftStatus) {
	if g.raft.commit > previous.commit {
		g.election.recordCommitProgress()
	}
	if isNewTerm := g.raft.term != previous.term; isNewTerm || g.raft.leaderID != previous.leaderID {
		g.handleLeaderChange(previous.role == raft.StateLeader, isNewTerm)
	}
}

func (g *group) flushProposals() { g.proposals.flushEntries() }

func (g *group) handleCandidacySynced() { g.election.extendCandidacy() }

func (g *group) handleRaftIdle() {
	g.election.watchUndecidedEntries()
	g.scheduleTimer()
}

func (g *group) appendToLog(request *pb.Message, base *index.State) {
	if g.divergence.overwritesStoredCommit(request.GetEntries()) {
		g.leaveGroup("an append contradicts an entry that an earlier process has applied")
		return
	}
	if base != nil {
		g.machine.replaceState(base.Clone())
	}
	g.log.write(request, base, func() {
		if base != nil {
			g.raft.recordSnapshotSynced(base.Applied.Index)
		}
		g.raft.deliverResponses(request.GetResponses())
		g.handover.applyKnownSeal()
		g.raft.scheduleReady()
	})
	if base != nil {
		g.finishApplying()
	}
}

func (g *group) applyCommitted(request *pb.Message) {
	for _, entry := range request.GetEntries() {
		g.machine.applyEntry(decodeEntry(entry))
		g.raft.recordApplied(entry.GetIndex())
	}
	g.raft.deliverResponses(request.GetResponses())
	// A snapshot must be at an entry that Raft has handed over, and the state may be ahead of those.
	isAtRaftIndex := g.machine.state.Applied.Index == g.raft.appliedIndex
	if isAtRaftIndex && !g.machine.isSealed() && !g.raft.isStopped() {
		g.log.compact(g.machine.state, g.store.getCompactionBytes(g), g.leader.listCatchUpIndexes)
	}
	g.finishApplying()
}
