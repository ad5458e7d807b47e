package adminapi

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ListWriteViews returns status as it applies to small values, and to large ones, which reach no node without peer TCP.
// A node change must stop the writes of neither.
func (status ClusterStatus) ListWriteViews() []ClusterStatus {
	return []ClusterStatus{status, status.MarkUnreachable(status.SelectNodes(func(node NodeHealth) bool { return node.AreStreamsBlocked }))}
}

// MarkUnreachable returns status with a copy of NodeHealth in which ids are not reachable.
func (status ClusterStatus) MarkUnreachable(ids []wire.NodeID) ClusterStatus {
	status.NodeHealth = slices.Clone(status.NodeHealth)
	for index, node := range status.NodeHealth {
		status.NodeHealth[index].IsReachable = node.IsReachable && !slices.Contains(ids, node.ID)
	}
	return status
}
