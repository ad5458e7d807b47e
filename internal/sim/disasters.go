package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/lease"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// From firstDisasterSeed to firstOperatorSeed, ordinary faults end in a disaster. Either a majority returns with old disks, and
// an operator waives the other nodes, or the system shard loses its majority for good.
const firstDisasterSeed = 2_500_000_000_000

// maxWaiverNodeCount is the largest cluster whose recoveries from disks wait for every member.
const maxWaiverNodeCount = 9

// These keys of Report.FaultCounts count what those seeds add.
const (
	waiverCount                  = "waiver"
	systemShardLossCount         = "system_shard_loss"
	writeWithoutSystemShardCount = "write_without_system_shard"
)

func isDisasterSeed(seed uint64) bool { return seed >= firstDisasterSeed && seed < firstOperatorSeed }

func isSystemShardLossSeed(seed uint64) bool { return seed%4 == 0 }

// addDisaster gives a waiver a small cluster whose groups have every node, so that each of them waits for the waived ones.
func (s *scenario) addDisaster() {
	config := &s.Config
	config.NodeCount, config.Settings.EpochDuration = max(3, config.NodeCount), min(config.Settings.EpochDuration, 3*time.Second)
	config.Tuning.GroupSize = max(3, config.Tuning.GroupSize)
	if !isSystemShardLossSeed(config.Seed) {
		config.NodeCount = min(config.NodeCount, maxWaiverNodeCount)
		config.Tuning.GroupSize, config.Tuning.CopyCount = config.NodeCount, config.NodeCount
	}
}

func (r *seedRun) listDisasterPhases() []func() {
	runFaults := func() {
		r.RunFor(r.scenario.FaultDuration)
		r.faults.stop()
	}
	if isSystemShardLossSeed(r.Config.Seed) {
		return []func(){runFaults, r.requireProgress, r.loseSystemShard, r.waitForCalls}
	}
	return []func(){runFaults, r.requireProgress, r.recoverWithoutMinority}
}

// loseSystemShard runs the workload until the leases from the system shard have expired. The check of the history judges it.
func (r *seedRun) loseSystemShard() {
	r.faults.counts[systemShardLossCount]++
	members := r.GetNode(r.GetShardProgress(wire.SystemShard).Leader).GetNodeStatus().Directory[wire.SystemShard].Members
	r.Crash(members[:len(members)/2+1]...)
	r.RunFor(lease.ExpiryDelay)
	r.workload.isStopped = true
	for shard := range wire.ShardID(r.Config.ShardCount) {
		if _, err := r.Put(r.workload.drawNode(), r.FindKey(shard+1, 0), history.MinValueSize); err == nil {
			r.faults.counts[writeWithoutSystemShardCount]++
		}
	}
}

// recoverWithoutMinority requires that the recovered history reuses no version, and keeps its keys when the waived nodes return.
func (r *seedRun) recoverWithoutMinority() {
	r.faults.counts[waiverCount]++
	nodes := r.faults.drawNodes(r.Config.NodeCount)
	waivedCount := 1 + r.faults.random.IntN((len(nodes)-1)/2)
	waived, remaining := nodes[:waivedCount], nodes[waivedCount:]
	lostVersion := r.loseRecentWrites(waived, remaining)

	deadline := r.Now() + progressTimeout
	var keys []history.KeyIndex
	for shard := range wire.ShardID(r.Config.ShardCount + 1) {
		r.retryUntil(deadline, fmt.Sprintf("shard %d did not recover", shard), func(wire.NodeID) error {
			// The status shows whether the waiver has arrived.
			_, _ = r.DiagnoseShard(remaining[0], api.DiagnosisRequest{Shard: shard, WaivedNodes: waived, TokenHash: r.Genesis.Tokens[0].Hash})
			_, err := r.GetShardStatus(remaining[0], shard)
			return err
		})
		if shard != wire.SystemShard {
			keys = append(keys, r.FindKey(shard, history.KeyIndex(2*r.scenario.Workload.KeyCount)))
		}
	}
	for _, key := range keys {
		r.retryUntil(deadline+progressTimeout, "no write was saved after the waiver", func(wire.NodeID) error {
			write, err := r.Put(remaining[0], key, history.MinValueSize)
			// Until the horizon, the shard must save a write without an ID.
			if _, isBeforeHorizon := errors.AsType[*api.HorizonError](err); isBeforeHorizon {
				write = r.NewPut(key, history.MinValueSize)
				write.Request.ID = wire.WriteID{}
				_, err = r.Attempt(remaining[0], write)
			}
			if shard := wire.GetShard(write.Request.Key, r.Config.ShardCount); err == nil && write.Result.Version <= lostVersion[shard] {
				r.Fail(fmt.Errorf("a write has version %d after the waiver, but the lost history has reached %d", write.Result.Version, lostVersion[shard]))
			}
			return err
		})
	}

	r.Heal()
	for _, node := range waived {
		r.faults.startIfStopped(node)
	}
	for end := r.Now() + convergenceTimeout; r.Now() < end && r.GetFailure() == nil; r.RunFor(retryDelay) {
		// The check of the history judges these reads.
		_, _ = r.Get(r.workload.drawNode(), drawElement(r.faults.random, keys...))
	}
	r.requireReadableKeys(keys)
}

// loseRecentWrites restarts remaining from earlier disks, and stops or isolates waived. It returns the version counter of each shard.
func (r *seedRun) loseRecentWrites(waived, remaining []wire.NodeID) (versions []wire.Version) {
	var images []DiskImage
	for _, node := range remaining {
		images = append(images, r.SaveDiskImage(node))
	}
	r.RunFor(simenv.DrawDuration(r.faults.random, 0, 10*time.Second))
	r.workload.isStopped = true
	r.waitForCalls()
	for shard := range wire.ShardID(r.Config.ShardCount + 1) {
		r.retryUntil(r.Now()+progressTimeout, "no status was returned", func(via wire.NodeID) error {
			status, err := r.GetShardStatus(via, shard)
			if err == nil {
				versions = append(versions, status.Version)
			}
			return err
		})
	}
	r.ExceedFaultBound()
	r.DiscardHistory()
	if r.Isolate(waived...); simenv.DrawBool(r.faults.random, 0.5) {
		r.Crash(waived...)
	}
	// A message in transit would name a group whose state no remaining disk has.
	r.Crash(remaining...)
	r.RunFor(time.Second)
	for index, node := range remaining {
		r.RestoreDiskImage(node, images[index])
	}
	r.Restart(remaining...)
	return versions
}

// requireReadableKeys acknowledges each divergence. It then requires an answer for newKeys, and for the workload's keys, whose
// values the history cannot judge.
func (r *seedRun) requireReadableKeys(newKeys []history.KeyIndex) {
	deadline := r.Now() + 2*progressTimeout
	for _, key := range slices.Concat(newKeys, r.log.keys) {
		shard := wire.GetShard(GetKeyName(key), r.Config.ShardCount)
		r.retryUntil(deadline, fmt.Sprintf("no read of key %d succeeded", key), func(via wire.NodeID) error {
			if status, err := r.GetShardStatus(via, shard); err == nil && status.DivergedEpoch != 0 {
				return cmp.Or(r.AcknowledgeDivergence(via, shard, status.DivergedEpoch), api.ErrUnavailable)
			}
			if slices.Contains(newKeys, key) {
				_, err := r.Get(via, key)
				return err
			}
			_, err := await(r.Cluster, func(done func(api.ReadResult, error)) {
				StartCall(r.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
					operations.Read(api.ReadRequest{Key: GetKeyName(key)}, done)
				}, done)
			})
			return err
		})
	}
}
