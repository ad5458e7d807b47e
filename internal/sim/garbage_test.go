package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// requireObjectCount lets the collection finish. The frozen layout keeps the watermark from helping.
func (f *fixture) requireObjectCount(expected int) {
	f.t.Helper()
	f.RunFor(3 * time.Minute)
	f.syncDisks(f.ListNodes())
	f.require(len(f.listCopies()) == expected, "the disks have %d objects, expected %d", len(f.listCopies()), expected)
}

func TestPutThatTimesOutLeavesNoCopy(t *testing.T) {
	f := startFixture(t, newConfig())
	replies := dropMessages[*wire.PutReply](f, nil)
	_, err := f.Attempt(f.getLeader(), f.NewPut(0, objectSize))
	f.require(err != nil && len(f.listCopies()) == 1, "the write returned %v, and stored %d objects", err, len(f.listCopies()))
	f.removeRules(replies)
	f.requireObjectCount(0)
}

func TestHolderThatWasDownReceivesItsDeletions(t *testing.T) {
	const keyCount = 300
	f := startFixture(t, newConfig())
	f.putKeys(keyCount, objectSize)
	stopped := f.getNonMembers()
	f.Crash(stopped[:2]...)
	for key := range history.KeyIndex(keyCount) {
		f.save(f.NewDelete(key))
	}
	f.RunFor(time.Minute)
	f.Restart(stopped[:2]...)
	f.SetLayoutFrozen(true)
	f.requireObjectCount(0)
}

func TestRejectedRelocationLeavesNoCopy(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(4, objectSize), f.getNonMembers()[0]
	proposals := f.holdProposals(worker)
	rewrite := f.startRewrite(worker, relocateAll)
	f.waitForCommand(proposals)
	f.flush()
	f.releaseMessages(proposals)
	f.requireRewriteResult(rewrite, false)
	f.requireObjectCount(len(writes) + 1)
	f.requireValues(writes)
}

func TestSwapThatCommitsAfterItsTimeoutKeepsOnlyItsNewObjects(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(4, objectSize), f.getNonMembers()[0]
	f.flush()
	proposals := f.holdProposals(worker)
	f.requireRewriteResult(f.startRewrite(worker, relocateAll), false)
	f.requireObjectCount(2 * (len(writes) + 1))
	f.require(f.propose(f.waitForCommand(proposals)) == wire.StatusApplied, "the late swap was rejected")
	f.requireObjectCount(len(writes) + 1)
	f.requireValues(writes)
}
