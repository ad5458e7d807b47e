package sim_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// startFeedWithHistory returns a consumer that is behind several segments and a tail, and the oldest of those segments.
func startFeedWithHistory(t *testing.T) (*fixture, *sim.Consumer, wire.Segment) {
	config := newFeedConfig()
	config.NodeCount, config.Settings.IsRelocationPaused = 40, false
	config.Tuning.GroupSize, config.Tuning.DeletionDelay = 7, time.Millisecond
	f := startFixture(t, config)
	consumer := f.startConsumer()
	f.supersedeValues()
	f.putKeys(1, objectSize)
	request := &wire.ChangesRequest{Group: f.getDescriptor().Group, Position: consumer.GetCursor(dataShard).Position, MaxSize: 1}
	return f, consumer, f.sendRequest(f.getLeader(), request).(*wire.ChangesReply).Segments[0]
}

// startRelayout returns a function that reports whether the relayout is complete.
func (f *fixture) startRelayout() (isComplete func() bool) {
	version := f.requestRelayout(wire.NewTimestamp(f.GetWallTime()))
	f.SetLayoutFrozen(false)
	return func() bool { return f.getStatus().RelayoutVersion >= version }
}

// damageCopies flips a bit in each copy whose key on disk isSelected accepts.
func (f *fixture) damageCopies(isSelected func(key string) bool) {
	copies := f.listCopies()
	for _, key := range slices.Sorted(maps.Keys(copies)) {
		for _, holder := range copies[key] {
			if isSelected(key) {
				f.FlipBit(holder, key)
			}
		}
	}
}

// The insider knows the holders of the oldest segment, and blocks them after a relayout.
func TestFeedFromBeforeTheCutoffSurvivesABlockOfItsKnownHolders(t *testing.T) {
	f, consumer, segment := startFeedWithHistory(t)
	known := segment.Object.Holders.GetNodes()
	f.pollUntil("the relayout", f.startRelayout())
	f.freezeLayout()
	others := excludeNodes(f.ListNodes(), known...)
	f.Block(known, others)
	f.Block(others, known)
	f.RunFor(5 * time.Second)
	_, err := consumer.Read(others[0])
	f.require(err == nil && consumer.ChangeCount > 0, "the read returned %d changes and the error %v", consumer.ChangeCount, err)
	f.Heal()
	f.RunFor(5 * time.Second)
	f.requireMirror(consumer)
}

func TestFeedNeedsNoCopyFromBeforeARelayout(t *testing.T) {
	f, consumer, _ := startFeedWithHistory(t)
	known := f.listCopies()
	f.pollUntil("the relayout", f.startRelayout())
	f.freezeLayout()
	f.damageCopies(func(key string) bool { return known[key] != nil })
	f.restartAll()
	f.requireMirror(consumer)
}

// blockSegmentDuringRelayout drops the gets of one segment, and waits until a relayout has moved every other object.
func (f *fixture) blockSegmentDuringRelayout(consumer *sim.Consumer) (blocked wire.Segment, gets *rule, isComplete func() bool) {
	request := &wire.ChangesRequest{Group: f.getDescriptor().Group, Position: consumer.GetCursor(dataShard).Position, MaxSize: 1 << 20}
	segments := f.sendRequest(f.getLeader(), request).(*wire.ChangesReply).Segments
	gets = dropMessages(f, func(_ message, request *wire.GetRequest) bool {
		return slices.ContainsFunc(segments, func(segment wire.Segment) bool { return request.Digest == segment.Object.Digest })
	})
	f.restartAll()
	isComplete = f.startRelayout()
	f.pollUntil("the rotation", func() bool { return f.getDescriptor().Order.RelayoutEpoch != 0 })
	// A frozen layout relocates no page.
	f.pollUntil("the page", func() bool { return f.getView().Pages[0].OldestEpoch >= f.getDescriptor().Order.RelayoutEpoch })
	f.freezeLayout()
	// A leader that holds a segment needs no get.
	leader, descriptor := f.getLeader(), f.getDescriptor()
	request.Group = descriptor.Group
	segments = f.sendRequest(leader, request).(*wire.ChangesReply).Segments
	blocked = segments[slices.IndexFunc(segments, func(segment wire.Segment) bool {
		return segment.Object.Epoch < descriptor.Order.RelayoutEpoch && !slices.Contains(segment.Object.Holders.GetNodes(), leader)
	})]
	segments = []wire.Segment{blocked}
	f.pollUntil("the other objects", func() bool { return f.getStatus().PendingRelocationCount == 1 })
	return blocked, gets, isComplete
}

func TestRelayoutWaitsForABlockedSegmentAndMovesTheOthers(t *testing.T) {
	f, consumer, _ := startFeedWithHistory(t)
	_, gets, isComplete := f.blockSegmentDuringRelayout(consumer)
	f.RunFor(10 * time.Second)
	f.require(!isComplete(), "the relayout is complete, although a segment has not moved")
	f.removeRules(gets)
	f.pollUntil("the relayout", isComplete)
	f.requireMirror(consumer)
}

// The oldest segment is lost, and so is every value that the other segments refer to.
func TestRelayoutDoesNotWaitForLostObjectsOfTheFeed(t *testing.T) {
	f, consumer, _ := startFeedWithHistory(t)
	request := &wire.ChangesRequest{Group: f.getDescriptor().Group, Position: consumer.GetCursor(dataShard).Position, MaxSize: 1 << 20}
	kept, earlier := f.sendRequest(f.getLeader(), request).(*wire.ChangesReply).Segments[1:], f.listCopies()
	f.putKeys(10, objectSize)
	f.flush()
	f.damageCopies(func(key string) bool {
		return earlier[key] != nil && !slices.ContainsFunc(kept, func(segment wire.Segment) bool { return strings.HasSuffix(key, string(segment.Object.Seed[:])) })
	})
	f.restartAll()
	f.pollUntil("the relayout", f.startRelayout())
	f.freezeLayout()
	f.requireExpiry(consumer, api.ErrChangeLost)
}

func TestSegmentThatMovesDuringAReadExpiresNoCursor(t *testing.T) {
	f, consumer, _ := startFeedWithHistory(t)
	segment, gets, _ := f.blockSegmentDuringRelayout(consumer)
	reader := excludeNodes(f.getNonMembers(), segment.Object.Holders.GetNodes()...)[0]
	readerGets := dropMessages(f, func(sent message, request *wire.GetRequest) bool {
		return sent.from == reader && request.Digest == segment.Object.Digest
	})
	f.removeRules(gets)
	hasEnded := false
	consumer.StartRead(reader, func(bool, error) { hasEnded = true })
	f.waitForMessage("the reader's get", readerGets)
	f.pollUntil("the deletion of the old segment", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(f.listCopies())), func(key string) bool { return strings.HasSuffix(key, string(segment.Object.Seed[:])) })
	})
	f.require(!hasEnded, "the read ended before the deletion")
	f.removeRules(readerGets)
	f.waitUntil("the read", func() bool { return hasEnded })
	f.require(len(consumer.Expiries) == 0, "the cursor expired: %v", consumer.Expiries)
	f.requireMirror(consumer)
}
