package sim_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// verificationTimeout covers the second comparison of a process's copy sequences, and the refill that it starts.
const verificationTimeout = 45 * time.Second

// holdWrite stores the copies of a new value of key 0, and returns its command, which is not proposed.
func (f *fixture) holdWrite(via wire.NodeID) (*sim.Write, wire.Command) {
	write, proposals := f.NewPut(0, objectSize), f.holdProposals(via)
	f.startAttempt(via, write)
	command := f.waitForCommand(proposals)
	f.Restart(via)
	f.removeRules(proposals)
	return write, command
}

// The disk is one that format version 1 has used, or one from before the node's first start.
func TestOldDiskThatLacksCopiesOfFormat1IsRefilled(t *testing.T) {
	for _, wasStarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("wasStarted=%t", wasStarted), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			f.Genesis.FirstVersion = 0
			node := f.getNonMembers()[0]
			write, command := f.holdWrite(f.getNonMembers()[1])
			command.CopySequences = nil
			f.IgnoreCopySequences()
			f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
			f.RestoreDiskImage(node, sim.DiskImage{Image: simenv.NewEmptyImage(f.Genesis.Nodes[node].PublicKeys[0].GetInitialDiskID())})
			if wasStarted {
				marker := wire.AppendValue([]byte{1}, &wire.Acknowledgement{})
				marker = binary.BigEndian.AppendUint32(marker, crc32.Checksum(marker, crc32.MakeTable(crc32.Castagnoli)))
				f.GetMachine(node).Disk.ApplyDurably([]env.Mutation{{Key: []byte("refilled"), Value: marker}})
			}
			f.Restart(node)
			f.RunFor(time.Second)
			f.Restart(node)
			f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
			f.requireListedCopies([]*sim.Write{write}, 10)
		})
	}
}

// A reference commits after its holder has restarted from an old image, refilled, and issued new copy sequences.
func TestCopyOfALateReferenceIsRefilled(t *testing.T) {
	for _, hasCommittedCopySequence := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasCommittedCopySequence=%t", hasCommittedCopySequence), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			f.RunFor(verificationTimeout)
			rollBackDisk := f.saveDisks(f.getNonMembers()[0])
			write, command := f.holdWrite(f.getNonMembers()[1])
			if hasCommittedCopySequence {
				f.save(f.NewPut(1, objectSize))
			}
			rollBackDisk()
			f.RunFor(10 * time.Second)
			later := f.save(f.NewPut(1, objectSize))
			f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
			f.RunFor(verificationTimeout)
			f.requireListedCopies([]*sim.Write{write, later}, 10)
		})
	}
}

// The refill has passed the key when its reference commits. A later copy sequence of the same process has committed
// before, so no comparison reveals that reference.
func TestRefillBeforeTheSecondComparisonIsRepeated(t *testing.T) {
	for _, restartsBeforeRepeat := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsBeforeRepeat=%t", restartsBeforeRepeat), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			f.RunFor(verificationTimeout)
			node := f.getNonMembers()[0]
			rollBackDisk := f.saveDisks(node)
			write, command := f.holdWrite(f.getNonMembers()[1])
			later := f.save(f.NewPut(1, objectSize))
			rollBackDisk()
			f.RunFor(10 * time.Second)
			f.require(!f.getReport(node).IsRefilling && slices.Contains(f.listNodesWithValue(later), node), "node %d has not refilled", node)
			f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
			if restartsBeforeRepeat {
				// This write syncs all that the process has stored.
				f.save(f.NewPut(2, objectSize))
				f.Restart(node)
			}
			f.RunFor(verificationTimeout)
			f.requireListedCopies([]*sim.Write{write, later}, 10)

			f.RunFor(verificationTimeout)
			f.save(f.NewPut(2, objectSize))
			inventories := recordMessages[*wire.InventoryRequest](f, nil)
			f.Restart(node)
			f.RunFor(verificationTimeout)
			f.require(len(inventories.messages) == 0, "a restart after the repeat sent %d InventoryRequests, expected none", len(inventories.messages))
		})
	}
}

// The first disk has an uncommitted copy sequence, and returns after an empty disk has taken a copy in its place.
func TestDiskThatReturnsAfterItsReplacementIsRefilled(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	f.RunFor(verificationTimeout)
	node := f.getNonMembers()[0]
	f.holdWrite(f.getNonMembers()[1])
	restoreFirstDisk := f.saveDisks(node)
	f.restartWithEmptyDisks(node)
	f.RunFor(10 * time.Second)
	writes := f.putKeys(1, objectSize)
	restoreFirstDisk()
	f.pollUntil("the refill", func() bool { return !f.getReport(node).IsRefilling })
	f.requireListedCopies(writes, 10)
}

// The process that took the copy is younger than its second comparison.
func TestLateReferenceIsFoundWhateverItsDelay(t *testing.T) {
	for _, test := range []struct {
		delay                        time.Duration
		restartsAgain, isCommitFirst bool
	}{{delay: 2 * time.Second}, {delay: 2 * time.Second, isCommitFirst: true}, {delay: 2 * time.Second, restartsAgain: true}, {delay: verificationTimeout}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := startFixture(t, newCopiesConfig(10))
			node := f.getNonMembers()[0]
			f.Restart(node)
			f.RunFor(time.Second)
			rollBackDisk := f.saveDisks(node)
			write, command := f.holdWrite(f.getNonMembers()[1])
			rollBackDisk()
			f.RunFor(test.delay)
			if test.isCommitFirst {
				f.require(f.propose(command) == wire.StatusApplied, "the write was not applied")
			}
			for range 3 {
				f.save(f.NewPut(1, objectSize))
			}
			if test.restartsAgain {
				f.Restart(node)
				f.RunFor(time.Second)
				f.save(f.NewPut(1, objectSize))
			}
			f.require(test.isCommitFirst || f.propose(command) == wire.StatusApplied, "the write was not applied")
			f.RunFor(2 * time.Minute)
			f.requireListedCopies([]*sim.Write{write}, 10)
		})
	}
}

// A write has stored its copies and waits for its lookup. Meanwhile, the leader rejects another proposal of the same
// coordinator without appending it. The reference must still commit its copy sequences.
func TestCopySequencesOfARejectedProposalAreCommittedWithTheirReference(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRelayed=%t", isRelayed), func(t *testing.T) {
			config := newCopiesConfig(10)
			if isRelayed {
				config.Tuning.LargeGroupSize, config.Tuning.FreshValueSize = 1, inlineSize
			}
			f := startFixture(t, config)
			f.RunFor(verificationTimeout)
			holder, via, leader := f.getNonMembers()[0], f.getNonMembers()[1], f.getLeader()
			rollBackDisk := f.saveDisks(holder)
			lookups := dropMessages(f, func(sent message, _ *wire.ReadReply) bool { return sent.to == via })
			write := f.NewPut(0, objectSize).RequireAbsence()
			attempt := f.startAttempt(via, write)
			f.waitForMessage("the reply to the lookup", lookups)

			// The rejected write stores no copy, whose copy sequences would replace the earlier ones.
			puts := dropMessages(f, func(sent message, _ *wire.PutRequest) bool { return sent.from == via })
			rejections := recordMessages(f, func(sent message, result *wire.Result) bool {
				return sent.to == via && result.Status == wire.StatusDiskFull
			})
			f.setSpaceLevel(env.SpaceLow, []wire.NodeID{leader})
			f.startAttempt(via, f.NewPut(1, inlineSize))
			f.waitForMessage("a result with StatusDiskFull", rejections)
			f.RunFor(10 * time.Millisecond)
			f.setSpaceLevel(env.SpaceSufficient, []wire.NodeID{leader})
			f.releaseMessages(lookups)
			_, err := attempt.wait(f)
			f.require(err == nil, "the write returned %v", err)
			f.Restart(via)
			f.removeRules(puts)

			rollBackDisk()
			f.RunFor(2 * time.Minute)
			f.requireListedCopies([]*sim.Write{write}, 10)
		})
	}
}
