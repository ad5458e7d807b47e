package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// No segment is stored, as if the writes were faster than the segments.
func TestWritesWaitInsteadOfOverflowingTheFeed(t *testing.T) {
	const valueSize, keyCount = 64 << 10, 8
	config := newFeedConfig()
	config.Tuning.InlineValueSize, config.Tuning.FreshValueSize, config.Tuning.SegmentSize = valueSize, valueSize, 0
	f := startFixture(t, config)
	consumer := f.startConsumer()
	puts := dropMessages(f, func(_ message, request *wire.PutRequest) bool { return !request.Object.Seed.IsFeedValue() })
	savedCount := 0
	for number := range history.KeyIndex(index.MaxTailSize / valueSize * 5 / 4) {
		if result, _ := f.Attempt(f.getFollowers()[0], f.NewPut(number%keyCount, valueSize)); result.Outcome == api.OutcomeSaved {
			savedCount++
		}
	}
	f.removeRules(puts)
	f.RunFor(10 * time.Second)
	f.save(f.NewPut(0, valueSize))
	f.requireMirror(consumer)
	f.require(consumer.ChangeCount > savedCount && savedCount*valueSize > index.MaxTailSize, "got %d of %d changes", consumer.ChangeCount, savedCount+1)
}

func TestAnEighthOfTheDisksDoesNotShortenTheFeed(t *testing.T) {
	config := newFeedConfig()
	config.NodeCount = 24
	f := startFixture(t, config)
	consumer := f.startConsumer()
	for node := range wire.NodeID(3) {
		f.GetMachine(node).Disk.IsNearlyFull = true
	}
	f.supersedeValues()
	f.RunFor(5 * time.Minute)
	f.requireMirror(consumer)
	for node := range wire.NodeID(6) {
		f.GetMachine(node).Disk.IsNearlyFull = true
	}
	f.supersedeValues()
	f.RunFor(time.Minute)
	f.requireExpiry(consumer, api.ErrCursorTooOld)
}

func TestRemovalWaitsForUnreachableObjectsOfTheFeed(t *testing.T) {
	for name, isSegmentReachable := range map[string]bool{"segments": false, "values": true} {
		t.Run(name, func(t *testing.T) {
			config := newFeedConfig()
			config.NodeCount, config.Settings.IsRelocationPaused = 14, false
			f := startFixture(t, config)
			oldNodes, newNodes := f.ListNodes()[:7], f.ListNodes()[7:]
			f.setDraining(true, newNodes...)
			consumer := f.startConsumer()
			changeCount := f.supersedeValues()
			f.setDraining(false, newNodes...)
			gets := dropMessages(f, func(_ message, request *wire.GetRequest) bool {
				return !isSegmentReachable || request.Object.Seed.IsFeedValue()
			})
			f.drainWithFloor(oldNodes...)
			f.RunFor(time.Minute)
			f.removeRules(gets)
			f.SetLayoutFrozen(false)
			f.waitForRepairs()
			f.rotate(3)
			f.Crash(oldNodes...)
			f.RunFor(time.Minute)
			f.requireMirror(consumer)
			f.require(consumer.ChangeCount == changeCount, "got %d of %d changes", consumer.ChangeCount, changeCount)
		})
	}
}

// Of four nodes, one is down, so the one that restarts with a wrong clock cannot measure the cluster time.
func TestOneWrongClockDeletesNoValueOfTheFeed(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		config := newFeedConfig()
		config.NodeCount, config.Tuning.GroupSize = 5, 5
		f := startFixture(t, config)
		consumer, followers, wrong := f.startConsumer(), f.getFollowers(), f.getLeader()
		f.Crash(followers[1])
		f.GetMachine(wrong).ClockOffset, f.GetMachine(followers[2]).ClockOffset = offset, offset
		f.Restart(wrong)
		f.rotate(1)
		for rotationCount := 0; f.getLeader() != wrong; rotationCount++ {
			f.require(rotationCount < 50, "node %d led none of %d groups", wrong, rotationCount)
			f.rotate(1)
		}
		for range 5 {
			f.saveVia(followers[0], f.NewPut(0, objectSize))
		}
		f.RunFor(5 * time.Second)
		f.Restart(followers[1])
		f.RunFor(2 * time.Minute)
		f.restartAll()
		f.requireMirror(consumer)
	}
}

func TestCompleteUntilOmitsTheLeadOfTheReadersClock(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	consumer, reader := f.startConsumer(), f.getNonMembers()[0]
	f.GetMachine(reader).ClockOffset = 450 * time.Millisecond
	_, err := consumer.Read(reader)
	completeUntil, now := consumer.GetCursor(dataShard).CompleteUntil, wire.NewTimestamp(f.GetWallTime())
	f.require(err == nil && completeUntil <= now, "at %d, the read returned %v and is complete until %d", now, err, completeUntil)
}

// The node measures again after its clock has changed, and its own clock is in that measurement.
func TestCompleteUntilOmitsTheErrorOfAMeasurement(t *testing.T) {
	for _, offset := range []time.Duration{450 * time.Millisecond, 900 * time.Millisecond} {
		config := newFeedConfig()
		config.NodeCount, config.Tuning.GroupSize = 3, 0
		f := startFixture(t, config)
		consumer, fast := f.startConsumer(), f.getLeader()
		f.StepClock(fast, offset)
		f.RunFor(4 * time.Minute)
		f.save(f.NewPut(0, inlineSize))
		for _, reader := range f.ListNodes() {
			_, err := consumer.Read(reader)
			completeUntil, now := consumer.GetCursor(dataShard).CompleteUntil, wire.NewTimestamp(f.GetWallTime())
			f.require(err == nil && completeUntil <= now, "with an offset of %v, node %d returned %v at %d, complete until %d", offset, reader, err, now, completeUntil)
		}
	}
}

// The other follower is down, so no measurement succeeds once the leader's clock is 1 s ahead.
func TestCompleteUntilOmitsTheSlewOfTheLeadersClock(t *testing.T) {
	config := newFeedConfig()
	config.NodeCount, config.Tuning.GroupSize = 3, 0
	f := startFixture(t, config)
	consumer, fast, followers := f.startConsumer(), f.getLeader(), f.getFollowers()
	f.Crash(followers[1])
	for range 600 {
		f.RunFor(100 * time.Millisecond)
		f.GetMachine(fast).SlewClocks(100 * time.Millisecond / 12)
	}
	for range 10 {
		f.saveVia(fast, f.NewPut(0, 4<<10))
	}
	consumer.MaxSize = 8 << 10
	for isCaughtUp := false; !isCaughtUp; {
		var err error
		isCaughtUp, err = consumer.Read(fast)
		completeUntil, now := consumer.GetCursor(dataShard).CompleteUntil, wire.NewTimestamp(f.GetWallTime())
		f.require(err == nil && completeUntil <= now, "at %d, the read returned %t and %v, and is complete until %d", now, isCaughtUp, err, completeUntil)
	}
}

func TestFeedReportsABackwardStepAfterItsCorrection(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	reader := f.getNonMembers()[0]
	readLastStep := func() wire.Timestamp {
		var results []api.ShardChanges
		f.GetNode(reader).ReadChanges(api.ChangesRequest{Cursors: []wire.ShardCursor{{Shard: dataShard}}, Prefixes: []string{""}}, func(read []api.ShardChanges, _ error) { results = read })
		f.RunFor(time.Second)
		f.require(len(results) == 1 && results[0].Err == nil, "the read returned %+v", results)
		return results[0].ClockSteppedBackAt
	}
	stepClocks := func(step time.Duration) {
		for _, node := range f.ListNodes() {
			f.StepClock(node, step)
		}
		f.RunFor(10 * time.Second)
	}
	stepClocks(-4 * time.Second)
	stepClocks(4 * time.Second)
	f.require(readLastStep() == 0, "a step of 4 s is reported")
	steppedAt := wire.NewTimestamp(f.GetWallTime())
	stepClocks(-20 * time.Second)
	stepClocks(20 * time.Second)
	reported := readLastStep()
	f.require(reported >= steppedAt && reported <= steppedAt.Add(2*time.Second), "the step at %d is reported at %d", steppedAt, reported)
}

// startUnmeasuredLeader returns 5 nodes, of which one is down and two have a clock that is offset. One of those leads,
// without the cluster time. The other result is a node with a correct clock.
func startUnmeasuredLeader(t *testing.T, offset time.Duration) (_ *fixture, correct wire.NodeID) {
	config := newFeedConfig()
	config.NodeCount, config.Tuning.GroupSize = 5, 5
	f := startFixture(t, config)
	followers, wrong := f.getFollowers(), f.getLeader()
	f.Crash(followers[1])
	f.GetMachine(wrong).ClockOffset, f.GetMachine(followers[2]).ClockOffset = offset, offset
	f.Restart(wrong)
	f.rotate(1)
	for rotationCount := 0; f.getLeader() != wrong; rotationCount++ {
		f.require(rotationCount < 50, "node %d led none of %d groups", wrong, rotationCount)
		f.rotate(1)
	}
	return f, followers[0]
}

func TestCompleteUntilOmitsTheLeadOfAnUnmeasuredWriter(t *testing.T) {
	f, correct := startUnmeasuredLeader(t, 100*time.Second)
	consumer := f.NewConsumer()
	for isCaughtUp := false; !isCaughtUp; {
		var err error
		isCaughtUp, err = consumer.Read(correct)
		f.require(err == nil, "the read returned %v", err)
	}
	f.putKeys(10, 4<<10)
	consumer.MaxSize = 8 << 10
	isCaughtUp, err := consumer.Read(correct)
	completeUntil, now := consumer.GetCursor(dataShard).CompleteUntil, wire.NewTimestamp(f.GetWallTime())
	f.require(err == nil && !isCaughtUp && completeUntil < now, "at %d, the read returned %t and %v, and is complete until %d", now, isCaughtUp, err, completeUntil)
}

// The previous release takes the time of each batch as measured.
func TestUnmeasuredNodeStoresNoBatchThatIsDueAfterARollback(t *testing.T) {
	f, _ := startUnmeasuredLeader(t, 2*time.Second)
	startedAt, leader := wire.NewTimestamp(f.GetWallTime()), f.getLeader()
	for range 2 {
		f.save(f.NewPut(0, objectSize))
	}
	f.RunFor(5 * time.Second)
	f.syncDisks([]wire.NodeID{leader})
	image := f.SaveDiskImage(leader)
	keys := image.ListKeys("retained/")
	f.require(len(keys) > 0, "the leader has no batch")
	for _, key := range keys {
		var batch wire.RetainedValues
		record, _ := image.Get(key)
		f.require(wire.DecodeDiskRecord(record, &batch) == nil && batch.SupersededAt >= startedAt, "a batch has the time %d, before %d", batch.SupersededAt, startedAt)
	}
}

func TestLostDiskLeavesNoSupersededValueBehind(t *testing.T) {
	const retention = time.Minute
	for name, loseDisks := range map[string]func(*fixture){
		"the leader's disk": func(f *fixture) { f.restartWithEmptyDisks(f.getLeader()) },
		"the leader beyond the retention": func(f *fixture) {
			leader := f.getLeader()
			f.Crash(leader)
			f.RunFor(3 * retention)
			f.restartWithEmptyDisks(leader)
		},
		"each disk in turn": func(f *fixture) {
			for _, node := range f.ListNodes() {
				f.restartWithEmptyDisks(node)
				f.RunFor(5 * time.Second)
				f.rotate(1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newFeedConfig()
			config.NodeCount, config.Settings.FeedRetention = 5, retention
			f := startFixture(t, config)
			var write *sim.Write
			for range 20 {
				write = f.save(f.NewPut(0, objectSize))
			}
			f.RunFor(5 * time.Second)
			loseDisks(f)
			f.RunFor(5 * retention)
			f.syncDisks(f.ListNodes())
			f.require(f.countStoredValues() == 1, "the disks have %d values of one key after the retention", f.countStoredValues())
			f.requireValue(f.getLeader(), 0, write)
		})
	}
}

// The leader of the lost history resumes when the change of the current value is due to expire.
func TestResumedLeaderOfALostHistoryExpiresNoCurrentValue(t *testing.T) {
	const retention = 2 * time.Minute
	config := newFeedConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Settings.FeedRetention = 3, 0, retention
	f := startFixture(t, config)
	kept, leader, survivor, emptied := f.save(f.NewPut(0, objectSize)), f.getLeader(), f.getFollowers()[0], f.getFollowers()[1]
	f.RunFor(time.Second)
	f.ExceedFaultBound()
	f.Isolate(survivor)
	f.saveVia(leader, f.NewPut(0, objectSize))
	f.RunFor(3 * time.Second)
	f.DiscardHistory()
	f.Pause(leader)
	f.Heal()
	f.Isolate(leader)
	f.restartWithEmptyDisks(emptied)
	f.RunFor(recoveryTimeout)
	f.waiveNodes(survivor, f.Genesis.Tokens[0].Hash, leader)
	f.RunFor(retention)
	f.Resume(leader)
	f.RunFor(5 * time.Second)
	f.Heal()
	f.RunFor(3 * retention)
	f.syncDisks(f.ListNodes())
	holders := f.listNodesWithValue(kept)
	f.require(slices.Contains(holders, survivor) && slices.Contains(holders, emptied), "only the nodes %v have the current value", holders)
}
