package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// The leader's link already carries each value to every member. Its copies would add 16 times the value.
func TestLeaderSendsFewCopiesOfOffloadedValues(t *testing.T) {
	t.Parallel()
	const writeCount, valueSize, duration, maxRatio = 3000, 1000, 30 * time.Second, 5
	f := startProfileFixture(t, readProfile{nodeCount: 64, shardCount: 1}, 1)
	f.SetLayoutFrozen(true)
	leader, sentSize, nextKey := f.getLeader(), 0, history.KeyIndex(0)
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if sent.From == leader && describeMessageKind(sent.Payload) == "PutRequest" {
			sentSize += len(sent.Payload)
		}
		return simenv.Deliver
	}
	f.waitForWrites(f.scheduleWrites(writeCount/duration.Seconds(), duration, func() *sim.Write {
		nextKey++
		return f.NewPut(nextKey, valueSize)
	}))
	f.RunFor(5 * time.Second)
	f.Network.Filter = f.applyRules
	t.Logf("the leader sent %.1f times the written bytes for offloads", float64(sentSize)/(writeCount*valueSize))
	f.require(f.getLeader() == leader && sentSize <= maxRatio*writeCount*valueSize, "the leader has changed, or sent over %d times the written bytes", maxRatio)
	freshSize := 0
	for _, record := range f.getView().Records {
		freshSize += index.GetFreshValueSize(&record)
	}
	f.require(freshSize <= index.DefaultFreshBudget, "%d bytes of fresh values remain, expected at most %d", freshSize, index.DefaultFreshBudget)
}
