package sim_test

import (
	"flag"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var overloadSeed = flag.Uint64("overload-seed", 1, "seed of TestWritesRecoverWithinTenSecondsAfterAnOverload")

// The load is constant and near the capacity. In the second phase, each node has under a quarter of its CPU time.
// Without reduced windows, about 30% of the last phase's writes succeed.
func TestWritesRecoverWithinTenSecondsAfterAnOverload(t *testing.T) {
	t.Parallel()
	const rate, phaseDuration, normalShare, reducedShare = 500, 10 * time.Second, 0.045, 0.01
	f := startProfileFixture(t, readProfile{nodeCount: 64, shardCount: 4}, *overloadSeed)
	f.MaxEventCount *= 4
	drawKey := func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(2000)) }
	var loads []*writeLoad
	for index, coreShare := range []float64{normalShare, reducedShare, normalShare, normalShare} {
		f.Schedule(time.Duration(index)*phaseDuration, func() {
			for _, node := range f.ListNodes() {
				f.GetMachine(node).Capacity.CoreShare = coreShare
			}
			loads = append(loads, f.scheduleWrites(rate, phaseDuration, func() *sim.Write { return f.NewPut(drawKey(), 1000) }))
		})
	}
	f.runReads(f.ListNodes(), rate, 4*phaseDuration, drawKey)
	f.RunFor(5 * time.Second)
	overloadCount, finalCount, writeCount := len(loads[1].latencies), len(loads[3].latencies), loads[3].writeCount
	t.Logf("of %d writes, %d succeeded during the overload, and %d from 10 to 20 s after it", writeCount, overloadCount, finalCount)
	f.require(overloadCount < writeCount/2, "reducedShare caused no overload")
	f.require(finalCount >= writeCount*9/10, "under 90%% of the last phase's writes succeeded")
}

// The proposals arrive and no result returns, as at a leader whose processor is saturated.
func TestStalledLeaderReceivesFewRepeatedProposals(t *testing.T) {
	const rate, duration, maxAttemptsPerWrite = 125, 3 * time.Second, 12
	f := startProfileFixture(t, readProfile{nodeCount: 64, shardCount: 1}, 1)
	f.Network.Filter = f.applyRules
	leader := f.getLeader()
	dropMessages(f, func(sent message, _ *wire.Result) bool { return sent.from == leader })
	proposals := recordMessages(f, func(sent message, _ *wire.ProposeRequest) bool { return sent.to == leader })
	load := f.scheduleWrites(rate, duration, func() *sim.Write { return f.NewPut(history.KeyIndex(f.Random.IntN(2000)), inlineSize) })
	f.RunFor(duration + api.WriteTimeout)
	attemptsPerWrite := float64(len(proposals.messages)) / float64(load.writeCount)
	t.Logf("the leader received %.1f attempts for each write", attemptsPerWrite)
	f.require(attemptsPerWrite > 1 && attemptsPerWrite <= maxAttemptsPerWrite, "expected over 1 and at most %d attempts", maxAttemptsPerWrite)
}

func TestThirdLeaderInARowOutlastsAShortStall(t *testing.T) {
	const stallDuration, maxBriefTerm = 1200 * time.Millisecond, 5 * time.Second
	f := startFixture(t, newConfig())
	isReplacedInStall := func() bool {
		f.save(f.NewPut(0, inlineSize))
		f.RunFor(200 * time.Millisecond)
		leader, write := f.getLeader(), f.startAttempt(f.getFollowers()[0], f.NewPut(1, inlineSize))
		f.Pause(leader)
		f.RunFor(stallDuration)
		f.Resume(leader)
		_, err := write.wait(f)
		f.require(err == nil, "the write during the stall returned %v", err)
		return f.getLeader() != leader
	}
	for index, expected := range []bool{true, true, false} {
		f.require(isReplacedInStall() == expected, "leader %d: expected a replacement: %t", index, expected)
	}
	f.RunFor(maxBriefTerm)
	f.require(isReplacedInStall(), "a leader has kept its grace after %v", maxBriefTerm)
}
