//go:build nextformat

package sim

import (
	"context"
	"errors"
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

var finalizationNodeCount = flag.Int("finalization-nodes", 64, "the node count of TestUpgrade_FinalizationWithATenthOfTheNodesBlocked")

func TestUpgrade_SeedsReplaceProgramsAndFinalize(t *testing.T) {
	for _, first := range []uint64{1, firstPastBoundSeed, firstOperatorSeed} {
		counts := runSeeds(t, first, quickSeedCount/4, Options{}).FaultCounts
		for _, kind := range []string{programUpgradeCount, programRollbackCount, refusedRollbackCount, finalizationCount} {
			if counts[kind] == 0 {
				t.Errorf("the seeds from %d have no %s", first, kind)
			}
		}
	}
}

// startCheckedLoad reads and writes through nodes, fails the cluster at any error, and records the slowest read.
func startCheckedLoad(c *Cluster, nodes []wire.NodeID, slowestRead *time.Duration) {
	const keyCount = 200
	via, key, startedAt := drawElement(c.Random, nodes...), history.KeyIndex(c.Random.IntN(keyCount)), c.Now()
	if c.Random.IntN(10) == 0 {
		c.StartAttempt(via, c.NewPut(key, 200), func(_ api.WriteResult, err error) {
			if err != nil {
				c.Fail(err)
			}
		})
	} else {
		c.StartGet(via, key, api.ReadRequest{}, func(_ api.ReadResult, err error) {
			if *slowestRead = max(*slowestRead, c.Now()-startedAt); err != nil {
				c.Fail(err)
			}
		})
	}
	c.Schedule(5*time.Millisecond, func() { startCheckedLoad(c, nodes, slowestRead) })
}

func TestUpgrade_FinalizationWithATenthOfTheNodesBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeCount, oldCount := *finalizationNodeCount, *finalizationNodeCount/10
		c := NewCluster(Config{
			Seed: 1, NodeCount: nodeCount, ShardCount: placement.GetShardCount(nodeCount), CacheSize: 1 << 20,
			Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
			Programs: slices.Repeat([]wire.Format{PreviousFormat}, oldCount),
		})
		oldNodes, others, via := c.ListNodes()[:oldCount], c.ListNodes()[oldCount:], wire.NodeID(nodeCount-1)
		finalize := func() error {
			_, err := callAdmin(c, via, (*admin.Service).FinalizeUpgrade, adminapi.Finalization{Format: wire.FormatVersion})
			return err
		}
		c.RunFor(40 * time.Second)
		if err := finalize(); !errors.Is(err, adminapi.ErrRefused) {
			t.Fatalf("with old nodes that answer, the finalization returned %v", err)
		}
		c.Isolate(c.ListNodes()[:2*oldCount]...)
		if err := finalize(); !errors.Is(err, adminapi.ErrRefused) {
			t.Fatalf("with a fifth of the nodes blocked, the finalization returned %v", err)
		}
		c.Heal()
		c.Isolate(oldNodes...)
		c.RunFor(20 * time.Second)

		var slowestRead time.Duration
		startCheckedLoad(c, others, &slowestRead)
		c.RunFor(5 * time.Second)
		slowestBefore := slowestRead
		if err := errors.Join(finalize(), finalize()); err != nil {
			t.Fatal(err)
		}
		committedAt := c.Now()
		for status := (adminapi.ClusterStatus{Shards: []adminapi.ShardStatus{{}}}); status.CountShardsBefore(wire.FormatVersion) > 0; c.RunFor(time.Second) {
			status, _ = callAdmin(c, via, func(s *admin.Service, ctx context.Context, actor wire.Token, _ struct{}) (adminapi.ClusterStatus, error) {
				return s.GetClusterStatus(ctx, actor)
			}, struct{}{})
			if c.GetFailure() != nil || c.Now() > committedAt+30*time.Second {
				t.Fatalf("%d shards lack the format, with the failure %v", status.CountShardsBefore(wire.FormatVersion), c.GetFailure())
			}
		}
		adoptionTime := c.Now() - committedAt
		c.Heal()
		c.RunFor(10 * time.Second)
		for _, id := range oldNodes {
			if c.GetNode(id).GetNodeStatus().Formats.CheckActive() == nil {
				t.Errorf("node %d has not learned that it needs another program", id)
			}
		}
		if err := c.Check(); err != nil || slowestRead > 2*time.Second {
			t.Errorf("the slowest read took %v, and the check returned %v", slowestRead, err)
		}
		t.Logf("adoption within %v; slowest read %v, and %v before the finalization", adoptionTime, slowestRead, slowestBefore)
	})
}
