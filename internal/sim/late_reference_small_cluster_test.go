package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The reference commits after both comparisons that follow the holder's start.
func TestReportOfASmallClusterCoversAReferenceOfAnyDelay(t *testing.T) {
	f := startFixture(t, newCopiesConfig(7))
	f.RunFor(verificationTimeout)
	holder := f.getNonMembers()[0]
	rollBackDisk := f.saveDisks(holder)
	write, command := f.holdWrite(f.getNonMembers()[1])
	rollBackDisk()
	f.RunFor(verificationTimeout)
	f.require(!f.collectReport(holder).IsRefilling, "node %d reports a refill before the reference has committed", holder)
	f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
	f.RunFor(time.Second)
	f.require(f.collectReport(holder).IsRefilling, "node %d lacks a listed copy, and reports no refill", holder)
	f.pollUntil("the refill", func() bool { return !f.collectReport(holder).IsRefilling })
	f.requireListedCopies([]*sim.Write{write}, 7)
}
