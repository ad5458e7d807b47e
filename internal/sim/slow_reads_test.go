package sim_test

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const slowReadDelay = 700 * time.Millisecond

// dropForDelay drops the messages of type Body for slowReadDelay.
func dropForDelay[Body wire.Value](f *fixture, _ wire.NodeID) {
	dropped := dropMessages[Body](f, nil)
	f.Schedule(slowReadDelay, func() { f.removeRules(dropped) })
}

func dropAlways[Body wire.Value](f *fixture, _ wire.NodeID) { dropMessages[Body](f, nil) }

// Each fault delays or fails one read of a value that is in a page.
func TestSlowReadIsCountedByItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(f *fixture, coordinator wire.NodeID)
		age           time.Duration
		expectedCause wire.WaitCause
	}{
		"listener's queue": {func(*fixture, wire.NodeID) {}, slowReadDelay, wire.WaitQueue},
		"paused coordinator": {func(f *fixture, coordinator wire.NodeID) {
			f.Schedule(300*time.Microsecond, func() { f.Pause(coordinator) })
			f.Schedule(slowReadDelay, func() { f.Resume(coordinator) })
		}, 0, wire.WaitQueue},
		"delayed reply": {func(f *fixture, _ wire.NodeID) {
			held := dropMessages[*wire.ReadReply](f, nil)
			f.Schedule(slowReadDelay, func() { f.deliver(held.messages[0]) })
		}, 0, wire.WaitTransit},
		"late member":    {dropForDelay[*wire.ReadRequest], 0, wire.WaitSilentMember},
		"no member":      {dropAlways[*wire.ReadRequest], 0, wire.WaitSilentMember},
		"late barrier":   {dropForDelay[*wire.BarrierReply], 0, wire.WaitBarrier},
		"failed barrier": {dropAlways[*wire.BarrierReply], 0, wire.WaitBarrier},
		"late value":     {dropForDelay[*wire.GetReply], 0, wire.WaitValue},
		"late page":      {dropForDelay[*wire.LookupReply], 0, wire.WaitPage},
		"no page":        {dropAlways[*wire.LookupReply], 0, wire.WaitPage},
		"no value":       {dropAlways[*wire.GetReply], 0, wire.WaitValue},
		"slow disks": {func(f *fixture, _ wire.NodeID) {
			for _, node := range f.ListNodes() {
				f.GetMachine(node).Disk.Conditions.ReadLatency = simenv.Latency{Min: slowReadDelay / 2, Max: slowReadDelay / 2}
			}
		}, 0, wire.WaitDisk},
		"recovering members": {func(f *fixture, _ wire.NodeID) {
			dropMessages[*wire.RecoveryRequest](f, nil)
			f.Restart(f.getMembers()...)
		}, 0, wire.WaitRefusals},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			config := newConfig()
			config.NodeCount, config.Trace = 40, &log
			f := startFixture(t, config)
			_, err := f.Import(0, []history.KeyIndex{0}, objectSize)
			f.require(err == nil, "Import: %v", err)
			// A holder reads its own copy without a message.
			entry := f.getEntry(0)
			holders, coordinator := append(entry.PageHolders, entry.ValueHolders...), f.getNonMembers()[0]
			dropMessages(f, func(sent message, _ *wire.ReadRequest) bool {
				return test.expectedCause >= wire.WaitPage && slices.Contains(holders, sent.to)
			})
			test.injectFault(f, coordinator)
			f.StartGet(coordinator, 0, api.ReadRequest{Origin: api.Origin{Age: test.age}}, ignoreResult)
			f.RunFor(2 * time.Second)

			var expected [wire.WaitCauseCount]uint64
			expected[test.expectedCause] = 1
			lines := regexp.MustCompile(`a read was slow.*`).FindAllString(log.String(), -1)
			counts := f.GetNode(coordinator).GetNodeStatus().Counters.SlowReads
			f.require(counts == expected && len(lines) == 1, "the counts are %v with the lines %q, expected one read with the cause %v", counts, lines, test.expectedCause)
			f.require(!strings.Contains(lines[0], sim.GetKeyName(0)) && strings.Contains(lines[0], "cause="+test.expectedCause.String()), "the line is %q", lines[0])
		})
	}
}

func TestSlowRelayedReadsReportTheWaitOfTheRelay(t *testing.T) {
	for expectedCause, injectFault := range map[wire.WaitCause]func(*fixture, wire.NodeID){
		wire.WaitSilentRelay: dropForDelay[*wire.ReadRequest], wire.WaitBarrier: dropForDelay[*wire.BarrierReply], wire.WaitSilentMember: dropForDelay[*wire.LocateRequest],
	} {
		t.Run(expectedCause.String(), func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.ReadWeight = 80, 20
			f := startFixture(t, config)
			coordinators := f.getNonMembers()
			f.Schedule(3*time.Second, func() { injectFault(f, 0) })
			load := f.runReads(coordinators, 100, 3100*time.Millisecond, func() history.KeyIndex { return history.KeyIndex(f.Random.IntN(50_000)) })
			var counts wire.Waits
			for _, node := range coordinators {
				for cause, count := range f.GetNode(node).GetNodeStatus().Counters.SlowReads {
					counts[cause] += uint16(count)
				}
			}
			isRelayed := f.GetCounters().RelayedReads > uint64(load.readCount/2)
			f.require(isRelayed && counts.GetLongestCause() == expectedCause, "the counts are %v with %d relayed reads", counts, f.GetCounters().RelayedReads)
		})
	}
}

func TestSlowReadsAreLoggedOnceForEachCause(t *testing.T) {
	var log bytes.Buffer
	config := newConfig()
	config.Trace = &log
	f := startFixture(t, config)
	coordinator := f.getNonMembers()[0]
	f.Isolate(f.getMembers()...)
	load := f.runReads([]wire.NodeID{coordinator}, 100, 3*time.Second, func() history.KeyIndex { return 0 })
	counts, totalCount, causeCount := f.GetNode(coordinator).GetNodeStatus().Counters.SlowReads, 0, 0
	for _, count := range counts {
		totalCount, causeCount = totalCount+int(count), causeCount+int(min(count, 1))
	}
	lineCount := strings.Count(log.String(), "a read was slow")
	f.require(totalCount == load.readCount && counts[wire.WaitShardDown] > 0 && lineCount == causeCount, "%d reads have the counts %v and %d lines", load.readCount, counts, lineCount)
}
