package adminapi

import "slices"

// ListWriteViews returns status as it applies to small values, and to large ones, which reach no node without peer TCP.
// A node change must stop the writes of neither.
func (status ClusterStatus) ListWriteViews() []ClusterStatus {
	streamView := status
	streamView.NodeHealth = slices.Clone(status.NodeHealth)
	for index, node := range status.NodeHealth {
		streamView.NodeHealth[index].IsReachable = node.IsReachable && !node.AreStreamsBlocked
	}
	return []ClusterStatus{status, streamView}
}
