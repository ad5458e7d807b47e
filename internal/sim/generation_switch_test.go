package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// loseWrites runs action while node 0 of 3 is cut off. It then stops node 2, empties the disk of node 1, and waives node 2.
func (f *fixture) loseWrites(action func()) {
	f.ExceedFaultBound()
	f.Isolate(0)
	f.RunFor(recoveryTimeout)
	action()
	f.DiscardHistory()
	f.Crash(1, 2)
	f.Heal()
	f.restartWithEmptyDisks(1)
	f.RunFor(recoveryTimeout)
	f.waiveNodes(0, f.Genesis.Tokens[0].Hash, 2)
}

func (f *fixture) sendImportAction(via wire.NodeID, id wire.WriteID, action wire.ImportAction) error {
	request := api.ImportRunRequest{Shards: []wire.ShardID{dataShard}, Command: wire.ImportCommand{ID: id, Action: action}, TokenHash: f.Genesis.Tokens[0].Hash}
	_, err := callNode(f, via, func(operations api.Operations, done func(api.ImportRunResult, error)) {
		operations.UpdateImportRun(request, done)
	})
	return err
}

func TestWaivedNodeCannotReplaceTheRecoveredHistory(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.loseWrites(func() {
		f.saveVia(1, f.NewPut(1, inlineSize))
		f.rotate(6)
	})
	write := f.saveVia(0, f.newPutWithoutID(0))
	f.Restart(2)
	f.RunFor(recoveryTimeout)
	f.acknowledgeDivergence()
	f.requireValueOnAllNodes(write)
}

func TestWaiverReusesNoVersionWriteIDOrImportRun(t *testing.T) {
	f := startSpanningFixture(t, 3)
	runID := f.NewPut(1, inlineSize).Request.ID
	f.require(f.sendImportAction(1, runID, wire.ImportStart) == nil, "the import did not start")
	var lost, cancelled *sim.Write
	f.loseWrites(func() {
		lost, cancelled = f.saveVia(1, f.NewPut(1, inlineSize)), f.NewPut(2, inlineSize)
		result, err := f.Resolve(1, cancelled)
		f.require(err == nil && result.Outcome == api.OutcomeFailed, "Resolve returned %+v and %v", result, err)
	})
	write := f.saveVia(0, f.newPutWithoutID(0))
	f.require(write.Result.Version > lost.Result.Version, "version %d follows the lost version %d", write.Result.Version, lost.Result.Version)
	_, err := callNode(f, 0, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Write(cancelled.Request, done)
	})
	f.require(err != nil, "a write that was resolved as failed is saved")
	f.require(f.sendImportAction(0, runID, wire.ImportFinish) != nil, "an import that may have lost keys has finished")
}

func TestWaiverExpiresFeedPositions(t *testing.T) {
	f := startSpanningFixture(t, 3)
	getGeneration := func(via wire.NodeID) uint64 {
		return f.sendRequest(via, &wire.ChangesRequest{Group: f.getDescriptor().Group}).(*wire.ChangesReply).Position.Generation
	}
	earlier := getGeneration(0)
	f.loseWrites(func() {})
	f.require(getGeneration(0) > earlier, "the feed's generation is %d after %d", getGeneration(0), earlier)
}

// From 10 nodes on, the old disks recover without a waiver. Node 0 then finds the loss.
func TestAcknowledgedDivergenceReusesNoVersion(t *testing.T) {
	f := startSpanningFixture(t, 11)
	lost := f.saveOnBareMajority(1)
	f.DiscardHistory()
	f.RunFor(recoveryTimeout)
	f.Restart(0)
	f.RunFor(recoveryTimeout)
	f.acknowledgeDivergence()
	write := f.saveVia(1, f.NewPut(0, inlineSize))
	f.require(write.Result.Version > lost.Result.Version, "version %d follows the lost version %d", write.Result.Version, lost.Result.Version)
}

// Only node 2 has the revocations. One is of the only administrator.
func TestLostRevocationsAreRepeated(t *testing.T) {
	f := startSpanningFixture(t, 3)
	writer, administrator := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite}, f.Genesis.Tokens[0]
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{writer}})
	f.RunFor(time.Second)
	f.loseWrites(func() {
		_, err := callNode(f, 1, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{DeleteTokens: []wire.Digest{writer.Hash, administrator.Hash}}, done)
		})
		f.require(err == nil, "UpdateCatalog: %v", err)
		f.RunFor(time.Second)
	})
	f.Restart(2)
	f.RunFor(recoveryTimeout)
	for _, node := range f.ListNodes() {
		f.GetNode(node).GetCatalog(false, func(catalog api.Catalog, _ error) {
			tokens := slices.Collect(catalog.Tokens)
			f.require(len(tokens) == 1 && tokens[0].Hash == administrator.Hash, "node %d has the tokens %+v, expected only the administrator", node, tokens)
		})
	}
}

// The sender has not learned of the switch, so only the holder can tell.
func TestHolderIgnoresADeletionFromBeforeTheSwitch(t *testing.T) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Settings.Format = 3, 0, wire.SafetyFormat
	f := startFixture(t, config)
	f.saveVia(0, f.NewPut(0, objectSize))
	f.RunFor(time.Second)
	notice, earlier := new(wire.DeleteNotice), wire.NewSwitchTime(wire.NewTimestamp(f.GetWallTime()))
	f.loseWrites(func() {})
	f.freezeLayout()
	countCopies := func() int { return len(f.SaveDiskImage(0).ListKeys(sim.ObjectKeyPrefix)) }
	value := f.getView().Records[0].Value
	for _, decidedAt := range []wire.SwitchTime{earlier, wire.NewSwitchTime(wire.NewTimestamp(f.GetWallTime()))} {
		copyCount := countCopies()
		notice.Objects = []wire.Deletion{{Object: wire.ObjectID{Shard: dataShard, Epoch: value.Epoch, Seed: value.Seed}, DecidedAt: decidedAt}}
		f.sendRequest(0, notice)
		f.require((countCopies() == copyCount) == (decidedAt == earlier), "a deletion of second %d left %d of %d copies", decidedAt, countCopies(), copyCount)
	}
}
