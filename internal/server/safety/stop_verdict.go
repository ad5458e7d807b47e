package safety

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxRefusedHostCount bounds the checks of one selection while an obstacle concerns the whole cluster.
const maxRefusedHostCount = 32

// EvaluateStop answers check, whose IDs must be distinct and in status. A batch prefers the earlier IDs.
func EvaluateStop(status adminapi.ClusterStatus, check adminapi.StopCheck) adminapi.StopVerdict {
	nodes := listNodeStates(status.NodeHealth, check.UnreadyIDs)
	verdict := adminapi.StopVerdict{IDs: check.IDs, StopVersion: status.StopVersion}
	for _, node := range nodes {
		if !node.IsReady {
			verdict.DownIDs = append(verdict.DownIDs, node.ID)
		}
	}
	var err error
	if check.SelectsBatch {
		verdict.IDs, err = selectBatch(omitCopyCountsDuringAbsences(status), nodes, check.IDs)
	} else {
		err = checkStop(status, nodes, check.IDs)
	}
	if err == nil {
		return verdict
	}
	permanentErr := checkStopIsPossible(status, verdict.IDs)
	verdict.Obstacle, verdict.IsPermanent = cmp.Or(permanentErr, err).Error(), permanentErr != nil
	verdict.NeedsRotation = permanentErr == nil && errors.Is(err, errNoOutsideMember)
	return verdict
}

// getMaxBatchSize keeps a rolling restart within the share of nodes that may be down in addition to the blocked ones,
// so that an attack may start at any time.
func getMaxBatchSize(status adminapi.ClusterStatus) int {
	return int(math.Ceil(float64(status.GetActiveNodeCount()) * placement.CrashedPercent / 100))
}

// selectBatch returns the candidates that should stop next. With an error, it returns the candidates to which that applies.
//
// Candidates that are down already come first, because they may be what keeps the others from stopping. Otherwise a batch
// has whole hosts, or parts of those that exceed its size, or if the cluster can spare none, single nodes.
func selectBatch(status adminapi.ClusterStatus, nodes []nodeState, candidates []wire.NodeID) ([]wire.NodeID, error) {
	isCandidate := newNodeSet(candidates)
	if down := status.SelectNodes(func(node adminapi.NodeHealth) bool { return isCandidate[node.ID] && !node.IsReachable }); len(down) > 0 {
		return down, checkStop(status, nodes, down)
	}
	// Without this wait, the first node that is ready again would start a batch of one.
	reserved, maxSize := ListReservedStops(status, candidates), getMaxBatchSize(status)
	if 2*len(reserved) > maxSize {
		return nil, fmt.Errorf("the stop of %s is reserved, until they are ready after a restart or the reservation expires", adminapi.FormatNodeList(reserved))
	}
	var hosts [][]wire.NodeID
	for _, host := range groupByHost(status, candidates) {
		hosts = slices.AppendSeq(hosts, slices.Chunk(host, max(1, maxSize-len(reserved))))
	}
	batch, err := fillBatch(status, nodes, hosts, maxSize-len(reserved))
	if err != nil && len(hosts) < len(candidates) {
		return fillBatch(status, nodes, slices.Collect(slices.Chunk(slices.Concat(hosts...), 1)), maxSize-len(reserved))
	}
	return batch, err
}

// groupByHost puts the hosts with a reserved stop first, so that a repeated request gets the same batch.
func groupByHost(status adminapi.ClusterStatus, candidates []wire.NodeID) (hosts [][]wire.NodeID) {
	health, indexes := map[wire.NodeID]adminapi.NodeHealth{}, map[string]int{}
	for _, node := range status.NodeHealth {
		health[node.ID] = node
	}
	for _, isReserved := range []bool{true, false} {
		for _, id := range candidates {
			node := health[id]
			if node.IsStopReserved != isReserved {
				continue
			}
			if _, exists := indexes[node.Host]; !exists || node.Host == "" {
				indexes[node.Host], hosts = len(hosts), append(hosts, nil)
			}
			hosts[indexes[node.Host]] = append(hosts[indexes[node.Host]], id)
		}
	}
	return hosts
}

// fillBatch adds hosts while the cluster can spare them. If it can spare none, fillBatch
// returns one host and its error, and prefers an error that waiting can end.
func fillBatch(status adminapi.ClusterStatus, nodes []nodeState, hosts [][]wire.NodeID, maxSize int) ([]wire.NodeID, error) {
	// In a large cluster the first hosts usually pass together, which takes one check instead of one for each.
	batch := slices.Clone(hosts[0])
	for _, host := range hosts[1:] {
		if len(batch)+len(host) <= maxSize {
			batch = append(batch, host...)
		}
	}
	if checkStop(status, nodes, batch) == nil {
		return slices.Sorted(slices.Values(batch)), nil
	}
	return growBatch(status, nodes, hosts, maxSize)
}

// growBatch is fillBatch with one check for each host.
func growBatch(status adminapi.ClusterStatus, nodes []nodeState, hosts [][]wire.NodeID, maxSize int) ([]wire.NodeID, error) {
	var batch, refusedHost []wire.NodeID
	var refusal error
	refusedCount := 0
	for _, host := range hosts {
		if len(batch) > 0 && len(batch)+len(host) > maxSize {
			continue
		}
		extended := slices.Concat(batch, host)
		err := checkStop(status, nodes, extended)
		if err == nil {
			batch = extended
			continue
		}
		if refusal == nil || checkStopIsPossible(status, refusedHost) != nil {
			refusedHost, refusal = host, err
		}
		if refusedCount++; refusedCount == maxRefusedHostCount {
			break
		}
	}
	if len(batch) == 0 {
		return refusedHost, refusal
	}
	slices.Sort(batch)
	return batch, nil
}

func newNodeSet(ids []wire.NodeID) map[wire.NodeID]bool {
	set := make(map[wire.NodeID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
