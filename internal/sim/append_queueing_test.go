package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// replicationCost counts the Raft messages of the data shard.
type replicationCost struct{ messageCount, byteCount, leaderByteCount int }

// measureReplication saves writeCount fresh values, 40 in each second, in a group of 17.
func measureReplication(t *testing.T, writeCount int, prepare func(*fixture)) (cost replicationCost) {
	f := startFixture(t, newAppendTreeConfig())
	leader, vias := f.getLeader(), f.getNonMembers()
	saveValues := func(firstKey, count int) {
		for key := range count {
			f.startAttempt(vias[key%len(vias)], f.NewPut(history.KeyIndex(firstKey+key), freshValueSize))
			f.RunFor(25 * time.Millisecond)
		}
	}
	saveValues(0, 20)
	prepare(f)
	saveValues(20, 80)
	recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
		if body.Group.Shard == dataShard {
			size := len(wire.EncodeMessage(sent.Envelope))
			if cost.messageCount, cost.byteCount = cost.messageCount+1, cost.byteCount+size; sent.from == leader {
				cost.leaderByteCount += size
			}
		}
		return false
	})
	saveValues(100, writeCount)
	f.require(f.getLeader() == leader, "node %d leads, expected node %d", f.getLeader(), leader)
	f.requireValue(leader, 100, f.saveVia(leader, f.NewPut(100, freshValueSize)))
	return cost
}

// delayRaftMessages delays no ping, because the leader's window would then slow its writes down until another member replaces it.
func delayRaftMessages(f *fixture, delay time.Duration) {
	dropMessages(f, func(sent message, _ *wire.RaftMessage) bool {
		f.Schedule(delay, func() { f.deliver(sent) })
		return true
	})
}

func TestQueuesDoNotRaiseTheCostOfReplication(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	normal := measureReplication(t, writeCount, func(*fixture) {})
	for _, delay := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			queued := measureReplication(t, writeCount, func(f *fixture) { delayRaftMessages(f, delay) })
			t.Logf("%+v, and %+v without a queue", queued, normal)
			if queued.messageCount > normal.messageCount || queued.byteCount > normal.byteCount*11/10 {
				t.Errorf("the cost is %+v, expected no more than without a queue: %+v", queued, normal)
			}
		})
	}
}

// limitLinks gives each node a link that drops packets beyond a queue of 300 ms. It returns a function that counts the drops.
func limitLinks(f *fixture, packetRate float64) (countDrops func() int) {
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Host = f.NewHost(packetRate, 300*time.Millisecond)
	}
	return func() (dropCount int) {
		for _, node := range f.ListNodes() {
			dropCount += f.GetMachine(node).Host.DroppedCount
		}
		return dropCount
	}
}

// offerWrites starts a write of a new key in each interval, and returns the count of those that are saved by the end.
func offerWrites(f *fixture, firstKey, count int, interval time.Duration) (savedCount int) {
	vias := f.getNonMembers()
	for key := range count {
		f.StartAttempt(vias[key%len(vias)], f.NewPut(history.KeyIndex(firstKey+key), freshValueSize), func(_ api.WriteResult, err error) {
			if err == nil {
				savedCount++
			}
		})
		f.RunFor(interval)
	}
	return savedCount
}

// The 16 copies of the offered values would need over twice the rate of the leader's link.
func TestLeaderRefusesTheValuesThatItsLinkCannotCarry(t *testing.T) {
	t.Parallel()
	config := newAppendTreeConfig()
	config.Settings.Format = sim.PreviousFormat
	runOnSeeds(t, config, 3, func(f *fixture) {
		countDrops := limitLinks(f, 3000)
		offerWrites(f, 0, 40, 25*time.Millisecond)
		offerWrites(f, 100, 800, 2500*time.Microsecond)
		onsetDropCount := countDrops()
		savedCount := offerWrites(f, 1000, 2000, 2500*time.Microsecond)
		f.require(countDrops() == onsetDropCount && savedCount >= 200, "%d packets were dropped and %d writes saved, expected none and at least 200",
			countDrops()-onsetDropCount, savedCount)
	})
}

func TestCatchUpOfReturnedMembersYieldsToTheLeadersLink(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, newAppendTreeConfig(), 3, func(f *fixture) {
		countDrops, absent := limitLinks(f, 2000), f.getFollowers()[:6]
		dropped := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return slices.Contains(absent, sent.to) })
		valueIndexes := recordValueIndexes(f)
		offerWrites(f, 0, 200, 25*time.Millisecond)
		f.removeRules(dropped)
		lastIndex := slices.Max(slices.Collect(maps.Keys(valueIndexes)))
		caughtUp := map[wire.NodeID]bool{}
		recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
			if sent.IsReply && body.Group.Shard == dataShard && slices.Contains(absent, sent.from) && !body.IsReject && body.Log.Index >= lastIndex {
				caughtUp[sent.from] = true
			}
			return false
		})
		maxDelay, host := time.Duration(0), f.GetMachine(f.getLeader()).Host
		for endAt := f.Now() + 10*time.Second; len(caughtUp) < len(absent) && f.Now() < endAt; f.RunFor(10 * time.Millisecond) {
			sentAt := f.Now()
			host.PassPackets(1, func() { maxDelay = max(maxDelay, f.Now()-sentAt) })
		}
		f.require(len(caughtUp) == len(absent) && countDrops() == 0 && maxDelay < 150*time.Millisecond,
			"%d members caught up, with %d drops and a queue of %v; expected %d, none and under 150 ms", len(caughtUp), countDrops(), maxDelay, len(absent))
	})
}

func TestBarriersBehindAQueueFetchAnEntryOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 10
	f, _ := startFreshValueFixture(t)
	leader, member := f.getLeader(), f.getFollowers()[0]
	readFor := func(duration time.Duration) {
		for endAt := f.Now() + duration; f.Now() < endAt; f.RunFor(5 * time.Millisecond) {
			f.startGet(member, 1)
		}
	}
	readFor(time.Second)
	f.GetMachine(member).ExtraLatency = 40 * time.Millisecond
	readFor(2 * time.Second)
	dropMessages(f, func(sent message, body *wire.RaftMessage) bool { return sent.to == member && len(body.Entries) > 0 })
	replies := recordMessages(f, func(sent message, body *wire.FollowReply) bool { return sent.to == member && len(body.Entries) > 0 })
	for range writeCount {
		f.saveVia(leader, f.NewPut(1, freshValueSize))
		readFor(500 * time.Millisecond)
	}
	count := len(replies.messages)
	f.require(count > 0 && count <= writeCount*3/2, "%d replies had entries, expected about one for each of %d writes", count, writeCount)
}
