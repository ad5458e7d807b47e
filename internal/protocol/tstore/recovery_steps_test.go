package tstore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These are the steps of a script. In a step that takes a nodeList, the first node acts and reaches only
// the listed nodes. Unless its name starts with "require", a step that the protocol prevents has no effect.

type nodeList = []wire.NodeID

// These kinds extend Raft's message types to the other messages of a group.
const (
	kindQuery pb.MessageType = 100 + iota
	kindRaise
	kindRecoveryReply
	kindBarrierRequest
	kindBarrierReply
	kindOther
)

var (
	preVoteKinds = []pb.MessageType{pb.MsgPreVote, pb.MsgPreVoteResp}
	voteKinds    = []pb.MessageType{pb.MsgVote, pb.MsgVoteResp}
	appendKinds  = []pb.MessageType{pb.MsgApp, pb.MsgAppResp, pb.MsgSnap}
	queryKinds   = []pb.MessageType{kindQuery, kindRecoveryReply}
	raiseKinds   = []pb.MessageType{kindRaise, kindRecoveryReply}
	barrierKinds = []pb.MessageType{kindBarrierRequest, kindBarrierReply}
)

type pendingMessage struct {
	simenv.Message
	kind pb.MessageType
}

func getMessageKind(body wire.Value) pb.MessageType {
	switch message := body.(type) {
	case *wire.RaftMessage:
		return pb.MessageType(message.Type)
	case *wire.RecoveryRequest:
		if message.Term == 0 {
			return kindQuery
		}
		return kindRaise
	case *wire.RecoveryReply:
		return kindRecoveryReply
	case *wire.BarrierRequest:
		return kindBarrierRequest
	case *wire.BarrierReply:
		return kindBarrierReply
	}
	return kindOther
}

func (s *scriptedGroup) holdMessage(message simenv.Message) simenv.Verdict {
	envelope, err := wire.DecodeMessage(message.Payload)
	if err != nil {
		s.world.Fail(err)
	}
	s.pending = append(s.pending, pendingMessage{message, getMessageKind(envelope.Body)})
	return simenv.Drop
}

func (s *scriptedGroup) dropMessages() { s.pending = nil }

// deliverMessages delivers the selected messages one at a time, oldest first, until none is pending.
func (s *scriptedGroup) deliverMessages(isSelected func(pendingMessage) bool) {
	for next := slices.IndexFunc(s.pending, isSelected); next >= 0; next = slices.IndexFunc(s.pending, isSelected) {
		message := s.pending[next]
		s.pending = slices.Delete(s.pending, next, next+1)
		s.runOnMember(message.To, func(g *group) { g.endpoint.HandleMessage(message.From, message.Payload) })
	}
}

// exchangeMessages delivers the messages of the given kinds among nodes.
func (s *scriptedGroup) exchangeMessages(nodes nodeList, kinds ...pb.MessageType) {
	s.deliverMessages(func(message pendingMessage) bool {
		return slices.Contains(nodes, message.From) && slices.Contains(nodes, message.To) && slices.Contains(kinds, message.kind)
	})
}

// campaignUntilTerm repeats pre-votes until the candidate is in term. Only its last vote requests stay
// pending, so the other members keep their terms.
func (s *scriptedGroup) campaignUntilTerm(term uint64, nodes nodeList) {
	candidate := nodes[0]
	for attempt := uint64(0); attempt < term && s.getGroup(candidate).raft.term < term; attempt++ {
		s.pending = slices.DeleteFunc(s.pending, func(message pendingMessage) bool {
			return message.kind == pb.MsgVote && message.From == candidate
		})
		for _, id := range nodes {
			s.runOnMember(id, func(g *group) { g.raft.callNode(func(node *raft.RawNode) { _ = node.ForgetLeader() }) })
		}
		s.runOnMember(candidate, func(g *group) { g.election.startCampaign() })
		s.exchangeMessages(nodes, preVoteKinds...)
	}
}

func (s *scriptedGroup) runElection(term uint64, nodes nodeList) {
	s.campaignUntilTerm(term, nodes)
	s.exchangeMessages(nodes, voteKinds...)
}

func (s *scriptedGroup) requireElection(term uint64, nodes nodeList) {
	s.t.Helper()
	s.runElection(term, nodes)
	if g := s.getGroup(nodes[0]); !g.raft.isLeader() || g.raft.term != term {
		s.t.Fatalf("member %d is %v in term %d, expected the leader of term %d", nodes[0], g.raft.role, g.raft.term, term)
	}
}

// proposeWrite appends a write of scriptKey without the pacing delay, if member id is a leader.
func (s *scriptedGroup) proposeWrite(id wire.NodeID, value []byte) {
	if !s.getGroup(id).raft.isLeader() {
		return
	}
	s.writeCount++
	write := &wire.Write{Record: wire.Record{Key: scriptKey, Inline: value}}
	binary.BigEndian.PutUint64(write.ID[:], uint64(s.genesis.CreatedAt)<<16|uint64(s.writeCount))
	s.runOnMember(id, func(g *group) {
		g.proposals.nextAppendAt = 0
		g.proposals.queueProposal(&wire.Command{Body: write}, nil)
	})
}

func (s *scriptedGroup) replicateWrite(nodes nodeList) {
	s.proposeWrite(nodes[0], nil)
	s.exchangeMessages(nodes, appendKinds...)
}

// requireCommittedWrite replicates a write, which the leader must apply.
func (s *scriptedGroup) requireCommittedWrite(nodes nodeList) {
	s.t.Helper()
	previousIndex := s.lastWriteIndex
	if s.replicateWrite(nodes); s.lastWriteIndex == previousIndex {
		s.t.Fatalf("members %v did not commit a write", nodes)
	}
}

// runQuery runs the first round of a recovery. The requests of the second round stay pending.
func (s *scriptedGroup) runQuery(nodes nodeList) {
	s.runOnMember(nodes[0], func(g *group) { g.recovery.startRounds() })
	s.exchangeMessages(nodes, queryKinds...)
}

func (s *scriptedGroup) runRecovery(nodes nodeList) {
	s.runQuery(nodes)
	s.exchangeMessages(nodes, raiseKinds...)
}

// requireRaise runs the second round of a recovery, after which the member must not be recovering.
func (s *scriptedGroup) requireRaise(nodes nodeList) {
	s.t.Helper()
	if s.exchangeMessages(nodes, raiseKinds...); s.getGroup(nodes[0]).recovery.isRecovering {
		s.t.Fatalf("member %d is recovering after a recovery among %v", nodes[0], nodes)
	}
}

func (s *scriptedGroup) requireRecovery(nodes nodeList) {
	s.t.Helper()
	s.runQuery(nodes)
	s.requireRaise(nodes)
}

// scriptedRead is the result of a read so far.
type scriptedRead struct {
	isServed bool
}

// startRead starts a read of scriptKey, which must see every write that any member has applied by now. It
// advances the clock by one hedge delay, so that the barrier has asked every member.
func (s *scriptedGroup) startRead(id wire.NodeID) *scriptedRead {
	read, expectedIndex := &scriptedRead{}, s.lastWriteIndex
	checkRead := func(state *index.State, refusal *wire.Refusal) {
		if read.isServed = refusal == nil; read.isServed && state.Applied.Index < expectedIndex {
			s.world.Fail(fmt.Errorf("member %d served a read at index %d, expected at least %d", id, state.Applied.Index, expectedIndex))
		}
	}
	s.runOnMember(id, func(g *group) {
		g.store.PassBarrier(g.address, Reader{From: id, Key: wire.HashKey(scriptKey), Done: checkRead})
	})
	s.advanceClock(s.getGroup(id).endpoint.RoundTrip.GetTimeout())
	return read
}

func (s *scriptedGroup) runRead(nodes nodeList) *scriptedRead {
	read := s.startRead(nodes[0])
	s.exchangeMessages(nodes, barrierKinds...)
	return read
}
