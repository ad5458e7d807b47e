package sim_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// drawResults returns count results that are spread over the retention period before the cluster's creation.
func drawResults(genesis *wire.Genesis, count int) []wire.WriteRecord {
	return core.DrawInitialResults(dataShard, genesis.CreatedAt, count)
}

// newLargeStateConfig returns 24 nodes whose data shard has resultCount results, and pageCount rows with long keys.
func newLargeStateConfig(t *testing.T, groupSize, resultCount, pageCount int, modifications ...func(*wire.State)) sim.Config {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 24, groupSize
	config.GetInitialRecords = func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation {
		snapshot := index.NewGenesisState(dataShard, nil, genesis.CreatedAt, index.DefaultResultRetention).GetSnapshot()
		snapshot.Results = drawResults(genesis, resultCount)
		for page := range pageCount {
			start := strings.Repeat("z", wire.MaxKeySize-8) + fmt.Sprintf("%08d", page)
			snapshot.Pages = append(snapshot.Pages, wire.Page{Start: start, RecordCount: 1, MinCopyCount: 3, CountedVersion: 1})
		}
		for _, modify := range modifications {
			modify(snapshot)
		}
		state, err := index.LoadState(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		roster, records := directory.NewGenesisRoster(genesis), map[wire.NodeID][]env.Mutation{}
		roster.GroupSize = config.Tuning.GroupSize
		descriptor := directory.DrawGenesisGroup(genesis, roster, dataShard)
		mutations := tstore.EncodeInitialGroup(descriptor, state)
		for _, member := range descriptor.GetNodes() {
			records[member] = mutations
		}
		return records
	}
	return config
}

func TestStateAboveMaxMessageSizeRotatesInDatagrams(t *testing.T) {
	const pageCount = env.MaxMessageSize/wire.MaxKeySize + 1
	config := newLargeStateConfig(t, 3, 0, pageCount)
	config.Settings.EpochDuration = time.Hour
	f, maxSize := newFixture(t, config), 0
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		maxSize = max(maxSize, len(sent.Payload))
		return simenv.Deliver
	}
	f.waitUntil("a rotation", func() bool { return f.getEpoch() > 1 })
	status := f.getStatus()
	f.require(status.PageCount > pageCount && env.GetFragmentCount(maxSize) <= env.MaxFragmentCount, "status = %+v, and a message had %d bytes", status, maxSize)
}

// Each copy takes longer than the pre-copy's timeout, while writes go on.
func TestSlowLossyLinksDelayRotationAndFailNoWrite(t *testing.T) {
	f := startFixture(t, newLargeStateConfig(t, 5, 150_000, 0))
	f.Network.Conditions.LossRate = 0.02
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Capacity.BytesPerSecond = 250_000
	}
	f.SetLayoutFrozen(false)
	startedAt, epoch := f.Now(), f.getEpoch()
	for key := history.KeyIndex(0); f.getEpoch() == epoch && f.GetFailure() == nil && f.Now()-startedAt < time.Minute; key++ {
		f.StartAttempt(wire.NodeID(key%24), f.NewPut(key, inlineSize), func(_ api.WriteResult, err error) {
			if err != nil {
				f.Fail(fmt.Errorf("write %d: %w", key, err))
			}
		})
		f.RunFor(200 * time.Millisecond)
	}
	f.require(f.getEpoch() > epoch && f.Now()-startedAt > 12*time.Second, "the epoch went from %d to %d in %v", epoch, f.getEpoch(), f.Now()-startedAt)
	f.freezeLayout()
}

func TestLaggingMemberFetchesSnapshotInPieces(t *testing.T) {
	config := newLargeStateConfig(t, 5, 6000, 0)
	config.Tuning.CompactionBytes, config.Tuning.InlineValueSize = 1, 4096
	f := startFixture(t, config)
	followers := f.getFollowers()
	stopped := f.stopReplication(followers[0])
	for range 120 {
		f.save(f.NewPut(0, 4000))
	}
	pieces := recordMessages(f, func(sent message, _ *wire.StateReply) bool { return sent.to == followers[0] })
	f.removeRules(stopped)
	f.Isolate(followers[1:3]...)
	f.requireValue(followers[0], 0, f.save(f.NewPut(0, inlineSize)))
	f.require(len(pieces.messages) >= 3, "the member received %d pieces", len(pieces.messages))
}

// listPieceKeys returns the disk keys of the pieces that node stores for an epoch of the data shard.
func (f *fixture) listPieceKeys(node wire.NodeID, epoch wire.Epoch) []string {
	return f.SaveDiskImage(node).ListKeys(string(binary.BigEndian.AppendUint64([]byte{'g', 0, byte(dataShard)}, uint64(epoch))) + "c")
}

func TestPowerLossBetweenTheWritesOfASnapshot(t *testing.T) {
	const resultCount = 80_000
	f := startFixture(t, newLargeStateConfig(t, 5, resultCount, 0))
	writes, epoch := f.putKeys(3, inlineSize), f.getEpoch()
	fullCount, storedCount := len(f.listPieceKeys(f.getLeader(), epoch)), 0
	f.SetLayoutFrozen(false)
	f.waitUntil("the first durable piece", func() bool {
		return slices.ContainsFunc(f.ListNodes(), func(node wire.NodeID) bool {
			storedCount = len(f.listPieceKeys(node, epoch+1))
			return storedCount > 0
		})
	})
	f.require(storedCount < fullCount*3/4, "the first write stored %d of %d pieces", storedCount, fullCount)
	f.restartAll()
	f.requireValues(writes)
	f.require(f.getStatus().ResultCount > resultCount*9/10, "status = %+v", f.getStatus())
}

// The disk has a whole snapshot, and the first pieces of the one that was to replace it.
func TestPowerLossBetweenTheWritesOfACompaction(t *testing.T) {
	config := newLargeStateConfig(t, 5, 80_000, 0)
	config.Tuning.CompactionBytes, config.Tuning.InlineValueSize, config.Tuning.RecentBudget = 1, 32<<10, 1<<20
	f := startFixture(t, config)
	node, epoch := f.getFollowers()[0], f.getEpoch()
	fullCount := len(f.listPieceKeys(node, epoch))
	f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: 50 * time.Millisecond}
	var write *sim.Write
	for writeCount := 0; len(f.listPieceKeys(node, epoch)) == fullCount; writeCount++ {
		f.require(writeCount < 500, "node %d has not started a compaction", node)
		write = f.save(f.NewPut(0, config.Tuning.InlineValueSize))
	}
	f.GetMachine(node).CrashKeepingWrites(0)
	storedCount := len(f.listPieceKeys(node, epoch))
	f.require(storedCount > fullCount, "the disk has %d pieces, expected more than the %d of the old snapshot", storedCount, fullCount)
	err := f.Start(node)
	f.require(err == nil, "start node %d: %v", node, err)
	f.restartAll()
	f.requireValues([]*sim.Write{write})
}

func TestNodeRefusesADiskThatLacksAPiece(t *testing.T) {
	f := startFixture(t, newLargeStateConfig(t, 5, 5000, 0))
	for pieceIndex, node := range f.getMembers()[:3] {
		f.Crash(node)
		f.GetMachine(node).Disk.ApplyDurably([]env.Mutation{{Kind: env.MutationDelete, Key: []byte(f.listPieceKeys(node, f.getEpoch())[pieceIndex])}})
		f.require(f.Start(node) != nil, "node %d started without piece %d", node, pieceIndex)
	}
}

// An interrupted first install leaves pieces that sort before those of the snapshot from the leader.
func TestNodeIgnoresPiecesOfAnEarlierSnapshot(t *testing.T) {
	f := startFixture(t, newLargeStateConfig(t, 5, 5000, 0))
	node, request := f.getFollowers()[0], &wire.StateRequest{Group: f.getDescriptor().Group}
	f.Restart(node)
	expected := f.sendRequest(node, request).(*wire.StateReply).Checkpoint
	f.Crash(node)
	key := []byte(f.listPieceKeys(node, f.getEpoch())[0])
	piece, _ := f.SaveDiskImage(node).Get(string(key))
	// The key ends with the applied index and the piece index.
	clear(key[len(key)-8-4:])
	f.GetMachine(node).Disk.ApplyDurably([]env.Mutation{{Key: key, Value: piece}})
	f.Restart(node)
	loaded := f.sendRequest(node, request).(*wire.StateReply).Checkpoint
	f.require(loaded == expected, "the node loaded the state %+v, expected %+v", loaded, expected)
}
