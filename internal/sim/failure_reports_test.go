package sim_test

// The scripts in this file restate public reports of failures in other stores. journal/promise-tests.md lists all.

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/coordinator"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// nats-server#4162: a member is blocked during a write, and serves a read as soon as it is unblocked.
func TestUnblockedMemberServesNoStaleRead(t *testing.T) {
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			f := startFixture(t, newConfig())
			old, blocked, via := f.putKeys(1, objectSize)[0], f.getLeader(), f.getNonMembers()[0]
			if role == "follower" {
				blocked = f.getFollowers()[0]
			}
			f.requireValue(blocked, 0, old)
			f.Isolate(blocked)
			current := f.saveVia(via, f.NewPut(0, objectSize))
			f.RunFor(200 * time.Millisecond)
			barriers := recordMessages(f, func(sent message, _ *wire.BarrierRequest) bool { return sent.from == blocked })
			replies := recordMessages(f, func(sent message, _ *wire.BarrierReply) bool { return sent.to == blocked })
			replication := f.stopReplication(blocked)
			f.Heal()
			read := f.startGet(blocked, 0)
			appliedIndex := f.waitForMessage("a barrier", barriers).Body.(*wire.BarrierRequest).Applied.Position.Index
			last := f.waitForMessage("a barrier reply", replies).Body.(*wire.BarrierReply).Last
			f.require(appliedIndex < last.Index, "the member had applied index %d of %d before the read", appliedIndex, last.Index)
			f.removeRules(replication)
			result, err := read.wait(f)
			f.require(err == nil && isResultOf(result, current), "the read returned version %d and error %v", result.Version, err)
		})
	}
}

// redisraft#18: all nodes restart, and then a majority dies. A survivor must not report a key as absent.
func TestSurvivorOfRestartAndMajorityLossReportsNoAbsence(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, members := f.putKeys(1, objectSize), f.getMembers()
	f.Restart(f.ListNodes()...)
	f.RunFor(500 * time.Millisecond)
	f.Crash(members[:3]...)
	for range 3 {
		for _, survivor := range excludeNodes(f.ListNodes(), members[:3]...) {
			f.requireUnavailable(survivor, 0)
		}
	}
	f.Restart(members[:3]...)
	f.rotate(1)
	f.requireValues(writes)
}

// scylladb#7258: the quorum is cut after only the leader has stored a write. The outcome is unknown, and
// the resolve that follows is final, whether the entry survives or not.
func TestWriteWithoutQuorumIsUnknownUntilResolved(t *testing.T) {
	for _, expected := range []api.Outcome{api.OutcomeSaved, api.OutcomeFailed} {
		t.Run(string(expected), func(t *testing.T) {
			f := startFixture(t, newConfig())
			writes, leader, followers := f.putKeys(1, inlineSize), f.getLeader(), f.getFollowers()
			appends := recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
				return sent.from == leader && sent.Class == wire.ClassWrite && len(body.Entries) > 0
			})
			// Followers that cannot reach each other elect no leader, so the entry survives.
			if f.Isolate(leader); expected == api.OutcomeSaved {
				f.Isolate(followers...)
			}
			write := f.NewPut(0, inlineSize)
			result, _ := f.Attempt(leader, write)
			f.require(result.Outcome == api.OutcomeUnknown && len(appends.messages) > 0, "outcome = %q after %d appends", result.Outcome, len(appends.messages))
			if expected == api.OutcomeSaved {
				f.deliver(appends.messages...)
				writes[0] = write
			}
			f.Heal()
			f.RunFor(5 * time.Second)
			result, err := f.Resolve(followers[0], write)
			f.require(err == nil && result.Outcome == expected, "Resolve returned %+v and %v", result, err)

			f.deliver(appends.messages...)
			f.rotate(1)
			result, _ = f.Attempt(leader, write)
			f.require(result.Outcome == expected, "a retry after the resolve returned %+v", result)
			f.requireValues(writes)
		})
	}
}

// etcd#14092: a write's reply is lost, another writer overwrites the key, and the first one retries.
func TestRetryAfterOverwriteReturnsFirstResult(t *testing.T) {
	f := startFixture(t, newConfig())
	via, write := f.getNonMembers()[0], f.NewPut(0, objectSize)
	results := dropMessages(f, func(sent message, _ *wire.Result) bool { return sent.to == via })
	result, _ := f.Attempt(via, write)
	f.require(result.Outcome == api.OutcomeUnknown, "outcome = %q, expected unknown", result.Outcome)
	lost := f.waitForMessage("the lost result", results).Body.(*wire.Result)
	f.removeRules(results)
	overwrite := f.putKeys(1, objectSize)
	f.flush()
	f.restartAll()
	f.save(write)
	f.require(write.Result.Version == lost.Version, "the retry returned version %d, expected %d", write.Result.Version, lost.Version)
	f.RunFor(deletionTimeout)
	f.requireValues(overwrite)
}

// scylladb#15243: the holders of a value and of its page miss a delete, and return many epochs later, when
// a flush has dropped the tombstone.
func TestKeyStaysDeletedWhenOldHoldersReturn(t *testing.T) {
	config := newConfig()
	config.NodeCount = 16
	f := startFixture(t, config)
	f.putKeys(2, objectSize)
	f.flush()
	entry, objects := f.getEntry(0), f.listCopies()
	holders := []wire.NodeID{entry.ValueHolders[0], entry.PageHolders[0]}
	f.Crash(holders...)
	deletion := f.saveVia(excludeNodes(f.ListNodes(), holders...)[0], f.NewDelete(0))
	f.flush()
	f.rotate(5)
	f.require(f.getStatus().RecentCount == 0, "the tombstone is still in recent")
	f.Restart(holders...)
	staleCount := 0
	for key, nodes := range f.listCopies() {
		if objects[key] != nil && len(excludeNodes(nodes, holders...)) == 0 {
			staleCount++
		}
	}
	f.require(staleCount == 2, "%d superseded objects remain, expected the value and the page", staleCount)
	for range 2 {
		f.requireValue(holders[0], 0, deletion)
		f.requireValue(holders[1], 0, deletion)
		f.rotate(1)
	}
}

// etcd#10254: a member that acknowledged a write restarts with an empty or an old disk. It must not form
// a majority with the two members that lack the write.
func TestMemberWithLostDiskFormsNoMajority(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			f := startFixture(t, newConfig())
			f.putKeys(1, inlineSize)
			leader, followers, term := f.getLeader(), f.getFollowers(), f.GetShardProgress(dataShard).LeaderTerm
			restarted, lagging := followers[0], followers[2:]
			oldImage := f.SaveDiskImage(restarted)
			f.Isolate(lagging...)
			writes := f.putKeys(1, inlineSize)
			f.Heal()
			f.Isolate(leader, followers[1])
			if f.WipeDisk(restarted); disk == "old" {
				f.RestoreDiskImage(restarted, oldImage)
			}
			f.Restart(restarted)
			requests := recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
				return sent.to == restarted && body.Group.Shard == dataShard
			})
			responses := recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
				return sent.from == restarted && body.Group.Shard == dataShard
			})
			f.RunFor(15 * time.Second)
			f.require(len(requests.messages) > 0 && len(responses.messages) == 0, "the member received %d Raft messages and sent %d", len(requests.messages), len(responses.messages))
			f.require(f.GetShardProgress(dataShard).LeaderTerm == term, "a leader was elected without the write")
			f.requireUnavailable(lagging[0], 0)
			f.requireUnavailable(restarted, 0)
			f.Heal()
			f.rotate(1)
			f.requireValue(restarted, 0, writes[0])
		})
	}
}

// nats-server#7567: a minority is paused during writes. One more member loses power and all that it has
// not synced, at the moment of the last acknowledgement. Then the paused set is swapped.
func TestSwappedPauseAfterPowerLossLosesNoWrite(t *testing.T) {
	f := startFixture(t, newConfig())
	leader, followers := f.getLeader(), f.getFollowers()
	restarted, paused := followers[0], followers[2:]
	f.GetMachine(restarted).Disk.Conditions.SyncLatency.Min = 30 * time.Millisecond
	f.Pause(paused...)
	f.Isolate(paused...)
	writes := f.putKeys(3, inlineSize)
	f.GetMachine(restarted).CrashKeepingWrites(0)
	f.Restart(restarted)
	f.Pause(leader, followers[1])
	f.Heal()
	f.Resume(paused...)
	f.RunFor(10 * time.Second)
	f.requireUnavailable(paused[0], 2)

	// Only the restarted member's disk and one other have the writes once the leader is gone.
	f.Crash(leader)
	f.Resume(followers[1])
	f.rotate(1)
	f.requireValues(writes)
}

// nats-server#7549: bits flip in a member's log and in all but one copy of every object. The log's damage
// must stop that node's start, and the copies' damage must cause no wrong answer and no deletion.
func TestFlippedBitsAreDetectedAndAuthorizeNoDeletion(t *testing.T) {
	f := startFixture(t, newConfig())
	writes := f.putKeys(4, objectSize)
	f.flush()
	member, objects := f.getFollowers()[0], f.listCopies()
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		intact := excludeNodes(objects[key], member)[0]
		for _, holder := range excludeNodes(objects[key], intact) {
			f.require(f.FlipBit(holder, key), "node %d has no copy", holder)
		}
	}
	deletions := recordMessages[*wire.DeleteNotice](f, nil)
	f.Crash(member)
	image := f.SaveDiskImage(member)
	for _, key := range slices.Concat(image.ListKeys("g"), image.ListKeys("d")) {
		f.RestoreDiskImage(member, image)
		f.FlipBit(member, key)
		f.require(f.Start(member) != nil, "the node started with a flipped bit under the key %x", key)
	}
	f.Restart(member)
	f.rotate(1)
	f.requireValues(writes)
	f.RunFor(deletionTimeout)
	f.require(f.GetCounters().DamagedCopies > 0, "no holder counted a damaged copy")
	f.require(len(deletions.messages) == 0 && len(f.listCopies()) == len(objects), "%d deletions were sent, and %d of %d objects remain",
		len(deletions.messages), len(f.listCopies()), len(objects))
}

// tikv/client-go#1001, between nodes: every peer answers "busy". A read and a write end by their deadlines,
// after a bounded number of requests.
func TestRequestsEndByDeadlineWhenEveryPeerIsBusy(t *testing.T) {
	f := startFixture(t, newConfig())
	via := f.getNonMembers()[0]
	requests := dropMessages(f, func(sent message, _ wire.Value) bool {
		isRequest := sent.from == via && !sent.IsReply && sent.RequestID != 0
		if isRequest {
			refusal := wire.Envelope{IsReply: true, RequestID: sent.RequestID, Body: &wire.Refusal{Reason: wire.RefusalOverloaded}}
			f.deliver(message{refusal, sent.to, via})
		}
		return isRequest
	})
	read := f.startGet(via, 0)
	writes := []*sim.Write{f.NewPut(0, inlineSize), f.NewPut(0, objectSize)}
	attempts := []*future[api.WriteResult]{f.startAttempt(via, writes[0]), f.startAttempt(via, writes[1])}
	f.RunFor(coordinator.ReadTimeout + time.Millisecond)
	f.require(errors.Is(read.err, api.ErrUnavailable), "read at its deadline = %+v", read)
	f.RunFor(coordinator.WriteTimeout - coordinator.ReadTimeout)
	f.require(attempts[0].result.Outcome == api.OutcomeUnknown && attempts[1].result.Outcome == api.OutcomeNotAttempted,
		"writes at their deadline = %+v and %+v", attempts[0], attempts[1])
	f.require(len(requests.messages) > 0 && len(requests.messages) < 300, "3 operations sent %d requests", len(requests.messages))
}

// With every disk empty, the cluster file alone must not recreate an empty cluster.
func TestClusterWithEveryDiskEmptyRefuses(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	electionCount := f.GetCounters().Elections
	for _, node := range f.ListNodes() {
		f.WipeDisk(node)
	}
	f.Restart(f.ListNodes()...)
	replies := recordMessages[*wire.RecoveryReply](f, nil)
	f.RunFor(20 * time.Second)
	for _, node := range f.ListNodes() {
		f.requireUnavailable(node, 0)
		f.require(!f.GetNode(node).GetNodeStatus().IsReady, "node %d is ready", node)
	}
	write, _ := f.Put(0, 1, inlineSize)
	f.require(!write.IsSettled() && f.GetCounters().Elections == electionCount, "the empty cluster elected a leader or settled a write: %+v", write.Result)
	f.require(len(replies.messages) > 0, "no member tried to recover")
}
