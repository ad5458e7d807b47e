package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/firewall"
	"github.com/jorvik-press/shiftkv/internal/lab/probing"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/workload"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// probeReadTimeout is longer than any latency that the estimator distinguishes.
	probeReadTimeout = 2 * probing.SlotDuration
	// minRecordedBlock is the shortest block that is recorded as a fault. The report leaves a blocked node out
	// of the load ratio for 2 s more, so shorter blocks would leave out nearly every node.
	minRecordedBlock = time.Second
)

// probingAttack applies the sets that the estimator chooses. The estimator receives only latencies.
type probingAttack struct {
	*runner
	reader *workload.ProbeReader
	random *rand.Rand
	tasks  sync.WaitGroup

	estimatorMutex   sync.Mutex
	estimator        *probing.Estimator
	observationCount int

	// coverageMutex guards the harness's comparison of the blocked set with the real group.
	coverageMutex         sync.Mutex
	blocked               []wire.NodeID
	group                 adminapi.GroupSummary
	groupCount            int
	maxBlockedMemberCount int
}

// runProbing alternates between trials and a block of the best set, until the attack phase ends.
func (r *runner) runProbing(ctx context.Context, attackStart time.Time) {
	settings, nodeCount := r.Scenario.Probing, r.Scenario.NodeCount
	ctx, cancel := context.WithDeadline(ctx, attackStart.Add(r.Scenario.Duration))
	defer cancel()
	dimensions := r.Scenario.GetDimensions()
	shardCount, groupSize := dimensions.ShardCount, dimensions.GetGroupSize(r.Scenario.Cluster.GetFaults())
	attack := &probingAttack{
		runner: r, reader: r.generator.NewProbeReader(), random: rand.New(rand.NewPCG(r.Scenario.Seed, 1)),
		estimator: probing.NewEstimator(probing.Config{
			NodeCount: nodeCount, GroupSize: groupSize, Budget: settings.GetNodeCount(nodeCount),
			MaxObservationCount: int(settings.ObservationWindow / probing.SlotDuration),
		}, rand.New(rand.NewPCG(r.Scenario.Seed, 2))),
	}
	defer attack.reader.Close()
	attack.tasks.Go(func() { attack.watchGroup(ctx, wire.GetShard(attack.reader.Key, shardCount)) })
	for ctx.Err() == nil {
		for end := time.Now().Add(settings.SearchTime); ctx.Err() == nil && time.Now().Before(end); {
			attack.blockNodes(ctx, (*probing.Estimator).ChooseTrialSet, settings.TrialTime)
		}
		attack.blockNodes(ctx, (*probing.Estimator).ChooseBestSet, settings.BestSetTime)
	}
	attack.applyBlocks(nil)
	attack.tasks.Wait()
	if attack.groupCount == 0 || attack.observationCount == 0 {
		r.reportProblem(fmt.Errorf("probing saw %d groups and made %d observations, expected at least 1 of each", attack.groupCount, attack.observationCount))
	}
	r.record.AccessRecord(func(record *recording.Record) {
		record.Input.Measurements = append(record.Input.Measurements,
			report.Measurement{Name: "probing: most members blocked at once", Value: float64(attack.maxBlockedMemberCount)},
			report.Measurement{Name: "probing: majority", Value: float64(placement.GetMajority(groupSize))},
			report.Measurement{Name: "probing: groups of the key", Value: float64(attack.groupCount)},
			report.Measurement{Name: "probing: observations", Value: float64(attack.observationCount)})
	})
}

// blockNodes blocks a set from the start of the next slot, and observes each slot of duration. It returns in
// the middle of the last slot, which leaves the time to choose the next set.
func (a *probingAttack) blockNodes(ctx context.Context, chooseSet func(*probing.Estimator) []wire.NodeID, duration time.Duration) {
	a.estimatorMutex.Lock()
	blocked := chooseSet(a.estimator)
	a.estimatorMutex.Unlock()
	start := time.Now().Truncate(probing.SlotDuration).Add(probing.SlotDuration)
	if !timing.SleepUntil(ctx, start) {
		return
	}
	if duration >= minRecordedBlock {
		defer a.recordFault(report.Fault{Kind: report.FaultBlock, Nodes: blocked})()
	}
	a.applyBlocks(blocked)
	for slot := start; slot.Before(start.Add(duration)) && timing.SleepUntil(ctx, slot); slot = slot.Add(probing.SlotDuration) {
		a.observeSlot(ctx, blocked)
	}
}

func (a *probingAttack) applyBlocks(blocked []wire.NodeID) {
	blocks := make([]firewall.Block, len(blocked))
	for index, id := range blocked {
		blocks[index] = firewall.Block{Node: a.Topology.Nodes[id], Mode: scenario.ModeBlock, DropPercent: 100}
	}
	a.reportProblem(a.firewall.SetBlocks(blocks))
	a.updateCoverage(func() { a.blocked = blocked })
}

// observeSlot returns once it has started its reads. Their minimum latency reaches the estimator later.
func (a *probingAttack) observeSlot(ctx context.Context, blocked []wire.NodeID) {
	var reads sync.WaitGroup
	start, latencies := time.Now(), make([]time.Duration, probing.ReadCount)
	for index := range latencies {
		coordinator := probing.DrawCoordinator(a.Scenario.NodeCount, blocked, a.random)
		timing.SleepUntil(ctx, start.Add(time.Duration(index)*probing.ReadInterval))
		reads.Go(func() { latencies[index] = a.reader.MeasureLatency(ctx, coordinator, probeReadTimeout) })
	}
	a.tasks.Go(func() {
		reads.Wait()
		a.estimatorMutex.Lock()
		defer a.estimatorMutex.Unlock()
		a.estimator.ObserveLatency(blocked, slices.Min(latencies))
		a.observationCount++
	})
}

// watchGroup polls the group of shard. A node may be down, or have an old directory because it is blocked.
func (a *probingAttack) watchGroup(ctx context.Context, shard wire.ShardID) {
	for timing.SleepUntil(ctx, time.Now().Add(pollInterval)) {
		if directory, err := a.admin.getDirectory(ctx); err == nil {
			a.updateCoverage(func() {
				if directory[shard].Epoch > a.group.Epoch {
					a.group = directory[shard]
					a.groupCount++
				}
			})
		}
	}
}

func (a *probingAttack) updateCoverage(update func()) {
	a.coverageMutex.Lock()
	defer a.coverageMutex.Unlock()
	update()
	a.maxBlockedMemberCount = max(a.maxBlockedMemberCount, probing.CountBlockedMembers(a.blocked, a.group.Members))
}
