package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestFullSmallZoneConfirmsDeletesAndRefusesValues(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "returning node": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			outside, coordinator := f.getFollowers()[0], f.getLeader()
			f.setSmallZone(outside)
			f.putKeys(1, objectSize)
			f.setSpaceLevel(env.SpaceVeryLow, []wire.NodeID{outside})
			if isMember {
				f.rotate(2)
			} else {
				f.Isolate(outside)
				f.rotate(2)
				f.Heal()
				f.SetLayoutFrozen(false)
				f.RunFor(15 * time.Second)
				f.freezeLayout()
			}
			result, err := f.Attempt(coordinator, f.NewDelete(0))
			f.require(result.Outcome == api.OutcomeSaved, "a delete has error %v, with the members %v", err, f.getMembers())
			_, err = f.Attempt(coordinator, f.NewPut(0, inlineSize))
			f.require(errors.Is(err, api.ErrDiskFull), "a small write has error %v, expected %v", err, api.ErrDiskFull)
		})
	}
}

func TestFullNodeIsNoMemberWhileItsZoneHasAnother(t *testing.T) {
	f := startFixture(t, newConfig())
	f.setSmallZone(0, 1)
	f.setSpaceLevel(env.SpaceVeryLow, []wire.NodeID{0})
	for range 6 {
		f.rotate(1)
		f.require(!slices.Contains(f.getMembers(), 0), "the members %v include the full node 0", f.getMembers())
	}
}

func TestLeaderWithoutALinkToTheSmallZoneStepsDown(t *testing.T) {
	f := startFixture(t, newCopiesConfig(5))
	leader, outside, coordinator := f.getLeader(), f.getFollowers()[3], f.getFollowers()[2]
	f.setSmallZone(outside)
	dropMessages(f, func(sent message, _ wire.Value) bool {
		return sent.from == leader && sent.to == outside || sent.from == outside && sent.to == leader
	})
	// A wake notice can cause an election too.
	dropMessages[*wire.WakeNotice](f, nil)
	f.RunFor(10 * time.Second)
	f.require(f.getLeader() != leader, "node %d is still the leader", leader)
	for range 5 {
		result, err := f.Attempt(coordinator, f.NewPut(0, inlineSize))
		f.require(result.Outcome == api.OutcomeSaved, "a write has error %v", err)
		f.RunFor(4 * time.Second)
	}
}

func TestLeaderStaysWhileNoMemberReachesTheSmallZone(t *testing.T) {
	f := startFixture(t, newCopiesConfig(5))
	leader, outside := f.getLeader(), f.getFollowers()[0]
	f.setSmallZone(outside)
	f.Isolate(outside)
	for range 20 {
		f.RunFor(time.Second)
		f.require(f.getLeader() == leader, "node %d has replaced the leader %d", f.getLeader(), leader)
	}
}

func startFixtureWithFullSmallZone(t *testing.T) *fixture {
	f := startFixture(t, newCopiesConfig(4))
	outside := f.getFollowers()[0]
	f.setSmallZone(outside)
	f.putKeys(1, objectSize)
	f.setSpaceLevel(env.SpaceVeryLow, []wire.NodeID{outside})
	f.rotate(2)
	return f
}

func TestSmallWriteHasAKnownOutcomeWhileTheSmallZoneIsFull(t *testing.T) {
	f := startFixtureWithFullSmallZone(t)
	var violation error
	for _, coordinator := range slices.Repeat(f.ListNodes(), 2) {
		if result, err := f.Attempt(coordinator, f.NewPut(0, inlineSize)); result.Outcome == api.OutcomeUnknown {
			violation = errors.Join(errors.New("the outcome of a small write is unknown"), err)
		}
	}
	knownbug.ExpectFailure(t, "bug-full-zone-refuses-deletes", violation)
}

func TestSmallWriteFailsAtOnceWhileTheSmallZoneIsFull(t *testing.T) {
	f := startFixtureWithFullSmallZone(t)
	refusalCount := 0
	for _, coordinator := range slices.Repeat(f.ListNodes(), 2) {
		write, startedAt := f.NewPut(0, inlineSize), f.Now()
		_, err := f.Attempt(coordinator, write)
		f.require((err == nil || errors.Is(err, api.ErrDiskFull)) && f.Now()-startedAt < 200*time.Millisecond, "a small write returned %v after %v", err, f.Now()-startedAt)
		if err != nil {
			refusalCount++
			f.requireResolution(coordinator, write, api.OutcomeFailed)
		}
	}
	f.require(refusalCount > 0, "no write was refused")
}

func TestLargeWriteFailsAtOnceOnlyIfTheWholeSmallZoneIsFull(t *testing.T) {
	f := startFixture(t, newConfig())
	f.setSmallZone(0, 1, 2)
	f.setSpaceLevel(env.SpaceLow, []wire.NodeID{0, 1})
	f.putKeys(10, objectSize)
	f.setSpaceLevel(env.SpaceLow, []wire.NodeID{2})
	write, startedAt := f.NewPut(0, objectSize), f.Now()
	result, err := f.Attempt(5, write)
	f.require(errors.Is(err, api.ErrDiskFull) && result.Outcome == api.OutcomeNotAttempted && f.Now()-startedAt < 200*time.Millisecond,
		"the write returned %+v and %v after %v", result, err, f.Now()-startedAt)
	f.setSpaceLevel(env.SpaceSufficient, []wire.NodeID{2})
	f.saveVia(5, write)
}

func TestDeleteIsSavedWhileTheSmallZoneHasNoSpaceForLogs(t *testing.T) {
	f := startFixture(t, newCopiesConfig(4))
	f.setSmallZone(3)
	f.putKeys(1, objectSize)
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{3})
	f.rotate(2)
	_, err := f.Attempt(0, f.NewDelete(0))
	knownbug.ExpectFailure(t, "bug-full-zone-refuses-deletes", err)
}
