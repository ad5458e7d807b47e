package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The first member that the refilling node asks fails in one way or another.
func TestRefillPassesOverAFailedMember(t *testing.T) {
	for name, test := range map[string]struct {
		isDropped func(body wire.Value) bool
		maxDelay  time.Duration
	}{
		"every message": {func(wire.Value) bool { return true }, time.Second},
		"inspections":   {func(body wire.Value) bool { _, isReply := body.(*wire.InspectPageReply); return isReply }, 2500 * time.Millisecond},
		"barriers":      {func(body wire.Value) bool { _, isReply := body.(*wire.BarrierReply); return isReply }, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			config := newCopiesConfig(12)
			config.Tuning.CopyCount = 3
			f := startFixture(t, config)
			node := f.getNonMembers()[0]
			rollBackDisk := f.saveDisks(node)
			writes := f.putKeys(100, objectSize)
			rollBackDisk()
			member := f.waitForMessage("an InventoryRequest", recordMessages[*wire.InventoryRequest](f, nil)).to
			dropped := dropMessages(f, func(sent message, body wire.Value) bool { return sent.to == member && test.isDropped(body) })
			f.RunFor(test.maxDelay)
			f.require(len(dropped.messages) > 0 && !f.getReport(node).IsRefilling, "node %d is refilling after %v, or no message was dropped", node, test.maxDelay)
			f.removeRules(dropped)
			f.requireListedCopies(writes, 3)
		})
	}
}

// The second request arrives during a barrier and inspections that started before its key was written.
func TestInventoryCoversEveryWriteBeforeItsRequest(t *testing.T) {
	config := newCopiesConfig(20)
	config.Tuning.CopyCount = 3
	f := startFixture(t, config)
	f.putKeys(60, objectSize)
	f.RunFor(time.Second)
	member, group := f.getFollowers()[0], f.getDescriptor().Group
	inspections := dropMessages(f, func(sent message, _ *wire.InspectPageReply) bool { return sent.to == member })
	requestInventory := func(from wire.NodeID) *rule {
		f.deliver(message{wire.Envelope{Class: wire.ClassMaintenance, RequestID: 1, Body: &wire.InventoryRequest{Group: group, Ranges: []wire.KeyRange{{}}}}, from, member})
		return dropMessages(f, func(sent message, _ *wire.InventoryReply) bool { return sent.to == from })
	}
	requestInventory(f.getLeader())
	f.waitForMessage("an inspection", inspections)
	f.save(f.NewPut(60, objectSize+1))
	replies := requestInventory(excludeNodes(f.getEntry(60).ValueHolders, member, f.getLeader())[0])
	f.releaseMessages(inspections)
	inventory := f.waitForReply(replies).(*wire.InventoryReply)
	f.require(slices.ContainsFunc(inventory.Held, func(held wire.Reference) bool { return held.Size == objectSize+1 }), "inventory = %+v, expected the new value", inventory)
}

func TestMalformedInventoryRequestIsRefused(t *testing.T) {
	f := startFixture(t, newConfig())
	group := f.getDescriptor().Group
	for index, request := range []wire.InventoryRequest{
		{Group: group},
		{Group: group, Ranges: []wire.KeyRange{{Start: "b", End: "a"}}},
		{Group: group, Ranges: make([]wire.KeyRange, 1000)},
		{Group: wire.GroupAddress{Shard: 9}, Ranges: []wire.KeyRange{{}}},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			if reply := f.sendRequest(f.getLeader(), &request); !isRefusal(reply, wire.RefusalUnavailable) {
				t.Errorf("reply = %+v, expected a refusal", reply)
			}
		})
	}
}

// The node is in no group, so it cannot list its copies itself, and they exceed the largest message that needs no stream.
func TestRefillOfSmallValuesNeedsNoStream(t *testing.T) {
	checkRefillWithoutStreams(t, wire.SafetyFormat)
}

func TestRefillWithoutStreamsIsReportedBeforeTheFinalization(t *testing.T) {
	checkRefillWithoutStreams(t, wire.SafetyFormat-1)
}

func checkRefillWithoutStreams(t *testing.T, format wire.Format) {
	scenario := refillScenario{nodeCount: 24, shardCount: 1, keyCount: 3000}
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: scenario.nodeCount, ShardCount: scenario.shardCount,
		Settings:          wire.Settings{EpochDuration: time.Hour, RelocationPeriod: 1000 * time.Hour, IsRelocationPaused: true, Format: format},
		GetInitialRecords: func(genesis *wire.Genesis) map[wire.NodeID][]env.Mutation { return scenario.buildRecords(t, genesis) },
	})
	f.RunFor(5 * time.Second)
	node := f.getNonMembers()[0]
	listCopies := func() []string { return f.SaveDiskImage(node).ListKeys(sim.ObjectKeyPrefix) }
	expectedCopies := listCopies()
	streams := dropMessages(f, func(sent message, body wire.Value) bool {
		// A ping with one byte of padding is answered only after a stream has opened.
		ping, isPing := body.(*wire.PingRequest)
		needsStream := isPing && len(ping.Padding) == 1 || env.GetFragmentCount(len(wire.EncodeMessage(sent.Envelope))) > env.MaxFragmentCount
		return (sent.to == node || sent.from == node) && needsStream
	})
	f.restartWithEmptyDisks(node)
	f.RunFor(time.Minute)
	if copies := listCopies(); !slices.Equal(copies, expectedCopies) {
		f.require(format < wire.SafetyFormat, "node %d has %d of %d copies", node, len(copies), len(expectedCopies))
		f.require(f.getReport(node).IsRefilling, "node %d lacks copies, and reports no refill", node)
	}
	f.removeRules(streams)
	f.RunFor(20 * time.Second)
	f.require(slices.Equal(listCopies(), expectedCopies), "node %d lacks copies although streams work again", node)
}
