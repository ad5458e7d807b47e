package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const freshValueSize = 1 << 10

// startFreshValueFixture returns a cluster that puts values in the log, and the indexes of the entries that have carried one.
func startFreshValueFixture(t *testing.T) (f *fixture, valueIndexes map[uint64]bool) {
	config := newConfig()
	config.Tuning.LargeGroupSize = 1
	f = startFixture(t, config)
	return f, recordValueIndexes(f)
}

func recordValueIndexes(f *fixture) map[uint64]bool {
	valueIndexes := map[uint64]bool{}
	recordMessages(f, func(_ message, body *wire.RaftMessage) bool {
		for _, entry := range body.Entries {
			if len(entry.Command) > freshValueSize && wire.GetCommandKind(entry.Command) == wire.KindWrite {
				valueIndexes[entry.Position.Index] = true
			}
		}
		return false
	})
	return valueIndexes
}

func TestAttemptsOfOneWriteAppendItsValueOnce(t *testing.T) {
	f, valueIndexes := startFreshValueFixture(t)
	for _, node := range f.ListNodes() {
		latency := &f.GetMachine(node).Disk.Conditions.SyncLatency
		latency.Min, latency.Max = 200*time.Millisecond, 200*time.Millisecond
	}
	write := f.NewPut(1, freshValueSize)
	var attempts []*future[api.WriteResult]
	// The second attempt arrives before the commit, and the last ones after it.
	for _, coordinator := range f.getNonMembers() {
		attempts = append(attempts, f.startAttempt(coordinator, write))
		f.RunFor(120 * time.Millisecond)
	}
	for _, attempt := range attempts {
		result, err := attempt.wait(f)
		f.require(err == nil && result == write.Result, "an attempt returned %+v and %v, expected %+v", result, err, write.Result)
	}
	f.require(len(valueIndexes) == 1, "%d attempts of one write appended its value %d times, expected 1", len(attempts), len(valueIndexes))
	f.requireValue(f.getLeader(), 1, write)
}

func TestLeaderWithoutMajorityAnswersNoRepeatedWrite(t *testing.T) {
	f, _ := startFreshValueFixture(t)
	proposals := recordMessages[*wire.ProposeRequest](f, nil)
	f.saveVia(f.getNonMembers()[0], f.NewPut(1, freshValueSize))
	leader, command := f.getLeader(), f.waitForCommand(proposals)
	f.Network.Block([]wire.NodeID{leader}, f.getFollowers())
	command.Nonce++
	reply := f.sendRequest(leader, &wire.ProposeRequest{Group: f.getDescriptor().Group, Command: command})
	_, isResult := reply.(*wire.Result)
	f.require(!isResult, "a leader that cannot commit returned %+v for a repeated write, expected no result", reply)
	f.Network.Heal()
}

func TestRepeatOfARejectedWriteIsProposedAgain(t *testing.T) {
	f, _ := startFreshValueFixture(t)
	relayed, write := dropMessages[*wire.RelayWriteRequest](f, nil), f.NewPut(1, freshValueSize)
	f.startAttempt(f.getNonMembers()[0], write)
	request := f.waitForMessage("a relayed write", relayed).Body.(*wire.RelayWriteRequest)
	command, leader, group := wire.Command{Body: &request.Write, Token: request.Token, Nonce: 1}, f.getLeader(), f.getDescriptor().Group
	// The state machine rejects the first command for its lookup, and records no result.
	rejected, outdated := command, *command.Body.(*wire.Write)
	outdated.Condition, outdated.PageSeed = wire.Condition{IfNoneMatch: wire.VersionSet{IsPresent: true}}, wire.Seed{1, 2, 3}
	rejected.Body, rejected.Nonce = &outdated, command.Nonce+2
	rejectedReplies := f.startRequest(leader, &wire.ProposeRequest{Group: group, Command: rejected})
	f.RunFor(100 * time.Microsecond)
	for _, replies := range []*rule{rejectedReplies, f.startRequest(leader, &wire.ProposeRequest{Group: group, Command: command})} {
		reply := f.waitForReply(replies)
		result, isResult := reply.(*wire.Result)
		f.require(isResult && result.Status == wire.StatusOutdated, "reply = %+v, expected StatusOutdated", reply)
	}
	f.removeRules(relayed)
	f.waitUntil("the result of the write", write.IsSettled)
	f.requireValue(leader, 1, write)
}
