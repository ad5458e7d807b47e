package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// One node misses several epochs. It returns while another has an old or empty disk, and those two first reach only each other.
func TestRotationsWithoutOneNodeKeepWritesThroughAnOldDisk(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6} {
		for _, test := range []struct{ isRestarted, isWiped bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			t.Run(fmt.Sprintf("%d nodes %+v", nodeCount, test), func(t *testing.T) {
				f := startSpanningFixture(t, nodeCount)
				f.saveVia(2, f.NewPut(0, inlineSize))
				rollBackDisk := f.saveDisks(1)
				f.Isolate(0)
				for range 4 {
					f.rotate(1)
				}
				descriptor := f.getDescriptor()
				f.require(len(descriptor.Members) == nodeCount && !descriptor.IsEstablished, "descriptor = %+v, expected all nodes and no IsEstablished", descriptor)
				write := f.saveVia(2, f.NewPut(0, inlineSize))
				f.Heal()
				partition := dropMessages(f, func(sent message, _ wire.Value) bool { return sent.from < 2 != (sent.to < 2) })
				if test.isRestarted {
					f.Restart(0)
				}
				if test.isWiped {
					f.WipeDisk(1)
					f.Restart(1)
				} else {
					rollBackDisk()
				}
				f.RunFor(recoveryTimeout)
				f.requireUnavailable(0, 0)
				f.requireUnavailable(1, 0)
				f.removeRules(partition)
				f.requireValueOnAllNodes(write)
				f.rotate(1)
				f.waitUntil("an established group", func() bool { return f.getDescriptor().IsEstablished })
			})
		}
	}
}

// The node misses two rotations, so it has no state of the predecessor. Its restart starts the next rotation, whose
// pre-copy requests arrive during the install. Either transfer takes longer than the interval of those requests.
func TestRetainedMemberFetchesLargeStateDuringPrecopy(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 6} {
		for _, isPredecessorServed := range []bool{true, false} {
			t.Run(fmt.Sprintf("nodeCount=%d isPredecessorServed=%t", nodeCount, isPredecessorServed), func(t *testing.T) {
				config := newLargeStateConfig(t, nodeCount, 150_000, 0)
				config.NodeCount = nodeCount
				f := startFixture(t, config)
				node := f.getFollowers()[0]
				f.Crash(node)
				f.rotate(2)
				write, descriptor := f.saveVia(f.getLeader(), f.NewPut(0, inlineSize)), f.getDescriptor()
				f.require(descriptor.FindMember(node) >= 0 && !descriptor.IsEstablished, "descriptor = %+v, expected member %d and no IsEstablished", descriptor, node)
				dropMessages(f, func(_ message, request *wire.StateRequest) bool {
					return !isPredecessorServed && request.Group == descriptor.Predecessor
				})
				firstPieces := recordMessages(f, func(sent message, reply *wire.StateReply) bool {
					return sent.to == node && reply.Header != nil && reply.Header.Shard == dataShard && reply.Header.Epoch <= descriptor.Group.Epoch
				})
				f.SetLayoutFrozen(false)
				f.Restart(node)
				hasRotated := f.RunUntil(func() bool { return f.getEpoch() > descriptor.Group.Epoch+1 }, 20*time.Second)
				transferCount := len(firstPieces.messages)
				f.require(hasRotated && transferCount <= 3, "hasRotated = %t after %d transfers, expected two rotations and at most 3 transfers", hasRotated, transferCount)
				f.freezeLayout()
				f.saveVia(node, f.NewPut(1, inlineSize))
				f.RunFor(time.Second)
				descriptor = f.getDescriptor()
				f.require(descriptor.FindMember(node) >= 0 && descriptor.IsEstablished, "descriptor = %+v, expected member %d and IsEstablished", descriptor, node)
				f.requireValueOnAllNodes(write)
			})
		}
	}
}
