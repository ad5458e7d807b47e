package safety

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// errNoOutsideMember marks the error of a stop that a rotation can make safe.
var errNoOutsideMember = errors.New("would have no active member outside zone")

// checkStop returns the reason why the cluster cannot spare ids, alone or together with the nodes whose stops are
// reserved. It is errNoOutsideMember only if there is no other reason.
func checkStop(status adminapi.ClusterStatus, nodes []nodeState, ids []wire.NodeID) error {
	var memberError error
	checkError := checkStopWithReservedStops(status, ids, func(stopped []wire.NodeID) error {
		if groupError := checkGroupsCanSpare(status, stopped); errors.Is(groupError, errNoOutsideMember) {
			memberError = cmp.Or(memberError, groupError)
		} else if groupError != nil {
			return groupError
		}
		return checkDownShare(nodes, stopped)
	})
	return cmp.Or(checkError, memberError)
}

// checkStopIsPossible returns an error if checkStop refuses ids for the cluster's size or their zones, and would do so with
// every node healthy. Waiting cannot end that error.
func checkStopIsPossible(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if nodeCount := len(status.NodeHealth); placement.GetMajority(nodeCount) == nodeCount {
		return errors.New("a cluster of one or two nodes can spare none: restart them without an approval, and accept that requests fail meanwhile")
	}
	var healthy adminapi.ClusterStatus
	for _, node := range status.NodeHealth {
		healthy.NodeHealth = append(healthy.NodeHealth, adminapi.NodeHealth{ID: node.ID, Zone: node.Zone, IsDraining: node.IsDraining, IsReachable: true})
	}
	if checkZonesCanSpare(healthy, ids) == nil {
		return nil
	}
	return checkZonesCanSpare(status, ids)
}

// checkGroupsCanSpare returns an error if the groups, the copies or the writes need a node of ids.
func checkGroupsCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if status.IsPlacementOmitted {
		return adminapi.ErrPlacementOmitted
	}
	if err := checkRefills(status, ids...); err != nil {
		return err
	}
	// A member without peer TCP receives no large value and no snapshot.
	excluded := append(status.SelectNodes(adminapi.NodeHealth.HasFaultyPeerPath), ids...)
	for _, shard := range status.Shards {
		if !shard.IsAvailable {
			return fmt.Errorf("shard %d is unavailable", shard.Shard)
		}
		remaining := slices.DeleteFunc(slices.Clone(shard.ActiveMembers), func(member wire.NodeID) bool { return slices.Contains(excluded, member) })
		if requiredCount := placement.GetQuorums(len(shard.Members), shard.RollbackLimit).Maintenance; shard.HasAnyMember(ids) && len(remaining) < requiredCount {
			return fmt.Errorf("shard %d would have %d of %d members active, and needs %d", shard.Shard, len(remaining), len(shard.Members), requiredCount)
		}
	}
	// The copy counts follow the quorums, because they vary with each write, and would hide a lasting error.
	return cmp.Or(CheckCopies(status, ids...), checkDisksCanSpare(status, ids), checkZonesCanSpare(status, ids), CheckGroupZonesCanSpare(status, ids))
}

// checkDisksCanSpare is CheckDisksAcceptWrites, unless no node of ids accepts writes now.
func checkDisksCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if !slices.ContainsFunc(status.NodeHealth, func(node adminapi.NodeHealth) bool {
		return slices.Contains(ids, node.ID) && node.IsReachable && !node.IsDiskFull && !node.IsDiskStalled
	}) {
		return nil
	}
	return CheckDisksAcceptWrites(status, ids...)
}

// checkZonesCanSpare returns an error if stopping ids would end writes, by leaving usable nodes in only one zone.
func checkZonesCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	for _, view := range listWriteViews(status) {
		if CheckZonesAcceptWrites(view) == nil && CheckZonesAcceptWrites(view, ids...) != nil {
			return fmt.Errorf("a write needs copies in two zones, but only one has usable nodes without nodes %v: "+
				"start or add a node in another zone, or accept that writes fail while they are stopped", ids)
		}
	}
	return nil
}

// CheckGroupZonesCanSpare returns an error if ids are all the active members that a data shard has outside a critical zone.
// It accepts any stop while no second zone has a usable node, because writes already fail, and no rotation can help.
func CheckGroupZonesCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if CheckZonesAcceptWrites(status) == nil {
		return checkOutsideMembersRemain(status, ids)
	}
	return nil
}

func checkOutsideMembersRemain(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if shard, zone, exists := findCriticalZone(status, func(outside []wire.NodeID) bool {
		return len(outside) > 0 && !slices.ContainsFunc(outside, func(member wire.NodeID) bool { return !slices.Contains(ids, member) })
	}); exists {
		return fmt.Errorf(`shard %d %w %q, and refuse writes: "shiftkv node ok-to-stop --wait" has it draw another`, shard, errNoOutsideMember, zone)
	}
	return nil
}
