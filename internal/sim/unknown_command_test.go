package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// laterCommands turn an encoded write into what a later program might append.
var laterCommands = map[string]func(data []byte) []byte{
	"unknown kind": func(data []byte) []byte {
		return slices.Concat(data[:1], []byte{byte(len(wire.ListCommandKinds()) + 1)}, data[2:])
	},
	"unknown field": func(data []byte) []byte {
		command, _ := wire.DecodeCommand(data)
		body := wire.AppendValue(nil, command.Body)
		// The first byte of the body has its field count.
		return slices.Concat(data[:len(data)-len(body)], []byte{body[0] + 1}, body[1:], []byte{1})
	},
	"undecodable": func(data []byte) []byte { return data[:len(data)-1] },
}

// rewriteWrites changes each write in the entries that reach members, as if those ran an earlier program.
func (f *fixture) rewriteWrites(members []wire.NodeID, rewrite func([]byte) []byte) *rule {
	return dropMessages(f, func(sent message, body wire.Value) (isRewritten bool) {
		var entries []wire.Entry
		switch body := body.(type) {
		case *wire.RaftMessage:
			entries = body.Entries
		case *wire.FollowReply:
			entries = body.Entries
		}
		for index, entry := range entries {
			if wire.GetCommandKind(entry.Command) == wire.KindWrite && slices.Contains(members, sent.to) {
				entries[index].Command, isRewritten = rewrite(entry.Command), true
			}
		}
		if isRewritten {
			f.deliver(sent)
		}
		return isRewritten
	})
}

// sendLeaderRequest is sendRequest from the leader, because only a member gets the reply to a barrier request.
func (f *fixture) sendLeaderRequest(to wire.NodeID, body wire.Value) wire.Value {
	f.lastRequestID++
	requestID := f.lastRequestID
	f.deliver(message{wire.Envelope{Class: wire.ClassRead, RequestID: requestID, Body: body}, f.getLeader(), to})
	return f.waitForReply(dropMessages(f, func(sent message, _ wire.Value) bool { return sent.IsReply && sent.RequestID == requestID }))
}

func (f *fixture) requireStopped(members ...wire.NodeID) {
	f.t.Helper()
	for _, node := range f.ListNodes() {
		counters, isExpected := f.GetNode(node).GetNodeStatus().Counters, slices.Contains(members, node)
		f.require(counters.UnknownCommands <= 1 && (counters.UnknownCommands == 1) == isExpected && counters.InconsistentGroups == 0,
			"node %d has the counters %+v, expected one unknown command on each of %v", node, counters, members)
	}
	diagnosis, err := f.DiagnoseShard(f.getNonMembers()[0], api.DiagnosisRequest{Shard: dataShard})
	f.require(err == nil && diagnosis.CommandError != "", "diagnosis = %+v with error %v, expected a CommandError", diagnosis, err)
}

func TestMemberStopsAtAnUnknownCommandAndTheOthersContinue(t *testing.T) {
	for name, rewrite := range laterCommands {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			f.putKeys(1, inlineSize)
			stopped, group := f.getFollowers()[0], f.getDescriptor().Group
			f.RunFor(time.Second)
			rewriting := f.rewriteWrites([]wire.NodeID{stopped}, rewrite)
			writes := f.putKeys(2, inlineSize)
			f.RunFor(3 * time.Second)
			f.requireStopped(stopped)
			nodes, err := runCall(f, 0, api.Operations.CollectNodeReports)
			f.require(err == nil && len(nodes) > 0, "got %d reports and error %v", len(nodes), err)
			for _, node := range nodes {
				f.require(node.Report != nil && node.Report.HasUnknownCommand == (node.ID == stopped), "node %d reported %+v", node.ID, node.Report)
			}
			for _, request := range []wire.Value{&wire.BarrierRequest{Group: group}, &wire.ViewRequest{Group: group}} {
				reply := f.sendLeaderRequest(stopped, request)
				f.require(isRefusal(reply, wire.RefusalRecovering), "the stopped member answered %T with %+v, expected a refusal", request, reply)
			}
			for _, node := range f.ListNodes() {
				f.requireValue(node, 0, writes[0])
			}
			f.removeRules(rewriting)
			f.rotate(1)
			f.requireValues(writes)
		})
	}
}

func TestShardIsUnavailableOnceAMajorityHasStoppedAtAnUnknownCommand(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	f.RunFor(time.Second)
	followers := f.getFollowers()
	f.rewriteWrites(followers, laterCommands["unknown kind"])
	f.putKeys(1, inlineSize)
	f.RunFor(3 * time.Second)
	f.requireStopped(followers...)
	for _, node := range f.ListNodes() {
		f.requireUnavailable(node, 0)
	}
}

func TestUndecidedEntryOfAnUnknownKindAffectsAllKeys(t *testing.T) {
	for _, isUnknown := range []bool{false, true} {
		f := startFixture(t, newConfig())
		member, request := f.getFollowers()[0], &wire.BarrierRequest{Group: f.getDescriptor().Group}
		request.Applied = f.sendLeaderRequest(member, request).(*wire.BarrierReply).Applied
		f.stopReplication(member)
		appends := recordMessages(f, func(sent message, body *wire.RaftMessage) bool { return sent.to == member && len(body.Entries) > 0 })
		f.putKeys(1, inlineSize)
		appended := f.waitForMessage("an append", appends)
		if entry := &appended.Body.(*wire.RaftMessage).Entries[0]; isUnknown {
			entry.Command = laterCommands["unknown kind"](entry.Command)
		}
		f.deliver(appended)
		f.RunFor(100 * time.Millisecond)
		reply, isReply := f.sendLeaderRequest(member, request).(*wire.BarrierReply)
		f.require(isReply && reply.AffectsAllKeys == isUnknown && (len(reply.Keys) == 0) == isUnknown, "with isUnknown = %t, the reply is %+v", isUnknown, reply)
	}
}
