package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/pregenerate"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (r *runner) pregenerateKeys(ctx context.Context) error {
	keys, startedAt := r.Scenario.Keys, time.Now()
	if !keys.IsPregenerated || len(r.localNodes) == 0 {
		return nil
	}
	options := pregenerate.Options{
		Genesis: r.cluster.BuildGenesis(), Keys: keyspace.Keyspace{Seed: r.Scenario.Seed, PreloadedCount: keys.Count},
		WriteRate: r.Scenario.Workload.WritesPerNode * float64(r.Scenario.NodeCount), ZipfExponent: r.Scenario.Workload.ZipfExponent,
		MeanValueSize: keys.MeanValueSize, FillsRecent: keys.HasFullWriteBuffers, StartsAt: wire.NewTimestamp(r.StartTime), DataDirectories: map[wire.NodeID]string{},
	}
	for _, node := range r.localNodes {
		options.DataDirectories[node.ID] = r.cluster.GetDataDirectory(node.ID)
	}
	if err := pregenerate.WriteDataDirectories(ctx, options); err != nil {
		return fmt.Errorf("pregenerate %d keys: %w", keys.Count, err)
	}
	r.logger.Printf("pregenerated the copies of %d nodes in %v", len(r.localNodes), time.Since(startedAt).Round(100*time.Millisecond))
	return nil
}
