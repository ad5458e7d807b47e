package sim

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// diskFaultActions extends faultActions from firstOperatorSeed on.
var diskFaultActions = actionTable[*faultInjector]{
	{(*faultInjector).damageBlock, []int{0, 3}},
	{(*faultInjector).truncateLog, []int{0, 3}},
	{(*faultInjector).restoreSnapshot, []int{0, 3}},
	{(*faultInjector).fillDisk, []int{0, 2}},
	{(*faultInjector).stallDisk, []int{0, 2}},
}

// damageBlock makes a run of adjacent copies fail their checksums, on a running or stopped node.
func (f *faultInjector) damageBlock() {
	id := f.drawNode()
	keys := f.cluster.SaveDiskImage(id).ListKeys(ObjectKeyPrefix)
	keys = keys[f.random.IntN(len(keys)+1):]
	for _, key := range keys[:min(len(keys), drawElement(f.random, 8, 64, len(keys)))] {
		if f.budget.tryLoseCopies(id, []string{key}) && f.cluster.FlipBit(id, key) {
			f.counts["copy_in_damaged_block"]++
		}
	}
}

// truncateLog crashes a node, and drops the writes that it synced last.
func (f *faultInjector) truncateLog() {
	id := f.drawNode()
	image, process := f.cluster.SaveDiskImage(id), f.cluster.GetNode(id)
	f.schedule(simenv.DrawDuration(f.random, 0, 200*time.Millisecond), func() {
		if process != nil && f.cluster.GetNode(id) == process {
			f.cluster.Crash(id)
			f.tryRestoreImage(id, image, "truncated_log")
			f.schedule(f.drawDuration(), func() { f.startIfStopped(id) })
		}
	})
}

// restoreSnapshot reverts both the disk and the cluster file of a node to any earlier time.
func (f *faultInjector) restoreSnapshot() {
	id := f.drawNode()
	if len(f.images[id]) == 0 {
		return
	}
	f.cluster.Crash(id)
	if image := drawElement(f.random, f.images[id]...); f.tryRestoreImage(id, image, "old_snapshot") {
		f.cluster.nodes[id].clusterFile = image.clusterFile
	}
	f.schedule(f.drawDuration(), func() { f.startIfStopped(id) })
}

func (f *faultInjector) fillDisk() {
	f.counts["full_disk"]++
	id, duration := f.drawNode(), f.drawDuration()
	f.cluster.Logger.Info("disk is full", "node", id, "duration", duration)
	disk := f.cluster.GetMachine(id).Disk
	disk.SpaceLevel = drawElement(f.random, env.SpaceLow, env.SpaceVeryLow)
	f.cluster.Schedule(duration, func() { disk.SpaceLevel = env.SpaceSufficient })
}

// stallDisk delays the syncs of a node that still answers its peers.
func (f *faultInjector) stallDisk() {
	f.counts["stalled_disk"]++
	id, duration := f.drawNode(), f.drawDuration()
	f.cluster.Logger.Info("disk stalls", "node", id, "duration", duration)
	latency := &f.cluster.GetMachine(id).Disk.Conditions.SyncLatency
	latency.Min, latency.Max = duration/2, duration
	f.cluster.Schedule(duration, func() { latency.Min, latency.Max = f.config.Disk.SyncLatency.Min, f.config.Disk.SyncLatency.Max })
}
