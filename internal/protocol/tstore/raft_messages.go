package tstore

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sendRaftMessage converts and sends a message of the RawNode, unless a rule of this package drops it.
func (g *group) sendRaftMessage(message *pb.Message) {
	member, kind := int(message.GetTo()-1), message.GetType()
	isEmptyAppend := kind == pb.MsgApp && len(message.GetEntries()) == 0
	if g.isRetired || isEmptyAppend && !g.leader.takeAppendProbe(member) || kind == pb.MsgHeartbeat && !g.leader.takeHeartbeat(member, message.GetCommit()) {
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
		switch {
		case !g.leader.takeAppend(member, converted):
		case g.leader.takeCatchUp(member, converted):
			g.endpoint.SendThroughWindow(g.nodes[member], envelope)
		case !g.tree.tryQueueAppend(member, envelope):
			g.endpoint.SendEnvelope(g.nodes[member], envelope)
		}
		return
	case pb.MsgAppResp:
		envelope.Class = wire.ClassWrite
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		envelope.Class = wire.ClassBackground
	case pb.MsgSnap:
		converted.Snapshot = new(g.store.transfers.PinState(g.address, g.log.base))
		g.leader.watchSnapshot(member)
	case pb.MsgVote, pb.MsgPreVote:
		// A member supports no log below its floor, its own included.
		if converted.Log.IsBefore(g.recovery.getVotingFloor()) {
			return
		}
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		if !converted.IsReject {
			g.election.postponeCampaign(kind == pb.MsgVoteResp)
		}
	}
	if envelope.IsReply {
		converted.LossyMembers = g.reads.witness.lossyMembers
	}
	if kind == pb.MsgVote || kind == pb.MsgVoteResp {
		converted.FenceSet = g.recovery.fenceSet
	}
	g.endpoint.SendEnvelope(g.nodes[member], envelope)
}

// handleRaftMessage steps a peer's message, unless a rule of this package drops it. Raft tolerates the loss of any
// message, so no drop can make it unsafe.
func (g *group) handleRaftMessage(caller rpc.Caller, sender int, received *wire.RaftMessage) {
	sender = g.tree.forwardAppend(caller.Class, sender, received)
	// Raft treats a message without a term as a local command, which no peer may give. It panics at a negative type.
	if isLocal := received.Term == 0 || sender == g.selfIndex; isLocal || received.Type < 0 {
		return
	}
	// Members whose states contradict each other ignore each other, so only a majority that agrees commits.
	if g.divergence.detectDivergence(received.Applied) {
		return
	}
	g.endpoint.ObservePeerClock(g.nodes[sender], received.SentAt)
	kind := pb.MessageType(received.Type)
	if raft.IsResponseMsg(kind) {
		g.prober.recordReply(sender)
		g.schedule.recordLosses(sender, received.LossyMembers)
	}
	isLeaderKind := kind == pb.MsgApp || kind == pb.MsgHeartbeat || kind == pb.MsgSnap
	if isLeaderKind && received.Term >= g.raft.term {
		g.recordLeaderContact(sender)
		g.installer.recordLeaderProgress(received.Applied)
	}
	if kind == pb.MsgHeartbeat && g.recovery.hasRestarted {
		g.endpoint.Notify(g.nodes[sender], wire.ClassBackground, g.recovery.newNotice())
	}
	// Its disk may have forgotten a vote or an entry, so a recovering member neither votes nor acknowledges.
	if g.recovery.isRecovering {
		return
	}
	message := &pb.Message{
		Type: &kind, From: new(getRaftID(sender)), To: new(getRaftID(g.selfIndex)), Term: &received.Term,
		LogTerm: &received.Log.Term, Index: &received.Log.Index, Commit: &received.Commit,
		Reject: &received.IsReject, RejectHint: &received.RejectHint,
	}
	// Every other type is ignored, because no member sends it.
	switch kind {
	case pb.MsgApp:
		g.stepAppend(message, received)
	case pb.MsgSnap:
		if received.Snapshot != nil {
			g.installer.fetchSnapshot(sender, message, *received.Snapshot)
		}
	case pb.MsgHeartbeat:
		g.raft.stepMessage(message)
	case pb.MsgForgetLeader, pb.MsgTimeoutNow:
		g.handleTransfer(sender, received.Term, kind == pb.MsgTimeoutNow)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		g.stepResponse(sender, message, received)
	case pb.MsgVote, pb.MsgPreVote, pb.MsgVoteResp, pb.MsgPreVoteResp:
		// The fence set cancels forgotten votes, and the floor protects forgotten entries.
		if g.recovery.passesFence(kind, received.FenceSet) && g.recovery.passesFloor(kind, received.Log) {
			if kind == pb.MsgPreVote {
				g.election.recordRival(sender, received)
			} else if kind == pb.MsgPreVoteResp && !received.IsReject && g.election.hasWithdrawn {
				return
			}
			g.election.forgetExpiredLeader()
			g.raft.stepMessage(message)
		}
	}
}

// stepAppend adds the entries of received to message, and steps it.
func (g *group) stepAppend(message *pb.Message, received *wire.RaftMessage) {
	// A rejection would make the leader send the state that is already on its way.
	if g.installer.isInstalling() {
		return
	}
	// An empty log would match index 0, and then hold entries without a state to apply them to.
	lacksBase := received.Log.Index == 0 && !g.machine.hasState()
	for offset, entry := range received.Entries {
		if isConsecutive := entry.Position.Index == received.Log.Index+1+uint64(offset); lacksBase || !isConsecutive {
			return
		}
		message.Entries = append(message.Entries, encodeEntry(entry))
	}
	g.reordered.stepAppend(message)
}

// stepResponse steps the response to an append or a heartbeat.
func (g *group) stepResponse(sender int, message *pb.Message, received *wire.RaftMessage) {
	if g.raft.isLeader() {
		if g.leader.rejectsAcceptedEntry(sender, received) {
			return
		}
		g.leader.recordResponse(sender, received)
		g.writeIDFloor.correctGenesisFloor(received.SentAt)
	}
	g.raft.stepMessage(message)
	// The response to a heartbeat counts too, because this leader's own sync may end after the last response to an append.
	g.handover.checkEstablished()
}
