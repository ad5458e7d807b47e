package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/attacker"
	"github.com/jorvik-press/shiftkv/internal/lab/faultplan"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// snapshotKey is where machine 0 stores its snapshot for the other machines.
const snapshotKey = "lab/snapshot"

const (
	layoutPageSize        = 1000
	layoutScanConcurrency = 16
)

// obtainSnapshot writes the snapshot to the output directory. Machine 0 takes it, and the others read that
// machine's copy through the store.
func (r *runner) obtainSnapshot(ctx context.Context) error {
	if r.Topology.MachineIndex != 0 {
		encoded, err := r.fetchSharedValue(ctx, snapshotKey)
		if err != nil {
			return err
		}
		return recording.WriteFileAtomically(r.Output.GetSnapshotPath(), encoded)
	}
	encoded, err := os.ReadFile(r.Output.GetSnapshotPath())
	if errors.Is(err, os.ErrNotExist) {
		if encoded, err = r.takeSnapshot(ctx); err == nil {
			err = recording.WriteFileAtomically(r.Output.GetSnapshotPath(), encoded)
		}
	}
	if err != nil {
		return err
	}
	return r.shareValue(ctx, snapshotKey, encoded)
}

// loadSnapshot reads the snapshot from the output directory. A machine that missed the snapshot phase
// tries once more to obtain it.
func (r *runner) loadSnapshot(ctx context.Context) (attacker.Snapshot, error) {
	if _, err := os.Stat(r.Output.GetSnapshotPath()); err != nil {
		ctx, cancel := context.WithTimeout(ctx, r.Scenario.Schedule.Snapshot+r.Scenario.Schedule.Rotation)
		defer cancel()
		if err := r.obtainSnapshot(ctx); err != nil {
			return attacker.Snapshot{}, err
		}
	}
	encoded, err := os.ReadFile(r.Output.GetSnapshotPath())
	if err != nil {
		return attacker.Snapshot{}, err
	}
	return attacker.DecodeSnapshot(encoded, r.Scenario.NodeCount)
}

// takeSnapshot reads the layout through the administration API, and returns the encoded snapshot.
func (r *runner) takeSnapshot(ctx context.Context) ([]byte, error) {
	var shards []adminapi.ShardStatus
	fetchShards := func() (err error) { shards, err = r.admin.getShards(ctx); return err }
	if err := timing.RetryUntilSuccess(ctx, pollInterval, fetchShards); err != nil {
		return nil, err
	}
	builder := attacker.NewSnapshotBuilder(r.Scenario, len(shards)-1)
	scans, scanContext := errgroup.WithContext(ctx)
	scans.SetLimit(layoutScanConcurrency)
	for _, shard := range shards[1:] {
		for _, keyRange := range builder.GetKeyRanges() {
			scans.Go(func() error { return r.scanLayout(scanContext, shard.Shard, keyRange, builder) })
		}
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	// The groups change fastest, so they are read last.
	if err := timing.RetryUntilSuccess(ctx, pollInterval, fetchShards); err != nil {
		return nil, err
	}
	snapshot := builder.Build(shards, time.Now())
	encoded, err := snapshot.Encode()
	if err != nil {
		return nil, err
	}
	return encoded, r.recordTargets(snapshot, encoded)
}

func (r *runner) scanLayout(ctx context.Context, shard wire.ShardID, keyRange attacker.KeyRange, builder *attacker.SnapshotBuilder) error {
	for start := keyRange.Start; start < keyRange.End; {
		var layout adminapi.Layout
		err := timing.RetryUntilSuccess(ctx, pollInterval, func() (err error) {
			attemptContext, cancel := context.WithTimeout(ctx, adminRequestTimeout)
			defer cancel()
			layout, err = r.admin.pickClient().ScanLayout(attemptContext, shard, start, layoutPageSize)
			return err
		})
		if err != nil {
			return fmt.Errorf("scan the layout of shard %d from key %q: %w", shard, start, err)
		}
		builder.AddEntries(slices.DeleteFunc(layout.Entries, func(entry adminapi.LayoutEntry) bool { return string(entry.Key) >= keyRange.End }))
		if start = string(layout.NextStart); start == "" {
			break
		}
	}
	return nil
}

// recordTargets records what the attack would disable if the layout did not change. The attack is planned
// from the encoded snapshot, as on every machine, and its damage is found in the complete one.
func (r *runner) recordTargets(snapshot attacker.Snapshot, encoded []byte) error {
	shared, err := attacker.DecodeSnapshot(encoded, r.Scenario.NodeCount)
	if err != nil {
		return err
	}
	r.record.AccessRecord(func(record *recording.Record) {
		input := &record.Input
		var previousNodes []wire.NodeID
		for _, event := range faultplan.Build(r.Scenario, shared, r.Topology.GetNodesOfOneMachine()) {
			if event.Mode != "" && !slices.Equal(event.Nodes, previousNodes) {
				shards, keys := snapshot.FindDamage(event.Nodes)
				input.TargetedShards, input.TargetedKeys = append(input.TargetedShards, shards...), append(input.TargetedKeys, keys...)
				previousNodes = event.Nodes
			}
		}
		input.TargetedShards = slices.Compact(slices.Sorted(slices.Values(input.TargetedShards)))
		input.TargetedKeys = slices.Compact(slices.Sorted(slices.Values(input.TargetedKeys)))
		record.ShardCount = snapshot.GetShardCount()
		r.logger.Printf("in the layout of the cutoff, the attack disables %d of %d shards, and all copies of %d keys",
			len(input.TargetedShards), snapshot.GetShardCount(), len(input.TargetedKeys))
	})
	return r.saveRecord()
}
