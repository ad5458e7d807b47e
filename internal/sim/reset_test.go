package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// callNode runs one operation outside the history, whose checker accepts no loss of data.
func callNode[Result any](f *fixture, via wire.NodeID, start func(api.Operations, func(Result, error))) (Result, error) {
	var result future[Result]
	sim.StartCall(f.Cluster, via, start, result.complete)
	return result.wait(f)
}

type resetScript struct {
	*fixture
	via           wire.NodeID
	survivors     []wire.NodeID
	backupVersion wire.Version
}

func (s resetScript) reset(shard wire.ShardID, waivedNodes ...wire.NodeID) (wire.Generation, error) {
	return callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Generation, error)) {
		operations.ResetShard(api.ResetRequest{Shard: shard, MinGeneration: 7, BackupVersion: s.backupVersion, TokenHash: s.Genesis.Tokens[0].Hash, WaivedNodes: waivedNodes}, done)
	})
}

func (s resetScript) read(via wire.NodeID, key string) (api.ReadResult, error) {
	return callNode(s.fixture, via, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: key}, done)
	})
}

func (s resetScript) newWrite(key string) api.WriteRequest {
	request := s.NewPut(0, objectSize).Request
	request.Key = key
	return request
}

func (s resetScript) write(request api.WriteRequest) (api.WriteResult, error) {
	return callNode(s.fixture, s.via, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Write(request, done) })
}

func (s resetScript) importKey(value []byte, generation wire.Generation) error {
	request := api.ImportRequest{
		ID: s.newWrite("").ID, Entries: []api.ImportEntry{{Key: "restored", Value: value}}, RestoreGeneration: generation, TokenHash: s.Genesis.Tokens[0].Hash,
	}
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
	return err
}

func (s resetScript) raiseFloors(floors wire.MetadataUpdate) {
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(struct{}, error)) {
		operations.UpdateMetadata(dataShard, floors, func(err error) { done(struct{}{}, err) })
	})
	s.require(err == nil, "UpdateMetadata: %v", err)
}

func (s resetScript) finishRestore(generation wire.Generation) {
	s.raiseFloors(&wire.RestoreEnd{RestoredGeneration: generation})
}

func (s resetScript) requireClientsRefused() {
	s.t.Helper()
	for _, node := range s.survivors {
		result, err := s.read(node, "restored")
		s.require(errors.Is(err, api.ErrUnavailable), "a read through node %d returned %+v and %v", node, result, err)
	}
	for _, kind := range relayKinds {
		reply := s.sendRequest(s.via, &wire.ReadRequest{Group: wire.GroupAddress{Shard: dataShard}, Key: "restored", Relay: kind, Weight: 1})
		_, isRefusal := reply.(*wire.Refusal)
		s.require(isRefusal, "a relay replied %+v", reply)
	}
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.ScanResult, error)) {
		operations.Scan(api.ScanRequest{Shard: dataShard, Limit: 1}, done)
	})
	s.require(errors.Is(err, api.ErrUnavailable), "a scan returned %v", err)
	s.RunFor(10 * time.Second)
	_, err = s.write(s.newWrite("early"))
	s.require(errors.Is(err, api.ErrUnavailable), "a write returned %v", err)
	s.require(errors.Is(s.importKey(nil, 0), api.ErrUnavailable), "an ordinary import was not refused")
	s.require(errors.Is(s.importKey(nil, 6), api.ErrRestoreEnded), "the import of another restore was not refused")
}

func TestLostShardIsRestoredAlone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			config := newConfig()
			config.Seed, config.NodeCount = seed, 16
			if seed%2 == 1 {
				config.Tuning.ReadWeight = 200
			}
			runResetScript(startFixture(t, config))
		})
	}
}

func runResetScript(f *fixture) {
	// The lost nodes must leave the system shard its majority. Nodes 0 and 1 stay in the roster, because
	// sendRequest sends in their name.
	var lost []wire.NodeID
	for ; len(lost) < 3; f.RunFor(time.Second) {
		f.rotate(1)
		lost = excludeNodes(excludeNodes(f.getMembers(), 0, 1), f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)
	}
	lost = lost[:3]
	s := resetScript{fixture: f, survivors: excludeNodes(f.ListNodes(), lost...)}
	s.via = s.survivors[0]
	oldWrite := s.newWrite("lost")
	_, err := s.write(oldWrite)
	f.require(err == nil, "write: %v", err)
	// No member has a state as new as the backup, so the group starts empty.
	s.backupVersion = f.getStatus().Version + 1
	f.Crash(lost...)
	_, err = s.reset(dataShard)
	f.require(errors.Is(err, api.ErrMembersRemain), "a reset before the removal returned %v", err)
	_, err = s.reset(wire.SystemShard)
	f.require(errors.Is(err, api.ErrUnknownShard), "a reset of the system shard returned %v", err)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
	f.RunFor(5 * time.Second)
	generation, err := s.reset(dataShard)
	f.require(err == nil && generation == 7, "ResetShard returned %d and %v", generation, err)
	_, err = s.reset(dataShard)
	f.require(errors.Is(err, api.ErrMembersRemain), "a second reset returned %v", err)
	f.RunFor(5 * time.Second)
	s.requireClientsRefused()

	value := bytes.Repeat([]byte("v"), objectSize)
	f.require(s.importKey(value, generation) == nil, "the import failed")
	// The first group keeps its import through a power loss with one empty disk, and the old members return.
	emptied := f.GetNode(s.via).GetNodeStatus().Directory[dataShard].Members[0]
	f.Crash(s.survivors...)
	f.WipeDisk(emptied)
	f.Restart(slices.Concat(s.survivors, lost)...)
	f.SetLayoutFrozen(false)
	f.RunFor(30 * time.Second)
	s.finishRestore(generation - 1)
	s.requireClientsRefused()
	s.finishRestore(generation)

	f.RunFor(time.Minute)
	for _, node := range s.survivors {
		result, err := s.read(node, "restored")
		f.require(err == nil && bytes.Equal(result.Value, value) && result.Version>>wire.VersionGenerationShift == 7, "node %d returned %+v and %v", node, result, err)
		result, err = s.read(node, "lost")
		f.require(err == nil && result.Version == 0, "node %d returned %+v and %v for a lost key", node, result, err)
	}
	_, err = s.write(oldWrite)
	f.require(errors.Is(err, api.ErrWriteIDExpired), "a write ID from before the reset returned %v", err)
	_, err = s.write(s.newWrite("late"))
	f.require(err == nil, "a write after the restore returned %v", err)
}

func TestLaggingMemberAnswersNoReadOfClosedShard(t *testing.T) {
	f := startFixture(t, newConfig())
	s, lagging := resetScript{fixture: f, via: f.getLeader(), survivors: f.ListNodes()}, f.getFollowers()[0]
	generation := f.getStatus().Version.GetGeneration() + 1
	stopped := f.stopReplication(lagging)
	s.raiseFloors(&wire.RestoreStart{Version: wire.Version(generation) << wire.VersionGenerationShift, RestoringGeneration: generation})
	s.requireClientsRefused()
	f.removeRules(stopped)
	f.require(s.importKey([]byte("v"), generation) == nil, "the import failed")
	s.finishRestore(generation)
	f.require(errors.Is(s.importKey(nil, generation), api.ErrRestoreEnded), "a delayed import of the restore was not refused")
	result, err := s.read(lagging, "restored")
	f.require(err == nil && string(result.Value) == "v", "a read after the restore returned %+v and %v", result, err)
}
