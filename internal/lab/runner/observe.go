package runner

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

const (
	pollInterval = 200 * time.Millisecond
	// localRequestTimeout applies to requests that a node answers without its peers.
	localRequestTimeout = time.Second
	// adminRequestTimeout applies to requests that need a read barrier.
	adminRequestTimeout  = 10 * time.Second
	exposurePollInterval = 2 * time.Second
)

// adminPool spreads administration requests over the local nodes, any of which may be down or blocked.
type adminPool struct {
	clients   []*adminapi.Client
	nextIndex atomic.Uint64
}

func newAdminPool(nodes []topology.Node, token string) *adminPool {
	pool := &adminPool{}
	for _, node := range nodes {
		pool.clients = append(pool.clients, adminapi.NewClient(node.GetAdminURL(), token))
	}
	return pool
}

func (p *adminPool) pickClient() *adminapi.Client {
	return p.clients[p.nextIndex.Add(1)%uint64(len(p.clients))]
}

// getDirectory returns one node's cache of the groups.
func (p *adminPool) getDirectory(ctx context.Context) ([]adminapi.GroupSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, localRequestTimeout)
	defer cancel()
	status, err := p.pickClient().GetNodeStatus(ctx)
	return status.Directory, err
}

// getShards returns the status of every shard, or an error if one is unavailable.
func (p *adminPool) getShards(ctx context.Context) ([]adminapi.ShardStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, adminRequestTimeout)
	defer cancel()
	status, err := p.pickClient().GetStatus(ctx)
	for _, shard := range status.Shards {
		if !shard.IsAvailable {
			return nil, fmt.Errorf("shard %d is unavailable: %s", shard.Shard, shard.Error)
		}
	}
	return status.Shards, err
}

func (r *runner) waitUntilReady(ctx context.Context) error {
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: r.clientTLS}, Timeout: localRequestTimeout}
	for _, node := range r.localNodes {
		err := timing.RetryUntilSuccess(ctx, pollInterval, func() error {
			response, err := httpClient.Get(node.GetPublicURL() + "/readyz")
			if err != nil {
				return err
			}
			if response.StatusCode != http.StatusOK {
				err = fmt.Errorf("/readyz returned status %d", response.StatusCode)
			}
			return errors.Join(err, response.Body.Close())
		})
		if err != nil {
			return fmt.Errorf("node %d is not ready; see %s: %w", node.ID, r.Output.GetLogPath(node.ID), err)
		}
	}
	return nil
}

// waitForRotation returns once every shard is on a group that was drawn after cutoff. Machine 0 decides
// this for the whole run.
func (r *runner) waitForRotation(ctx context.Context, cutoff time.Time) error {
	if r.Scenario.Cluster.IsLayoutFrozen || r.Topology.MachineIndex != 0 {
		return nil
	}
	return timing.RetryUntilSuccess(ctx, pollInterval, func() error {
		directory, err := r.admin.getDirectory(context.WithoutCancel(ctx))
		if err != nil {
			return err
		}
		for shard, group := range directory {
			if !group.DrawnAt.After(cutoff) {
				return fmt.Errorf("shard %d is still on the group of epoch %d, drawn before the cutoff", shard, group.Epoch)
			}
		}
		if r.Scenario.Schedule.WaitForExposure && !r.hasExposurePassed() {
			return errors.New("some placements are still older than the cutoff")
		}
		return nil
	})
}

func (r *runner) hasExposurePassed() (hasPassed bool) {
	r.record.AccessRecord(func(record *recording.Record) { hasPassed = record.Input.ExposurePassedAt != 0 })
	return hasPassed
}

// startExposureMonitor records when every placement has become newer than cutoff. Its requests add to the
// load of the nodes, so it runs only if the scenario needs the result.
func (r *runner) startExposureMonitor(ctx context.Context, cutoff time.Time) {
	isNeeded := r.Scenario.Schedule.WaitForExposure || slices.Contains(r.Scenario.Gates.Promises, "A2")
	if !isNeeded || r.Topology.MachineIndex != 0 {
		return
	}
	r.repeatInBackground(ctx, exposurePollInterval, func() {
		if r.hasExposurePassed() {
			return
		}
		shards, err := r.admin.getShards(ctx)
		isExposed := func(shard adminapi.ShardStatus) bool { return !shard.OldestPlacementAt.After(cutoff) }
		if err == nil && !slices.ContainsFunc(shards, isExposed) {
			r.logger.Printf("every placement is newer than the cutoff")
			r.record.AccessRecord(func(record *recording.Record) { record.Input.ExposurePassedAt = timing.GetHistoryTime() })
		}
	})
}
