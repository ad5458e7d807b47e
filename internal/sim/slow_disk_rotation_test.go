package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func (f *fixture) saturateDisks() {
	const syncLatency = 1500 * time.Millisecond
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency + 100*time.Millisecond}
	}
	// Each write waits for a running sync before its own.
	var startSyncs func()
	startSyncs = func() {
		for index, node := range f.ListNodes() {
			sender := f.ListNodes()[(index+1)%len(f.ListNodes())]
			f.deliverPayload(sender, node, wire.EncodeMessage(wire.Envelope{Body: &wire.LeaseRequest{NeedsSync: true}}))
		}
		f.Schedule(syncLatency/2, startSyncs)
	}
	startSyncs()
	for range 8 {
		_, _ = f.Attempt(0, f.NewPut(0, inlineSize)) // These only let the members measure their syncs.
	}
}

// startOneRotation returns when the first new member has sent a Raft message. maxTerm then follows the new group's term.
func (f *fixture) startOneRotation() (maxTerm *uint64) {
	maxTerm, epoch := new(uint64), f.getEpoch()
	recordMessages(f, func(_ message, body *wire.RaftMessage) bool {
		if body.Group.Shard == dataShard && body.Group.Epoch > epoch && (*maxTerm == 0 || len(body.Entries) > 0) {
			*maxTerm = max(*maxTerm, body.Term)
		}
		return false
	})
	f.SetLayoutFrozen(false)
	f.waitUntil("a message of the new group", func() bool { return *maxTerm > 0 })
	f.SetLayoutFrozen(true)
	return maxTerm
}

func TestCandidateWaitsForTheSyncsOfItsVoters(t *testing.T) {
	config := newConfig()
	config.NodeCount = 5
	runOnSeeds(t, config, 16, func(f *fixture) {
		f.saturateDisks()
		maxTerm := f.startOneRotation()
		f.RunFor(15 * time.Second)
		_, err := f.Attempt(0, f.NewPut(0, inlineSize))
		f.require(err == nil && *maxTerm == 1, "15 s after the rotation, a write returned %v in term %d", err, *maxTerm)
	})
}

func TestWriteIsSavedDuringARotationOnSlowDisks(t *testing.T) {
	config := newConfig()
	config.NodeCount = 5
	f := startFixture(t, config)
	f.saturateDisks()
	writeDuring := func(run func()) (lastErr error) {
		const writeCount, interval = 20, 2 * time.Second
		var attempts []*future[api.WriteResult]
		for index := range writeCount {
			f.Schedule(time.Duration(index)*interval, func() { attempts = append(attempts, f.startAttempt(0, f.NewPut(0, inlineSize))) })
		}
		run()
		f.RunFor(writeCount * interval)
		for _, attempt := range attempts {
			if _, err := attempt.wait(f); err != nil {
				lastErr = err
			}
		}
		return lastErr
	}
	err := writeDuring(func() {})
	f.require(err == nil, "without a rotation, a write returned %v", err)
	knownbug.ExpectFailure(t, "bug-rotation-exceeds-write-timeout", writeDuring(func() { f.startOneRotation() }))
}

// One node is down for 1 s in each 5 s, so the group always has a majority of running nodes.
func TestGroupRotatesDuringRollingRestartsOnSlowDisks(t *testing.T) {
	const syncLatency, restartInterval, downtime = 3 * time.Second, 5 * time.Second, time.Second
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 32, 17
	rotatesDuring := func(hasRestarts bool) bool {
		f := startFixture(t, config)
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency + 100*time.Millisecond}
		}
		f.SetLayoutFrozen(false)
		var warmedUpEpoch wire.Epoch
		f.Schedule(time.Minute, func() { warmedUpEpoch = f.getEpoch() })
		for _, node := range f.ListNodes() {
			if hasRestarts {
				f.Crash(node)
				f.Schedule(downtime, func() { f.Restart(node) })
			}
			f.RunFor(restartInterval)
		}
		return f.getEpoch() > warmedUpEpoch
	}
	if !rotatesDuring(false) {
		t.Fatal("without restarts, the group did not rotate")
	}
	if !rotatesDuring(true) {
		t.Error("the group did not rotate in the last 100 s")
	}
}

func TestMajorityRecoversWhileSyncsOutlastTheRoundTimeout(t *testing.T) {
	config := newConfig()
	config.NodeCount = 5
	runOnSeeds(t, config, 4, func(f *fixture) {
		write := f.save(f.NewPut(0, inlineSize))
		for _, node := range f.ListNodes() {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: 5 * time.Second, Max: 5100 * time.Millisecond}
		}
		f.Restart(f.ListNodes()...)
		f.RunFor(3 * time.Minute)
		f.requireValueOnAllNodes(write)
	})
}

// The bug depends on which members restart, so one seed can miss it.
func TestReadsSucceedDuringARestartInEachSync(t *testing.T) {
	t.Parallel()
	const syncLatency, restartCount = 5 * time.Second, 60
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 32, 17
	var violation error
	for config.Seed = 1; config.Seed <= 8 && violation == nil; config.Seed++ {
		f := startFixture(t, config)
		f.save(f.NewPut(0, inlineSize))
		nodes := f.ListNodes()
		for _, node := range nodes {
			f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: syncLatency, Max: syncLatency + 100*time.Millisecond}
		}
		f.SetLayoutFrozen(false)
		for index := 0; index < restartCount && violation == nil; index++ {
			f.Restart(nodes[index%len(nodes)])
			f.RunFor(syncLatency)
			_, violation = f.Get(nodes[(index+8)%len(nodes)], 0)
		}
	}
	knownbug.ExpectFailure(t, "bug-restarts-on-slow-disks-stop-rotation", violation)
}
