package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

var (
	rollingCrashSeedCount        = flag.Int("rolling-crash-seeds", 0, "run TestRefillsAfterRollingCrashes for this many seeds")
	rollingCrashGatewayCount     = flag.Int("rolling-crash-gateways", 0, "how many of the attacked nodes of TestRefillsAfterRollingCrashes are among its 8 busy coordinators")
	rollingCrashDowntime         = flag.Duration("rolling-crash-downtime", 10*time.Second, "the time from a crash to the restart in TestRefillsAfterRollingCrashes")
	rollingCrashRelocationPeriod = flag.Duration("rolling-crash-relocation", 24*time.Hour, "the relocation period of TestRefillsAfterRollingCrashes")
)

// A proposal of the sender times out. The holder restarts with an intact disk, and a copy sequence of its new process
// commits. The sender's next proposal to the shard must not carry the old one.
func TestIntactDiskIsNotRefilledAfterAProposalTimesOut(t *testing.T) {
	t.Parallel()
	for _, hasTimeout := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasTimeout=%t", hasTimeout), func(t *testing.T) {
			config := newCopiesConfig(64)
			config.ShardCount = 4
			f := startFixture(t, config)
			f.putKeys(2000, objectSize)
			f.RunFor(verificationTimeout)
			sender, key := f.getNonMembers()[0], f.FindKey(dataShard, 0)
			replies := recordMessages(f, func(sent message, _ *wire.PutReply) bool { return sent.to == sender })
			if hasTimeout {
				proposals := f.holdProposals(sender)
				_, err := f.Attempt(sender, f.NewPut(key, objectSize))
				f.require(err != nil, "the write succeeded although its proposals were dropped")
				f.removeRules(proposals)
			} else {
				f.saveVia(sender, f.NewPut(key, objectSize))
			}
			holder := replies.messages[slices.IndexFunc(replies.messages, func(sent message) bool { return slices.Contains(excludeNodes(f.getNonMembers(), sender), sent.from) })].from
			f.Crash(holder)
			f.RunFor(10 * time.Second)
			f.Restart(holder)
			restartedAt, refillDelay, shards := f.Now(), time.Duration(0), map[wire.ShardID]bool{}
			inventories := recordMessages(f, func(sent message, request *wire.InventoryRequest) bool {
				if sent.from != holder {
					return false
				}
				if len(shards) == 0 {
					refillDelay = f.Now() - restartedAt
				}
				shards[request.Group.Shard] = true
				return true
			})
			inspections := recordMessages(f, func(sent message, _ *wire.InspectPageRequest) bool { return sent.from == holder })
			gets := recordMessages(f, func(sent message, _ *wire.GetRequest) bool { return sent.from == holder })
			newReplies := recordMessages(f, func(sent message, _ *wire.PutReply) bool { return sent.from == holder })
			f.pollUntil("a copy sequence of the new process", func() bool {
				f.save(f.NewPut(key, objectSize))
				return len(newReplies.messages) > 0
			})
			f.saveVia(sender, f.NewPut(key, inlineSize))
			f.RunFor(3 * time.Minute)
			f.require(len(shards) == 0, "%v after its restart, node %d refilled %d of %d shards, with %d inventories, %d inspections and %d gets for %d pages; expected no refill",
				refillDelay, holder, len(shards), config.ShardCount, len(inventories.messages), len(inspections.messages), len(gets.messages), f.getStatus().PageCount)
		})
	}
}

// TestRefillsAfterRollingCrashes logs the refills of intact disks, without scripted messages. Each shard has the
// write rate of 4,096 nodes. Each node coordinates a write of a shard every 105 s, as there, and 8 nodes take the rest.
func TestRefillsAfterRollingCrashes(t *testing.T) {
	const shardWriteRate, nodeWriteInterval, duration, gatewayCount = 39, 105 * time.Second, 150 * time.Second, 8
	if *rollingCrashSeedCount == 0 {
		t.Skip("-rolling-crash-seeds is not set")
	}
	for _, lossRate := range []float64{0, 1, 0.7} {
		for seed := range uint64(*rollingCrashSeedCount) {
			t.Run(fmt.Sprintf("loss=%v/%d", lossRate, seed+1), func(t *testing.T) {
				t.Parallel()
				config := sim.Config{
					Seed: seed + 1, NodeCount: 128, ShardCount: 4, CacheSize: 1 << 20,
					Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: *rollingCrashRelocationPeriod},
				}
				config.Tuning.RecentBudget = 16 << 10
				f := newFixture(t, config)
				f.MaxEventCount = math.MaxInt
				f.RunFor(5 * time.Second)
				startWrite := func(node wire.NodeID) {
					if f.GetNode(node) != nil {
						size := 8 + int(f.Random.ExpFloat64()*1024)
						f.startAttempt(node, f.NewPut(history.KeyIndex(f.Random.IntN(50_000)), max(size, inlineSize)))
					}
				}
				for range shardWriteRate * config.ShardCount * int(duration.Seconds()) {
					f.Schedule(simenv.DrawDuration(f.Random, 0, duration), func() { startWrite(wire.NodeID(f.Random.IntN(gatewayCount))) })
				}
				for range config.NodeCount * config.ShardCount * int(duration) / int(nodeWriteInterval) {
					f.Schedule(simenv.DrawDuration(f.Random, 0, duration), func() { startWrite(wire.NodeID(f.Random.IntN(config.NodeCount))) })
				}
				nodes := f.ListNodes()[gatewayCount:]
				f.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
				attacked, crashed := nodes[:config.NodeCount/10], nodes[config.NodeCount/10:][:30]
				copy(attacked, f.ListNodes()[:*rollingCrashGatewayCount])
				for _, node := range attacked {
					f.Schedule(20*time.Second, func() { f.GetMachine(node).LossRate = lossRate })
					f.Schedule(100*time.Second, func() { f.GetMachine(node).LossRate = 0 })
				}
				for position, node := range crashed {
					crashDelay := 20*time.Second + time.Duration(position)*3*time.Second
					f.Schedule(crashDelay, func() { f.Crash(node) })
					f.Schedule(crashDelay+*rollingCrashDowntime, func() { f.Restart(node) })
				}
				refilledShards := map[wire.NodeID]map[wire.ShardID]bool{}
				recordMessages(f, func(sent message, request *wire.InventoryRequest) bool {
					if refilledShards[sent.from] == nil {
						refilledShards[sent.from] = map[wire.ShardID]bool{}
					}
					refilledShards[sent.from][request.Group.Shard] = true
					return false
				})
				type holderShard struct {
					holder wire.NodeID
					shard  wire.ShardID
				}
				firstSequences, staleProposals := map[holderShard]uint64{}, map[uint64]string{}
				recordMessages(f, func(sent message, request *wire.ProposeRequest) bool {
					staleCount := 0
					for _, sequence := range request.Command.CopySequences {
						key := holderShard{sequence.Node, request.Group.Shard}
						if firstSequences[key] = max(firstSequences[key], sequence.FirstSequence); sequence.FirstSequence < firstSequences[key] {
							staleCount++
						}
					}
					if staleCount > 0 {
						staleProposals[request.Command.Nonce] = fmt.Sprintf("%v: node %d (attacked: %t) proposed %d copy sequences to shard %d, %d from earlier processes",
							f.Now().Round(time.Second), sent.from, slices.Contains(attacked, sent.from), len(request.Command.CopySequences), request.Group.Shard, staleCount)
					}
					return false
				})
				f.RunFor(duration + time.Minute)
				for _, description := range slices.Sorted(maps.Values(staleProposals)) {
					t.Logf("%s: %s", t.Name(), description)
				}
				var shardCounts []int
				for _, node := range slices.Sorted(maps.Keys(refilledShards)) {
					shardCounts = append(shardCounts, len(refilledShards[node]))
				}
				t.Logf("%s: %d of %d restarted nodes refilled, with shard counts %v; %d flushes, %d relocations", t.Name(), len(shardCounts), len(crashed), shardCounts, f.GetCounters().Flushes, f.GetCounters().Relocations)
			})
		}
	}
}
