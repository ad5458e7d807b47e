package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestIdenticalWritesDoNotStarveRelocation(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(2, objectSize), f.getNonMembers()[0]
	write := f.NewPut(0, objectSize)
	write.Request.ID, write.Request.IsIDDerived = wire.DeriveWriteID(write.Request.ID, write.Request.Key, write.Request.ComputeFingerprint()), true
	writes[0] = f.save(write)
	request := write.Request
	// The key is first in recent, then in both recent and the page, and finally only in the page.
	for _, isFlushed := range []bool{false, false, true} {
		if isFlushed {
			f.flush()
		}
		f.RunFor(5 * time.Second)
		proposals := f.holdProposals(worker)
		relocation := f.startRewrite(worker, relocateAll)
		f.waitForCommand(proposals)
		request.ID[15]++
		result, err := resetScript{fixture: f, via: f.getLeader()}.write(request)
		f.require(err == nil && result == write.Result, "the identical write returned %+v and %v", result, err)
		f.releaseMessages(proposals)
		f.requireRewriteResult(relocation, true)
		f.RunFor(deletionTimeout)
		f.require(f.getStatus().RecentCount == 1, "recent has %d records, expected the one with new copies", f.getStatus().RecentCount)
		f.requireValues(writes)
	}
	f.flush()
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
}

func TestIdenticalWriteSucceedsWhileItsPageIsBlocked(t *testing.T) {
	config := newConfig()
	config.NodeCount = 40
	f := startFixture(t, config)
	write := f.NewPut(0, inlineSize)
	write.Request.ID, write.Request.IsIDDerived = wire.DeriveWriteID(write.Request.ID, write.Request.Key, write.Request.ComputeFingerprint()), true
	request := f.save(write).Request
	// A member would read its own copy without a message.
	for f.flush(); len(excludeNodes(f.getMembers(), f.getView().Pages[0].Object.Holders.GetNodes()...)) < len(f.getMembers()); {
		f.rotate(1)
	}
	holders := f.getView().Pages[0].Object.Holders.GetNodes()
	f.Crash(holders...)
	request.ID[15]++
	_, err := resetScript{fixture: f, via: f.getLeader()}.write(request)
	f.Restart(holders...)
	f.require(err == nil, "the identical write returned %v", err)
}
