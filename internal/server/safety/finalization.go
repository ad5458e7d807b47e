package safety

import (
	"cmp"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckFinalization returns the reason why the cluster must not activate format, which is after its active one.
//
// Every node with an older program is down from then on. A node that does not answer may have one, and so may a node
// whose stop is reserved, after its restart. The cluster must thus be able to spare all of those, as for a stop.
func CheckFinalization(status adminapi.ClusterStatus, format wire.Format) error {
	if ids := status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsReachable && node.ProgramFormat < format }); len(ids) > 0 {
		return fmt.Errorf("the programs of %s do not run format %d: upgrade or stop them", adminapi.FormatNodeList(ids), format)
	}
	if status.UnavailableShardCount > 0 {
		return fmt.Errorf("%d of %d shards are unavailable", status.UnavailableShardCount, len(status.Shards))
	}
	if count := status.CountShardsBefore(status.ActiveFormat); count > 0 {
		return fmt.Errorf("%d of %d shards have not adopted format %d of the previous upgrade", count, len(status.Shards), status.ActiveFormat)
	}
	ids := status.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsReachable || node.IsStopReserved })
	if len(ids) == 0 {
		return nil
	}
	nodes := listNodeStates(status.NodeHealth, nil)
	for index := range nodes {
		nodes[index].IsRunning = true
	}
	if err := cmp.Or(checkDownShare(nodes, ids), CheckZonesAcceptWrites(status, ids...), checkGroupsCanSpare(omitCopyCountsDuringAbsences(status), ids)); err != nil {
		return fmt.Errorf("%s are unreachable or have a reserved stop, so their programs may not run format %d, and without them %w",
			adminapi.FormatNodeList(ids), format, err)
	}
	return nil
}
