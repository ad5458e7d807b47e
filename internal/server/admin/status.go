package admin

import (
	"context"
	"encoding/hex"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxConcurrentShardQueries = 32
	// maxShardQueryDelay bounds the time for which the queries of unavailable shards delay those of the others.
	maxShardQueryDelay = 250 * time.Millisecond
	// minShardQueryInterval takes precedence from 800 shards on, and bounds the rate of unanswered queries.
	minShardQueryInterval = 10 * time.Millisecond
	// clusterStatusTimeout is shorter than the default timeout of "shiftkv status".
	clusterStatusTimeout = 8 * time.Second
	// diagnosisAllowance is the part of it that is reserved for the diagnosis of unavailable shards.
	diagnosisAllowance = time.Second
)

// visitShards calls visit concurrently for the shards from first to last, and waits for the calls. A slow call stops
// counting towards maxConcurrentShardQueries, so that every call starts within maxShardQueryDelay.
func visitShards(first, last int, visit func(wire.ShardID)) {
	var calls sync.WaitGroup
	semaphore := make(chan struct{}, maxConcurrentShardQueries)
	holdTimeout := max(maxShardQueryDelay/time.Duration(last/maxConcurrentShardQueries+1), minShardQueryInterval)
	for shard := first; shard <= last; shard++ {
		semaphore <- struct{}{}
		calls.Go(func() {
			releaseSemaphore := sync.OnceFunc(func() { <-semaphore })
			defer releaseSemaphore()
			defer time.AfterFunc(holdTimeout, releaseSemaphore).Stop()
			visit(wire.ShardID(shard))
		})
	}
	calls.Wait()
}

// GetClusterStatus asks every shard for its status.
func (s *Service) GetClusterStatus(ctx context.Context, _ wire.Token) (adminapi.ClusterStatus, error) {
	node, err := s.GetNodeStatus(ctx)
	if err != nil {
		return adminapi.ClusterStatus{}, err
	}
	catalog, err := s.GetCatalog(ctx, false)
	if err == nil && catalog.Restore.RefusesWrites() {
		if current, err := s.GetCatalog(ctx, true); err == nil {
			catalog = current
		}
	}
	if err != nil {
		return adminapi.ClusterStatus{}, err
	}
	status := adminapi.ClusterStatus{
		ClusterID:          hex.EncodeToString(node.ClusterID[:]),
		NodeCount:          len(node.Nodes),
		InactiveNodeCount:  len(node.Nodes) - countActiveNodes(node.Nodes, nil),
		LargestZoneSize:    placement.NewZoneSizes(node.Nodes).GetDimensions(node.ShardCount).LargestZoneSize,
		Faults:             node.Faults,
		ShardCount:         node.ShardCount,
		ActiveFormat:       node.Formats.Active,
		AbsentNodes:        node.AbsentNodes,
		HolderVersion:      node.HolderVersion,
		IsRelocationPaused: node.IsRelocationPaused,
		IsFrozen:           node.Succession.IsFrozen,
		AwaitsRetirement:   node.Succession.AwaitsRetirement,
		SuccessorID:        node.Succession.SuccessorID,
		Shards:             make([]adminapi.ShardStatus, node.ShardCount+1),
	}
	ctx, cancel := context.WithTimeout(ctx, clusterStatusTimeout)
	defer cancel()
	queryContext, cancelQueries := context.WithTimeout(ctx, clusterStatusTimeout-diagnosisAllowance)
	defer cancelQueries()
	visitShards(0, node.ShardCount, func(shard wire.ShardID) { status.Shards[shard] = s.getShardStatus(queryContext, shard) })
	s.diagnoseUnavailableShards(ctx, &status)
	markRestoringShards(&status, catalog.Restore)
	status.WriteIDHorizon = getWriteIDHorizon(node, status.Shards[1:])
	for index, shard := range status.Shards {
		status.ActiveFormat = max(status.ActiveFormat, shard.Format)
		if !shard.IsAvailable {
			if index < len(node.Directory) && !shard.HasAnswered() {
				status.Shards[index].Members = node.Directory[index].Members
			}
			status.UnavailableShardCount++
		} else if !shard.OldestPlacementAt.IsZero() {
			status.ExposureAgeSeconds = max(status.ExposureAgeSeconds, node.Time.ToTime().Sub(shard.OldestPlacementAt).Seconds())
		}
	}
	return status, nil
}

// getWriteIDHorizon returns the zero time unless one of dataShards still refuses the IDs of correct clocks. The floors
// bound the node's estimate, as in index.State.GetWriteIDHorizon.
func getWriteIDHorizon(node api.NodeStatus, dataShards []adminapi.ShardStatus) time.Time {
	var horizon wire.Timestamp
	for _, shard := range dataShards {
		horizon = max(horizon, min(node.WriteIDHorizon, shard.WriteIDFloor.Add(wire.MaxWriteIDLead)))
	}
	if horizon <= node.Time {
		return time.Time{}
	}
	return convertTimestamp(horizon)
}

func (s *Service) getShardStatus(ctx context.Context, shard wire.ShardID) adminapi.ShardStatus {
	if ctx.Err() != nil {
		return adminapi.ShardStatus{Shard: shard, Error: "the timeout expired before the shard was asked"}
	}
	status, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
	if err != nil {
		return adminapi.ShardStatus{Shard: shard, Error: err.Error()}
	}
	var errorText string
	if status.IsRestoring {
		errorText = "the restore of the shard is not complete"
	}
	return adminapi.ShardStatus{
		Shard:                  shard,
		IsAvailable:            !status.IsRestoring,
		IsRestoring:            status.IsRestoring,
		Error:                  errorText,
		Format:                 status.Format,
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
		RollbackLimit:          status.RollbackLimit,
		DivergedEpoch:          status.DivergedEpoch,
		ExpiresCurrentIDs:      status.ExpiresCurrentIDs,
		WriteIDFloor:           status.WriteIDFloor,
		IsFull:                 status.IsFull,
		HasDrainingPredecessor: status.HasDrainingPredecessor,
		Copies:                 adminapi.CopySummary(status.Copies),
		Watermark:              status.Watermark,
		Version:                status.Version,
		RotationVersion:        status.RotationVersion,
		RelayoutVersion:        status.RelayoutVersion,
		SettingsVersion:        status.SettingsVersion,
		OldestEpoch:            status.OldestEpoch,
	}
}

// DescribeNodeStatus converts status to its document, without ClientRequestCount.
func DescribeNodeStatus(status api.NodeStatus) adminapi.NodeStatus {
	document := adminapi.NodeStatus{
		ID: status.ID, ClusterID: hex.EncodeToString(status.ClusterID[:]), ShardCount: status.ShardCount,
		FormatVersion: int(status.Formats.Active), ProgramFormat: status.Formats.Newest, IsReady: status.IsReady, CatalogVersion: status.CatalogVersion,
		Predecessors: status.Succession.Predecessors, IsFrozen: status.Succession.IsFrozen, SuccessorID: status.Succession.SuccessorID,
		Nodes: DescribeNodes(status.Nodes), GroupCount: status.GroupCount, Counters: status.Counters,
	}
	for _, group := range status.Directory {
		document.Directory = append(document.Directory, adminapi.GroupSummary{
			Epoch: group.Epoch, Members: group.Members, DrawnAt: convertTimestamp(group.DrawnAt),
		})
	}
	return document
}

// ScanLayout returns the holders of a run of keys.
func (s *Service) ScanLayout(ctx context.Context, scan api.ScanRequest) (adminapi.Layout, error) {
	result, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.ScanResult, error)) { operations.Scan(scan, done) })
	layout := adminapi.Layout{Entries: make([]adminapi.LayoutEntry, len(result.Entries)), NextStart: []byte(result.NextStart)}
	for index, entry := range result.Entries {
		layout.Entries[index] = adminapi.LayoutEntry{
			Key: []byte(entry.Key), Version: entry.Version, Size: entry.Size,
			ValueHolders: entry.ValueHolders, PageHolders: entry.PageHolders, PlacedAt: convertTimestamp(entry.PlacedAt),
		}
	}
	return layout, err
}

// ExplainKey implements adminapi.ExplainKey. It reports an unreadable key in its result, since that is when
// the key's group is of most interest.
func (s *Service) ExplainKey(ctx context.Context, actor wire.Token, request publicapi.JSONKey) (explanation adminapi.Explanation, _ error) {
	key := request.Text + string(request.Base64)
	if key == "" || len(key) > wire.MaxKeySize || request.Text != "" && len(request.Base64) > 0 {
		return explanation, publicapi.ErrInvalidKey.WithDetail("expected one key of 1 to %d bytes", wire.MaxKeySize)
	}
	if err := CheckClusterScope(actor); err != nil {
		return explanation, err
	}
	shard := wire.GetShard(key, s.Genesis.ShardCount)
	explanation.Shard = s.getShardStatus(ctx, shard)
	if !explanation.Shard.IsAvailable {
		explanation.EntryError = explanation.Shard.Error
		return explanation, nil
	}
	layout, err := s.ScanLayout(ctx, api.ScanRequest{Shard: shard, Prefix: key, Limit: 1})
	if err != nil {
		explanation.EntryError = err.Error()
	} else if len(layout.Entries) > 0 && string(layout.Entries[0].Key) == key {
		explanation.Entry = &layout.Entries[0]
	}
	return explanation, nil
}
