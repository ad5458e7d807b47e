package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The values of RewriteRequest.Relocation.Time that relocate no value and every value.
const (
	flushOnly   wire.Timestamp = 0
	relocateAll                = index.NeverPlaced
)

// startRewrite asks worker to rewrite the first page, as a leader would. It returns the rule for the reply.
func (f *fixture) startRewrite(worker wire.NodeID, relocateBefore wire.Timestamp) *rule {
	f.t.Helper()
	return f.startRequest(worker, &wire.RewriteRequest{View: *f.getView(), Relocation: wire.PlacementLimit{Time: relocateBefore}})
}

func (f *fixture) requireRewriteResult(replies *rule, isCommitted bool) {
	f.t.Helper()
	reply := f.waitForReply(replies)
	_, isAcknowledged := reply.(*wire.Acknowledgement)
	f.require(reply != nil && isAcknowledged == isCommitted, "reply to the rewrite = %#v, expected isCommitted = %t", reply, isCommitted)
}

func (f *fixture) flush() {
	f.t.Helper()
	f.requireRewriteResult(f.startRewrite(f.getLeader(), flushOnly), true)
}

// The result of a swap is lost, so the worker proposes it again. A third copy commits after a later flush.
func TestRetriedFlushKeepsLivePagesAndLaterWrites(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(4, objectSize), f.getNonMembers()[0]
	proposals := recordMessages(f, func(sent message, _ *wire.ProposeRequest) bool { return sent.from == worker })
	results := dropMessages(f, func(sent message, _ *wire.Result) bool { return sent.to == worker })
	rewrite := f.startRewrite(worker, flushOnly)
	f.waitForMessage("the result of the swap", results)
	writes[0] = f.save(f.NewPut(0, objectSize))
	f.waitUntil("the result of a retry", func() bool { return len(results.messages) >= 2 })
	f.removeRules(results)
	f.requireRewriteResult(rewrite, true)
	f.RunFor(deletionTimeout)
	f.requireValues(writes)

	f.flush()
	status := f.propose(f.waitForCommand(proposals))
	f.require(status == wire.StatusOutdated, "status of the late swap = %d, expected StatusOutdated", status)
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
}

// A swap commits, its result is lost, and the retry is rejected because a second flush has replaced the
// page. That page refers to the values that the first worker has copied, so the worker must not delete them.
func TestRejectedRetryOfCommittedSwapDeletesNothing(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(4, objectSize), f.getNonMembers()[0]
	results := dropMessages(f, func(sent message, _ *wire.Result) bool { return sent.to == worker })
	rewrite := f.startRewrite(worker, relocateAll)
	result := f.waitForMessage("the result of the swap", results).Body.(*wire.Result)
	f.require(result.Status == wire.StatusApplied, "status of the swap = %d, expected StatusApplied", result.Status)
	f.flush()
	// With another nonce the leader appends the retry, as a new leader would.
	retry := f.waitForMessage("a retry", f.holdProposals(worker))
	retry.Body.(*wire.ProposeRequest).Command.Nonce++
	f.removeRules(results)
	f.deliver(retry)
	f.requireRewriteResult(rewrite, false)
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
}

// An overwrite, a delete and a new key commit between the view of a flush and its swap.
func TestWritesDuringFlushStayInRecent(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, worker := f.putKeys(3, objectSize), f.getNonMembers()[0]
	proposals := f.holdProposals(worker)
	rewrite := f.startRewrite(worker, flushOnly)
	f.waitForCommand(proposals)
	writes[0], writes[1] = f.save(f.NewPut(0, objectSize)), f.save(f.NewDelete(1))
	writes = append(writes, f.save(f.NewPut(3, objectSize)))
	f.releaseMessages(proposals)
	f.requireRewriteResult(rewrite, true)
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
	status := f.getStatus()
	f.require(status.PagedKeyCount == 3 && status.RecentCount == 3, "status = %+v, expected 3 paged keys and 3 recent records", status)
	f.flush()
	f.RunFor(deletionTimeout)
	f.requireValues(writes)
}

// A conditional write looks its version up in a page. Before it commits, the key is overwritten and
// flushed, so recent shows nothing of the change.
func TestConditionalWriteRejectsLookupInReplacedPage(t *testing.T) {
	f := startFixture(t, newConfig())
	writes, via := f.putKeys(1, objectSize), f.getNonMembers()[0]
	f.flush()
	// A barrier does not wait for a flush, so the followers must first learn its commit.
	f.RunFor(300 * time.Millisecond)
	proposals := f.holdProposals(via)
	attempt := f.startAttempt(via, f.NewPut(0, objectSize).RequireVersion(writes[0].Result.Version))
	lookup := f.waitForCommand(proposals).Body.(*wire.Write)
	f.require(lookup.PageSeed != wire.Seed{} && lookup.PageVersion == writes[0].Result.Version, "the lookup did not use the page: %+v", lookup)
	writes = f.putKeys(1, objectSize)
	f.flush()
	f.releaseMessages(proposals)
	result, err := attempt.wait(f)
	f.require(errors.Is(err, api.ErrPreconditionFailed), "the conditional write returned %+v and %v", result, err)
	f.requireValues(writes)
}

// A flush and a relocation start from the same page. The one that commits second must be rejected, and
// must not delete the objects that it would have superseded.
func TestRelocationDuringFlushLosesNoValue(t *testing.T) {
	for name, order := range map[string][2]wire.Timestamp{
		"relocation commits first": {relocateAll, flushOnly},
		"flush commits first":      {flushOnly, relocateAll},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			writes, workers := f.putKeys(4, objectSize), f.getNonMembers()
			f.flush()
			writes[0] = f.save(f.NewPut(0, objectSize))
			proposals := f.holdProposals(workers[1])
			delayed := f.startRewrite(workers[1], order[1])
			f.waitForCommand(proposals)
			writes[1] = f.save(f.NewPut(1, objectSize))
			f.requireRewriteResult(f.startRewrite(workers[0], order[0]), true)
			f.releaseMessages(proposals)
			f.requireRewriteResult(delayed, false)
			f.RunFor(deletionTimeout)
			f.requireValues(writes)
		})
	}
}

// A put and a flush commit between the view of an import and its swap, or a put alone. The import asks
// for absent keys only, so it must not replace that put.
func TestImportDuringWriteKeepsTheWrite(t *testing.T) {
	for name, isFlushed := range map[string]bool{"write in recent": false, "write in a page": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			via := f.getNonMembers()[0]
			proposals := dropMessages(f, func(sent message, request *wire.ProposeRequest) bool {
				return sent.from == via && request.Command.GetKind() == wire.KindImportSwap
			})
			var imported future[api.ImportResult]
			f.StartImport(via, []history.KeyIndex{0, 1, 2}, objectSize, imported.complete)
			f.require(len(f.waitForCommand(proposals).Body.(*wire.Swap).ImportedKeys) == 3, "the held swap does not import 3 keys")
			writes := f.putKeys(1, objectSize)
			if isFlushed {
				f.flush()
			}
			f.releaseMessages(proposals)
			result, err := imported.wait(f)
			f.require(err == nil && result == api.ImportResult{StoredCount: 2, SkippedCount: 1, CreatedCount: 2}, "Import returned %+v and %v", result, err)
			f.RunFor(deletionTimeout)
			f.requireValues(writes)
			importedVersion := f.getEntry(2).Version
			f.require(f.save(f.NewPut(2, objectSize)).Result.Version > importedVersion, "the version of key 2 did not grow from %d", importedVersion)
		})
	}
}

// Two puts of one key have equal bytes, and every node holds both. Deleting the first must leave the second.
func TestEqualBytesWrittenTwiceAreTwoObjects(t *testing.T) {
	config := newConfig()
	config.Tuning.CopyCount = config.NodeCount
	f := startFixture(t, config)
	deletions := recordMessages[*wire.DeleteNotice](f, nil)
	repeated := f.save(f.NewRepeatedPut(f.putKeys(1, objectSize)[0]))
	objectCount := len(f.listCopies())
	f.RunFor(deletionTimeout)
	f.require(len(deletions.messages) == config.NodeCount-1, "%d deletion notices were sent, expected one to each peer", len(deletions.messages))
	f.requireValue(f.getLeader(), 0, repeated)
	f.require(objectCount == 2, "the disks held %d objects, expected 2", objectCount)
}

// A proposal is delayed until the watermark has passed its object, and the holders have deleted the copies.
func TestReferenceBelowWatermarkIsRefused(t *testing.T) {
	for name, startProposal := range map[string]func(f *fixture, via wire.NodeID){
		"value": func(f *fixture, via wire.NodeID) { f.startAttempt(via, f.NewPut(0, objectSize)) },
		"page":  func(f *fixture, via wire.NodeID) { f.startRewrite(via, flushOnly) },
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.Tuning.WatermarkWindow = 1
			f := startFixture(t, config)
			writes, via := f.putKeys(1, inlineSize), f.getNonMembers()[0]
			proposals := f.holdProposals(via)
			startProposal(f, via)
			command := f.waitForCommand(proposals)
			f.require(len(f.listCopies()) == 1, "the disks hold %d objects, expected 1", len(f.listCopies()))
			// The proposer must time out first: as a later leader, it would deliver its proposal to itself.
			f.RunFor(5 * time.Second)
			f.rotate(12)
			f.waitUntil("the sweep below the watermark", func() bool { return len(f.listCopies()) == 0 })
			status := f.propose(command)
			f.require(status == wire.StatusBelowWatermark, "status = %d, expected StatusBelowWatermark", status)
			f.requireValues(writes)
		})
	}
}

// A live value keeps the watermark at its epoch, whether its record is in recent or in a newer page.
func TestWatermarkStopsAtOldestLiveObject(t *testing.T) {
	config := newConfig()
	config.Tuning.WatermarkWindow = 1
	f := startFixture(t, config)
	writes, epoch := f.putKeys(1, objectSize), f.getEpoch()
	for range 2 {
		f.rotate(4)
		f.RunFor(15 * time.Second)
		watermark := f.getStatus().Watermark
		f.require(watermark == epoch, "watermark = %d, expected the value's epoch %d", watermark, epoch)
		f.requireValues(writes)
		f.flush()
	}
}
