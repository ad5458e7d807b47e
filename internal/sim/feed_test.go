package sim_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// newFeedConfig has segments of a few changes, and a watermark that follows the oldest object closely.
func newFeedConfig() sim.Config {
	config := newConfig()
	config.Tuning.SkipsValueRetention, config.Tuning.SegmentSize, config.Tuning.WatermarkWindow = false, 1<<10, 1
	return config
}

// startConsumer returns a consumer that has read the current keys.
func (f *fixture) startConsumer() *sim.Consumer {
	f.t.Helper()
	consumer := f.NewConsumer()
	f.requireMirror(consumer)
	return consumer
}

// requireMirror requires that consumer catches up without an error, and is then equal to the cluster.
func (f *fixture) requireMirror(consumer *sim.Consumer) {
	f.t.Helper()
	err := consumer.CompareWithCluster(f.getLeader())
	f.require(err == nil, "the mirror differs: %v", err)
}

// requireExpiry requires that consumer gets cause, and that a new cursor then works.
func (f *fixture) requireExpiry(consumer *sim.Consumer, cause error) {
	f.t.Helper()
	err := consumer.CompareWithCluster(f.getLeader())
	f.require(errors.Is(err, cause), "the consumer got %v, expected %v", err, cause)
	f.requireMirror(consumer)
}

// supersedeValues writes each of 10 keys 5 times, and flushes in between. It returns the number of changes.
func (f *fixture) supersedeValues() (changeCount int) {
	f.t.Helper()
	for round := range 5 {
		if changeCount += len(f.putKeys(10, objectSize)); round%2 == 0 {
			f.flush()
		}
	}
	f.require(f.getStatus().SegmentCount > 0, "the shard has no segment")
	return changeCount
}

func TestFeedKeepsSupersededValuesForExactlyItsRetention(t *testing.T) {
	config := newFeedConfig()
	config.Settings.FeedRetention, config.Settings.IsRelocationPaused, config.Settings.RelocationPeriod = 3*time.Minute, false, 10*time.Second
	f := startFixture(t, config)
	early, late := f.startConsumer(), f.startConsumer()
	changeCount := f.supersedeValues()
	f.SetLayoutFrozen(false)
	f.RunFor(2 * time.Minute)
	// Only the watermark collects the garbage of a relocation that a crash interrupts, and its deletions take over 5 s.
	f.setRelocationPaused(true)
	f.RunFor(15 * time.Second)
	f.restartAll()
	f.requireMirror(early)
	f.require(early.ChangeCount == changeCount && f.GetCounters().Relocations > 0, "got %d of %d changes after %d relocations", early.ChangeCount, changeCount, f.GetCounters().Relocations)

	// The frozen layout keeps the watermark from helping.
	f.RunFor(config.Settings.FeedRetention)
	f.syncDisks(f.ListNodes())
	f.require(len(f.listCopies()) == 10+f.getStatus().PageCount, "the disks have %d objects, expected 10 values and their pages", len(f.listCopies()))
	// A cursor without a later change does not expire.
	f.requireMirror(early)
	f.requireExpiry(late, api.ErrCursorTooOld)
}

func TestLostSegmentIsAnErrorAndNoGap(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	consumer := f.startConsumer()
	f.supersedeValues()
	request := &wire.ChangesRequest{Group: f.getDescriptor().Group, Position: consumer.GetCursor(dataShard).Position, MaxSize: 1 << 20}
	seed := f.sendRequest(f.getLeader(), request).(*wire.ChangesReply).Segments[1].Object.Seed
	f.damageCopies(func(key string) bool { return strings.HasSuffix(key, string(seed[:])) })
	f.requireExpiry(consumer, api.ErrChangeLost)
	f.require(consumer.ChangeCount > 0, "the consumer got no change from before the lost segment")
}

// The import takes its version before the cursor starts, and commits it before or after the scan has passed its key.
func TestImportOfAnEarlierVersionAppearsOnce(t *testing.T) {
	for name, readCount := range map[string]int{"before the scan": 0, "behind the scan": 1, "after the scan": 20} {
		t.Run(name, func(t *testing.T) {
			config := newFeedConfig()
			config.Tuning.PageSize = 512
			f := startFixture(t, config)
			for key := range history.KeyIndex(20) {
				f.save(f.NewPut(10+key, objectSize))
			}
			f.flush()
			via, consumer := f.getNonMembers()[0], f.NewConsumer()
			consumer.MaxSize = 1
			proposals := dropMessages(f, func(_ message, request *wire.ProposeRequest) bool {
				return request.Command.GetKind() == wire.KindImportSwap
			})
			var imported future[api.ImportResult]
			f.StartImport(via, []history.KeyIndex{5, 6}, objectSize, imported.complete)
			f.waitForCommand(proposals)
			f.putKeys(3, objectSize)
			_, err := consumer.Read(via)
			startVersion := consumer.GetCursor(dataShard).StartVersion
			f.require(err == nil && consumer.CurrentKeyCount == 0, "the first read returned %d keys and %v, expected only a position", consumer.CurrentKeyCount, err)
			for range readCount {
				_, err = consumer.Read(via)
			}
			f.require(err == nil && consumer.GetCursor(dataShard).IsScanning == (readCount <= 1), "the reads returned %v and the cursor %+v", err, consumer.GetCursor(dataShard))
			f.releaseMessages(proposals)
			_, err = imported.wait(f)
			f.require(err == nil && f.getEntry(5).Version <= startVersion, "the import returned %v, with version %d after the start at %d", err, f.getEntry(5).Version, startVersion)
			f.save(f.NewDelete(6))
			f.requireMirror(consumer)
			changes := consumer.ListChanges(5)
			f.require(len(changes) == 1 && changes[0].IsCurrentKey == (readCount == 0), "the imported key has the changes %+v", changes)
		})
	}
}

func TestScanOutlastsTheRetention(t *testing.T) {
	config := newFeedConfig()
	config.Settings.FeedRetention, config.Tuning.PageSize = 2*time.Second, 512
	f := startFixture(t, config)
	f.putKeys(100, objectSize)
	f.flush()
	consumer, startedAt := f.NewConsumer(), f.Now()
	consumer.MaxSize = 1
	for isCaughtUp, key := false, history.KeyIndex(0); !isCaughtUp; key += 37 {
		f.save(f.NewPut(key%100, objectSize))
		f.save(f.NewDelete((key + 50) % 100))
		f.RunFor(time.Second)
		var err error
		isCaughtUp, err = consumer.Read(0)
		f.require(err == nil, "the read returned %v", err)
	}
	f.require(f.Now()-startedAt > 5*config.Settings.FeedRetention, "the scan took only %v", f.Now()-startedAt)
	f.requireMirror(consumer)
}

func TestFeedWithholdsAChangeUntilItsZoneConfirmation(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	outside := f.getFollowers()[0]
	f.setSmallZone(outside)
	consumer, leader := f.startConsumer(), f.getLeader()
	f.Isolate(outside)
	write := f.NewPut(0, inlineSize)
	_, err := f.Attempt(leader, write)
	result, _ := f.Get(leader, 0)
	f.require(err != nil && result.Version != 0, "the write returned %v with version %d, expected a commit without a confirmation", err, result.Version)
	_, err = consumer.Read(leader)
	f.require(errors.Is(err, api.ErrUnavailable) && consumer.ChangeCount == 0, "the consumer got %d changes and %v", consumer.ChangeCount, err)
	f.Heal()
	f.RunFor(10 * time.Second)
	f.requireMirror(consumer)
	f.require(consumer.ChangeCount == 1, "the consumer got %d changes, expected 1", consumer.ChangeCount)
}

func TestCursorFromBeforeAResetExpires(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	consumer := s.startConsumer()
	s.loseAndOpenShard()
	s.requireExpiry(consumer, api.ErrCursorReset)
}

func TestFeedReleasesItsSpaceBeforeTheDisksAreFull(t *testing.T) {
	for name, fillDisk := range map[string]func(*fixture, wire.NodeID){
		"nearly full": func(f *fixture, node wire.NodeID) { f.GetMachine(node).Disk.IsNearlyFull = true },
		"full":        func(f *fixture, node wire.NodeID) { f.GetMachine(node).Disk.SpaceLevel = env.SpaceLow },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newFeedConfig())
			current, late := f.startConsumer(), f.startConsumer()
			f.supersedeValues()
			f.requireMirror(current)
			// The leader, which has the queue of superseded values, learns of the shortage only from its peers.
			for _, node := range excludeNodes(f.ListNodes(), f.getLeader()) {
				fillDisk(f, node)
			}
			f.save(f.NewDelete(0))
			f.requireMirror(current)
			f.RunFor(30 * time.Second)
			f.syncDisks(f.ListNodes())
			f.require(f.countStoredValues() <= 10 && f.getStatus().SegmentCount == 0, "the disks have %d values and %d segments", f.countStoredValues(), f.getStatus().SegmentCount)
			f.requireMirror(current)
			f.requireExpiry(late, api.ErrCursorTooOld)
		})
	}
}

func TestOneFullDiskDoesNotShortenTheFeed(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	consumer := f.startConsumer()
	f.GetMachine(f.getLeader()).Disk.IsNearlyFull = true
	f.supersedeValues()
	f.RunFor(time.Minute)
	f.requireMirror(consumer)
}

func TestFeedSurvivesTheRemovalOfAllItsHolders(t *testing.T) {
	config := newFeedConfig()
	config.NodeCount, config.Settings.IsRelocationPaused = 14, false
	f := startFixture(t, config)
	oldNodes, newNodes := f.ListNodes()[:7], f.ListNodes()[7:]
	f.setDraining(true, newNodes...)
	consumer := f.startConsumer()
	changeCount := f.supersedeValues() + len(f.putKeys(1, objectSize))
	f.setDraining(false, newNodes...)
	f.drainWithFloor(oldNodes...)
	f.waitForRepairs()
	f.rotate(3)
	f.Crash(oldNodes...)
	f.RunFor(time.Minute)
	f.requireMirror(consumer)
	f.require(consumer.ChangeCount == changeCount, "got %d of %d changes", consumer.ChangeCount, changeCount)
}

func TestFeedSurvivesTheReplacementOfEachDisk(t *testing.T) {
	config := newFeedConfig()
	config.NodeCount = 5
	f := startFixture(t, config)
	consumer := f.startConsumer()
	// The tail has a superseded value too.
	changeCount := f.supersedeValues() + len(f.putKeys(1, objectSize)) + len(f.putKeys(1, objectSize))
	f.SetLayoutFrozen(false)
	for _, node := range f.ListNodes() {
		f.restartWithEmptyDisks(node)
		f.pollUntil("the refill, and groups with the new disk", func() bool { return !f.getReport(node).IsRefilling })
	}
	f.freezeLayout()
	f.requireMirror(consumer)
	f.require(consumer.ChangeCount == changeCount, "got %d of %d changes", consumer.ChangeCount, changeCount)
}

func TestIdleFeedIsCompleteUntilTheRequest(t *testing.T) {
	f := startFixture(t, newFeedConfig())
	consumer, writtenAt := f.startConsumer(), wire.NewTimestamp(f.GetWallTime())
	f.putKeys(1, inlineSize)
	f.RunFor(time.Minute)
	requestedAt := wire.NewTimestamp(f.GetWallTime())
	f.requireMirror(consumer)
	changedAt, completeUntil := consumer.ListChanges(0)[0].Time, consumer.GetCursor(dataShard).CompleteUntil
	f.require(changedAt >= writtenAt && changedAt < writtenAt.Add(100*time.Millisecond), "the change has the time %d, and was written at %d", changedAt, writtenAt)
	// The measurement of the time allows for half a round trip of at most 2 ms, for rounded timestamps, and for a drift of 0.1%.
	f.require(completeUntil <= requestedAt && completeUntil >= requestedAt.Add(-4*time.Millisecond-f.Now()/1000), "the feed is complete until %d, and was requested at %d", completeUntil, requestedAt)
}

// A tenth of the nodes are blocked from the fifth second on, the leader among them, while the groups rotate.
func TestBlockedNodesCostAConsumerLittleLag(t *testing.T) {
	config := newFeedConfig()
	config.NodeCount, config.Tuning, config.Settings.EpochDuration = 64, sim.Config{}.Tuning, 5*time.Second
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	consumer, blocked := f.startConsumer(), append(f.getFollowers()[:5], f.getLeader())
	others := excludeNodes(f.ListNodes(), blocked...)
	drawNode := func() wire.NodeID { return others[f.Random.IntN(len(others))] }
	var lags []time.Duration
	consumer.Intercept = func(result *api.ShardChanges) {
		for _, change := range result.Changes {
			lags = append(lags, f.GetWallTime().Sub(change.Time.ToTime()))
		}
	}
	isStopped := false
	var readChanges func()
	readChanges = func() {
		if !isStopped {
			consumer.StartRead(drawNode(), func(bool, error) { f.Schedule(500*time.Millisecond, readChanges) })
		}
	}
	readChanges()
	for index := range 3000 {
		if index == 1000 {
			f.Block(blocked, others)
			f.Block(others, blocked)
		}
		f.startAttempt(drawNode(), f.NewPut(history.KeyIndex(f.Random.IntN(1000)), 1<<10))
		f.RunFor(5 * time.Millisecond)
	}
	f.RunFor(5 * time.Second)
	isStopped = true
	f.RunFor(time.Second)
	slices.Sort(lags)
	t.Logf("%d changes: median lag %v, p99 %v, maximum %v", len(lags), lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
	f.require(len(lags) >= 2900 && lags[len(lags)*99/100] < 5*time.Second && len(consumer.Expiries) == 0, "the lag exceeds 5 s, or the cursor has expired: %v", consumer.Expiries)
}

func TestConsumerDetectsPlantedFaults(t *testing.T) {
	for name, plantFault := range map[string]func(changes []api.Change) []api.Change{
		"gap":         func(changes []api.Change) []api.Change { return changes[1:] },
		"duplicate":   func(changes []api.Change) []api.Change { return append(changes, changes[1]) },
		"wrong order": func(changes []api.Change) []api.Change { return []api.Change{changes[1], changes[0]} },
		"wrong value": func(changes []api.Change) []api.Change { changes[0].Value = changes[1].Value; return changes },
		"lost value": func(changes []api.Change) []api.Change {
			changes[0].Value, changes[0].IsOverwritten = nil, true
			return changes
		},
		"failed write": func(changes []api.Change) []api.Change {
			return append(changes, api.Change{Key: changes[1].Key, Version: changes[1].Version + 1, IsDeleted: true, Token: changes[1].Token, Time: changes[1].Time})
		},
	} {
		// The fixture's cleanup would fail the test.
		f := &fixture{Cluster: sim.NewCluster(newFeedConfig()), t: t}
		f.RunFor(10 * time.Second)
		f.freezeLayout()
		consumer := f.startConsumer()
		f.save(f.NewPut(0, inlineSize))
		f.save(f.NewPut(0, inlineSize))
		_, err := f.Attempt(0, f.NewDelete(0).RequireAbsence())
		f.require(errors.Is(err, api.ErrPreconditionFailed), "the conditional delete returned %v", err)
		consumer.Intercept = func(result *api.ShardChanges) { result.Changes = plantFault(result.Changes) }
		_, _ = consumer.Read(0) // A violation fails the cluster, and not the request.
		if err := f.Check(); err == nil || !strings.Contains(err.Error(), "the feed") {
			t.Errorf("%s: the check returned %v", name, err)
		}
	}
}
