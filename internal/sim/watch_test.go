package sim_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// watchFixture is a fixture with followers.
type watchFixture struct {
	*fixture
	followers *sim.FollowerSet
}

func startWatchFixture(t *testing.T, config sim.Config) *watchFixture {
	f := startFixture(t, config)
	return &watchFixture{f, f.StartFollowers()}
}

// newRelayedConfig has enough nodes for relays, and two shards.
func newRelayedConfig() sim.Config {
	config := newConfig()
	config.NodeCount, config.ShardCount = 32, 2
	return config
}

// startFollower returns a follower that stays with node via, and records the history.
func (f *watchFixture) startFollower(via wire.NodeID, keys ...history.KeyIndex) *sim.Follower {
	follower := f.followers.AddFollower(keys...)
	follower.IsPinned, follower.RecordsHistory = true, true
	follower.Connect(via)
	return follower
}

// follow is startFollower, and waits for the first proof.
func (f *watchFixture) follow(via wire.NodeID, keys ...history.KeyIndex) *sim.Follower {
	f.t.Helper()
	follower := f.startFollower(via, keys...)
	f.waitForProof(follower)
	return follower
}

func (f *watchFixture) waitForProof(follower *sim.Follower) {
	f.t.Helper()
	count := follower.ProofCount
	f.require(f.RunUntil(func() bool { return follower.ProofCount > count }, 2*time.Second), "no proof within 2 s; the last error is %v", follower.EndError)
}

// requireDelivery saves write, and expects its effect as the follower's first key within a second.
func (f *watchFixture) requireDelivery(follower *sim.Follower, write *sim.Write) {
	f.t.Helper()
	expected := f.save(write).Result.Version
	if write.Request.IsDelete {
		expected = 0
	}
	f.require(f.RunUntil(func() bool { return follower.GetVersion(0) == expected }, time.Second),
		"the follower has version %d and the error %v, expected version %d", follower.GetVersion(0), follower.EndError, expected)
}

func (f *watchFixture) getWatchStatus(node wire.NodeID) api.WatchStatus {
	return f.GetNode(node).GetNodeStatus().Watches
}

func TestWatchFollowsAKeyThroughItsLife(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	follower := f.follow(f.getNonMembers()[0], 0)
	for _, size := range []int{inlineSize, objectSize, api.MaxAttachedValueSize + 1, wire.MaxValueSize} {
		f.requireDelivery(follower, f.NewPut(0, size))
		f.requireDelivery(follower, f.NewDelete(0))
		f.rotate(1)
	}
	_, err := f.Import(f.getLeader(), []history.KeyIndex{0}, objectSize)
	f.require(err == nil, "import: %v", err)
	f.require(f.RunUntil(func() bool { return follower.GetVersion(0) != 0 }, time.Second), "the follower did not get the imported value")
	f.require(follower.ChangeCount == 10 && follower.EndError == nil, "%d changes and the error %v, expected 10 and none", follower.ChangeCount, follower.EndError)

	follower.IsPinned = false
	f.restartAll()
	f.requireDelivery(follower, f.NewPut(0, inlineSize))
}

func TestIdleWatchGetsOnlyProofs(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	f.putKeys(1, objectSize)
	via := f.getNonMembers()[0]
	follower := f.follow(via, 0, 1)
	f.RunFor(time.Second)
	readCount := f.getWatchStatus(via).Reads
	f.SetLayoutFrozen(false)
	for key := range history.KeyIndex(20) {
		f.save(f.NewPut(2+key, objectSize))
		f.waitForProof(follower)
	}
	f.require(follower.ChangeCount == 2 && f.getWatchStatus(via).Reads == readCount,
		"other keys' writes led to %d changes and %d reads, expected 2 and %d", follower.ChangeCount, f.getWatchStatus(via).Reads, readCount)
}

func TestNodesWithoutFollowersSendNoPolls(t *testing.T) {
	f := startWatchFixture(t, newRelayedConfig())
	polls := recordMessages(f.fixture, func(_ message, body wire.Value) bool {
		_, isPoll := body.(*wire.PollRequest)
		_, isRelayed := body.(*wire.ChangedKeysRequest)
		return isPoll || isRelayed
	})
	follower := f.follow(0, 0)
	f.RunFor(3 * time.Second)
	f.require(len(polls.messages) > 0, "a follower caused no poll")
	follower.Disconnect()
	f.RunFor(time.Second)
	polls.messages = nil
	f.RunFor(5 * time.Second)
	status := f.getWatchStatus(0)
	f.require(len(polls.messages)+status.FollowerCount+status.KeyCount+status.ByteCount == 0, "%d polls and the status %+v without a follower", len(polls.messages), status)
}

// The second node has an older state for another follower, and an absent key has no version that would show that.
func TestMovingToALaggingNodeNeverGoesBack(t *testing.T) {
	for _, isDelete := range []bool{false, true} {
		f := startWatchFixture(t, newConfig())
		nodes, write := f.getNonMembers(), f.NewPut(0, inlineSize)
		if isDelete {
			f.save(write)
			write = f.NewDelete(0)
		}
		moving := f.follow(nodes[0], 0)
		f.follow(nodes[1], 0)
		f.RunFor(time.Second)
		lag := dropMessages(f.fixture, func(sent message, _ *wire.ChangedKeysRequest) bool { return sent.from == nodes[1] })
		f.requireDelivery(moving, write)
		changeCount, proofCount := moving.ChangeCount, moving.ProofCount
		moving.Connect(nodes[1])
		f.RunFor(500 * time.Millisecond)
		f.require(moving.ProofCount == proofCount && moving.ChangeCount == changeCount, "the lagging node sent a proof or a change")
		f.removeRules(lag)
		f.waitForProof(moving)
		if isDelete {
			// A new stream repeats the absence.
			changeCount++
		}
		f.require(moving.ChangeCount == changeCount, "the follower got %d more changes", moving.ChangeCount-changeCount)
	}
}

func TestChangeBeforeTheFirstPollIsDelivered(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	polls := dropMessages[*wire.ChangedKeysRequest](f.fixture, nil)
	follower := f.follow(f.getNonMembers()[0], 0)
	write := f.save(f.NewPut(0, inlineSize))
	f.removeRules(polls)
	f.RunFor(time.Second)
	f.require(follower.GetVersion(0) == write.Result.Version, "the follower has version %d, expected %d", follower.GetVersion(0), write.Result.Version)
}

func TestChangeDuringAReadIsDelivered(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	via := f.getNonMembers()[0]
	follower := f.follow(via, 0)
	f.RunFor(time.Second)
	replies := dropMessages(f.fixture, func(sent message, _ *wire.ReadReply) bool { return sent.to == via })
	f.save(f.NewPut(0, inlineSize))
	stale := f.waitForMessage("the read of the first change", replies)
	write := f.save(f.NewPut(0, inlineSize))
	f.RunFor(400 * time.Millisecond)
	f.deliver(stale)
	f.RunFor(time.Millisecond)
	f.removeRules(replies)
	f.RunFor(time.Second)
	f.require(follower.GetVersion(0) == write.Result.Version && follower.ChangeCount == 3, "%d changes up to version %d, expected 3 up to %d", follower.ChangeCount, follower.GetVersion(0), write.Result.Version)
}

// The checker fails the cluster for a proof that is too old, or that omits the write.
func TestNodeWithoutProofEndsItsWatches(t *testing.T) {
	for name, disconnect := range map[string]func(f *watchFixture, node wire.NodeID){
		"partition": func(f *watchFixture, node wire.NodeID) { f.Isolate(node) },
		"pause":     func(f *watchFixture, node wire.NodeID) { f.Pause(node) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startWatchFixture(t, newRelayedConfig())
			via := f.getNonMembers()[0]
			key := f.FindKey(dataShard, 0)
			follower := f.follow(via, key)
			// The answer to this poll arrives after the pause.
			results := dropMessages(f.fixture, func(sent message, _ *wire.PollResults) bool { return sent.to == via })
			f.waitForMessage("a poll's results", results)
			disconnect(f, via)
			f.save(f.NewPut(key, inlineSize))
			f.RunFor(4500 * time.Millisecond)
			f.deliver(results.messages...)
			f.Resume(via)
			f.RunFor(10 * time.Millisecond)
			f.require(errors.Is(follower.EndError, api.ErrUnavailable), "the stream ended with %v, expected ErrUnavailable", follower.EndError)
		})
	}
}

func TestDeadShardAndBlockedRelaysDelayNoOtherWatch(t *testing.T) {
	f := startWatchFixture(t, newRelayedConfig())
	const deadShard = 2
	liveKey, deadKey := f.FindKey(dataShard, 0), f.FindKey(deadShard, 0)
	via := f.getNonMembers()[0]
	live, mixed := f.follow(via, liveKey), f.follow(via, liveKey, deadKey)
	dropMessages(f.fixture, func(_ message, request *wire.ChangedKeysRequest) bool { return request.Group.Shard == deadShard })
	dropMessages(f.fixture, func(sent message, _ *wire.PollRequest) bool { return sent.to%10 == 0 })
	f.requireDelivery(mixed, f.NewPut(liveKey, inlineSize))
	for range 20 {
		f.requireDelivery(live, f.NewPut(liveKey, inlineSize))
		f.waitForProof(live)
	}
	f.require(errors.Is(mixed.EndError, api.ErrUnavailable) && live.EndError == nil, "the streams ended with %v and %v", mixed.EndError, live.EndError)
}

func TestPopularKeyIsReadOnceForEachRelay(t *testing.T) {
	f := startWatchFixture(t, newRelayedConfig())
	key := f.FindKey(dataShard, 0)
	for _, node := range slices.Repeat(f.ListNodes(), 3) {
		f.startFollower(node, key).RecordsHistory = false
	}
	f.RunFor(2 * time.Second)
	reads := recordMessages(f.fixture, func(_ message, request *wire.ReadRequest) bool { return request.Relay == wire.RelayNone })
	polls := recordMessages[*wire.ChangedKeysRequest](f.fixture, nil)
	const writeCount, relayCount = 10, 2
	for range writeCount {
		f.startAttempt(f.getLeader(), f.NewPut(key, objectSize))
		f.RunFor(time.Second)
	}
	f.require(f.followers.Delays.Count == 3*f.Config.NodeCount*writeCount && f.followers.CheckDelays() == nil, "%v", &f.followers.Delays)
	f.require(len(reads.messages) <= 3*relayCount*writeCount && len(polls.messages) <= 5*relayCount*writeCount,
		"the members got %d reads and %d polls for %d writes and %d nodes", len(reads.messages), len(polls.messages), writeCount, f.Config.NodeCount)
}

func TestImportSendsNodesOnlyTheirOwnKeys(t *testing.T) {
	config := newRelayedConfig()
	config.ShardCount = 1
	f := startWatchFixture(t, config)
	const unchangedKey, keyCount = 5000, 1000
	via := f.getNonMembers()[0]
	early := f.follow(via, 7, unchangedKey)
	f.RunFor(time.Second)
	results := recordMessages(f.fixture, func(sent message, _ *wire.PollResults) bool { return sent.to == via })
	readCount := f.getWatchStatus(via).Reads
	importKeys := func(first history.KeyIndex) {
		var keys []history.KeyIndex
		for key := range history.KeyIndex(keyCount) {
			keys = append(keys, first+key)
		}
		_, err := f.Import(f.getLeader(), keys, inlineSize)
		f.require(err == nil, "import: %v", err)
	}
	importKeys(0)
	f.require(f.RunUntil(func() bool { return early.GetVersion(0) != 0 }, time.Second), "the follower did not get the imported value")
	f.require(f.getWatchStatus(via).Reads == readCount+1, "%d reads, expected 1", f.getWatchStatus(via).Reads-readCount)

	// This poll's filter lacks the second follower's key, which is read before the import, and listed only by that poll.
	polls := dropMessages(f.fixture, func(sent message, _ *wire.PollRequest) bool { return sent.from == via })
	held := f.waitForMessage("a poll", polls)
	late := f.follow(via, keyCount+7)
	importKeys(keyCount)
	f.deliver(held)
	f.RunFor(300 * time.Millisecond)
	f.removeRules(polls)
	f.require(f.RunUntil(func() bool { return late.GetVersion(0) != 0 }, time.Second), "the later follower did not get the imported value")
	f.waitForProof(early)
	for _, received := range results.messages {
		f.require(len(received.Body.(*wire.PollResults).Shards[0].Hashes) <= keyCount/2, "the node got %+v", received.Body)
	}
}

func TestResumingReadsOnlyTheChangedKeys(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	f.putKeys(4, inlineSize)
	nodes := f.getNonMembers()
	f.follow(nodes[1], 9)
	moving := f.follow(nodes[0], 0, 1, 2, 3, 4)
	// An idle follower's position stays valid.
	f.RunFor(time.Minute)
	moving.Disconnect()
	write := f.save(f.NewPut(1, inlineSize))
	f.save(f.NewDelete(2))
	f.RunFor(5 * time.Second)
	before := f.getWatchStatus(nodes[1])
	moving.Connect(nodes[1])
	f.waitForProof(moving)
	after := f.getWatchStatus(nodes[1])
	f.require(after.Reads-before.Reads == 2 && after.ResumedKeys == 3, "the status went from %+v to %+v, expected 2 reads and 3 resumed keys", before, after)
	f.require(moving.GetVersion(1) == write.Result.Version && moving.GetVersion(2) == 0, "the follower missed a change")

	// A resumed key has no state on the node, which another follower needs.
	f.require(f.follow(nodes[1], 3).GetVersion(0) == moving.GetVersion(3), "the followers differ")
	f.requireDelivery(moving, f.NewPut(0, inlineSize))

	// This node has no history from before the change.
	moving.Disconnect()
	write = f.save(f.NewPut(0, inlineSize))
	f.follow(nodes[2], 9)
	f.RunFor(time.Second)
	moving.Connect(nodes[2])
	f.waitForProof(moving)
	f.require(moving.GetVersion(0) == write.Result.Version, "the follower missed the change")
}

func TestFullNodeSharesItsFollowersByAddress(t *testing.T) {
	config := newConfig()
	config.MaxFollowers = 20
	f := startWatchFixture(t, config)
	countAdmitted := func(client uint64, count int) (countOpen func() int) {
		var followers []*sim.Follower
		for range count {
			followers = append(followers, f.startFollower(0, 0))
			followers[len(followers)-1].Client = client
		}
		f.RunFor(time.Second)
		return func() int { return count - len(slices.DeleteFunc(slices.Clone(followers), (*sim.Follower).IsCurrent)) }
	}
	flood := countAdmitted(1, 50)
	f.require(flood() == 20, "one address has %d followers, expected all 20", flood())
	second, single := countAdmitted(2, 50), countAdmitted(3, 1)
	countAdmitted(1, 50)
	f.require(single() == 1 && flood() >= 9 && second() >= 9, "the addresses have %d, %d and %d followers", flood(), second(), single())
}

func TestLargeConnectionsFillTheirMemoryFirst(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	for range 10 {
		small := f.startFollower(0, 0)
		small.Client, small.ConnectionSize = 1, 16<<20
	}
	f.RunFor(time.Second)
	f.require(f.followers.CountCurrent() == 8, "%d followers of 16 MiB, expected 8 in half of the default limit", f.followers.CountCurrent())
	large := f.startFollower(0, 0)
	large.ConnectionSize = 48 << 20
	f.waitForProof(large)
	f.require(f.followers.CountCurrent() == 6, "%d followers, expected one in the room of three", f.followers.CountCurrent())
}

func TestLargeValuesDisplaceOnlyTheLargestClient(t *testing.T) {
	config := newConfig()
	config.MemoryLimit = 16 << 20
	f := startWatchFixture(t, config)
	f.putKeys(6, wire.MaxValueSize)
	var shared, flood []*sim.Follower
	for range 10 {
		shared = append(shared, f.follow(0, 0))
	}
	for key := range history.KeyIndex(5) {
		flood = append(flood, f.startFollower(0, 1+key))
		flood[key].Client = 1000
	}
	f.RunFor(2 * time.Second)
	isEvicted := func(follower *sim.Follower) bool { return errors.Is(follower.EndError, api.ErrOverloaded) }
	f.require(!slices.ContainsFunc(shared, isEvicted) && slices.ContainsFunc(flood, isEvicted) && f.getWatchStatus(0).ByteCount <= 4<<20, "the status is %+v", f.getWatchStatus(0))
}

func TestFloodOfNewKeysIsBoundedAndDelaysNoOtherClient(t *testing.T) {
	f := startWatchFixture(t, newRelayedConfig())
	key := f.FindKey(dataShard, 0)
	existing, nextKey := f.follow(0, key), history.KeyIndex(1000)
	var addFloodFollower func()
	addFloodFollower = func() {
		flood := f.startFollower(0, nextKey, nextKey+1, nextKey+2, nextKey+3)
		flood.Client, flood.RecordsHistory, nextKey = 1000, false, nextKey+4
		f.Schedule(2*time.Millisecond, addFloodFollower)
	}
	addFloodFollower()
	startedAt := f.Now()
	for round := range history.KeyIndex(5) {
		f.RunFor(time.Second)
		f.requireDelivery(existing, f.NewPut(key, inlineSize))
		// The flood has this key waiting too.
		joinedAt := f.Now()
		f.follow(0, 100+round, nextKey-1)
		f.require(f.Now()-joinedAt < 600*time.Millisecond, "a new follower waited %v", f.Now()-joinedAt)
	}
	const coldReadRate = 400
	status := f.getWatchStatus(0)
	f.require(float64(status.Reads) <= coldReadRate*((f.Now()-startedAt).Seconds()+1.1) && status.Refusals > 0 && status.UnavailableCount == 0, "the status is %+v", status)
}

// The flood's keys cost 9 first reads each, which is over twice the node's 400 a second.
func TestLargeValuesUseOnlyTheirClientsTurns(t *testing.T) {
	const keyCount, floodClient = 96, 1000
	f := startWatchFixture(t, newRelayedConfig())
	f.putKeys(keyCount, wire.MaxValueSize)
	var flood []*sim.Follower
	for key := range history.KeyIndex(keyCount) {
		flood = append(flood, f.startFollower(0, key))
		flood[key].Client = floodClient
	}
	f.RunFor(200 * time.Millisecond)
	for _, follower := range flood {
		follower.Disconnect()
	}
	joinedAt, returning := f.Now(), f.startFollower(0, keyCount)
	returning.Client = floodClient
	f.follow(0, keyCount+1)
	f.require(f.Now()-joinedAt < 100*time.Millisecond, "another client waited %v", f.Now()-joinedAt)
	f.require(errors.Is(returning.EndError, api.ErrOverloaded), "the flood's next follower has the error %v, expected a refusal", returning.EndError)
	f.RunFor(time.Second)
	returning.Connect(0)
	f.waitForProof(returning)
}

func TestWatchEndsAtItsMaximumAge(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount = 1, 1, 1
	f := startWatchFixture(t, config)
	follower, startedAt := f.follow(0, 0), f.Now()
	follower.RecordsHistory = false
	f.RunUntil(func() bool { return follower.EndError != nil }, 30*time.Minute)
	f.require(errors.Is(follower.EndError, api.ErrMaxWatchAge) && f.Now()-startedAt > 24*time.Minute, "the stream ended with %v after %v", follower.EndError, f.Now()-startedAt)
}

// faultyStream plants a fault between a node and its follower.
type faultyStream struct {
	api.Follower
	onChange    func(stream api.Follower, state *api.KeyState)
	omitsProofs bool
}

func (s faultyStream) HandleChange(_ int, state *api.KeyState) { s.onChange(s.Follower, state) }

func (s faultyStream) HandleCurrent(proof api.WatchProof) {
	if !s.omitsProofs {
		s.Follower.HandleCurrent(proof)
	}
}

func TestFollowerCheckerRejectsPlantedFaults(t *testing.T) {
	type plantedFault struct {
		expectedError string
		// onLastChange replaces the delivery of last, which follows previous.
		onLastChange              func(cluster *sim.Cluster, stream api.Follower, previous, last *api.KeyState)
		isDelete, omitsLateProofs bool
	}
	omitChange := func(*sim.Cluster, api.Follower, *api.KeyState, *api.KeyState) {}
	for name, fault := range map[string]plantedFault{
		"none":                  {onLastChange: func(_ *sim.Cluster, stream api.Follower, _, last *api.KeyState) { stream.HandleChange(0, last) }},
		"omitted put":           {expectedError: "W2", onLastChange: omitChange},
		"omitted delete":        {expectedError: "W2", onLastChange: omitChange, isDelete: true},
		"omission with silence": {expectedError: "W3", onLastChange: omitChange, omitsLateProofs: true},
		"old proof": {expectedError: "W2", onLastChange: func(_ *sim.Cluster, stream api.Follower, _, last *api.KeyState) {
			stream.HandleChange(0, last)
			stream.HandleCurrent(api.WatchProof{})
		}},
		"older version": {expectedError: "W1", onLastChange: func(_ *sim.Cluster, stream api.Follower, previous, last *api.KeyState) {
			stream.HandleChange(0, last)
			stream.HandleChange(0, previous)
		}},
		"unsaved value": {expectedError: "violation", onLastChange: func(_ *sim.Cluster, stream api.Follower, _, last *api.KeyState) {
			stream.HandleChange(0, &api.KeyState{Key: last.Key, Version: last.Version, Value: history.GenerateValue(0, 99, inlineSize)})
		}},
		"late change": {expectedError: "W3", omitsLateProofs: true, onLastChange: func(cluster *sim.Cluster, stream api.Follower, _, last *api.KeyState) {
			cluster.Schedule(1500*time.Millisecond, func() { stream.HandleChange(0, last) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(newConfig())
			f := &watchFixture{&fixture{Cluster: cluster, t: t}, cluster.StartFollowers()}
			f.RunFor(5 * time.Second)
			f.putKeys(1, inlineSize)
			var previous *api.KeyState
			stream := &faultyStream{onChange: func(stream api.Follower, state *api.KeyState) {
				if previous == nil {
					previous = state
					stream.HandleChange(0, state)
				} else {
					fault.onLastChange(cluster, stream, previous, state)
				}
			}}
			f.followers.Intercept = func(follower api.Follower) api.Follower {
				stream.Follower = follower
				return stream
			}
			f.follow(0, 0)
			f.RunFor(4 * time.Second)
			if stream.omitsProofs = fault.omitsLateProofs; fault.isDelete {
				f.save(f.NewDelete(0))
			} else {
				f.putKeys(1, inlineSize)
			}
			f.RunFor(11 * time.Second)
			err := errors.Join(f.Check(), f.followers.CheckDelays())
			f.require((err == nil) == (fault.expectedError == "") && (err == nil || strings.Contains(err.Error(), fault.expectedError)), "got %v, expected %q", err, fault.expectedError)
		})
	}
}
