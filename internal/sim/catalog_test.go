package sim_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// runCall runs one operation on node via, without recording it in the history.
func runCall[Result any](f *fixture, via wire.NodeID, start func(api.Operations, func(Result, error))) (Result, error) {
	f.t.Helper()
	var call future[Result]
	sim.StartCall(f.Cluster, via, start, call.complete)
	return call.wait(f)
}

func (f *fixture) updateCatalog(update api.CatalogUpdate) wire.Version {
	f.t.Helper()
	via := f.getLeader()
	if f.GetMachine(via).LossRate > 0 {
		via = f.ListNodes()[slices.IndexFunc(f.ListNodes(), func(node wire.NodeID) bool { return f.GetMachine(node).LossRate == 0 })]
	}
	version, err := runCall(f, via, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(update, done)
	})
	f.require(err == nil, "UpdateCatalog: %v", err)
	return version
}

// A node receives no catalog after a revocation, so it still admits the token. The shard must refuse its
// writes and imports, also after a rotation.
func TestRevokedTokenIsRefusedOnNodeWithStaleCatalog(t *testing.T) {
	config := newConfig()
	config.NodeCount = 12
	f := startFixture(t, config)
	token := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleWrite}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}})
	newPut := func() *sim.Write {
		write := f.NewPut(0, inlineSize)
		write.Request.TokenHash = token.Hash
		return write
	}
	stale := excludeNodes(f.getNonMembers(), f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)[0]
	f.GetMachine(stale).Disk.IsOverloaded = true
	saved := f.saveVia(stale, newPut())
	views := dropMessages(f, func(sent message, view *wire.View) bool { return sent.to == stale && view.Shard == wire.SystemShard })
	version := f.updateCatalog(api.CatalogUpdate{DeleteTokens: []wire.Digest{token.Hash}})
	_, err := runCall(f, f.getLeader(), func(operations api.Operations, done func(struct{}, error)) {
		operations.UpdateMetadata(dataShard, &wire.CatalogFloor{CatalogVersion: version}, func(err error) { done(struct{}{}, err) })
	})
	f.require(err == nil, "UpdateMetadata: %v", err)
	f.rotate(1)

	rejections := recordMessages(f, func(_ message, result *wire.Result) bool { return result.Status == wire.StatusCatalogOutdated })
	result, _ := f.Attempt(stale, newPut())
	f.require(result.Outcome == api.OutcomeUnknown && len(rejections.messages) > 0, "the write returned %+v after %d rejections", result, len(rejections.messages))
	rejections.messages = nil
	imported, err := runCall(f, stale, func(operations api.Operations, done func(api.ImportResult, error)) {
		run := newPut().Request.ID
		operations.UpdateImportRun(api.ImportRunRequest{Shards: []wire.ShardID{dataShard}, Command: wire.ImportCommand{ID: run}}, func(api.ImportRunResult, error) {
			operations.Import(api.ImportRequest{ID: run, Run: run, Entries: []api.ImportEntry{{Key: sim.GetKeyName(0)}}, TokenHash: token.Hash}, done)
		})
	})
	f.require(err != nil && len(rejections.messages) > 0, "the import returned %+v after %d rejections", imported, len(rejections.messages))
	replayed, err := runCall(f, stale, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Write(saved.Request, done)
	})
	f.require(err != nil, "the repetition of a saved write returned %+v", replayed)
	resolved, err := runCall(f, stale, func(operations api.Operations, done func(api.WriteResult, error)) {
		operations.Resolve(api.ResolveRequest{ID: saved.Request.ID, Key: saved.Request.Key, TokenHash: token.Hash}, done)
	})
	f.require(err != nil, "the resolution returned %+v", resolved)
	f.requireConfirmations(stale, token, api.ErrUnavailable, api.ErrUnavailable, api.ErrUnavailable)
	f.require(f.GetNode(stale).GetNodeStatus().CatalogVersion < version, "the catalog of node %d is not stale", stale)

	f.removeRules(views)
	f.requireConfirmations(stale, token, api.ErrUnauthenticated, api.ErrUnauthenticated, api.ErrUnauthenticated)
	_, err = f.Attempt(stale, newPut())
	f.require(errors.Is(err, api.ErrUnauthenticated), "the write on a refreshed catalog returned %v, expected ErrUnauthenticated", err)
	f.requireValue(stale, 0, saved)
}

// requireConfirmations confirms token with each source in turn. expectedErrors is indexed by source.
func (f *fixture) requireConfirmations(via wire.NodeID, token wire.Token, expectedErrors ...error) {
	f.t.Helper()
	for source, expected := range expectedErrors {
		_, err := runCall(f, via, func(operations api.Operations, done func(wire.Token, error)) {
			operations.ConfirmToken(token.Hash, api.TokenSource(source), done)
		})
		f.require(errors.Is(err, expected), "the confirmation by source %d returned %v, expected %v", source, err, expected)
	}
}

func TestEachTokenSourceSurvivesTheOutageOfTheStricterOnes(t *testing.T) {
	f := startFixture(t, newConfig())
	token := f.Genesis.Tokens[0]
	f.requireConfirmations(0, token, nil, nil, nil)
	isUnavailable := map[wire.ShardID]bool{wire.SystemShard: true}
	dropMessages(f, func(_ message, request *wire.BarrierRequest) bool { return isUnavailable[request.Group.Shard] })
	f.requireConfirmations(0, token, api.ErrUnavailable, nil, nil)
	isUnavailable[dataShard] = true
	f.Crash(f.ListNodes()[5:]...)
	f.requireConfirmations(0, token, api.ErrUnavailable, api.ErrUnavailable, nil)
	f.Crash(4)
	f.requireConfirmations(0, token, api.ErrUnavailable, api.ErrUnavailable, api.ErrUnavailable)
}

// Five nodes join, and the five original ones are drained and removed. Groups and objects must all move.
func TestRosterIsReplacedWithoutLosingData(t *testing.T) {
	f := newFixture(t, newConfig())
	original, added, roster := f.ListNodes()[:5], f.ListNodes()[5:], f.Genesis.Nodes
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:5]
	f.Restart(original...)
	f.RunFor(5 * time.Second)
	writes := f.putKeys(8, objectSize)

	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(api.CatalogUpdate{PutNodes: roster[5:]})
	f.Restart(added...)
	draining := slices.Clone(roster[:5])
	for index := range draining {
		draining[index].IsDraining = true
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: draining})
	f.RunFor(10 * time.Second)
	settings := f.Config.Settings
	settings.IsRelocationPaused, settings.RelocateBefore = false, wire.NewTimestamp(f.GetWallTime())
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.RunFor(10 * time.Second)
	f.freezeLayout()
	f.require(f.getStatus().PendingRelocationCount == 0 && len(excludeNodes(f.getMembers(), added...)) == 0, "status = %+v, expected only added nodes", f.getStatus())

	f.updateCatalog(api.CatalogUpdate{DeleteNodes: original})
	f.Crash(original...)
	f.Restart(added...)
	f.rotate(1)
	f.requireValues(writes)
	f.putKeys(1, objectSize)
	catalog, err := runCall(f, added[0], func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	f.require(err == nil && len(catalog.Nodes) == 5 && catalog.Nodes[0].ID == added[0] && catalog.NextNodeID == 10, "GetCatalog returned %+v and %v", catalog, err)
}

func TestTokensLeaveCapacityForOtherRecords(t *testing.T) {
	config := newConfig()
	config.NodeCount = 1
	f := startFixture(t, config)
	tokenCount := byte(0)
	for size := catalogtable.MaxSize / 2; size > 0; {
		token := wire.Token{Hash: wire.Digest{1, tokenCount}, Roles: wire.RoleWrite, Holder: strings.Repeat("h", size)}
		_, err := runCall(f, 0, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}}, done)
		})
		if errors.Is(err, api.ErrShardFull) {
			size /= 2
			continue
		}
		tokenCount++
		f.require(err == nil && tokenCount < 100, "token %d returned %v", tokenCount, err)
	}
	f.updateCatalog(api.CatalogUpdate{StartAbsences: []wire.NodeID{0, 1, 2, 3, 4, 5, 6, 7}})
	f.updateCatalog(api.CatalogUpdate{DeleteTokens: []wire.Digest{{1, 0}}, PutTokens: []wire.Token{{Hash: wire.Digest{2}, Roles: wire.AllRoles}}})
}

func TestInitialKeysSurviveRestartInOrderOfEntry(t *testing.T) {
	f := startFixture(t, newConfig())
	var expected []api.InitialKey
	for _, node := range f.Genesis.Nodes[1:] {
		expected = append(expected, api.InitialKey{Key: node.PublicKeys[0], Node: node.ID})
	}
	f.updateCatalog(api.CatalogUpdate{DeleteInitialKeys: f.Genesis.Nodes[0].PublicKeys})
	for _, initial := range []api.InitialKey{{Key: wire.PublicKey{0xff}, Node: 2}, {Key: wire.PublicKey{0xfe}, Node: 2}} {
		f.updateCatalog(api.CatalogUpdate{PutInitialKeys: []api.InitialKey{initial}})
		expected = append(expected, initial)
	}
	f.restartAll()
	catalog, err := runCall(f, 0, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	f.require(err == nil, "GetCatalog: %v", err)
	keys := slices.Collect(catalog.InitialKeys)
	f.require(slices.Equal(keys, expected), "initial keys = %v, expected %v", keys, expected)
}
