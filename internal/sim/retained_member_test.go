package sim_test

import (
	"fmt"
	"testing"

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
