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
	if g.isRetired || kind == pb.MsgApp && len(message.GetEntries()) == 0 && !g.takeAppendProbe(member) {
		return
	}
	converted := &wire.RaftMessage{
		Group: g.address, Type: int32(kind), Term: message.GetTerm(), Commit: message.GetCommit(), Applied: g.getCheckpoint(),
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
		if g.isLeader() && !g.leader.members[member].appendLimiter.takeSend(converted.Entries, g.endpoint.Clock.Now()) {
			return
		}
	case pb.MsgAppResp:
		envelope.Class = wire.ClassWrite
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		envelope.Class = wire.ClassBackground
	case pb.MsgSnap:
		converted.Snapshot = &g.store.pinState(g.address, g.log.base).checkpoint
		g.watchSnapshot(member)
	case pb.MsgVote, pb.MsgPreVote:
		if converted.Log.IsBefore(g.getVotingFloor()) {
			return
		}
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		if !converted.IsReject {
			g.postponeCampaign(kind == pb.MsgVoteResp)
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
	if received.Term == 0 || sender == g.selfIndex || g.detectDivergence(received.Applied) {
		return
	}
	isFromLeader := (kind == pb.MsgApp || kind == pb.MsgHeartbeat || kind == pb.MsgSnap) && received.Term >= g.raft.term
	if isFromLeader {
		g.recordLeaderContact(sender)
	}
	if kind == pb.MsgHeartbeat && g.recovery.hasRestarted {
		g.endpoint.Notify(g.nodes[sender], wire.ClassBackground, g.newRecoveringNotice())
	}
	if g.isRecovering {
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
		if g.isInstalling() {
			return
		}
		for index, entry := range received.Entries {
			if entry.Position.Index != received.Log.Index+1+uint64(index) || g.state == nil && received.Log.Index == 0 {
				return
			}
			message.Entries = append(message.Entries, encodeEntry(entry))
		}
		g.stepAppend(message)
		return
	case pb.MsgSnap:
		if received.Snapshot != nil {
			g.fetchSnapshot(sender, message, *received.Snapshot)
		}
		return
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if g.rejectsAcceptedEntry(sender, received) {
			return
		}
		g.recordResponse(sender, received)
	case pb.MsgVote, pb.MsgPreVote, pb.MsgVoteResp, pb.MsgPreVoteResp:
		if !g.passesFence(kind, received.FenceSet) || !g.passesFloor(kind, received.Log) {
			return
		}
		g.forgetExpiredLeader()
	case pb.MsgHeartbeat:
	default:
		return
	}
	g.stepMessage(message)
	if kind == pb.MsgAppResp {
		g.checkEstablished()
	}
}
