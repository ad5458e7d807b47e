package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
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
