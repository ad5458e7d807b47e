package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func (f *fixture) checkRotation() error {
	f.SetLayoutFrozen(false)
	if epoch := f.getEpoch(); !f.RunUntil(func() bool { return f.getEpoch() > epoch }, time.Minute) {
		return errors.New("the shard did not rotate in 30 epochs")
	}
	return nil
}

// requireSafeRotationsWithoutFirstNode lets node 0 miss several epochs. It returns while node 1 has a disk from before
// those, and at first it reaches only node 1.
func (f *fixture) requireSafeRotationsWithoutFirstNode(expectedSize int) {
	f.t.Helper()
	f.saveVia(2, f.NewPut(0, inlineSize))
	rollBackDisk := f.saveDisks(1)
	f.Isolate(0)
	f.rotate(3)
	f.require(len(f.getMembers()) == expectedSize, "the members are %v, expected %d", f.getMembers(), expectedSize)
	write := f.saveVia(2, f.NewPut(0, inlineSize))
	f.Heal()
	partition := dropMessages(f, func(sent message, _ wire.Value) bool { return sent.from < 2 != (sent.to < 2) })
	rollBackDisk()
	f.RunFor(recoveryTimeout)
	f.requireUnavailable(0, 0)
	f.requireUnavailable(1, 0)
	f.removeRules(partition)
	f.requireValueOnAllNodes(write)
	f.rotate(2)
	f.require(f.getDescriptor().IsEstablished && slices.Contains(f.getMembers(), 0), "descriptor = %+v, expected IsEstablished and node 0", f.getDescriptor())
}

func TestSmallClusterRotatesWithoutOneNodeWhileAnotherIsInactive(t *testing.T) {
	for _, activeCount := range []int{3, 5, 6} {
		for _, isInactiveNodeMember := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d active nodes, isInactiveNodeMember %t", activeCount, isInactiveNodeMember), func(t *testing.T) {
				f := startSpanningFixture(t, activeCount+1)
				if f.setDraining(true, wire.NodeID(activeCount)); !isInactiveNodeMember {
					f.rotate(2)
				}
				f.requireSafeRotationsWithoutFirstNode(activeCount)
			})
		}
	}
}

func TestSmallClusterRotatesWithoutOneNodeAfterAJoin(t *testing.T) {
	for _, test := range []struct {
		nodeCount, expectedSize int
		joined                  wire.NodeID
	}{{3, 2, 0}, {5, 4, 0}, {6, 5, 0}, {5, 5, 4}, {6, 6, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startSpanningFixture(t, test.nodeCount)
			f.setDraining(true, test.joined)
			f.rotate(2)
			f.setDraining(false, test.joined)
			f.requireSafeRotationsWithoutFirstNode(test.expectedSize)
		})
	}
}

func TestSmallClusterRotatesAndRefusesWritesWithoutItsSecondZone(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6} {
		f := startSpanningFixture(t, nodeCount)
		f.setSmallZone(0)
		saved := f.save(f.NewPut(0, inlineSize))
		f.Crash(0)
		for range 5 {
			f.require(f.checkRotation() == nil, "%d nodes do not rotate", nodeCount)
			result, _ := f.Attempt(1, f.NewDelete(0))
			f.require(result.Outcome != api.OutcomeSaved, "a delete was saved in one zone")
			f.requireValue(1, 0, saved)
		}
		f.freezeLayout()
		f.Restart(0)
		f.requireValueOnAllNodes(saved)
		f.save(f.NewPut(0, inlineSize))
	}
}

// requireRotationsWithoutState requires that the shard rotates and serves while member stores no state of a later group.
func (f *fixture) requireRotationsWithoutState(member wire.NodeID) {
	f.t.Helper()
	memberCount := len(f.getMembers())
	for range 3 {
		f.require(f.checkRotation() == nil, "the shard did not rotate")
		f.freezeLayout()
		f.RunFor(10 * time.Second)
		f.require(len(f.getMembers()) == memberCount, "the members are %v, expected %d", f.getMembers(), memberCount)
		f.require(len(f.listPieceKeys(member, f.getEpoch())) == 0, "node %d has stored the state of epoch %d", member, f.getEpoch())
		f.requireValueOnAllNodes(f.saveVia(member, f.NewPut(0, inlineSize)))
	}
}

func (f *fixture) waitUntilActive(member wire.NodeID) {
	f.t.Helper()
	f.pollUntil(fmt.Sprintf("the activity of node %d", member), func() bool { return slices.Contains(f.getStatus().ActiveMembers, member) })
}

func TestSmallClusterRotatesWhileOneNodeHasNoSpaceForASecondState(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6} {
		for _, isLeaderFull := range []bool{false, true} {
			f := startSpanningFixture(t, nodeCount)
			f.save(f.NewPut(0, inlineSize))
			full := f.getFollowers()[0]
			if isLeaderFull {
				full = f.getLeader()
			}
			f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{full})
			f.requireRotationsWithoutState(full)
			f.setSpaceLevel(env.SpaceSufficient, []wire.NodeID{full})
			f.waitUntilActive(full)
		}
	}
}

func TestFullMemberInstallsTheStateThatItsGroupNeeds(t *testing.T) {
	for _, isLeaderLost := range []bool{false, true} {
		f := startSpanningFixture(t, 3)
		f.save(f.NewPut(0, inlineSize))
		f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{2})
		f.requireRotationsWithoutState(2)
		remaining, lost := f.getLeader(), 1-f.getLeader()
		if isLeaderLost {
			remaining, lost = lost, remaining
		}
		f.Crash(lost)
		f.requireValue(2, 0, f.saveVia(remaining, f.NewPut(0, inlineSize)))
	}
}

func TestRestartedMemberInstallsNoStateThatExceedsItsFreeSpace(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.save(f.NewPut(0, inlineSize))
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{2})
	f.GetMachine(2).Disk.HasNoFreeBytes = true
	f.requireRotationsWithoutState(2)
	f.Restart(2)
	f.RunFor(30 * time.Second)
	f.require(len(f.listPieceKeys(2, f.getEpoch())) == 0, "the restarted node has stored the state")
	f.GetMachine(2).Disk.HasNoFreeBytes = false
	f.waitUntilActive(2)
}

func TestRotationsWithoutAFullMemberKeepWritesThroughAnOldDisk(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.save(f.NewPut(0, inlineSize))
	rollBackDisk := f.saveDisks(1)
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{0})
	f.requireRotationsWithoutState(0)
	write := f.save(f.NewPut(0, inlineSize))
	f.Isolate(2)
	rollBackDisk()
	f.RunFor(recoveryTimeout)
	f.requireUnavailable(0, 0)
	f.requireUnavailable(1, 0)
	f.Heal()
	f.RunFor(recoveryTimeout)
	f.requireValueOnAllNodes(write)
}

// Without the state, that member could confirm no delete, so nothing could free its space.
func TestSmallClusterRotatesWhileItsOnlyOutsideNodeHasNoSpaceForASecondState(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.setSmallZone(0)
	f.save(f.NewPut(0, inlineSize))
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{0})
	violation := f.checkRotation()
	f.save(f.NewDelete(0))
	knownbug.ExpectFailure(t, "bug-small-cluster-stops-rotating", violation)
}

func TestFullOutsideMemberConfirmsDeletesAfterTheLossOfTheOther(t *testing.T) {
	f := startSpanningFixture(t, 5)
	f.setSmallZone(3, 4)
	f.save(f.NewPut(0, inlineSize))
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{4})
	f.SetLayoutFrozen(false)
	f.RunFor(30 * time.Second)
	f.freezeLayout()
	f.Crash(3)
	f.RunFor(5 * time.Second)
	result, err := f.Attempt(0, f.NewDelete(0))
	f.require(result.Outcome == api.OutcomeSaved, "the delete returned %+v and error %v", result, err)
}

// A storage.Store reports IsOverloaded once a sync has been pending for its stallTimeout.
func TestThreeNodesRotateWhileOneHasAHungDisk(t *testing.T) {
	f := startSpanningFixture(t, 3)
	disk := f.GetMachine(f.getFollowers()[0]).Disk
	disk.Conditions.SyncLatency = simenv.Latency{Min: time.Hour, Max: time.Hour}
	write := f.save(f.NewPut(0, inlineSize))
	f.RunFor(10 * time.Second)
	disk.IsOverloaded = true
	for range 3 {
		f.require(f.checkRotation() == nil, "the shard did not rotate")
		f.requireValue(f.getLeader(), 0, write)
	}
	f.save(f.NewPut(0, inlineSize))
}

// No request follows the write, so only the leader knows that a commit is due.
func TestIdleGroupRotatesWhileItsLeaderHasAHungDisk(t *testing.T) {
	for _, nodeCount := range []int{3, 8} {
		f := startSpanningFixture(t, nodeCount)
		disk := f.GetMachine(f.getLeader()).Disk
		disk.Conditions.SyncLatency = simenv.Latency{Min: time.Hour, Max: time.Hour}
		write := f.saveVia(f.getLeader(), f.NewPut(0, inlineSize))
		f.RunFor(10 * time.Second)
		disk.IsOverloaded = true
		f.require(f.checkRotation() == nil, "%d nodes did not rotate", nodeCount)
		f.requireValue(f.getLeader(), 0, write)
	}
}

func TestDrainRotatesWhileARemainingNonMemberIsDown(t *testing.T) {
	f := startSpanningFixture(t, 4)
	f.Crash(2)
	f.rotate(2)
	write := f.save(f.NewPut(0, inlineSize))
	f.setDraining(true, 3)
	for range 3 {
		f.require(f.checkRotation() == nil, "the shard did not rotate")
	}
	f.freezeLayout()
	f.require(len(f.getMembers()) == 3 && slices.Contains(f.getMembers(), 3), "the members are %v, expected nodes 0, 1 and 3", f.getMembers())
	f.waitUntilActive(3)
	f.Restart(2)
	f.rotate(2)
	f.require(!slices.Contains(f.getMembers(), 3), "the draining node is still a member")
	f.requireValueOnAllNodes(write)
}

func TestDrainRotatesWhileARemainingNonMemberIsNearlyFull(t *testing.T) {
	for _, nodeCount := range []int{4, 7} {
		f := startSpanningFixture(t, nodeCount)
		f.setSpaceLevel(env.SpaceVeryLow, []wire.NodeID{2})
		f.rotate(2)
		f.require(!slices.Contains(f.getMembers(), 2), "the full node is still a member")
		f.save(f.NewPut(0, inlineSize))
		probes := recordMessages(f, func(sent message, probe *wire.ProbeRequest) bool {
			return sent.to == 2 && probe.Shard != wire.SystemShard && probe.StateSize >= inlineSize
		})
		f.setDraining(true, 3)
		f.require(f.checkRotation() == nil && slices.Contains(f.getMembers(), 2), "%d nodes did not rotate to the full node", nodeCount)
		f.require(len(probes.messages) > 0, "no probe had the size of the state")
	}
}

// A group of 3 is established once all members hold an entry. With equally slow disks, the leader's sync is often the last.
func TestIdleGroupIsEstablishedIfItsLeaderSyncsLast(t *testing.T) {
	f := startSpanningFixture(t, 3)
	for _, node := range f.ListNodes() {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: time.Millisecond, Max: 50 * time.Millisecond}
	}
	for range 10 {
		f.rotate(1)
		f.require(f.getDescriptor().IsEstablished, "epoch %d is not established", f.getEpoch())
	}
}
