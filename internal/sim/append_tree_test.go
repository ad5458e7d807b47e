package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestLeaderSendsAThirdOfTheCopiesOfAnAppend(t *testing.T) {
	t.Parallel()
	if cost := measureReplication(t, 200, func(*fixture) {}); 3*cost.leaderByteCount > cost.byteCount {
		t.Errorf("the leader sent %d of %d bytes, expected at most a third", cost.leaderByteCount, cost.byteCount)
	}
}

func newAppendTreeConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 24, 17
	return config
}

func TestWritesPassTheLossOfEveryForwarder(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, newAppendTreeConfig(), 3, func(f *fixture) {
		leader := f.getLeader()
		forwarded := recordMessages(f, func(_ message, body *wire.RaftMessage) bool {
			return body.Group.Shard == dataShard && len(body.Recipients) > 0
		})
		f.saveVia(leader, f.NewPut(0, freshValueSize))
		f.require(len(forwarded.messages) == 4, "%d members forwarded the append, expected 4", len(forwarded.messages))
		for _, sent := range forwarded.messages {
			f.Network.Block(f.ListNodes(), []wire.NodeID{sent.to})
		}
		saveTimed := func(key history.KeyIndex) time.Duration {
			startedAt := f.Now()
			f.saveVia(leader, f.NewPut(key, freshValueSize))
			return f.Now() - startedAt
		}
		firstDuration := saveTimed(1)
		f.require(firstDuration < 1500*time.Millisecond, "the first write took %v, expected under 1.5 s", firstDuration)
		f.require(f.getLeader() == leader, "node %d leads, expected node %d", f.getLeader(), leader)
		blockedCount := len(forwarded.messages)
		saveTimed(2)
		for _, sent := range forwarded.messages[blockedCount:] {
			for _, earlier := range forwarded.messages[:4] {
				f.require(sent.to != earlier.to, "the blocked node %d is still a forwarder", sent.to)
			}
		}
		f.require(len(forwarded.messages) > blockedCount, "no other member forwards, expected new forwarders")
		f.Network.Heal()
	})
}

func TestNoAppendIsForwardedBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	config := newAppendTreeConfig()
	config.Settings.Format = wire.SafetyFormat - 1
	if sim.PreviousFormat != config.Settings.Format {
		t.Skip("this build does not run the format before SafetyFormat")
	}
	f := startFixture(t, config)
	forwarded := recordMessages(f, func(_ message, body *wire.RaftMessage) bool { return len(body.Recipients) > 0 })
	f.putKeys(3, freshValueSize)
	f.require(len(forwarded.messages) == 0, "%d appends have recipients, expected none", len(forwarded.messages))
}
