package sim_test

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// message is a decoded peer message.
type message struct {
	wire.Envelope
	from, to wire.NodeID
}

// rule records the messages that it matches, and drops them if isDropping is set. A script delays or
// duplicates a message by passing it to deliver.
type rule struct {
	matches    func(message) bool
	isDropping bool
	messages   []message
}

func (f *fixture) applyRules(sent simenv.Message) simenv.Verdict {
	if _, isNotice := wire.DecodeFormatNotice(sent.Payload); len(f.rules) == 0 || isNotice {
		return simenv.Deliver
	}
	envelope, err := wire.DecodeMessage(sent.Payload)
	if err != nil {
		f.Fail(err)
		return simenv.Drop
	}
	verdict, decoded := simenv.Deliver, message{envelope, sent.From, sent.To}
	for _, active := range f.rules {
		if active.matches(decoded) {
			if active.messages = append(active.messages, decoded); active.isDropping {
				verdict = simenv.Drop
			}
		}
	}
	return verdict
}

// recordMessages adds a rule for the messages with a body of type Body that matches accepts, or all if it is nil.
func recordMessages[Body wire.Value](f *fixture, matches func(message, Body) bool) *rule {
	added := &rule{matches: func(sent message) bool {
		body, hasType := sent.Body.(Body)
		return hasType && (matches == nil || matches(sent, body))
	}}
	f.rules = append(f.rules, added)
	return added
}

// dropMessages is like recordMessages, and also drops the messages.
func dropMessages[Body wire.Value](f *fixture, matches func(message, Body) bool) *rule {
	added := recordMessages(f, matches)
	added.isDropping = true
	return added
}

func (f *fixture) removeRules(removed ...*rule) {
	f.rules = slices.DeleteFunc(f.rules, func(active *rule) bool { return slices.Contains(removed, active) })
}

// waitForMessage returns the first message that active has matched.
func (f *fixture) waitForMessage(description string, active *rule) message {
	f.t.Helper()
	f.waitUntil(description, func() bool { return len(active.messages) > 0 })
	return active.messages[0]
}

// deliver passes messages to their receivers, regardless of rules and partitions.
func (f *fixture) deliver(messages ...message) {
	for _, delivered := range messages {
		delivered.Format = max(delivered.Format, sim.PreviousFormat, wire.GetRequiredFormat(delivered.Body))
		f.deliverPayload(delivered.from, delivered.to, wire.EncodeMessage(delivered.Envelope))
	}
}

func (f *fixture) deliverPayload(from, to wire.NodeID, payload []byte) {
	f.GetMachine(to).Submit(func() { f.GetNode(to).HandleMessage(from, payload) })
}

// releaseMessages removes a dropping rule, and delivers what it has dropped.
func (f *fixture) releaseMessages(held *rule) {
	f.removeRules(held)
	f.deliver(held.messages...)
}

// startRequest delivers body as a request of another node, and returns the rule that receives the reply.
func (f *fixture) startRequest(to wire.NodeID, body wire.Value) *rule {
	return f.startRequestFrom(excludeNodes(f.ListNodes(), to)[0], to, body)
}

func (f *fixture) startRequestFrom(from, to wire.NodeID, body wire.Value) *rule {
	f.lastRequestID++
	requestID := f.lastRequestID
	f.deliver(message{wire.Envelope{Class: wire.ClassMaintenance, RequestID: requestID, Body: body}, from, to})
	return dropMessages(f, func(sent message, _ wire.Value) bool { return sent.IsReply && sent.RequestID == requestID })
}

// waitForReply returns the reply to a request from startRequest, or nil after a timeout.
func (f *fixture) waitForReply(replies *rule) wire.Value {
	defer f.removeRules(replies)
	if !f.RunUntil(func() bool { return len(replies.messages) > 0 }, 10*time.Second) {
		return nil
	}
	return replies.messages[0].Body
}

func (f *fixture) sendRequest(to wire.NodeID, body wire.Value) wire.Value {
	return f.waitForReply(f.startRequest(to, body))
}

// propose sends command to the leader of the data shard's current group, and returns its status. A new nonce makes
// the leader append a duplicate, as a new leader would.
func (f *fixture) propose(command wire.Command) wire.Status {
	f.t.Helper()
	command.Nonce += f.lastRequestID + 1
	reply := f.sendRequest(f.getLeader(), &wire.ProposeRequest{Group: f.getDescriptor().Group, Command: command})
	result, isResult := reply.(*wire.Result)
	f.require(isResult, "reply to the proposal = %+v, expected a result", reply)
	return result.Status
}

// stopReplication keeps every log entry and every snapshot from reaching member, which still runs barriers.
func (f *fixture) stopReplication(member wire.NodeID) *rule {
	return dropMessages(f, func(sent message, body wire.Value) bool {
		switch body.(type) {
		case *wire.RaftMessage, *wire.FollowReply, *wire.StateReply, *wire.WakeNotice:
			return sent.to == member || sent.from == member
		}
		return false
	})
}

// holdProposals drops the proposals of node from.
func (f *fixture) holdProposals(from wire.NodeID) *rule {
	return dropMessages(f, func(sent message, _ *wire.ProposeRequest) bool { return sent.from == from })
}

// waitForCommand returns the command of the first proposal that proposals has matched.
func (f *fixture) waitForCommand(proposals *rule) wire.Command {
	f.t.Helper()
	return f.waitForMessage("a proposal", proposals).Body.(*wire.ProposeRequest).Command
}

// isRefusal reports whether body is a refusal for the given reason.
func isRefusal(body wire.Value, reason wire.RefusalReason) bool {
	refusal, hasType := body.(*wire.Refusal)
	return hasType && refusal.Reason == reason
}
