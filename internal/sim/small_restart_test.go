package sim_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *fixture) readDiskRecords(node wire.NodeID) map[string][]byte {
	image, records := f.SaveDiskImage(node), map[string][]byte{}
	for _, key := range image.ListKeys("") {
		records[key], _ = image.Get(key)
	}
	return records
}

// These are the two runs of the proof in journal/bug-restart-stops-small-cluster.md. Node 0 receives no message in either.
func TestRestartWithOneNodeDownIsIndistinguishableFromAnOldDisk(t *testing.T) {
	var firstDisks []map[string][]byte
	for _, hasOldDisk := range []bool{false, true} {
		f := startSpanningFixture(t, 3)
		write := f.saveVia(0, f.NewPut(0, inlineSize))
		f.RunFor(2 * time.Second)
		f.Isolate(0)
		restartAt, rollBackDisk := f.Now()+20*time.Second, f.saveDisks(1)
		if hasOldDisk {
			write = f.saveVia(1, f.NewPut(0, inlineSize))
		}
		f.Crash(1, 2)
		f.RunFor(restartAt - f.Now())
		rollBackDisk()
		disks := []map[string][]byte{f.readDiskRecords(0), f.readDiskRecords(1)}
		for node, first := range firstDisks {
			f.require(len(first) > 0 && maps.EqualFunc(first, disks[node], bytes.Equal), "the disk of node %d differs between the runs", node)
		}
		firstDisks = disks
		f.Heal()
		f.requireAwaitedNodes(0, 2)
		f.Restart(2)
		f.requireValueOnAllNodes(write)
	}
}
