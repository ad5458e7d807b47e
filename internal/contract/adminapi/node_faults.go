package adminapi

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetStatusWithHealth is GetStatus with the result of GetClusterHealth as its NodeHealth.
func (client *Client) GetStatusWithHealth(ctx context.Context) (status ClusterStatus, _ error) {
	var health ClusterHealth
	var requests errgroup.Group
	requests.Go(func() (err error) { status, err = client.GetStatus(ctx); return err })
	requests.Go(func() (err error) { health, err = client.GetClusterHealth(ctx); return err })
	err := requests.Wait()
	status.SetNodeHealth(health.Nodes)
	status.StopVersion = health.StopVersion
	return status, err
}

// SetNodeHealth also removes the nodes with a stalled disk from ActiveMembers: they answer, but commit nothing.
func (status *ClusterStatus) SetNodeHealth(nodes []NodeHealth) {
	status.NodeHealth = nodes
	stalled := status.SelectNodes(func(node NodeHealth) bool { return node.IsDiskStalled })
	for index := range status.Shards {
		shard := &status.Shards[index]
		shard.ActiveMembers = slices.DeleteFunc(shard.ActiveMembers, func(member wire.NodeID) bool { return slices.Contains(stalled, member) })
	}
}

// SelectNodes returns the IDs of the entries of NodeHealth that satisfy isSelected.
func (status ClusterStatus) SelectNodes(isSelected func(NodeHealth) bool) (ids []wire.NodeID) {
	for _, node := range status.NodeHealth {
		if isSelected(node) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// CheckDisksAcceptWrites returns an error if full or stalled disks leave too few nodes for a write, without stopped.
func (status ClusterStatus) CheckDisksAcceptWrites(stopped ...wire.NodeID) error {
	usableCount, unusableCount := 0, 0
	for _, node := range status.NodeHealth {
		switch {
		case !node.IsReachable || node.IsDraining:
		case node.IsDiskFull || node.IsDiskStalled:
			unusableCount++
		case !slices.Contains(stopped, node.ID):
			usableCount++
		}
	}
	nodeCount := status.GetActiveNodeCount()
	if requiredCount := placement.GetRequiredCopyCount(nodeCount, placement.MaxCopyCount); unusableCount > 0 && usableCount < requiredCount {
		return fmt.Errorf("a write needs %d disks, but %d are full or stalled, which leaves %d", requiredCount, unusableCount, usableCount)
	}
	return nil
}

// CheckDisksCanSpare is CheckDisksAcceptWrites, unless no node of ids accepts writes now.
func (status ClusterStatus) CheckDisksCanSpare(ids []wire.NodeID) error {
	if !slices.ContainsFunc(status.NodeHealth, func(node NodeHealth) bool {
		return slices.Contains(ids, node.ID) && node.IsReachable && !node.IsDiskFull && !node.IsDiskStalled
	}) {
		return nil
	}
	return status.CheckDisksAcceptWrites(ids...)
}
