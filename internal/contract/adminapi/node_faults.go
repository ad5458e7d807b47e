package adminapi

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetStatusWithHealth is GetStatus with the result of GetClusterHealth as its NodeHealth.
func (client *Client) GetStatusWithHealth(ctx context.Context) (ClusterStatus, error) {
	return client.getStatusWith(ctx, client.GetClusterHealth)
}

// GetStatusWithRecentHealth is GetStatusWithHealth with GetRecentClusterHealth.
func (client *Client) GetStatusWithRecentHealth(ctx context.Context) (ClusterStatus, error) {
	return client.getStatusWith(ctx, client.GetRecentClusterHealth)
}

func (client *Client) getStatusWith(ctx context.Context, getHealth func(context.Context) (ClusterHealth, error)) (status ClusterStatus, _ error) {
	var health ClusterHealth
	var requests errgroup.Group
	requests.Go(func() (err error) { status, err = client.GetStatus(ctx); return err })
	requests.Go(func() (err error) { health, err = getHealth(ctx); return err })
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

// FormatIDList abbreviates a long list.
func FormatIDList[ID ~uint16](ids []ID) string {
	const maxListedCount = 10
	if len(ids) > maxListedCount {
		return fmt.Sprintf("%v and %d more", ids[:maxListedCount], len(ids)-maxListedCount)
	}
	return fmt.Sprint(ids)
}

// FormatNodeList returns a phrase such as "nodes [1 2]".
func FormatNodeList(ids []wire.NodeID) string { return "nodes " + FormatIDList(ids) }
