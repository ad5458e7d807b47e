package sim_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// Every message that installed and ran a group arrives again after the group has retired, while no node
// can tell another of a later epoch. The group must not vote, append, answer a barrier or serve a read.
func TestDelayedInstallDoesNotReviveRetiredGroup(t *testing.T) {
	for name, test := range map[string]struct {
		// keptWriteCount is the number of unsynced writes that each member keeps, if isRestarted is set.
		keptWriteCount                        int
		isRestarted, hasOldDisk, hasEmptyDisk bool
	}{
		"same processes":            {keptWriteCount: math.MaxInt},
		"restart":                   {keptWriteCount: math.MaxInt, isRestarted: true},
		"restart and an empty disk": {keptWriteCount: math.MaxInt, isRestarted: true, hasEmptyDisk: true},
		"restart and an old disk":   {keptWriteCount: math.MaxInt, isRestarted: true, hasOldDisk: true},
		// Members may forget the later epochs. They may then run Raft again, but only to commit the seal.
		"power loss and an old disk":   {isRestarted: true, hasOldDisk: true},
		"power loss and an empty disk": {isRestarted: true, hasEmptyDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			recorded := recordMessages[wire.Value](f, nil)
			f.rotate(1)
			f.putKeys(1, inlineSize)
			retired := f.getDescriptor()
			f.removeRules(recorded)
			oldImage := f.SaveDiskImage(retired.Members[0].Node)
			f.rotate(2)
			current := f.putKeys(1, inlineSize)

			isLater := func(descriptor *wire.Descriptor) bool {
				return descriptor != nil && descriptor.Group.Shard == dataShard && descriptor.Group.Epoch > retired.Group.Epoch
			}
			updates := dropMessages(f, func(_ message, update *wire.DirectoryUpdate) bool {
				return slices.ContainsFunc(update.Descriptors, isLater)
			})
			redirects := dropMessages(f, func(_ message, refusal *wire.Refusal) bool { return isLater(refusal.Descriptor) })
			activity := recordMessages(f, func(_ message, sent *wire.RaftMessage) bool { return sent.Group == retired.Group })
			if test.hasOldDisk {
				f.RestoreDiskImage(retired.Members[0].Node, oldImage)
			} else if test.hasEmptyDisk {
				f.WipeDisk(retired.Members[0].Node)
			}
			for _, member := range retired.GetNodes() {
				if test.isRestarted {
					f.GetMachine(member).CrashKeepingWrites(test.keptWriteCount)
					f.Restart(member)
				}
			}
			f.SetLayoutFrozen(true)
			for _, member := range retired.GetNodes() {
				f.require(slices.ContainsFunc(recorded.messages, func(sent message) bool {
					update, isUpdate := sent.Body.(*wire.DirectoryUpdate)
					return isUpdate && (sent.to == member || sent.from == member) &&
						slices.ContainsFunc(update.Descriptors, func(descriptor *wire.Descriptor) bool { return descriptor.Group == retired.Group })
				}), "the recording has no install of member %d", member)
			}

			for round := range 64 {
				if round%32 == 0 {
					f.deliver(recorded.messages...)
				}
				for index, member := range retired.GetNodes() {
					reply := f.sendRequest(member, &wire.ReadRequest{Group: retired.Group, Key: sim.GetKeyName(0)})
					_, isRefused := reply.(*wire.Refusal)
					mayHaveForgotten := test.keptWriteCount == 0 || index == 0 && (test.hasOldDisk || test.hasEmptyDisk)
					f.require(isRefusal(reply, wire.RefusalWrongGroup) || isRefused && mayHaveForgotten,
						"member %d of the retired group answered a read with %+v", member, reply)
				}
				f.RunFor(250 * time.Millisecond)
			}
			f.require(len(activity.messages) == 0 || test.keptWriteCount == 0, "the retired group sent %d Raft messages", len(activity.messages))
			f.removeRules(updates, redirects)
			f.rotate(1)
			f.requireValues(current)
		})
	}
}

// The successors copy the state, a write commits, and the seal commits. The successors learn their
// descriptor but cannot fetch the entries after their copy, so they must neither campaign nor serve.
func TestPrecopyWithoutSealIsNotState(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	oldEpoch, oldMembers, successors := f.getEpoch(), f.getMembers(), f.getNonMembers()
	for _, member := range oldMembers {
		f.GetMachine(member).Disk.IsOverloaded = true
	}
	precopies := map[uint64]bool{}
	recordMessages(f, func(sent message, request *wire.PrecopyRequest) bool {
		precopies[sent.RequestID] = request.Group.Shard == dataShard
		return false
	})
	confirmations := dropMessages(f, func(sent message, _ *wire.Acknowledgement) bool { return precopies[sent.RequestID] })
	f.SetLayoutFrozen(false)
	f.waitUntil("the pre-copy of every successor", func() bool {
		return !slices.ContainsFunc(successors, func(node wire.NodeID) bool {
			return !slices.ContainsFunc(confirmations.messages, func(sent message) bool { return sent.from == node })
		})
	})
	f.SetLayoutFrozen(true)
	fetches := dropMessages(f, func(sent message, _ *wire.FollowReply) bool { return slices.Contains(successors, sent.to) })
	current := f.putKeys(1, inlineSize)

	f.releaseMessages(confirmations)
	f.RunFor(10 * time.Second)
	for _, node := range successors {
		known := f.GetNode(node).GetNodeStatus().Directory[dataShard]
		f.require(known.Epoch == oldEpoch+1 && slices.Contains(known.Members, node), "successor %d knows the group %+v", node, known)
		f.requireUnavailable(node, 0)
	}
	f.require(f.GetShardProgress(dataShard).LeaderEpoch == oldEpoch, "a successor without the sealed state became leader")

	f.removeRules(fetches)
	f.waitUntil("the successor's first entry", func() bool { return f.getEpoch() > oldEpoch })
	f.requireValues(current)
}

// A member misses the seal and everything after it. Its state still has the old value, and it must not serve it.
func TestMemberThatMissedSealDoesNotServeOldState(t *testing.T) {
	f := startFixture(t, newConfig())
	f.putKeys(1, inlineSize)
	lagging, oldEpoch := f.getFollowers()[0], f.getEpoch()
	f.RunFor(time.Second)
	f.Isolate(lagging)
	f.rotate(1)
	current := f.putKeys(1, inlineSize)
	updates := dropMessages(f, func(sent message, _ *wire.DirectoryUpdate) bool { return sent.to == lagging })
	redirects := dropMessages(f, func(sent message, _ *wire.Refusal) bool { return sent.to == lagging })
	barriers := recordMessages(f, func(sent message, request *wire.BarrierRequest) bool {
		return sent.from == lagging && request.Group.Epoch == oldEpoch
	})
	f.Heal()
	f.requireUnavailable(lagging, 0)
	f.require(len(barriers.messages) > 0, "node %d ran no barrier in epoch %d", lagging, oldEpoch)
	f.removeRules(updates, redirects)
	f.requireValue(lagging, 0, current[0])
}
