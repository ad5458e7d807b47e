package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The reference commits between the first and the second scheduled comparison of the holder's copy sequences.
func TestReportCoversAReferenceThatCommitsAfterTheHoldersRollback(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	f.RunFor(verificationTimeout)
	holder := f.getNonMembers()[0]
	rollBackDisk := f.saveDisks(holder)
	write, command := f.holdWrite(f.getNonMembers()[1])
	rollBackDisk()
	f.RunFor(2 * time.Second)
	f.require(!f.collectReport(holder).IsRefilling, "node %d reports a refill before the reference has committed", holder)
	f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
	f.RunFor(time.Second)
	f.require(f.collectReport(holder).IsRefilling, "node %d lacks a listed copy, and reports no refill", holder)
	f.pollUntil("the refill", func() bool { return !f.collectReport(holder).IsRefilling })
	f.requireListedCopies([]*sim.Write{write}, 10)
}

func TestReportUsesTheLastComparisonIfAShardDoesNotAnswer(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	holder := f.getNonMembers()[0]
	f.Restart(holder)
	f.RunFor(2 * time.Second)
	requests := dropMessages(f, func(sent message, _ *wire.CopySequenceRequest) bool { return sent.from == holder })
	startTime := f.Now()
	report := f.collectReport(holder)
	f.require(len(requests.messages) > 0, "node %d sent no CopySequenceRequest", holder)
	f.require(!report.IsRefilling && f.Now()-startTime < time.Second, "the report is %+v after %v", report, f.Now()-startTime)
}

// collectReport returns the report of node as the cluster's status receives it.
func (f *fixture) collectReport(node wire.NodeID) *wire.NodeReport {
	f.t.Helper()
	nodes, err := callNode(f, f.getLeader(), api.Operations.CollectNodeReports)
	f.require(err == nil && nodes[node].Report != nil, "CollectNodeReports returned no report of node %d: %v", node, err)
	return nodes[node].Report
}
