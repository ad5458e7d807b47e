package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// diagnoseShard returns an empty diagnosis if ctx ends first.
func (s *Service) diagnoseShard(ctx context.Context, request api.DiagnosisRequest) wire.Diagnosis {
	diagnosis, _ := api.Call(ctx, s.Backend, func(operations api.Operations, done func(wire.Diagnosis, error)) {
		operations.DiagnoseShard(request, done)
	})
	return diagnosis
}

func mergeNodeLists(lists [][]wire.NodeID) []wire.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// diagnoseUnavailableShards sets status.AwaitedNodes, and the DivergedEpoch of each unavailable shard.
func (s *Service) diagnoseUnavailableShards(ctx context.Context, status *adminapi.ClusterStatus) {
	awaitedNodes := make([][]wire.NodeID, len(status.Shards))
	visitShards(0, status.ShardCount, func(shard wire.ShardID) {
		if document := &status.Shards[shard]; !document.IsAvailable && ctx.Err() == nil {
			diagnosis := s.diagnoseShard(ctx, api.DiagnosisRequest{Shard: shard})
			awaitedNodes[shard], document.DivergedEpoch = diagnosis.AwaitedNodes, diagnosis.DivergedEpoch
			if diagnosis.CommandError != "" {
				document.Error = "a member has stopped, because its program cannot decode a committed command: " + diagnosis.CommandError
			} else if !diagnosis.HasState && ctx.Err() == nil {
				document.Error = "no member that answers has the state of the shard"
			} else if diagnosis.HasState && !diagnosis.HasLease {
				document.Error = "no member that answers has a lease, which needs the system shard or enough running nodes"
			}
		}
	})
	status.AwaitedNodes = mergeNodeLists(awaitedNodes)
}

// OmitPlacement prepares status for a token that has a prefix or is unconfirmed. The awaited nodes are members, but
// an administrator needs them to end an outage of the system shard, so all nodes that are unreachable or have a new disk
// are listed in their place. Any other is listed only if missingProof, which says how to prove access to the machine, is empty.
func (s *Service) OmitPlacement(ctx context.Context, actor wire.Token, status *adminapi.ClusterStatus, missingProof string) {
	awaitedNodes := status.AwaitedNodes
	status.OmitPlacement()
	if len(awaitedNodes) == 0 || actor.Prefix != "" {
		return
	}
	if missingProof != "" {
		node, _ := s.GetNodeStatus(ctx) // It fails only once the request has ended.
		awaitedNodes, status.AwaitedNodesHint = nil, fmt.Sprintf("to list any other awaited node, node %d needs proof of access: %s", node.ID, missingProof)
	}
	if health, err := s.GetRecentClusterHealth(ctx, actor); err == nil {
		unreachableNodes := adminapi.ClusterStatus{NodeHealth: health.Nodes}.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsReachable || node.HasNewDisk })
		status.AwaitedNodes = mergeNodeLists([][]wire.NodeID{awaitedNodes, unreachableNodes})
	}
}

// RecoverWithoutNodes implements adminapi.RecoverWithoutNodes. It does not need the system shard.
func (s *Service) RecoverWithoutNodes(ctx context.Context, actor wire.Token, selection adminapi.NodeSelection) (waived adminapi.NodeSelection, _ error) {
	if err := CheckClusterScope(actor); err != nil {
		return waived, err
	}
	if len(selection.IDs) == 0 || len(selection.LostShards) > 0 {
		return waived, publicapi.ErrMalformedRequest.WithDetail("expected at least one node ID, and no lost shard")
	}
	if err := checkTicketPresent(ctx); err != nil {
		return waived, err
	}
	waivedNodes, newestNodes := make([][]wire.NodeID, s.Genesis.ShardCount+1), make([][]wire.NodeID, s.Genesis.ShardCount+1)
	visitShards(0, s.Genesis.ShardCount, func(shard wire.ShardID) {
		diagnosis := s.diagnoseShard(ctx, api.DiagnosisRequest{Shard: shard})
		waivedNodes[shard] = slices.DeleteFunc(diagnosis.AwaitedNodes, func(id wire.NodeID) bool { return !slices.Contains(selection.IDs, id) })
		if diagnosis.LosesNewestEntry(selection.IDs) {
			newestNodes[shard] = diagnosis.NewestNodes
		}
	})
	if ids := mergeNodeLists(newestNodes); len(ids) > 0 {
		return waived, adminapi.ErrRefused.WithDetail(
			"nodes %v are running, and have newer entries than every other node: restore their disks' syncs and their links to all peers", ids)
	}
	if len(mergeNodeLists(waivedNodes)) == 0 {
		return waived, ctx.Err()
	}
	if err := s.checkGenerationSwitch(ctx, actor); err != nil {
		return waived, err
	}
	visitShards(0, s.Genesis.ShardCount, func(shard wire.ShardID) {
		if len(waivedNodes[shard]) > 0 {
			s.diagnoseShard(ctx, api.DiagnosisRequest{Shard: shard, WaivedNodes: waivedNodes[shard], TokenHash: actor.Hash})
		}
	})
	waived.IDs = mergeNodeLists(waivedNodes)
	return waived, ctx.Err()
}

// checkGenerationSwitch asks no node from wire.SafetyFormat on, because an earlier program then serves no shard.
func (s *Service) checkGenerationSwitch(ctx context.Context, actor wire.Token) error {
	catalog, err := s.GetCatalog(ctx, false)
	if err != nil || catalog.Settings.Format.Resolve() >= wire.SafetyFormat {
		return err
	}
	health, err := s.GetClusterHealth(ctx, actor)
	if err != nil {
		return err
	}
	if err := safety.CheckGenerationSwitch(health.Nodes); err != nil {
		return adminapi.ErrRefused.WithDetail("%v", err)
	}
	return nil
}

// AcknowledgeDivergence implements adminapi.AcknowledgeDivergence.
func (s *Service) AcknowledgeDivergence(ctx context.Context, actor wire.Token, selection adminapi.ShardSelection) (adminapi.ShardSelection, error) {
	if err := CheckClusterScope(actor); err != nil {
		return selection, err
	}
	if len(selection.Shards) == 0 || int(slices.Max(selection.Shards)) > s.Genesis.ShardCount {
		return selection, publicapi.ErrMalformedRequest.WithDetail("expected at least one shard, each from 0 to %d", s.Genesis.ShardCount)
	}
	if err := s.checkGenerationSwitch(ctx, actor); err != nil {
		return selection, err
	}
	failures := make([]error, s.Genesis.ShardCount+1)
	visitShards(0, s.Genesis.ShardCount, func(shard wire.ShardID) {
		if slices.Contains(selection.Shards, shard) {
			failures[shard] = s.acknowledgeShard(ctx, shard)
		}
	})
	return selection, cmp.Or(failures...)
}

func (s *Service) acknowledgeShard(ctx context.Context, shard wire.ShardID) error {
	_, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(struct{}, error)) {
		finish := func(err error) { done(struct{}{}, err) }
		operations.GetShardStatus(shard, func(status api.ShardStatus, err error) {
			if err != nil || status.DivergedEpoch == 0 {
				finish(err)
			} else {
				operations.AcknowledgeDivergence(shard, status.DivergedEpoch, finish)
			}
		})
	})
	return err
}
