package sim_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	fuzzRunDuration = 12 * time.Second
	// maxFuzzEventCount ends a run whose input has made the cluster very busy, as a tiny epoch does.
	maxFuzzEventCount = 200_000
	// messageKindCount is the number of message types of wire.FormatVersion.
	messageKindCount = 60
)

func ignoreResult[Result any](Result, error) {}

// newFuzzCluster returns a cluster with a fixed schedule of operations and faults, which sends every kind
// of message within fuzzRunDuration.
func newFuzzCluster() *sim.Cluster {
	cluster := sim.NewCluster(sim.Config{
		Seed: 1, NodeCount: 5, ShardCount: 1,
		Settings: wire.Settings{EpochDuration: 1500 * time.Millisecond, RelocationPeriod: 4 * time.Second},
		Tuning: core.Tuning{
			GroupSize: 3, CopyCount: 2, PageSize: 512, RecentBudget: 256, CompactionBytes: 1, LargeGroupSize: 1, FreshValueSize: 128,
			DeletionDelay: 100 * time.Millisecond, WatermarkWindow: 1, ReadWeight: 200,
		},
	})
	const interval = 100 * time.Millisecond
	for step := range int(fuzzRunDuration / interval) {
		cluster.Schedule(time.Duration(step)*interval, func() { startFuzzOperation(cluster, step) })
	}
	follower := func() wire.NodeID {
		leader := cluster.GetShardProgress(dataShard).Leader
		return append(excludeNodes(cluster.GetNode(leader).GetNodeStatus().Directory[dataShard].Members, leader), leader)[0] % 5
	}
	cluster.Schedule(500*time.Millisecond, func() {
		cluster.WipeDisk(4)
		cluster.Restart(4)
	})
	cluster.Schedule(2*time.Second, func() { cluster.Isolate(follower()) })
	cluster.Schedule(3*time.Second, cluster.Heal)
	cluster.Schedule(3200*time.Millisecond, func() {
		draining := cluster.Genesis.Nodes[4]
		draining.IsDraining = true
		sim.StartCall(cluster, 0, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{PutNodes: []wire.Node{draining}, StartAbsences: []wire.NodeID{2, 3}}, done)
		}, ignoreResult)
	})
	cluster.Schedule(4*time.Second, func() { cluster.Restart(follower()) })
	cluster.Schedule(6*time.Second, func() { cluster.Restart(cluster.ListNodes()...) })
	return cluster
}

func startFuzzOperation(cluster *sim.Cluster, step int) {
	via, key := wire.NodeID(step%5), history.KeyIndex(step%7)
	switch step % 12 {
	case 0:
		cluster.StartAttempt(via, cluster.NewPut(key, inlineSize).RequireAbsence(), ignoreResult)
	case 1:
		cluster.StartImport(via, []history.KeyIndex{100 + key}, objectSize, ignoreResult)
	case 2:
		cluster.StartScan(via, dataShard, 0, 4, ignoreResult)
	case 3:
		sim.StartCall(cluster, via, func(operations api.Operations, done func(api.ShardStatus, error)) {
			operations.GetShardStatus(dataShard, done)
		}, ignoreResult)
	case 4:
		sim.StartCall(cluster, via, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{Settings: &cluster.Genesis.Settings, PutNodes: cluster.Genesis.Nodes[:1]}, done)
		}, ignoreResult)
	case 5:
		cluster.StartResolve(via, cluster.NewDelete(key), ignoreResult)
	default:
		cluster.StartAttempt(via, cluster.NewPut(key, objectSize), ignoreResult)
	}
	cluster.StartGet(via, (key+3)%7, api.ReadRequest{}, ignoreResult)
}

// runFuzzCluster fails the test only on a panic. A peer that lies, or a record that is forged with a valid
// checksum, may cause a wrong answer.
func runFuzzCluster(t testing.TB, cluster *sim.Cluster, duration time.Duration) {
	t.Helper()
	cluster.RunUntil(func() bool { return cluster.GetEventCount() > maxFuzzEventCount }, duration)
	if err := cluster.GetFailure(); err != nil && strings.Contains(err.Error(), "panic") {
		t.Fatal(err)
	}
}

// messageSample is the message with the given index in the undisturbed run of newFuzzCluster.
type messageSample struct {
	index   int
	payload []byte
}

// sampleMessages returns the 1st, 4th, 16th, 64th and 256th message of each kind and each Raft type.
func sampleMessages(t testing.TB) (samples []messageSample) {
	cluster, counts, kinds := newFuzzCluster(), map[string]int{}, map[string]bool{}
	cluster.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		envelope, _ := wire.DecodeMessage(sent.Payload)
		name := fmt.Sprintf("%T", envelope.Body)
		kinds[name] = true
		switch body := envelope.Body.(type) {
		case *wire.RaftMessage:
			name += fmt.Sprint(body.Type, body.IsReject)
		case *wire.FollowReply:
			name += fmt.Sprint(body.NeedsState)
		case *wire.Refusal:
			name += fmt.Sprint(body.Reason)
		case *wire.ProposeRequest:
			name += fmt.Sprint(body.Command.GetKind())
		}
		switch counts[name]++; counts[name] {
		case 1, 4, 16, 64, 256:
			samples = append(samples, messageSample{cluster.Network.Counters.Sent, sent.Payload})
		}
		return simenv.Deliver
	}
	cluster.RunFor(fuzzRunDuration)
	// Only a run in which an election interrupts a rotation has this message.
	delete(kinds, "*wire.PrecopyNotice")
	// Only a run in which a read is slow has this one.
	delete(kinds, "*wire.WaitNotice")
	if err := cluster.Check(); err != nil || len(kinds) != messageKindCount {
		t.Fatalf("the undisturbed run has error %v and %d kinds of message, expected %d: %v", err, len(kinds), messageKindCount, kinds)
	}
	return samples
}

// replaceMessage runs a fuzz cluster in which payload arrives instead of sample.
func replaceMessage(t testing.TB, sample messageSample, payload []byte) {
	cluster, isReplaced := newFuzzCluster(), false
	cluster.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if cluster.Network.Counters.Sent != sample.index {
			return simenv.Deliver
		}
		isReplaced = bytes.Equal(sent.Payload, sample.payload)
		cluster.GetMachine(sent.To).Submit(func() { cluster.GetNode(sent.To).HandleMessage(sent.From, payload) })
		return simenv.Drop
	}
	runFuzzCluster(t, cluster, fuzzRunDuration)
	if !isReplaced {
		t.Fatalf("message %d differs from its sample, so the run is not deterministic", sample.index)
	}
}

// FuzzHandleMessage replaces one message of a running cluster, by an edited copy or by arbitrary bytes.
func FuzzHandleMessage(f *testing.F) {
	samples := sampleMessages(f)
	for index := 0; index < len(samples); index += 4 {
		f.Add(uint16(index), encodeEdit(index, byte(index), 1), []byte{})
	}
	f.Add(uint16(0), []byte{}, samples[len(samples)/2].payload)
	f.Fuzz(func(t *testing.T, sampleIndex uint16, edits, payload []byte) {
		sample := samples[int(sampleIndex)%len(samples)]
		if len(edits) >= editSize {
			envelope, _ := wire.DecodeMessage(bytes.Clone(sample.payload))
			applyEdits(envelope.Body, edits)
			payload = wire.EncodeMessage(envelope)
		}
		replaceMessage(t, sample, payload)
	})
}

// newDiskValue returns a value of the type that is stored under key.
func newDiskValue(key string) wire.Value {
	const groupSuffixOffset = 11
	switch {
	case key[0] == 'c':
		return new(wire.Record)
	case key[0] == 'd' || key[groupSuffixOffset] == 'a':
		return new(wire.Descriptor)
	case key[groupSuffixOffset] == 'b':
		return new(wire.State)
	case key[groupSuffixOffset] == 'c':
		return new(wire.StatePiece)
	case key[groupSuffixOffset] == 'e':
		return new(wire.Entry)
	}
	return new(wire.HardState)
}

// stopFuzzCluster cuts the power of a fuzz cluster. It returns the leader, and its keys other than copies.
func stopFuzzCluster() (cluster *sim.Cluster, node wire.NodeID, keys []string) {
	cluster = newFuzzCluster()
	cluster.RunFor(1950 * time.Millisecond)
	node = cluster.GetShardProgress(dataShard).Leader
	cluster.Crash(cluster.ListNodes()...)
	for _, prefix := range []string{"c", "d", "g"} {
		keys = append(keys, cluster.SaveDiskImage(node).ListKeys(prefix)...)
	}
	return cluster, node, keys
}

// replaceDiskRecord starts a fuzz cluster after getMutation has changed one record of a member's disk.
func replaceDiskRecord(t testing.TB, keyIndex int, getMutation func(key string, value wire.Value) env.Mutation) {
	cluster, node, keys := stopFuzzCluster()
	key := keys[keyIndex%len(keys)]
	stored, _ := cluster.SaveDiskImage(node).Get(key)
	value := newDiskValue(key)
	if err := wire.DecodeDiskRecord(stored, value); err != nil {
		t.Fatalf("record %q is not a %T: %v", key, value, err)
	}
	_ = cluster.GetMachine(node).Start(func(environment env.Env) (simenv.Handler, error) {
		environment.Disk.Write([]env.Mutation{getMutation(key, value)}, nil)
		return nil, nil
	})
	cluster.GetMachine(node).CrashKeepingWrites(math.MaxInt)
	if cluster.Start(node) != nil {
		cluster.WipeDisk(node)
		cluster.Restart(node)
	}
	cluster.Restart(excludeNodes(cluster.ListNodes(), node)...)
	runFuzzCluster(t, cluster, fuzzRunDuration)
}

// FuzzStartNode starts a node whose disk has one record edited, replaced, added or deleted, always with a
// valid checksum. core.New may refuse the disk.
func FuzzStartNode(f *testing.F) {
	_, _, keys := stopFuzzCluster()
	for index := range keys {
		f.Add(uint16(index), encodeEdit(index, byte(index), 1), []byte{}, "")
	}
	f.Add(uint16(0), []byte{}, wire.AppendValue(nil, &wire.HardState{Term: 1}), "g")
	f.Add(uint16(len(keys)-1), []byte{}, []byte{}, "")
	f.Fuzz(func(t *testing.T, keyIndex uint16, edits, encoded []byte, otherKey string) {
		replaceDiskRecord(t, int(keyIndex), func(key string, value wire.Value) env.Mutation {
			if otherKey != "" {
				key = otherKey
			}
			if len(edits) >= editSize {
				applyEdits(value, edits)
				encoded = wire.AppendValue(nil, value)
			}
			if len(encoded) == 0 {
				return env.Mutation{Kind: env.MutationDelete, Key: []byte(key)}
			}
			record := append([]byte{wire.FormatVersion}, encoded...)
			return env.Mutation{Key: []byte(key), Value: binary.BigEndian.AppendUint32(record, crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli)))}
		})
	})
}
