package httpapi

import (
	"context"
	"encoding/hex"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/api"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

const (
	maxConcurrentShardQueries = 32
	// clusterStatusTimeout is shorter than the default timeout of "shiftkv status".
	clusterStatusTimeout = 8 * time.Second
)

func (handler *adminHandler) serveClusterStatus(*request, wire.Token) response {
	node, err := handler.node.getStatus()
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	status := adminapi.ClusterStatus{
		ClusterID:  hex.EncodeToString(node.ClusterID[:]),
		NodeCount:  len(node.Nodes),
		ShardCount: node.ShardCount,
		Shards:     make([]adminapi.ShardStatus, node.ShardCount+1),
	}
	ctx, cancel := context.WithTimeout(handler.node.lifetime, clusterStatusTimeout)
	defer cancel()
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentShardQueries)
	for index := range status.Shards {
		queries.Go(func() error {
			status.Shards[index] = handler.getShardStatus(ctx, wire.ShardID(index))
			return nil
		})
	}
	_ = queries.Wait()
	for _, shard := range status.Shards {
		if !shard.IsAvailable {
			status.UnavailableShardCount++
		} else if !shard.OldestPlacementAt.IsZero() {
			status.ExposureAgeSeconds = max(status.ExposureAgeSeconds, time.Since(shard.OldestPlacementAt).Seconds())
		}
	}
	return newJSONResponse(status)
}

func (handler *adminHandler) getShardStatus(ctx context.Context, shard wire.ShardID) adminapi.ShardStatus {
	if ctx.Err() != nil {
		return adminapi.ShardStatus{Shard: shard, Error: "the timeout expired before the shard was asked"}
	}
	status, err := api.Call(ctx, handler.node.backend, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	if err != nil {
		return adminapi.ShardStatus{Shard: shard, Error: err.Error()}
	}
	return adminapi.ShardStatus{
		Shard:                  shard,
		IsAvailable:            true,
		Epoch:                  status.Epoch,
		Members:                status.Members,
		ActiveMembers:          status.ActiveMembers,
		Leader:                 status.Leader,
		HasLeader:              status.HasLeader,
		GroupDrawnAt:           convertTimestamp(status.GroupDrawnAt),
		OldestPlacementAt:      convertTimestamp(status.OldestPlacementAt),
		PendingRelocationCount: status.PendingRelocationCount,
		PageCount:              status.PageCount,
		PagedKeyCount:          status.PagedKeyCount,
		RecentCount:            status.RecentCount,
		ResultCount:            status.ResultCount,
		Watermark:              status.Watermark,
		Version:                status.Version,
	}
}

func (handler *adminHandler) serveNodeStatus(*request, wire.Token) response {
	status, err := handler.node.getStatus()
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	document := adminapi.NodeStatus{
		ID:                 status.ID,
		ClusterID:          hex.EncodeToString(status.ClusterID[:]),
		ShardCount:         status.ShardCount,
		IsReady:            status.IsReady,
		CatalogVersion:     status.CatalogVersion,
		GroupCount:         status.GroupCount,
		ClientRequestCount: handler.metrics.requestCount.Load(),
		Counters:           status.Counters,
	}
	for _, node := range status.Nodes {
		document.Nodes = append(document.Nodes, adminapi.Node{
			ID: node.ID, Address: node.Address, PublicURL: node.PublicURL, Host: node.Host, Zone: node.Zone, IsDraining: node.IsDraining,
		})
	}
	for _, group := range status.Directory {
		document.Directory = append(document.Directory, adminapi.GroupSummary{
			Epoch: group.Epoch, Members: group.Members, DrawnAt: convertTimestamp(group.DrawnAt),
		})
	}
	return newJSONResponse(document)
}

// convertTimestamp maps the zero timestamp to the zero time, which JSON omits.
func convertTimestamp(timestamp wire.Timestamp) time.Time {
	if timestamp == 0 {
		return time.Time{}
	}
	return timestamp.ToTime()
}
