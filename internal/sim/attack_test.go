package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The leader receives nothing, or a tenth of its messages, but its heartbeats still go out.
func TestFloodedLeaderIsReplacedWithinOneSecond(t *testing.T) {
	t.Parallel()
	for name, lossRate := range map[string]float64{"all inbound messages lost": 1, "90% lost": 0.9} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.GroupSize = 24, 17
			// On some seeds the write's relay is the leader.
			runOnSeeds(t, config, 12, func(f *fixture) {
				flooded, via := f.getLeader(), f.getNonMembers()[0]
				f.saveVia(via, f.NewPut(0, inlineSize))
				dropMessages(f, func(sent message, _ wire.Value) bool { return sent.to == flooded && f.Random.Float64() < lossRate })
				heartbeats := recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
					return sent.from == flooded && sent.Class == wire.ClassBackground && !sent.IsReply && body.Group.Shard == dataShard
				})
				f.RunFor(2 * time.Second)
				f.require(f.getLeader() == flooded && len(heartbeats.messages) > 0, "the leader did not keep its term with heartbeats")
				startedAt := f.Now()
				f.saveVia(via, f.NewPut(0, inlineSize))
				f.require(f.getLeader() != flooded && f.Now()-startedAt < time.Second, "the write took %v, and the leader is %d", f.Now()-startedAt, f.getLeader())
			})
		})
	}
}

// readLoad is the outcome of runReads.
type readLoad struct {
	readCount, errorCount int
	maxLatency            time.Duration
}

// runReads sends rate reads a second to the given nodes in turn, and waits for the last one.
func (f *fixture) runReads(nodes []wire.NodeID, rate int, duration time.Duration, drawKey func() history.KeyIndex) (load readLoad) {
	f.t.Helper()
	interval := time.Second / time.Duration(rate)
	totalCount := int(duration / interval)
	for index := range totalCount {
		f.Schedule(time.Duration(index)*interval, func() {
			startedAt := f.Now()
			f.StartGet(nodes[index%len(nodes)], drawKey(), api.ReadRequest{}, func(_ api.ReadResult, err error) {
				if load.readCount++; err != nil {
					load.errorCount++
				}
				load.maxLatency = max(load.maxLatency, f.Now()-startedAt)
			})
		})
	}
	f.waitUntil("the last read", func() bool { return load.readCount == totalCount })
	return load
}

func (f *fixture) countPeerReadRequests() (count int) {
	for _, node := range f.ListNodes() {
		count += int(f.GetNode(node).GetNodeStatus().Counters.PeerReadRequests)
	}
	return count
}

// The blocked tenth changes in every slot, too fast for the failure detector, so only hedges avoid it.
func TestFastMovingBlockStaysWithinPeerRequestRatio(t *testing.T) {
	t.Parallel()
	const readRate, duration = 9400, 2 * time.Second
	config := newConfig()
	config.NodeCount, config.ShardCount, config.CacheSize, config.Tuning.GroupSize = 256, 16, 1<<20, 27
	f := startFixture(t, config)
	isBlocked := map[wire.NodeID]bool{}
	dropMessages(f, func(sent message, _ wire.Value) bool { return isBlocked[sent.to] || isBlocked[sent.from] })
	countRequests := func() int {
		before := f.countPeerReadRequests()
		f.runReads(f.ListNodes(), readRate, duration, func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(50_000)) })
		return f.countPeerReadRequests() - before
	}
	// Members start to share barriers, and later to ask more spares, only after their first slots.
	countSettledRequests := func() int {
		for range 2 {
			countRequests()
		}
		return countRequests()
	}
	normalCount := countSettledRequests()
	isAttacking := true
	var moveBlock func()
	moveBlock = func() {
		if clear(isBlocked); isAttacking {
			for _, node := range f.Random.Perm(config.NodeCount)[:config.NodeCount/10] {
				isBlocked[wire.NodeID(node)] = true
			}
			f.Schedule(groupclient.SlotDuration, moveBlock)
		}
	}
	moveBlock()
	ratio := float64(countSettledRequests()) / float64(normalCount)
	isAttacking = false
	f.RunFor(groupclient.SlotDuration)
	t.Logf("ratio = %.2f", ratio)
	f.require(ratio <= 1.5, "the attack multiplied the peer requests by %.2f, expected at most 1.5", ratio)
}

// foundationdb#1045: a third of all reads go to one key, present or absent, while the holders of its old
// page and value are blocked. Tuning is the default, so the members must detect the hot shard themselves.
func TestHotKeyIsRelayedWithinLoadRatio(t *testing.T) {
	t.Parallel()
	for name, hotKey := range map[string]history.KeyIndex{"present": 0, "absent": 5000} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.ShardCount, config.CacheSize = 64, 8, 1<<20
			config.Tuning.GroupSize = 13
			f := startFixture(t, config)
			hotKey, oldKey := f.FindKey(dataShard, hotKey), f.FindKey(dataShard, 0)
			f.save(f.NewPut(oldKey, objectSize))
			f.flush()
			known := f.getEntry(oldKey)
			f.requireRewriteResult(f.startRewrite(f.getLeader(), relocateAll), true)
			blocked := slices.Concat(known.ValueHolders[1:], known.PageHolders[1:])
			f.Isolate(blocked...)
			nodes := excludeNodes(f.ListNodes(), blocked...)
			countRequests := func() (counts []int) {
				for _, node := range nodes {
					counts = append(counts, int(f.GetNode(node).GetNodeStatus().Counters.PeerRequests))
				}
				return counts
			}
			before := countRequests()
			load := f.runReads(nodes, 37*len(nodes), 5*time.Second, func() history.KeyIndex {
				if f.Random.IntN(3) == 0 {
					return hotKey
				}
				return history.KeyIndex(10_000 + f.Random.IntN(50_000))
			})
			counts, totalCount := countRequests(), 0
			for index := range counts {
				counts[index] += load.readCount/len(nodes) - before[index]
				totalCount += counts[index]
			}
			loadRatio := float64(slices.Max(counts)*len(nodes)) / float64(totalCount)
			t.Logf("load = %+v, load ratio = %.2f, counters = %+v", load, loadRatio, f.GetCounters())
			f.require(load.errorCount == 0 && load.maxLatency < 2*time.Second && loadRatio <= 4, "a limit was exceeded")
			f.require(f.GetCounters().RelayedReads > uint64(load.readCount/6), "fewer than half of the hot key's reads were relayed")
		})
	}
}

// Reads of many distinct keys go to one shard, during writes and rotations. With the default thresholds,
// relays must answer from their ranges, and the history must stay linearizable.
func TestHotShardIsReadFromCachedRanges(t *testing.T) {
	f, load := runHotShardReads(t, 2000)
	f.require(f.GetCounters().RangeReads > uint64(load.readCount/2), "cached ranges answered at most half of the reads")
}

// At 300 reads a second for each node, a round trip to another relay would cost one request for each read.
func TestBusyCoordinatorIsItsOwnRelay(t *testing.T) {
	f, load := runHotShardReads(t, 7200)
	requestCount := f.countPeerReadRequests()
	t.Logf("%d reads cost %d peer requests", load.readCount, requestCount)
	f.require(requestCount < load.readCount/2, "the reads cost at least half a peer request each")
}

func runHotShardReads(t *testing.T, readRate int) (*fixture, readLoad) {
	t.Helper()
	config := newConfig()
	config.NodeCount, config.Settings.EpochDuration = 24, 3*time.Second
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	const duration, keyCount = 6 * time.Second, 200
	for delay := time.Duration(0); delay < duration; delay += 20 * time.Millisecond {
		f.Schedule(delay, func() { f.startAttempt(0, f.NewPut(history.KeyIndex(f.Random.IntN(keyCount)), inlineSize)) })
	}
	epoch := f.getEpoch()
	load := f.runReads(f.ListNodes(), readRate, duration, func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(keyCount)) })
	t.Logf("load = %+v, counters = %+v", load, f.GetCounters())
	f.require(load.errorCount == 0 && f.getEpoch() > epoch, "a read failed, or the shard did not rotate")
	f.require(f.GetCounters().RelayedReads > uint64(load.readCount/2), "relays answered at most half of the reads")
	return f, load
}

// consul#12593, between nodes: a shard loses its majority while clients retry at once and without limit.
// The nodes must refuse those reads without queueing them, and serve again when the majority is back.
func TestRetryStormIsShedAndEndsUnaided(t *testing.T) {
	const clientCount, clientRoundTrip = 3000, 20 * time.Millisecond
	f := startFixture(t, newConfig())
	nodes, members := f.getNonMembers(), f.getMembers()
	f.Isolate(members[1:]...)
	servedCount, shedCount := 0, 0
	var readUntilServed func(via wire.NodeID)
	readUntilServed = func(via wire.NodeID) {
		startedAt := f.Now()
		f.StartGet(via, 0, api.ReadRequest{}, func(_ api.ReadResult, err error) {
			if err == nil {
				servedCount++
				return
			}
			if f.Now()-startedAt < clientRoundTrip {
				shedCount++
			}
			f.Schedule(clientRoundTrip, func() { readUntilServed(via) })
		})
	}
	for client := range clientCount {
		readUntilServed(nodes[client%len(nodes)])
	}
	f.RunFor(2 * time.Second)
	f.require(servedCount == 0 && shedCount > clientCount, "%d reads were served and %d refused at once", servedCount, shedCount)
	f.Heal()
	f.RunFor(2 * time.Second)
	f.require(servedCount == clientCount, "%d of %d clients were served 2 s after the partition", servedCount, clientCount)
}

func TestMemberWithoutMajorityBoundsItsWaitingReads(t *testing.T) {
	const maxReadersOfOnePeer = 4096
	f := startFixture(t, newConfig())
	members := f.getMembers()
	f.Isolate(members[1:]...)
	request := &wire.ReadRequest{Group: f.getDescriptor().Group, Key: "key", Weight: 1}
	for range maxReadersOfOnePeer {
		f.startRequest(members[0], request)
	}
	f.RunFor(20 * time.Millisecond)
	reply := f.sendRequest(members[0], request)
	refusal, isRefusal := reply.(*wire.Refusal)
	f.require(isRefusal && refusal.Reason == wire.RefusalOverloaded, "reply = %+v, expected RefusalOverloaded", reply)
}

func TestBarrierFetchIsAnsweredWithFewEntriesAndNoSnapshot(t *testing.T) {
	const entryCount, maxFetchCount = 100, 32
	f := startFixture(t, newConfig())
	lagging := excludeNodes(f.getMembers(), f.getLeader())[0]
	dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.to == lagging })
	last := f.putKeys(entryCount, inlineSize)[entryCount-1]
	replies := recordMessages(f, func(sent message, _ *wire.FollowReply) bool { return sent.to == lagging })
	reply, _ := f.sendRequest(lagging, &wire.ReadRequest{Group: f.getDescriptor().Group, Key: sim.GetKeyName(entryCount - 1)}).(*wire.ReadReply)
	f.require(reply != nil && reply.Version == last.Result.Version, "the lagging member returned %+v", reply)
	f.require(len(replies.messages) > entryCount/maxFetchCount, "the member caught up in %d replies", len(replies.messages))
	for _, sent := range replies.messages {
		fetched := sent.Body.(*wire.FollowReply)
		f.require(!fetched.NeedsState && len(fetched.Entries) <= maxFetchCount, "a reply requires a snapshot, or has %d entries", len(fetched.Entries))
	}
}

// The group of 13 is hot from 1,430 reads a second.
func TestSlightlyHotShardRelaysAMinorityOfItsReads(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ShardCount, config.CacheSize, config.Tuning.GroupSize = 64, 8, 1<<20, 13
	f := startFixture(t, config)
	load := f.runReads(f.ListNodes(), 1590, 5*time.Second, func() history.KeyIndex { return f.FindKey(dataShard, history.KeyIndex(f.Random.IntN(50_000))) })
	relayedCount := int(f.GetCounters().RelayedReads)
	f.require(relayedCount > 0 && relayedCount < load.readCount/3, "%d of %d reads were relayed, expected some and under a third", relayedCount, load.readCount)
}

// Each shard has twice the rate from which its group of 9 is hot.
func TestEvenLoadOnHotShardsUsesFewRelays(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.ShardCount, config.CacheSize, config.Tuning.GroupSize = 32, 8, 1<<20, 9
	config.Tuning.ReadWeight = 2
	f := startFixture(t, config)
	load := f.runReads(f.ListNodes(), 7500, 2*time.Second, func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(50_000)) })
	relayedCount := int(f.GetCounters().RelayedReads)
	f.require(load.errorCount == 0 && relayedCount < load.readCount/10, "%d of %d reads were relayed, and %d failed", relayedCount, load.readCount, load.errorCount)
}
