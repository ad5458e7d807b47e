package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const (
	// dataShard is the only data shard of a fixture.
	dataShard wire.ShardID = 1
	// A value of inlineSize bytes is stored in its record, and one of objectSize bytes in the p-store.
	inlineSize = 32
	objectSize = 200
	// deletionTimeout exceeds the time that the fixture's DeletionDelay lets a superseded object remain.
	deletionTimeout = time.Second
)

// fixture is a cluster under the control of a script. When the test ends, it checks the consensus
// invariants and the history.
type fixture struct {
	*sim.Cluster
	t             testing.TB
	rules         []*rule
	lastRequestID uint64
}

// newConfig returns 10 nodes with groups of 5. They have no cache and retain no superseded value, either of which would
// hide the deletion of an object.
func newConfig() sim.Config {
	config := sim.Config{
		Seed: 1, NodeCount: 10, ShardCount: 1,
		Settings: wire.Settings{EpochDuration: 2 * time.Second, RelocationPeriod: 1000 * time.Hour, IsRelocationPaused: true},
	}
	config.Tuning.GroupSize, config.Tuning.CopyCount, config.Tuning.DeletionDelay = 5, 3, 100*time.Millisecond
	config.Tuning.SkipsValueRetention = true
	return config
}

func newFixture(t testing.TB, config sim.Config) *fixture {
	f := &fixture{Cluster: sim.NewCluster(config), t: t}
	f.Network.Filter = f.applyRules
	t.Cleanup(func() {
		if err := f.Check(); err != nil {
			t.Error(err)
		}
	})
	return f
}

// startFixture returns a cluster whose groups were drawn at random, and rotate only when the script says so.
func startFixture(t testing.TB, config sim.Config) *fixture {
	t.Helper()
	f := newFixture(t, config)
	f.waitUntil("the first rotation", func() bool {
		return f.getEpoch() > 1 && f.GetShardProgress(wire.SystemShard).AppliedEpoch > 1
	})
	f.freezeLayout()
	return f
}

// runOnSeeds runs script on a started fixture for each of seedCount seeds, from that of config.
func runOnSeeds(t *testing.T, config sim.Config, seedCount int, script func(*fixture)) {
	t.Helper()
	for range seedCount {
		t.Run(fmt.Sprint("seed ", config.Seed), func(t *testing.T) { script(startFixture(t, config)) })
		config.Seed++
	}
}

// freezeLayout stops rotation, and lets gossip spread the last descriptors.
func (f *fixture) freezeLayout() {
	f.SetLayoutFrozen(true)
	f.RunFor(6 * time.Second)
}

// rotate lets the data shard rotate at least count times, and then freezes the layout.
func (f *fixture) rotate(count wire.Epoch) {
	f.t.Helper()
	f.SetLayoutFrozen(false)
	for target := f.getEpoch() + count; f.getEpoch() < target; {
		epoch := f.getEpoch()
		f.waitUntil("a rotation", func() bool { return f.getEpoch() > epoch })
	}
	f.freezeLayout()
}

func (f *fixture) waitUntil(description string, predicate func() bool) {
	f.t.Helper()
	if !f.RunUntil(predicate, time.Minute) {
		f.t.Fatalf("timeout while waiting for %s", description)
	}
}

func (f *fixture) require(condition bool, format string, arguments ...any) {
	f.t.Helper()
	if !condition {
		f.t.Fatalf(format, arguments...)
	}
}

func (f *fixture) getEpoch() wire.Epoch { return f.GetShardProgress(dataShard).AppliedEpoch }

func (f *fixture) getLeader() wire.NodeID { return f.GetShardProgress(dataShard).Leader }

// getDescriptor returns the data shard's descriptor, from the redirect with which its leader answers.
func (f *fixture) getDescriptor() *wire.Descriptor {
	f.t.Helper()
	reply := f.sendRequest(f.getLeader(), &wire.ViewRequest{Group: wire.GroupAddress{Shard: dataShard}})
	refusal, isRefusal := reply.(*wire.Refusal)
	f.require(isRefusal && refusal.Descriptor != nil, "reply = %+v, expected a redirect", reply)
	return refusal.Descriptor
}

func (f *fixture) getMembers() []wire.NodeID {
	return f.GetNode(f.getLeader()).GetNodeStatus().Directory[dataShard].Members
}

func (f *fixture) getFollowers() []wire.NodeID { return excludeNodes(f.getMembers(), f.getLeader()) }

func (f *fixture) getNonMembers() []wire.NodeID {
	return excludeNodes(f.ListNodes(), f.getMembers()...)
}

func excludeNodes(nodes []wire.NodeID, excluded ...wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool { return slices.Contains(excluded, node) })
}

func (f *fixture) getStatus() api.ShardStatus {
	f.t.Helper()
	status, err := f.GetShardStatus(f.getLeader(), dataShard)
	f.require(err == nil, "GetShardStatus: %v", err)
	return status
}

// save retries write through the leader until it is saved.
func (f *fixture) save(write *sim.Write) *sim.Write {
	f.t.Helper()
	return f.saveVia(f.getLeader(), write)
}

func (f *fixture) saveVia(via wire.NodeID, write *sim.Write) *sim.Write {
	f.t.Helper()
	_, err := f.Attempt(via, write)
	for retryCount := 0; errors.Is(err, api.ErrUnavailable) && retryCount < 4; retryCount++ {
		_, err = f.Attempt(via, write)
	}
	f.require(err == nil, "write of %s through node %d: %v", write.Request.Key, via, err)
	return write
}

// putKeys saves a value of the given size under each key below keyCount.
func (f *fixture) putKeys(keyCount history.KeyIndex, size int) (writes []*sim.Write) {
	f.t.Helper()
	for key := range keyCount {
		writes = append(writes, f.save(f.NewPut(key, size)))
	}
	return writes
}

// requireValue reads key through node via, and expects the effect of write.
func (f *fixture) requireValue(via wire.NodeID, key history.KeyIndex, write *sim.Write) {
	f.t.Helper()
	result, err := f.Get(via, key)
	f.require(err == nil && isResultOf(result, write), "read of key %d through node %d returned version %d and error %v, expected the write with result %+v",
		key, via, result.Version, err, write.Result)
}

func isResultOf(result api.ReadResult, write *sim.Write) bool {
	if write.Request.IsDelete {
		return result.Version == 0
	}
	return result.Version == write.Result.Version && bytes.Equal(result.Value, write.Request.Value)
}

// requireValues expects writes[key] for each key.
func (f *fixture) requireValues(writes []*sim.Write) {
	f.t.Helper()
	for key, write := range writes {
		f.requireValue(f.getLeader(), history.KeyIndex(key), write)
	}
}

func (f *fixture) requireUnavailable(via wire.NodeID, key history.KeyIndex) {
	f.t.Helper()
	result, err := f.Get(via, key)
	f.require(errors.Is(err, api.ErrUnavailable), "read of key %d through node %d returned version %d and error %v, expected ErrUnavailable",
		key, via, result.Version, err)
}

// future is the result of an operation that runs while the script continues.
type future[Result any] struct {
	result Result
	err    error
	isDone bool
}

func (u *future[Result]) complete(result Result, err error) { *u = future[Result]{result, err, true} }

func (u *future[Result]) wait(f *fixture) (Result, error) {
	f.t.Helper()
	f.waitUntil("the end of an operation", func() bool { return u.isDone })
	return u.result, u.err
}

func (f *fixture) startGet(via wire.NodeID, key history.KeyIndex) *future[api.ReadResult] {
	read := new(future[api.ReadResult])
	f.StartGet(via, key, api.ReadRequest{}, read.complete)
	return read
}

func (f *fixture) startAttempt(via wire.NodeID, write *sim.Write) *future[api.WriteResult] {
	attempt := new(future[api.WriteResult])
	f.StartAttempt(via, write, attempt.complete)
	return attempt
}

// restartAll cuts the power of every node, and waits until the data shard has rotated.
func (f *fixture) restartAll() {
	f.t.Helper()
	f.Crash(f.ListNodes()...)
	f.Restart(f.ListNodes()...)
	f.rotate(1)
}

// syncDisks makes the deletions on nodes visible to listCopies. A deletion starts no sync.
func (f *fixture) syncDisks(nodes []wire.NodeID) {
	for _, node := range nodes {
		f.sendRequest(node, &wire.LeaseRequest{NeedsSync: true})
	}
}

// listCopies returns the nodes that have each object on their disks, by disk key.
func (f *fixture) listCopies() map[string][]wire.NodeID {
	copies := map[string][]wire.NodeID{}
	for _, node := range f.ListNodes() {
		for _, key := range f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix) {
			copies[key] = append(copies[key], node)
		}
	}
	return copies
}

// getEntry returns the placement of key, which must exist.
func (f *fixture) getEntry(key history.KeyIndex) api.ScanEntry {
	f.t.Helper()
	result, err := f.Scan(f.getLeader(), dataShard, key, 1)
	f.require(err == nil && len(result.Entries) == 1, "scan from key %d returned %d entries and error %v", key, len(result.Entries), err)
	return result.Entries[0]
}

// getView returns the view of the page that covers the empty key.
func (f *fixture) getView() *wire.View {
	f.t.Helper()
	reply := f.sendRequest(f.getLeader(), &wire.ViewRequest{Group: f.getDescriptor().Group})
	view, isView := reply.(*wire.View)
	f.require(isView, "reply = %+v, expected a view", reply)
	return view
}
