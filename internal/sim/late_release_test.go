package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// A page refers to a small value. While its next flush is delayed, a repetition stores that value inline at the same
// version, and a duplicate of the first proposal makes the leader decide whether the object is garbage.
func TestLateDuplicateKeepsAValueThatADelayedFlushRefersTo(t *testing.T) {
	for _, format := range []wire.Format{sim.PreviousFormat, wire.FormatVersion} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			config := newConfig()
			config.Settings.Format = format
			f := startFixture(t, config)
			f.CheckDeletions()
			via, worker := f.getNonMembers()[0], f.getNonMembers()[1]
			f.GetMachine(via).Disk.SpaceLevel = env.SpaceLow
			write, proposals := f.NewPut(0, inlineSize), recordMessages(f, func(sent message, _ *wire.ProposeRequest) bool { return sent.from == via })
			write.Request.ID = wire.WriteID{}
			f.saveVia(via, write)
			f.flush()

			swaps := f.holdProposals(worker)
			flush := f.startRewrite(worker, flushOnly)
			f.waitForCommand(swaps)
			result, err := resetScript{fixture: f, via: f.getLeader()}.write(write.Request)
			f.require(err == nil && result == write.Result, "the repetition returned %+v and %v", result, err)
			f.propose(f.waitForCommand(proposals))
			f.RunFor(deletionTimeout)
			f.releaseMessages(swaps)
			f.requireRewriteResult(flush, true)
			// From SafetyFormat on, the record of the repetition stays, because the older copies may be lost.
			f.require(format < wire.SafetyFormat || len(f.getView().Records) == 1, "recent has %d records, expected 1", len(f.getView().Records))
			f.RunFor(deletionTimeout)
			f.requireValue(via, 0, write)

			f.flush()
			f.RunFor(deletionTimeout)
			f.requireValue(via, 0, write)
			f.syncDisks(f.ListNodes())
			f.require(format < wire.SafetyFormat || len(f.listNodesWithValue(write)) == 0, "nodes %v still have the superseded value", f.listNodesWithValue(write))
		})
	}
}

// The notices that delete the late copies of the original puts arrive after a repair has listed the node, and after it
// has refilled an empty disk, which has no record of that repair.
func TestRefilledCopiesSurviveDelayedDeletions(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	node := f.getNonMembers()[0]
	deletions := dropMessages(f, func(sent message, notice *wire.DeleteNotice) bool {
		return sent.to == node && slices.ContainsFunc(notice.Objects, func(deletion wire.Deletion) bool { return deletion.IsUnlisted })
	})
	f.Crash(node)
	writes := f.putKeys(30, objectSize)
	f.Restart(node)
	f.SetLayoutFrozen(false)
	f.waitForRepairs()
	f.WipeDisk(node)
	f.Restart(node)
	f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
	f.waitForMessage("the deletion of an unlisted copy", deletions)
	f.releaseMessages(deletions)
	f.RunFor(deletionTimeout)
	f.syncDisks(f.ListNodes())
	f.requireListedCopies(writes, 10)
}
