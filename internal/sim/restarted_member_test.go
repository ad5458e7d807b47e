package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// memberRecoveryTimeout bounds the time from a restart until the node is ready, with fast disks.
const memberRecoveryTimeout = 6 * time.Second

func (f *fixture) runUntilReady(node wire.NodeID, timeout time.Duration) bool {
	return f.RunUntil(func() bool { return f.GetNode(node).GetNodeStatus().IsReady }, timeout)
}

// recordLeaderTerms returns the leader of each term in which the data shard appends entries from now on.
func (f *fixture) recordLeaderTerms() map[uint64]wire.NodeID {
	leaders := map[uint64]wire.NodeID{}
	recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
		if body.Group.Shard == dataShard && len(body.Entries) > 0 {
			leaders[body.Term] = sent.from
		}
		return false
	})
	return leaders
}

// The group cannot rotate, and its leader sends heartbeats. Afterwards the restarted member completes the majority.
func TestRestartedMemberRecoversWithOneElection(t *testing.T) {
	for _, hasEmptyDisk := range []bool{false, true} {
		f := startFixture(t, newConfig())
		write, leader, followers := f.save(f.NewPut(0, inlineSize)), f.getLeader(), f.getFollowers()
		leaders := f.recordLeaderTerms()
		f.Crash(followers[0], followers[1])
		if hasEmptyDisk {
			f.WipeDisk(followers[1])
		}
		f.Restart(followers[1])
		f.require(f.runUntilReady(followers[1], memberRecoveryTimeout), "the node is not ready after %v", memberRecoveryTimeout)
		f.require(slices.Contains(f.getStatus().ActiveMembers, followers[1]), "node %d is ready, but not an active member", followers[1])
		f.RunFor(30 * time.Second)
		f.require(len(leaders) <= 2 && f.getLeader() == leader, "leaders by term = %v, expected one further term of node %d", leaders, leader)
		f.Crash(followers[2])
		f.requireValue(followers[1], 0, write)
		f.save(f.NewPut(1, inlineSize))
	}
}

func TestRecoveryWithSlowDisksEnds(t *testing.T) {
	f := startFixture(t, newConfig())
	node, leaders := f.getFollowers()[0], f.recordLeaderTerms()
	f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: 2 * time.Second}
	f.Restart(node)
	f.RunFor(time.Minute)
	recoveryCount := f.GetNode(node).GetNodeStatus().Counters.Recoveries
	f.require(recoveryCount > 0 && len(leaders) <= 2, "%d recoveries ended, and the leaders by term are %v", recoveryCount, leaders)
}

func TestNodeIsNotReadyBeforeItsRecovery(t *testing.T) {
	f := startFixture(t, newConfig())
	node, leaders := f.getFollowers()[0], f.recordLeaderTerms()
	dropped := dropMessages(f, func(_ message, request *wire.RecoveryRequest) bool { return request.Group.Shard == dataShard })
	f.Restart(node)
	f.require(!f.runUntilReady(node, time.Minute), "the node is ready without a recovery")
	f.require(len(leaders) <= 1, "leaders by term = %v, expected no election", leaders)
	f.removeRules(dropped)
	f.require(f.runUntilReady(node, memberRecoveryTimeout), "the node is not ready after %v", memberRecoveryTimeout)
}

// The restarts wait for nothing, and are faster than a rotation of this state.
func TestFastRestartsFailNoRead(t *testing.T) {
	config := newLargeStateConfig(t, 17, 50_000, 0)
	config.NodeCount = 50
	f := startFixture(t, config)
	write, members, via := f.save(f.NewPut(0, inlineSize)), f.getMembers(), f.getNonMembers()[0]
	f.Isolate(members[14:]...)
	leaders := f.recordLeaderTerms()
	restarted := slices.Concat(members[:14], members[:14])
	for _, node := range restarted {
		f.Restart(node)
		for range 8 {
			f.requireValue(via, 0, write)
			f.RunFor(100 * time.Millisecond)
		}
	}
	f.require(len(leaders) <= len(restarted), "%d restarts caused %d terms with a leader", len(restarted), len(leaders))
}

// The member recovers before any heartbeat reaches it. One restart among 17 members needs no rotation, but a new disk does.
func TestRecoveredMemberMakesItsGroupRotate(t *testing.T) {
	for _, groupSize := range []int{5, 17} {
		config := newConfig()
		config.NodeCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 24, groupSize, time.Hour
		f := startFixture(t, config)
		node, epoch := f.getFollowers()[0], f.getEpoch()
		dropped := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.to == node })
		if f.Crash(node); groupSize == 17 {
			f.WipeDisk(node)
		}
		f.Restart(node)
		f.RunFor(memberRecoveryTimeout)
		f.removeRules(dropped)
		f.SetLayoutFrozen(false)
		f.require(f.RunUntil(func() bool { return f.getEpoch() > epoch }, 6*time.Second), "the group of %d has not rotated", groupSize)
	}
}

func TestLaggingMemberIsNotActive(t *testing.T) {
	f := startFixture(t, newConfig())
	node := f.getFollowers()[0]
	stopped := f.stopReplication(node)
	f.putKeys(3, inlineSize)
	f.RunFor(3 * time.Second)
	f.require(!slices.Contains(f.getStatus().ActiveMembers, node), "node %d is active without the last entries", node)
	f.removeRules(stopped)
	f.RunFor(3 * time.Second)
	f.require(slices.Contains(f.getStatus().ActiveMembers, node), "node %d is not active after the fault", node)
}

// The leader compacts its log several times during the transfer of one snapshot.
func TestLaggingMemberCatchesUpWithAFastLog(t *testing.T) {
	t.Parallel()
	const valueSize, writeInterval = 32 << 10, 3 * time.Millisecond
	config := newLargeStateConfig(t, 3, 60_000, 0)
	config.Tuning.CompactionBytes, config.Tuning.InlineValueSize, config.Tuning.RecentBudget = 1, valueSize, 1<<20
	f := startFixture(t, config)
	node, leader := f.getFollowers()[0], f.getLeader()
	runWrites := func(duration time.Duration) {
		for range duration / writeInterval {
			nextAt := f.Now() + writeInterval
			f.saveVia(leader, f.NewPut(0, valueSize))
			f.RunFor(max(0, nextAt-f.Now()))
		}
	}
	stopped := f.stopReplication(node)
	runWrites(2 * time.Second)
	f.removeRules(stopped)
	runWrites(6 * time.Second)
	appends := recordMessages(f, func(sent message, body *wire.RaftMessage) bool {
		return sent.to == node && body.Group.Shard == dataShard && len(body.Entries) > 0
	})
	pieces := recordMessages(f, func(sent message, _ *wire.StateReply) bool { return sent.to == node })
	runWrites(2 * time.Second)
	f.require(len(pieces.messages) == 0 && len(appends.messages) > 0, "the member received %d pieces and %d appends", len(pieces.messages), len(appends.messages))
	f.require(slices.Contains(f.getStatus().ActiveMembers, node), "node %d is not active", node)
}

func TestRestartedNodeIsReadyWhileARestoreClosesItsShard(t *testing.T) {
	f := startFixture(t, newConfig())
	f.propose(wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 1}})
	f.require(f.getStatus().IsRestoring, "the shard is open")
	node := f.getFollowers()[0]
	f.Restart(node)
	f.require(f.runUntilReady(node, memberRecoveryTimeout), "the node is not ready after %v", memberRecoveryTimeout)
}
