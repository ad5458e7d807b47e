package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A client that repeats its first request may have received a value since.
func TestKnownAbsenceIsSentAgain(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	follower := f.follow(f.getNonMembers()[0], 0, 1)
	follower.OmitsResume = true
	follower.Connect(f.getNonMembers()[1])
	f.waitForProof(follower)
	f.require(follower.ChangeCount == 3, "%d changes, expected the value once and the absence twice", follower.ChangeCount)
}

func TestValueIsFetchedOnlyOnceAFollowerLacksIt(t *testing.T) {
	f := startWatchFixture(t, newConfig())
	version := f.save(f.NewPut(0, wire.MaxValueSize)).Result.Version
	follower, via := f.follow(f.getNonMembers()[0], 0), f.getNonMembers()[1]
	follower.OmitsResume = true
	follower.Connect(via)
	f.waitForProof(follower)
	f.RunFor(5 * time.Second)
	status := f.getWatchStatus(via)
	f.require(follower.IsCurrent() && status.ByteCount < api.MaxAttachedValueSize, "the error is %v and the status %+v, expected a current watch without the value", follower.EndError, status)
	f.requireDelivery(follower, f.NewPut(0, wire.MaxValueSize))
	f.require(follower.GetVersion(0) > version, "the follower missed the change")

	via = f.getNonMembers()[2]
	follower.Connect(via)
	f.waitForProof(follower)
	f.require(f.follow(via, 0).GetVersion(0) == follower.GetVersion(0), "a follower without a known version did not get the value")
}
