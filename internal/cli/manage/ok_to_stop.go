package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newOKToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ok-to-stop ID...",
		Short: "Check that the cluster can spare these nodes",
		Long: `Check that each group of these nodes keeps a recovery quorum of active members without them,
that every other node has verified or refilled its copies since its start, that no object has lost
half of its copies, that writes keep a second zone, and that at most 12% of the nodes would be down.

The exit code is 0 if so, 2 if not, and 1 after an error. A member is not active while it recovers
from a restart, lags, or has no peer TCP.

With --wait, an approval reserves the stop: in other checks, these nodes count as down until they are
ready after a restart, or until --reserve has passed. Stop them within that time. If a group needs
them as its only members in a second zone, the wait reserves the stop early, and rotates the groups.`,
		Args: cobra.MinimumNArgs(1),
	}
	isWaiting := command.Flags().Bool("wait", false, "wait until the answer is yes")
	duration := command.Flags().Duration("reserve", 0, fmt.Sprintf("time for which the stop is reserved (default %v with --wait, and otherwise 0)", defaultStopReservation))
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		if *isWaiting && !command.Flags().Changed("reserve") {
			*duration = defaultStopReservation
		}
		if *duration != 0 && (*duration < minStopReservation || *duration > adminapi.MaxStopReservation) {
			return fmt.Errorf("--reserve is %v; it must be 0, or from %v to %v", *duration, minStopReservation, adminapi.MaxStopReservation)
		}
		// A wait outlasts connection errors, so a wrong URL must fail before it.
		if _, err := s.getRosterWithNodes(ctx, ids); err != nil {
			return err
		}
		var preparation stopPreparation
		check := func() (bool, string, error) {
			checkError, err := s.approveStop(ctx, ids, *duration, &preparation)
			if checkError != nil {
				return false, checkError.Error(), err
			}
			if *duration == 0 {
				return true, fmt.Sprintf("it is safe to stop nodes %s now, but that is not reserved", formatNodeIDs(ids)), err
			}
			return true, fmt.Sprintf("it is safe to stop nodes %s within %v", formatNodeIDs(ids), *duration), err
		}
		if *isWaiting {
			return s.waitUntil(ctx, check)
		}
		isSafe, reason, err := check()
		if err == nil && !isSafe {
			return notMetError{fmt.Errorf("not safe: %s", reason)}
		} else if err == nil {
			s.reportf("OK: %s", reason)
		}
		return err
	})
}

// checkStop returns the reason why the cluster cannot spare ids, given the stops that were reserved up to stopVersion.
// It is adminapi.ErrNoOutsideMember only if there is no other.
func (s *session) checkStop(ctx context.Context, ids []wire.NodeID) (stopVersion wire.Version, checkError, _ error) {
	roster, err := s.getRosterWithNodes(ctx, ids)
	if err != nil {
		return 0, nil, err
	}
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
	if err != nil {
		return 0, nil, err
	}
	if zoneErr := status.CheckZonesCanSpare(ids); zoneErr != nil && checkRosterZonesCanSpare(status, ids) != nil {
		return 0, nil, notMetError{fmt.Errorf("not safe: %w", zoneErr)}
	}
	getProbedNodes := sync.OnceValue(func() []probedNode { return markUnreachableNodes(s.probeNodes(ctx, roster), status.NodeHealth) })
	var memberError error
	checkError = checkWithReservedStops(status, ids, func(stopped []wire.NodeID) error {
		if groupError := checkGroupsCanSpare(status, stopped); errors.Is(groupError, adminapi.ErrNoOutsideMember) {
			memberError = cmp.Or(memberError, groupError)
		} else if groupError != nil {
			return groupError
		}
		return checkDownShare(getProbedNodes(), stopped)
	})
	return status.StopVersion, cmp.Or(checkError, memberError), nil
}

// getRosterWithNodes returns the current roster, or an error if it lacks a node of ids.
func (s *session) getRosterWithNodes(ctx context.Context, ids []wire.NodeID) (adminapi.Roster, error) {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err == nil {
		err = checkNodesExist(roster, ids)
	}
	return roster, err
}

func checkGroupsCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	if status.IsPlacementOmitted {
		return adminapi.ErrPlacementOmitted
	}
	if err := status.CheckRefills(ids...); err != nil {
		return err
	}
	// A member without peer TCP receives no large value and no snapshot.
	excluded := append(status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.AreStreamsBlocked }), ids...)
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
	return cmp.Or(status.CheckCopies(ids...), status.CheckDisksCanSpare(ids), status.CheckZonesCanSpare(ids), status.CheckGroupZonesCanSpare(ids))
}

// checkRosterZonesCanSpare is CheckZonesCanSpare with every node healthy, so waiting cannot end its error.
func checkRosterZonesCanSpare(status adminapi.ClusterStatus, ids []wire.NodeID) error {
	var healthy adminapi.ClusterStatus
	for _, node := range status.NodeHealth {
		healthy.NodeHealth = append(healthy.NodeHealth, adminapi.NodeHealth{ID: node.ID, Zone: node.Zone, IsDraining: node.IsDraining, IsReachable: true})
	}
	return healthy.CheckZonesCanSpare(ids)
}

// markUnreachableNodes counts a node as down if it did not report on its copies, even if it has become ready since,
// or if its peer TCP is blocked.
// A node that reported is running, even if its public URL does not answer this machine.
func markUnreachableNodes(nodes []probedNode, health []adminapi.NodeHealth) []probedNode {
	reports := map[wire.NodeID]adminapi.NodeHealth{}
	for _, node := range health {
		reports[node.ID] = node
	}
	for index, node := range nodes {
		nodes[index].IsReady = node.IsReady && reports[node.ID].IsReachable && !reports[node.ID].AreStreamsBlocked
		// health may be newer than the roster of nodes.
		nodes[index].IsDraining = node.IsDraining || reports[node.ID].IsDraining
		nodes[index].isRunning = node.isRunning || reports[node.ID].IsReachable
	}
	return nodes
}

// checkDownShare protects the copies. Groups are drawn again from the nodes that answer, so they stay healthy
// while a rolling restart whose nodes do not come back takes down the holders of an object.
func checkDownShare(nodes []probedNode, ids []wire.NodeID) error {
	nodeCount, downCount, stoppedCount, stopsRunningNode := 0, 0, 0, false
	for _, node := range nodes {
		stopsRunningNode = stopsRunningNode || (node.isRunning || node.IsReady) && slices.Contains(ids, node.ID)
		if isActive(node.Node) {
			nodeCount++
		}
		if isActive(node.Node) && !node.IsReady {
			downCount++
		} else if node.IsReady && slices.Contains(ids, node.ID) {
			stoppedCount++
		}
	}
	if limit := int(math.Ceil(float64(nodeCount) * placement.DownShare)); stopsRunningNode && downCount+stoppedCount > limit {
		return fmt.Errorf(`%d of %d nodes would be down, and the limit is %d: see "shiftkv node list" and "shiftkv status"`, downCount+stoppedCount, nodeCount, limit)
	}
	return nil
}
