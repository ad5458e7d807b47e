package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// From firstPastBoundSeed on, more disks are rolled back than a group tolerates. Writes are lost, so the
// history of the fault phase is not checked.
const firstPastBoundSeed = 2_000_000_000_000

const (
	rollbackInterval = 6 * time.Second
	// convergenceTimeout covers a recovery and a rotation.
	convergenceTimeout = 20 * time.Second
)

// These keys of Report.FaultCounts count the shards whose logs conflicted, by their state after the faults.
const (
	convergedShardCount  = "shard_converged_and_reported"
	refusingShardCount   = "shard_refuses"
	unreportedShardCount = "shard_converged_unreported"
)

// ExceedFaultBound lets two leaders share a term, and replicas differ, without failing the cluster.
func (c *Cluster) ExceedFaultBound() { c.invariants.isPastBound = true }

// DiscardHistory removes the operations so far from the history. Later operations must use other keys.
func (c *Cluster) DiscardHistory() { c.log.operations = nil }

// DiagnoseShard sends request to one node, and runs the cluster until it answers.
func (c *Cluster) DiagnoseShard(via wire.NodeID, request api.DiagnosisRequest) (wire.Diagnosis, error) {
	return await(c, func(done func(wire.Diagnosis, error)) {
		StartCall(c, via, func(operations api.Operations, done func(wire.Diagnosis, error)) {
			operations.DiagnoseShard(request, done)
		}, done)
	})
}

// AcknowledgeDivergence opens shard again through one node, and runs the cluster until that node answers.
func (c *Cluster) AcknowledgeDivergence(via wire.NodeID, shard wire.ShardID, epoch wire.Epoch) error {
	_, err := await(c, func(done func(struct{}, error)) {
		StartCall(c, via, func(operations api.Operations, done func(struct{}, error)) {
			operations.AcknowledgeDivergence(shard, epoch, func(err error) { done(struct{}{}, err) })
		}, done)
	})
	return err
}

// rollBackDisks pauses a minority of the nodes, and restarts the others from the images of one earlier time.
func (f *faultInjector) rollBackDisks() {
	f.counts["excess_rollback"]++
	ids, pausedCount := f.drawNodes(len(f.cluster.nodes)), 1+f.random.IntN(1+len(f.cluster.nodes)/4)
	age := drawElement(f.random, 1, 1, 2, 8)
	for _, id := range ids[pausedCount:] {
		if images := f.images[id]; len(images) >= age {
			f.cluster.RestoreDiskImage(id, images[len(images)-age])
			f.startIfStopped(id)
		}
	}
	f.cluster.Pause(ids[:pausedCount]...)
	f.schedule(drawInterval(f.random, rollbackInterval), func() { f.cluster.Resume(ids[:pausedCount]...) })
}

func (r *seedRun) runPastBoundPhase() {
	r.ExceedFaultBound()
	r.oracle = newLossOracle()
	if r.scenario.Faults.DamageRate == 0 {
		r.faults.saveImagesPeriodically()
	}
	for range 1 + r.faults.random.IntN(2) {
		r.RunFor(rollbackInterval)
		r.faults.rollBackDisks()
	}
	r.RunFor(rollbackInterval)
	r.workload.isStopped = true
	r.faults.stop()
	r.RunFor(convergenceTimeout)
}

// requireConvergenceOrRefusal requires each shard either to be unavailable, or to give the same answers
// through every node and to report the divergence that a running process has found.
func (r *seedRun) requireConvergenceOrRefusal() {
	var availableShards []wire.ShardID
	for shard := range wire.ShardID(r.Config.ShardCount + 1) {
		status, err := r.GetShardStatus(r.workload.drawNode(), shard)
		reporter, wasFound := r.invariants.reporters[shard]
		index, hasConflict := r.invariants.findConflictingIndex(shard, r.isRunning)
		if err == nil {
			r.requireLossReport(shard, status.DivergedEpoch != 0)
		}
		switch {
		case err != nil:
			r.faults.counts[refusingShardCount]++
			diagnosis, _ := r.DiagnoseShard(r.workload.drawNode(), api.DiagnosisRequest{Shard: shard})
			// An available system shard renews every lease, so a missing one is then no cause.
			isLeaseLost := !diagnosis.HasLease && !slices.Contains(availableShards, wire.SystemShard)
			if diagnosis.HasState && !isLeaseLost && diagnosis.DivergedEpoch == 0 && len(diagnosis.AwaitedNodes) == 0 {
				r.Fail(fmt.Errorf("shard %d is unavailable, and its diagnosis has no cause", shard))
			}
			continue
		case status.DivergedEpoch != 0:
			r.faults.counts[convergedShardCount]++
			// A shard that stays closed gives explicit errors, which the checks below accept.
			_ = r.AcknowledgeDivergence(r.workload.drawNode(), shard, status.DivergedEpoch)
		case wasFound && r.isRunning(reporter):
			r.Fail(fmt.Errorf("node %d found a divergence of shard %d, whose status does not report it", reporter.node, shard))
		case hasConflict:
			r.Fail(fmt.Errorf("running processes have applied different entries at %+v, and the status does not report it: %+v", index, r.invariants.entries[index]))
		case r.invariants.conflictingShards[shard]:
			r.faults.counts[unreportedShardCount]++
		}
		availableShards = append(availableShards, shard)
	}
	for _, key := range r.log.keys {
		r.requireEqualReads(key)
	}
	r.DiscardHistory()
	for _, shard := range availableShards {
		if shard == wire.SystemShard {
			continue
		}
		// The check of the history judges these operations, and accepts explicit errors.
		key := r.FindKey(shard, history.KeyIndex(r.scenario.Workload.KeyCount))
		for _, via := range r.ListNodes() {
			_, _ = r.Put(r.workload.drawNode(), key, r.workload.drawValueSize())
			_, _ = r.Get(via, key)
		}
	}
}

func (c *Cluster) isRunning(process processID) bool {
	return c.nodes[process.node].startIndex == process.startIndex
}

// requireEqualReads reads key through every node. It accepts errors, because every copy may be lost.
func (r *seedRun) requireEqualReads(key history.KeyIndex) {
	var first *api.ReadResult
	for _, via := range r.ListNodes() {
		StartCall(r.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
			operations.Read(api.ReadRequest{Key: GetKeyName(key)}, done)
		}, func(result api.ReadResult, err error) {
			switch {
			case err != nil:
			case first == nil:
				first = &result
			case result.Version != first.Version || !bytes.Equal(result.Value, first.Value):
				r.Fail(fmt.Errorf("key %d has version %d through node %d, and another value at version %d through another node", key, result.Version, via, first.Version))
			}
		})
	}
	r.waitForCalls()
}
