package simenv

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// testNode is a process that records the payloads that it receives.
type testNode struct {
	*Machine
	env      env.Env
	received []string
}

func startTestNodes(t *testing.T, seed uint64) (world *World, first, second *testNode) {
	t.Helper()
	world = NewWorld(seed, nil)
	first, second = &testNode{Machine: world.AddMachine(1)}, &testNode{Machine: world.AddMachine(2)}
	first.start(t)
	second.start(t)
	return world, first, second
}

func (n *testNode) start(t *testing.T) {
	t.Helper()
	err := n.Start(func(environment env.Env) (Handler, error) {
		n.env = environment
		environment.Network.SetRoster([]wire.Node{{ID: 0}, {ID: 1}})
		return func(_ wire.NodeID, payload []byte) { n.received = append(n.received, string(payload)) }, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (n *testNode) send(to *testNode, payload string) {
	n.Submit(func() { n.env.Network.Send(to.ID, []byte(payload)) })
}

func createSet(key, value string) []env.Mutation {
	return []env.Mutation{{Key: []byte(key), Value: []byte(value)}}
}

func assertEqual(t *testing.T, name string, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s = %q, expected %q", name, actual, expected)
	}
}

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	world, node, _ := startTestNodes(t, 1)
	var calls []string
	schedule := func(name string, delay time.Duration) env.Timer {
		return node.env.Clock.RunAfter(delay, func() { calls = append(calls, name) })
	}
	schedule("third", 2*time.Second)
	schedule("first", time.Second)
	schedule("second", time.Second)
	schedule("stopped", time.Second).Stop()
	world.RunFor(time.Second - 1)
	assertEqual(t, "calls before the delay", calls)
	world.RunFor(2 * time.Second)
	assertEqual(t, "calls", calls, "first", "second", "third")
}

func TestPausedEventsFormOneBatchBeforeMessagesLeave(t *testing.T) {
	world, node, peer := startTestNodes(t, 1)
	var calls []string
	record := func(name string) { calls = append(calls, name) }
	world.Network.Filter = func(Message) Verdict { record("transmit"); return Deliver }
	clock := node.env.Clock
	var stopped env.Timer
	node.Pause()
	node.Submit(func() {
		node.env.Network.Send(peer.ID, nil)
		stopped.Stop()
		clock.RunAfterBatch(func() {
			clock.RunAfterBatch(func() { record("nested") })
			record("after batch")
		})
	})
	node.Submit(func() { record("second event") })
	stopped = clock.RunAfter(0, func() { record("stopped") })
	world.RunFor(time.Second)
	assertEqual(t, "calls while paused", calls)
	node.Resume()
	world.RunFor(time.Second)
	assertEqual(t, "calls", calls, "second event", "after batch", "nested", "transmit")
}

func TestClockOffsetAffectsOnlyWallTime(t *testing.T) {
	world, node, _ := startTestNodes(t, 1)
	before := node.env.Clock.Now()
	node.ClockOffset = -time.Hour
	world.RunFor(time.Second)
	if now := node.env.Clock.Now(); before <= 0 || now != before+time.Second {
		t.Errorf("Now went from %v to %v, expected a positive value and a difference of 1s", before, now)
	}
	if offset := node.env.Clock.GetWallTime().Sub(world.GetWallTime()); offset != -time.Hour {
		t.Errorf("wall clock offset = %v, expected -1h", offset)
	}
}

func TestCrashKeepsSyncedWritesAndAPrefixOfTheRest(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	keptCounts := map[int]bool{}
	for seed := range uint64(50) {
		world, node, _ := startTestNodes(t, seed)
		var durable []string
		node.env.Disk.Write(createSet("a", "1"), nil)
		node.env.Disk.Write(nil, func() { durable = append(durable, "first") })
		node.env.Disk.Write(createSet("b", "1"), func() { durable = append(durable, "second") })
		world.RunFor(time.Second)
		node.env.Disk.Write(createSet("c", "1"), nil)
		node.env.Disk.Write(createSet("d", "1"), func() { durable = append(durable, "crashed") })
		node.Crash()
		node.start(t)
		world.RunFor(time.Second)
		assertEqual(t, "durable callbacks", durable, "first", "second")
		kept := node.Disk.SaveImage().ListKeys("")
		assertEqual(t, "keys", kept, keys[:max(2, len(kept))]...)
		keptCounts[len(kept)] = true
	}
	if len(keptCounts) != 3 {
		t.Errorf("kept key counts = %v, expected 2, 3 and 4", keptCounts)
	}
}

func TestFailedSyncStopsTheProcess(t *testing.T) {
	world, node, _ := startTestNodes(t, 1)
	node.Disk.ShouldFailSync = true
	node.env.Disk.Write(createSet("a", "1"), func() { t.Error("onDurable ran after a failed sync") })
	world.RunFor(time.Second)
	if node.IsRunning() {
		t.Error("the process is running after a failed sync")
	}
}

func TestReadsAndScansSeeDurableMutations(t *testing.T) {
	world, node, _ := startTestNodes(t, 1)
	disk := node.env.Disk
	for _, key := range []string{"k1", "k2", "k3", "k4", "k5", "l"} {
		disk.Write(createSet(key, "value"), nil)
	}
	var reads, scanned []string
	disk.Write([]env.Mutation{
		{Kind: env.MutationDeleteRange, Key: []byte("k2"), End: []byte("k4")},
		{Kind: env.MutationDelete, Key: []byte("k5")},
	}, func() {
		disk.Read([]byte("k4"), func(value []byte, _ error) {
			reads = append(reads, string(value))
			clear(value)
			disk.Read([]byte("k3"), func(_ []byte, err error) { reads = append(reads, fmt.Sprint(errors.Is(err, env.ErrNotFound))) })
		})
	})
	world.RunFor(time.Second)
	assertEqual(t, "reads", reads, "value", "true")
	err := disk.Scan([]byte("k"), func(key, value []byte) error {
		scanned = append(scanned, string(key)+"="+string(value))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	assertEqual(t, "scanned entries", scanned, "k1=value", "k4=value")
}

func TestImageIsUnaffectedByLaterChanges(t *testing.T) {
	world, node, _ := startTestNodes(t, 1)
	node.env.Disk.Write(createSet("a", "old"), func() {})
	world.RunFor(time.Second)
	image := node.Disk.SaveImage()
	node.Disk.FlipBit("a")
	if value, _ := node.Disk.SaveImage().Get("a"); string(value) == "old" {
		t.Error("FlipBit did not change the value")
	}
	node.Crash()
	node.Disk.RestoreImage(NewEmptyImage(9))
	node.Disk.RestoreImage(image)
	node.start(t)
	if value, _ := node.Disk.SaveImage().Get("a"); string(value) != "old" || node.env.Disk.GetID() != 1 {
		t.Errorf("restored value = %q and disk ID = %d, expected \"old\" and 1", value, node.env.Disk.GetID())
	}
}

func TestBlockAndRosterDropMessages(t *testing.T) {
	world, first, second := startTestNodes(t, 1)
	world.Network.Block([]wire.NodeID{first.ID}, []wire.NodeID{second.ID})
	first.send(second, "blocked")
	second.send(first, "reverse")
	world.RunFor(time.Second)
	world.Network.Unblock([]wire.NodeID{first.ID}, []wire.NodeID{second.ID})
	first.send(second, "unblocked")
	world.RunFor(time.Second)
	second.env.Network.SetRoster([]wire.Node{{ID: second.ID}})
	first.send(second, "from outside the roster")
	second.send(first, "to outside the roster")
	world.RunFor(time.Second)
	assertEqual(t, "first.received", first.received, "reverse")
	assertEqual(t, "second.received", second.received, "unblocked")
}

func TestHeldMessageReachesALaterProcess(t *testing.T) {
	world, first, second := startTestNodes(t, 1)
	verdicts := map[string]Verdict{"held": Hold, "dropped": Drop}
	world.Network.Filter = func(message Message) Verdict { return verdicts[string(message.Payload)] }
	for _, payload := range []string{"held", "dropped", "delivered"} {
		first.send(second, payload)
	}
	world.RunFor(time.Second)
	second.Crash()
	second.start(t)
	world.Network.Release(nil)
	world.RunFor(time.Second)
	assertEqual(t, "second.received", second.received, "delivered", "held")
}

func TestContractViolationsFailTheWorld(t *testing.T) {
	for expected, violate := range map[string]func(node *testNode){
		"panic: defect": func(*testNode) { panic("defect") },
		"to itself":     func(node *testNode) { node.env.Network.Send(node.ID, nil) },
		"modified after Send": func(node *testNode) {
			payload := []byte{1}
			node.env.Network.Send(1, payload)
			clear(payload)
		},
	} {
		world, node, _ := startTestNodes(t, 1)
		node.Submit(func() { violate(node) })
		world.RunFor(time.Second)
		if err := world.GetFailure(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("failure = %v, expected it to contain %q", err, expected)
		}
	}
}
