package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// newCopiesConfig returns a cluster with the default copy count that flushes and repairs, and never relocates.
func newCopiesConfig(nodeCount int) sim.Config {
	config := newConfig()
	config.NodeCount, config.Settings.IsRelocationPaused = nodeCount, false
	config.Tuning.CopyCount, config.Tuning.PageSize, config.Tuning.RecentBudget = 0, 1024, 1024
	return config
}

func (f *fixture) getReport(node wire.NodeID) *wire.NodeReport {
	return f.sendRequest(node, &wire.NodeReportRequest{}).(*wire.NodeReport)
}

// pollUntil is waitUntil for a predicate that runs the cluster.
func (f *fixture) pollUntil(description string, predicate func() bool) {
	f.t.Helper()
	for attemptCount := 0; !predicate(); attemptCount++ {
		f.require(attemptCount < 600, "timeout while waiting for %s", description)
		f.RunFor(100 * time.Millisecond)
	}
}

func (f *fixture) waitForRepairs() {
	f.t.Helper()
	f.pollUntil("the repairs", func() bool {
		copies := f.getStatus().Copies
		return copies.UnderReplicatedPageCount+copies.UncountedPageCount == 0
	})
}

// listNodesWithValue returns the nodes whose disks have the value of write.
func (f *fixture) listNodesWithValue(write *sim.Write) (nodes []wire.NodeID) {
	for _, node := range f.ListNodes() {
		image := f.SaveDiskImage(node)
		if slices.ContainsFunc(image.ListKeys(sim.ObjectKeyPrefix), func(key string) bool {
			stored, _ := image.Get(key)
			return slices.Equal(stored, write.Request.Value)
		}) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (f *fixture) requireListedCopies(writes []*sim.Write, expectedCount int, excluded ...wire.NodeID) {
	f.t.Helper()
	for key, write := range writes {
		entry, stored := f.getEntry(history.KeyIndex(key)), f.listNodesWithValue(write)
		listed := excludeNodes(entry.ValueHolders, excluded...)
		f.require(len(listed) >= expectedCount && len(excludeNodes(listed, stored...)) == 0, "key %d lists %v and is stored on %v, expected %d copies", key, listed, stored, expectedCount)
		f.require(len(entry.PageHolders) == 0 || len(excludeNodes(entry.PageHolders, excluded...)) >= expectedCount, "the page of key %d lists %v", key, entry.PageHolders)
	}
}

// The image lacks only what the last write stored, or else pages and the values that only pages refer to.
func TestOldDiskIsRefilledBeforeTheNodeReportsItsCopies(t *testing.T) {
	for _, test := range []struct{ nodeCount, lostWriteCount int }{{5, 1}, {5, 30}, {40, 1}, {64, 30}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(test.nodeCount))
			writes := f.putKeys(10, objectSize)
			var images []sim.DiskImage
			for _, node := range f.ListNodes() {
				images = append(images, f.SaveDiskImage(node))
			}
			for range test.lostWriteCount {
				writes = append(writes, f.save(f.NewPut(history.KeyIndex(len(writes)), objectSize)))
			}
			node := excludeNodes(f.getEntry(10).ValueHolders, f.getLeader())[0]
			// New copy sequences and a crash before the refill must not hide the loss.
			f.RestoreDiskImage(node, images[node])
			f.Restart(node)
			copy(writes, f.putKeys(10, objectSize))
			f.Restart(node)
			f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
			f.requireListedCopies(writes, 3)
		})
	}
}

func TestRestartWithCurrentDiskReadsNoPage(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	f.putKeys(40, objectSize)
	f.RunFor(time.Second)
	node := f.getNonMembers()[0]
	comparisons := recordMessages(f, func(sent message, _ *wire.CopySequenceRequest) bool { return sent.from == node })
	inventories := recordMessages[*wire.InventoryRequest](f, nil)
	gets, inspections := recordMessages[*wire.GetRequest](f, nil), recordMessages[*wire.InspectPageRequest](f, nil)
	f.Restart(node)
	f.RunFor(100 * time.Millisecond)
	f.require(!f.getReport(node).IsRefilling, "node %d has not verified its copies", node)
	f.RunFor(time.Minute)
	f.require(len(comparisons.messages) == 2 && len(inventories.messages)+len(gets.messages)+len(inspections.messages) == 0,
		"got %d comparisons, %d inventories, %d gets and %d inspections, expected only 2 comparisons",
		len(comparisons.messages), len(inventories.messages), len(gets.messages), len(inspections.messages))
}

func TestEmptyDiskIsReadyOnceItHasEveryReachableCopy(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	writes, node := f.putKeys(30, objectSize), f.getNonMembers()[0]
	blocked := dropMessages(f, func(_ message, reply *wire.GetReply) bool { return slices.Equal(reply.Data, writes[29].Request.Value) })
	f.WipeDisk(node)
	f.Restart(node)
	f.SetLayoutFrozen(false)
	f.pollUntil("readiness", func() bool { return f.getReport(node).IsReady })
	f.requireListedCopies(writes[:29], 10)
	f.require(f.getReport(node).IsRefilling, "node %d reports all of its copies while one is unreachable", node)
	f.removeRules(blocked)
	f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
	f.requireListedCopies(writes, 10)
}

// The notices that delete the late copies of the original puts arrive after the repair.
func TestUnwrittenCopiesAreAddedAndSurviveDelayedDeletions(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	node := f.getNonMembers()[0]
	deletions := dropMessages(f, func(sent message, _ *wire.DeleteNotice) bool { return sent.to == node })
	f.Crash(node)
	writes := f.putKeys(30, objectSize)
	copies := f.getStatus().Copies
	f.require(copies.MinCopyCount == 9 && copies.UnderReplicatedPageCount > 1, "copies = %+v, expected several pages with 9", copies)
	f.Restart(node)
	f.SetLayoutFrozen(false)
	f.waitForRepairs()
	f.releaseMessages(deletions)
	f.RunFor(10 * time.Second)
	f.requireListedCopies(writes, 10)
}

func TestCopiesOfAbsentNodesAreReplacedWithinTheRateLimit(t *testing.T) {
	const nodeCount, valueSize, maxRepairRate = 20, 50_000, 20 * 10e3
	config := newCopiesConfig(nodeCount)
	config.Settings.EpochDuration = 10 * time.Second
	f := startFixture(t, config)
	writes, blocked := f.putKeys(60, valueSize), f.getNonMembers()[:2]
	additions := recordMessages(f, func(_ message, request *wire.AddCopyRequest) bool { return request.Object.Size == valueSize })
	f.SetLayoutFrozen(false)
	f.Isolate(blocked...)
	f.RunFor(8 * config.Settings.EpochDuration)
	f.require(len(additions.messages) == 0, "a block of 8 epochs caused %d new copies", len(additions.messages))
	f.waitForMessage("the first repair", additions)
	startedAt := f.GetWallTime()
	f.waitUntil("both absences", func() bool { return slices.Equal(f.GetNode(f.getLeader()).GetNodeStatus().AbsentNodes, blocked) })
	f.RunFor(3 * time.Second)
	f.waitForRepairs()
	rate := float64(len(additions.messages)*valueSize) / f.GetWallTime().Sub(startedAt).Seconds()
	// The first repair of each epoch is not delayed.
	f.require(rate < 1.5*maxRepairRate, "repairs wrote %.0f bytes/s, expected about %.0f", rate, maxRepairRate)
	f.requireListedCopies(writes, 16, blocked...)
	f.Heal()
	f.waitUntil("the end of the absences", func() bool { return len(f.GetNode(f.getLeader()).GetNodeStatus().AbsentNodes) == 0 })
}

// The first values are stored before the roster has zones, so only a repair can spread them.
func TestEveryValueHasACopyOutsideALargeZone(t *testing.T) {
	config := newCopiesConfig(20)
	config.Tuning.CopyCount = 3
	f := startFixture(t, config)
	writes, smallZone := f.putKeys(20, objectSize), slices.Clone(f.Genesis.Nodes[:2])
	smallZone[0].Zone, smallZone[1].Zone = "small", "small"
	f.updateCatalog(api.CatalogUpdate{PutNodes: smallZone, EndAbsences: []wire.NodeID{0}})
	f.RunFor(10 * time.Second)
	// A commit needs a member in the small zone, which the frozen group may lack.
	f.rotate(1)
	requireSpread := func(write *sim.Write) {
		nodes := f.listNodesWithValue(write)
		f.require(len(nodes) >= 3 && nodes[0] < 2, "%s is on nodes %v, expected one of the small zone", write.Request.Key, nodes)
	}
	for key := range history.KeyIndex(20) {
		requireSpread(f.save(f.NewPut(20+key, objectSize)))
	}
	f.SetLayoutFrozen(false)
	f.waitForRepairs()
	for _, write := range writes {
		requireSpread(write)
	}
	f.Crash(0, 1)
	result, _ := f.startAttempt(2, f.NewPut(0, objectSize)).wait(f)
	f.require(result.Outcome == api.OutcomeNotAttempted, "a write that reached only one zone returned %+v", result)
	f.Restart(1)
	requireSpread(f.saveVia(2, f.NewPut(0, objectSize)))
}

func (f *fixture) setDraining(isDraining bool, ids ...wire.NodeID) {
	update := api.CatalogUpdate{Settings: new(f.Config.Settings)}
	update.Settings.RepairBefore = wire.NewTimestamp(f.GetWallTime())
	for _, id := range ids {
		update.PutNodes = append(update.PutNodes, f.Genesis.Nodes[id])
		update.PutNodes[len(update.PutNodes)-1].IsDraining = isDraining
	}
	f.updateCatalog(update)
	f.RunFor(8 * time.Second)
}

func TestNodeChangeWritesOnlyTheShareOfThatNode(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		isJoin    bool
	}{{8, true}, {21, false}, {64, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(test.nodeCount))
			f.setDraining(test.isJoin, 1)
			writes := f.putKeys(60, objectSize)
			f.RunFor(2 * deletionTimeout)
			before := f.listCopies()
			f.SetLayoutFrozen(false)
			f.setDraining(!test.isJoin, 1)
			f.waitForRepairs()
			writtenCount := 0
			for key, nodes := range f.listCopies() {
				writtenCount += len(excludeNodes(nodes, before[key]...))
			}
			share := len(f.SaveDiskImage(1).ListKeys(sim.ObjectKeyPrefix))
			f.require(writtenCount == share && share > 0, "%d copies were written, expected the node's %d", writtenCount, share)
			f.requireListedCopies(writes, min(16, test.nodeCount))
		})
	}
}

// The pages name only nodes that have left. A flush from before the repairs would list only those too.
func TestSubstitutesOutliveAllFirstHoldersAndRejectAnOlderFlush(t *testing.T) {
	config := newCopiesConfig(12)
	config.Tuning.CopyCount = 2
	f := startFixture(t, config)
	oldNodes, newNodes := f.ListNodes()[9:], f.ListNodes()[:9]
	f.setDraining(true, newNodes...)
	writes := f.putKeys(30, objectSize)
	f.RunFor(deletionTimeout)
	oldView := f.getView()
	f.setDraining(false, newNodes...)
	f.SetLayoutFrozen(false)
	f.setDraining(true, oldNodes...)
	f.waitForRepairs()
	f.freezeLayout()
	page := f.getView().Pages[0]
	f.require(page.Substitutes != "" && page.Object.Seed == oldView.Pages[0].Object.Seed, "page = %+v, expected the same page with substitutes", page)
	reply := f.sendRequest(0, &wire.RewriteRequest{View: *oldView})
	f.require(isRefusal(reply, wire.RefusalUnavailable), "the flush of an old view returned %+v", reply)
	f.Crash(oldNodes...)
	node := excludeNodes(f.getEntry(0).ValueHolders, f.getLeader())[0]
	f.WipeDisk(node)
	f.Restart(node)
	f.pollUntil("the refill", func() bool { return f.getReport(node).IsReady })
	f.requireListedCopies(writes, 2, oldNodes...)
	f.requireValues(writes)
}

// The budget holds 200 repeats, and a refill starts after 5 s.
func TestRefillIsNotLimitedByTheRepeatBudget(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	node := f.getNonMembers()[0]
	rollBackDisk := f.saveDisks(node)
	f.putKeys(2000, objectSize)
	rollBackDisk()
	f.RunFor(6500 * time.Millisecond)
	copyCount := len(f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix))
	f.require(!f.getReport(node).IsRefilling && copyCount >= 2000, "node %d has %d copies, expected a complete refill", node, copyCount)
}
