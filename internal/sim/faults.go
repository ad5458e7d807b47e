package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// faultActions lists the faults that the injector can start, and the weights that a seed chooses from. A
// zero weight disables a fault for the whole seed, which lets the others reach deeper states.
var faultActions = actionTable[*faultInjector]{
	{(*faultInjector).crashOneNode, []int{1, 4, 8}},
	{(*faultInjector).crashManyNodes, []int{0, 1, 3}},
	{(*faultInjector).crashAllNodes, []int{0, 0, 1, 2}},
	{(*faultInjector).pauseNodes, []int{0, 2, 6}},
	{(*faultInjector).partitionNodes, []int{0, 4, 10}},
	{(*faultInjector).holdMessages, []int{0, 2, 6}},
	{(*faultInjector).raiseLossRate, []int{0, 2}},
	{(*faultInjector).stepClock, []int{0, 3}},
	{(*faultInjector).failSync, []int{0, 2}},
	{(*faultInjector).overloadDisk, []int{0, 2}},
	{(*faultInjector).flipObjectBits, []int{0, 3}},
}

type faultConfig struct {
	MeanInterval time.Duration
	// MaxDuration bounds the time for which one fault lasts.
	MaxDuration time.Duration
	// Weights is indexed like faultActions, followed by diskFaultActions if it is longer.
	Weights []int
	// DamageRate is the probability that a crash also damages the disk, if the budget allows it.
	DamageRate float64
	// ZoneCutRate is the probability that a fault is the cut of a zone, instead of one that Weights selects.
	ZoneCutRate float64
	Network     simenv.NetworkConditions
	Disk        simenv.DiskConditions
	Batch       simenv.Latency
}

func drawFaultConfig(random *rand.Rand) faultConfig {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	return faultConfig{
		MeanInterval: drawElement(random, 300*millisecond, 700*millisecond, 1500*millisecond),
		MaxDuration:  drawElement(random, 500*millisecond, 2*time.Second, 5*time.Second),
		DamageRate:   drawElement(random, 0, 0.3, 0.9),
		Network: simenv.NetworkConditions{
			Latency: simenv.Latency{
				Min: 50 * microsecond, Max: drawElement(random, 500*microsecond, 5*millisecond, 25*millisecond),
				TailRate: drawElement(random, 0, 0.002, 0.02), TailMax: drawElement(random, 200*millisecond, 8*time.Second),
			},
			LossRate:        drawElement(random, 0, 0, 0.005, 0.02, 0.08),
			DuplicationRate: drawElement(random, 0, 0.01, 0.1),
		},
		Disk: simenv.DiskConditions{
			ReadLatency: simenv.Latency{Min: 10 * microsecond, Max: drawElement(random, 200*microsecond, 10*millisecond)},
			SyncLatency: simenv.Latency{
				Min: 100 * microsecond, Max: drawElement(random, millisecond, 8*millisecond, 30*millisecond),
				TailRate: drawElement(random, 0, 0.01), TailMax: 700 * millisecond,
			},
			ReadErrorRate: drawElement(random, 0, 0, 0.03),
		},
		Batch:   simenv.Latency{Min: microsecond, Max: drawElement(random, 50*microsecond, 2*millisecond)},
		Weights: faultActions.drawWeights(random),
	}
}

// faultInjector starts random faults at random times. Each fault ends by itself, or at stop.
type faultInjector struct {
	cluster *Cluster
	config  faultConfig
	random  *rand.Rand
	budget  *damageBudget
	// counts holds the number of injected faults by kind.
	counts map[string]int

	isStopped, isSuspended bool
	// images holds earlier disk images, indexed by node.
	images [][]DiskImage
	// holdingSenders lists the nodes whose messages are being held.
	holdingSenders []wire.NodeID
	// maxMajorityLead and maxMajorityLag are the greatest errors that a majority of the clocks has had in each direction.
	maxMajorityLead, maxMajorityLag time.Duration
	// upgrader is nil unless a seed runs two programs.
	upgrader *upgrader
}

func startFaultInjector(cluster *Cluster, config faultConfig) *faultInjector {
	f := &faultInjector{
		cluster: cluster,
		config:  config,
		random:  simenv.NewRandom(cluster.Config.Seed, faultStream),
		budget:  newDamageBudget(cluster.Config, cluster.invariants.progress),
		counts:  map[string]int{},
	}
	cluster.Network.Conditions = config.Network
	cluster.Network.Filter = f.filterMessage
	for _, target := range cluster.nodes {
		f.addNode(target)
	}
	f.scheduleNextFault()
	if config.DamageRate > 0 {
		f.saveImagesPeriodically()
	}
	return f
}

func (f *faultInjector) addNode(target *node) {
	target.machine.Disk.Conditions, target.machine.BatchLatency = f.config.Disk, f.config.Batch
	f.images = append(f.images, nil)
}

// setSuspended stops or resumes new faults, message loss and read errors.
func (f *faultInjector) setSuspended(isSuspended bool) {
	if f.isStopped || f.isSuspended == isSuspended {
		return
	}
	f.cluster.Logger.Info("fault suspension changes", "is_suspended", isSuspended)
	network, readErrorRate := f.config.Network, f.config.Disk.ReadErrorRate
	if f.isSuspended = isSuspended; isSuspended {
		network.LossRate, network.Latency.TailRate, readErrorRate = 0, 0, 0
	}
	f.cluster.Network.Conditions = network
	for _, target := range f.cluster.nodes {
		target.machine.Disk.Conditions.ReadErrorRate = readErrorRate
	}
}

// stop ends every fault, and starts the stopped nodes.
func (f *faultInjector) stop() {
	cluster := f.cluster
	cluster.Logger.Info("faults end")
	f.isStopped = true
	cluster.Heal()
	cluster.Network.Filter = nil
	cluster.Network.Release(nil)
	latency := f.config.Network.Latency
	cluster.Network.Conditions = simenv.NetworkConditions{Latency: simenv.Latency{Min: latency.Min, Max: latency.Max}}
	cluster.Resume(cluster.ListNodes()...)
	f.upgrader.completeUpgrade()
	for _, target := range cluster.nodes {
		disk := target.machine.Disk
		disk.IsOverloaded, disk.ShouldFailSync = false, false
		disk.Conditions.ReadErrorRate, disk.Conditions.SyncLatency.TailRate = 0, 0
		target.machine.ClockOffset = 0
		f.counts["failed_sync"] += disk.FailedSyncCount
		f.startIfStopped(target.machine.ID)
	}
	f.counts["lost_message"] = cluster.Network.Counters.Lost
	f.counts["duplicated_message"] = cluster.Network.Counters.Duplicated
}

// schedule runs action after delay, unless the injector has stopped.
func (f *faultInjector) schedule(delay time.Duration, action func()) {
	f.cluster.Schedule(delay, func() {
		if !f.isStopped {
			action()
		}
	})
}

func (f *faultInjector) scheduleNextFault() {
	f.schedule(drawInterval(f.random, f.config.MeanInterval), func() {
		switch {
		case f.isSuspended:
		case simenv.DrawBool(f.random, f.config.ZoneCutRate):
			f.cutOffZone()
		default:
			slices.Concat(faultActions, diskFaultActions)[drawWeightedIndex(f.random, f.config.Weights)].start(f)
		}
		f.scheduleNextFault()
	})
}

// drawDuration returns the duration of one fault. Short faults are more frequent than long ones.
func (f *faultInjector) drawDuration() time.Duration {
	return simenv.DrawDuration(f.random, 0, f.config.MaxDuration>>drawElement(f.random, 0, 0, 2, 6))
}

// drawNodes returns count distinct nodes. Half of the time, the first is the newest leader of some shard.
func (f *faultInjector) drawNodes(count int) []wire.NodeID {
	ids := f.cluster.ListNodes()
	f.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	if simenv.DrawBool(f.random, 0.5) {
		index := slices.Index(ids, drawElement(f.random, f.cluster.invariants.progress...).Leader)
		ids[0], ids[index] = ids[index], ids[0]
	}
	return ids[:count]
}

func (f *faultInjector) drawNode() wire.NodeID { return f.drawNodes(1)[0] }

// drawMinorityCount returns a count from 1 to half of the nodes, rounded up.
func (f *faultInjector) drawMinorityCount() int { return 1 + f.random.IntN((len(f.cluster.nodes)+1)/2) }

func (f *faultInjector) crashOneNode() { f.crashNodes("crash_one", 1) }

func (f *faultInjector) crashManyNodes() {
	f.crashNodes("crash_many", 1+f.random.IntN(len(f.cluster.nodes)))
}

func (f *faultInjector) crashAllNodes() { f.crashNodes("crash_all", len(f.cluster.nodes)) }

func (f *faultInjector) crashNodes(kind string, count int) {
	f.counts[kind]++
	for _, id := range f.drawNodes(count) {
		if !f.cluster.GetMachine(id).IsRunning() {
			continue
		}
		f.cluster.Crash(id)
		if simenv.DrawBool(f.random, f.config.DamageRate) {
			f.damageDisk(id)
		}
		f.schedule(f.drawDuration(), func() { f.startIfStopped(id) })
	}
}

func (f *faultInjector) startIfStopped(id wire.NodeID) {
	if !f.cluster.GetMachine(id).IsRunning() && !f.cluster.nodes[id].isDisabled {
		f.cluster.Restart(id)
		f.checkDamageWasDetected(id)
	}
}

func (f *faultInjector) pauseNodes() {
	f.counts["pause"]++
	ids := f.drawNodes(f.drawMinorityCount())
	f.cluster.Pause(ids...)
	f.schedule(f.drawDuration(), func() { f.cluster.Resume(ids...) })
}

// partitionNodes cuts a set of nodes off from all or some of the others, in one direction or in both.
func (f *faultInjector) partitionNodes() {
	ids := f.drawNodes(len(f.cluster.nodes))
	count := f.drawMinorityCount()
	inside, outside := ids[:count], ids[count:]
	if len(outside) == 0 {
		return
	}
	if simenv.DrawBool(f.random, 0.3) {
		outside = outside[:1+f.random.IntN(len(outside))]
	}
	duration := f.drawDuration()
	block := func(senders, receivers []wire.NodeID) {
		f.cluster.Block(senders, receivers)
		f.schedule(duration, func() { f.cluster.Unblock(senders, receivers) })
	}
	switch f.random.IntN(3) {
	case 0:
		f.counts["one_way_partition"]++
		block(inside, outside)
	case 1:
		f.counts["one_way_partition"]++
		block(outside, inside)
	default:
		f.counts["two_way_partition"]++
		block(inside, outside)
		block(outside, inside)
	}
}

// holdMessages holds what one node sends for a while, and delivers it after the node's later messages.
func (f *faultInjector) holdMessages() {
	id := f.drawNode()
	if slices.Contains(f.holdingSenders, id) {
		return
	}
	f.counts["held_messages"]++
	f.holdingSenders = append(f.holdingSenders, id)
	f.schedule(f.drawDuration()/4, func() {
		f.holdingSenders = slices.DeleteFunc(f.holdingSenders, func(sender wire.NodeID) bool { return sender == id })
		f.schedule(2*f.drawDuration(), func() {
			f.cluster.Network.Release(func(message simenv.Message) bool { return message.From == id })
		})
	})
}

func (f *faultInjector) filterMessage(message simenv.Message) simenv.Verdict {
	if slices.Contains(f.holdingSenders, message.From) {
		return simenv.Hold
	}
	return simenv.Deliver
}

func (f *faultInjector) raiseLossRate() {
	f.counts["loss_burst"]++
	f.cluster.Network.Conditions.LossRate = drawElement(f.random, 0.2, 0.4, 0.8)
	f.schedule(f.drawDuration(), func() { f.cluster.Network.Conditions.LossRate = f.config.Network.LossRate })
}

func (f *faultInjector) stepClock() {
	f.counts["clock_step"]++
	id := f.drawNode()
	limit := drawElement(f.random, 200*time.Millisecond, 10*time.Second, time.Hour, 1000*time.Hour)
	step := simenv.DrawDuration(f.random, -limit, limit)
	f.applyClockStep(id, step)
	f.schedule(3*f.drawDuration(), func() { f.applyClockStep(id, -step) })
}

func (f *faultInjector) failSync() {
	id := f.drawNode()
	disk := f.cluster.GetMachine(id).Disk
	disk.ShouldFailSync = true
	f.schedule(f.drawDuration(), func() {
		disk.ShouldFailSync = false
		f.startIfStopped(id)
	})
}

func (f *faultInjector) overloadDisk() {
	f.counts["overloaded_disk"]++
	id := f.drawNode()
	f.cluster.Logger.Info("disk overload starts", "node", id)
	f.cluster.GetMachine(id).Disk.IsOverloaded = true
	f.schedule(f.drawDuration(), func() {
		f.cluster.Logger.Info("disk overload ends", "node", id)
		f.cluster.GetMachine(id).Disk.IsOverloaded = false
	})
}
