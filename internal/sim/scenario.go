package sim

import (
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// The random streams of a seed. Stream 0 belongs to the world.
const (
	scenarioStream = iota + 1
	workloadStream
	faultStream
	operatorStream
	programStream
	upgradeStream
	zoneStream
	feedStream
	followerRandomStream
	consumerStream
	repetitionStream
)

// From firstLargeBudgetSeed on, recent holds many records through rotations, snapshots and relocations. Such a
// seed may never exceed its budget, so it needs no flush to pass.
const firstLargeBudgetSeed = 1_000_000_000_000

// scenario is everything that a seed fixes before its run starts.
type scenario struct {
	Config   Config
	Workload workloadConfig
	Faults   faultConfig
	Operator operatorConfig
	// FaultDuration is the least duration of the fault phase.
	FaultDuration time.Duration
	// HasFinalPowerLoss restarts all nodes before the final reads, so that no cache hides a lost object.
	HasFinalPowerLoss bool
}

func drawScenario(seed uint64) scenario {
	random := simenv.NewRandom(seed, scenarioStream)
	config := drawConfig(random)
	config.Seed = seed
	if groupSize := config.Tuning.GroupSize; config.Tuning.ReadWeight > 1 && groupSize >= 3 && groupSize <= 5 {
		// Only a cluster of over three times the group size uses relays.
		config.NodeCount = max(config.NodeCount, 3*groupSize+1)
	}
	drawn := scenario{
		Config:            config,
		Workload:          drawWorkloadConfig(random, config.Tuning.InlineValueSize),
		Faults:            drawFaultConfig(random),
		FaultDuration:     simenv.DrawDuration(random, 5*time.Second, 15*time.Second),
		HasFinalPowerLoss: simenv.DrawBool(random, 0.7),
	}
	if seed >= firstLargeBudgetSeed {
		drawn.Config.Tuning.RecentBudget = drawElement(random, 512, 1<<10, 2<<10, 64<<10)
		drawn.Config.Settings.RelocationPeriod = simenv.DrawDuration(random, 2*time.Second, 40*time.Second)
		// With few keys, every value would be overwritten before it is old enough for a relocation.
		drawn.Workload.KeyCount *= 4
	}
	if seed >= firstOperatorSeed {
		drawn.addOperator(random)
	} else if seed >= firstPastBoundSeed {
		// With long epochs, the old disks belong to the current group.
		duration := drawn.Config.Settings.EpochDuration
		drawn.Config.Settings.EpochDuration = drawElement(random, duration, 4*duration, 1000*duration)
	}
	if isDisasterSeed(seed) {
		drawn.addDisaster()
	}
	if tuning := &drawn.Config.Tuning; simenv.DrawBool(random, 0.6) {
		// Small groups take the write path of large ones.
		tuning.LargeGroupSize, tuning.FreshValueSize, tuning.FreshBudget = 1, 400, drawElement(random, 1, 500, 2000)
		drawn.Workload.ValueSizes = append(drawn.Workload.ValueSizes, tuning.FreshValueSize, tuning.FreshValueSize+1)
	}
	drawn.addFeed(simenv.NewRandom(seed, feedStream))
	drawn.Config.Programs = drawPrograms(drawn.Config)
	if isRepetitionSeed(seed) {
		drawn.addRepetitions(random)
	}
	return drawn
}

func drawConfig(random *rand.Rand) Config {
	nodeCount := drawElement(random, 1, 2, 3, 3, 3, 4, 5, 5, 5, 5, 6, 6, 6, 7, 7, 7, 8, 9, 9, 10+random.IntN(7))
	return Config{
		NodeCount:  nodeCount,
		ShardCount: drawElement(random, 1, 1, 2, 3),
		CacheSize:  drawElement[int64](random, 1, 4<<10, 1<<20),
		Settings: wire.Settings{
			EpochDuration:    simenv.DrawDuration(random, time.Second, 3*time.Second),
			RelocationPeriod: simenv.DrawDuration(random, 2*time.Second, 10*time.Second),
		},
		Tuning: core.Tuning{
			GroupSize:       min(nodeCount, drawElement(random, 3, 3, 4, 5, 5, 5, 5, 6, 7, 7, 9, 16)),
			CopyCount:       drawElement(random, 2, 3, 3, 4, 4, 6, 16),
			PageSize:        drawElement(random, 256, 512, 1024, 4096),
			RecentBudget:    drawElement(random, 32, 64, 128, 256),
			InlineValueSize: drawElement(random, 16, 32, 64),
			CompactionBytes: drawElement(random, 512, 4<<10, 64<<10),
			DeletionDelay:   drawElement(random, time.Millisecond, 100*time.Millisecond, 2*time.Second),
			ResultRetention: drawElement(random, 2*time.Second, 6*time.Second, time.Minute),
			WatermarkWindow: drawElement(random, 1, 2, 4),
			ReadWeight:      drawElement[uint32](random, 1, 1, 1, 1, 1, 1, 1, 20, 40, 200),
		},
	}
}

// drawElement returns one of choices, uniformly.
func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// actionTable lists what an Actor can start, each with the weights that a seed chooses from.
type actionTable[Actor any] []struct {
	start   func(Actor)
	weights []int
}

// drawWeights returns one weight for each action.
func (table actionTable[Actor]) drawWeights(random *rand.Rand) (weights []int) {
	for _, action := range table {
		weights = append(weights, drawElement(random, action.weights...))
	}
	return weights
}

// drawWeightedIndex returns an index of weights in proportion to its weight. The sum must be positive.
func drawWeightedIndex(random *rand.Rand, weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	index, remainder := 0, random.IntN(total)
	for remainder >= weights[index] {
		remainder -= weights[index]
		index++
	}
	return index
}

// drawInterval returns the time to the next event of a Poisson process.
func drawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// drawRunningNode returns a running node, or any node if all are stopped.
func (c *Cluster) drawRunningNode(random *rand.Rand) wire.NodeID {
	index := random.IntN(len(c.nodes))
	for range c.nodes {
		if c.nodes[index].machine.IsRunning() {
			break
		}
		index = (index + 1) % len(c.nodes)
	}
	return wire.NodeID(index)
}
