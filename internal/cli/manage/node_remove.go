package manage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

const (
	maxDrainAttempts = 3
	maxDrainRounds   = 5
)

func isActive(node adminapi.Node) bool { return !node.IsDraining }

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove ID...",
		Short: "Move everything off nodes, and remove them from the roster",
		Long: `Move every group and copy off nodes, and then remove them from the roster. They may be down.

Keep those that run running until the command ends. After an interruption, run it again, or
undo it with --cancel.`,
		Example: "  shiftkv node remove 3 8-12",
		Args:    cobra.MinimumNArgs(1),
	}
	isCancel := command.Flags().Bool("cancel", false, "return draining nodes to service")
	lostShards := command.Flags().UintSlice("lost-shard", nil, "do not wait for these data `SHARDS` if they are unavailable, or for their copies if all draining nodes are down; restore them from a backup afterwards")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that --lost-shard may lose the writes since the last backup")
	acceptedCodes := command.Flags().StringSlice("accept-stale-keys", nil, "with --lost-shard, accept the lists of keys that the command has printed with these `CODES`")
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := adminapi.ParseNodeIDs(arguments)
		if err != nil {
			return err
		}
		for _, shard := range *lostShards {
			if shard == 0 || shard > math.MaxUint16 || !*acceptsDataLoss {
				return fmt.Errorf("--lost-shard is %d; it must be a data shard, and needs --accept-data-loss", shard)
			}
			s.lostShards = append(s.lostShards, wire.ShardID(shard))
		}
		if s.acceptedLossCodes = *acceptedCodes; !*isCancel {
			return s.explainRemovalError(ctx, s.removeNodes(ctx, ids))
		}
		if _, err := sendAction(ctx, s, adminapi.UndrainNodes, adminapi.NodeSelection{IDs: ids}); err != nil {
			return err
		}
		return s.waitUntilJoined(ctx, ids)
	})
}

func (s *session) removeNodes(ctx context.Context, ids []wire.NodeID) error {
	ids, err := s.omitRemovedNodes(ctx, ids)
	if err != nil || len(ids) == 0 {
		return err
	}
	if err := s.checkRemovalIsObservable(ctx, ids); err != nil {
		return err
	}
	selection := adminapi.NodeSelection{IDs: ids, LostShards: s.lostShards}
	if err := s.checkRemovalLosses(ctx, selection); err != nil {
		return err
	}
	settings, err := s.startDrain(ctx, selection)
	if err != nil {
		return err
	}
	s.reportf("Draining nodes %s. Do not stop them yet.", adminapi.FormatNodeIDs(ids))
	for round := 1; ; round++ {
		if err = s.waitUntilDrained(ctx, settings); err == nil {
			err = s.checkLostShards(ctx, selection)
		}
		if err == nil {
			err = s.sendRemoval(ctx, selection)
		}
		if err == nil {
			s.reportf("Removed nodes %s. Stop them, and delete their keys and data%s.", adminapi.FormatNodeIDs(ids), s.describeDeletionTime())
			return nil
		}
		if round == maxDrainRounds || !errors.Is(err, adminapi.ErrRefused) {
			return err
		}
		s.reportf("Not drained yet: %v", err)
	}
}

// explainRemovalError adds the cause to a timeout of the cluster, if the status shows that the system shard is unavailable.
func (s *session) explainRemovalError(ctx context.Context, err error) error {
	if !errors.Is(err, publicapi.ErrUnavailable) {
		return err
	}
	status, statusError := callAdmin(ctx, s, (*adminapi.Client).GetStatus)
	if statusError != nil || len(status.Shards) == 0 || status.Shards[wire.SystemShard].HasAnswered() {
		return err
	}
	return fmt.Errorf(`%w
Shard 0 is unavailable, and every removal needs it, also with --lost-shard. Start the nodes that are down, and see "shiftkv status".
If a majority of its members is lost for good, keep all disks, and see "shiftkv backup salvage --help"`, err)
}

func (s *session) describeDeletionTime() string {
	if len(s.lostShards) > 0 {
		return " only after the restore of the lost shards"
	}
	return ""
}

// omitRemovedNodes returns ids without the nodes that an earlier run has removed.
func (s *session) omitRemovedNodes(ctx context.Context, ids []wire.NodeID) ([]wire.NodeID, error) {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	return slices.DeleteFunc(slices.Clone(ids), func(id wire.NodeID) bool {
		isRemoved := id < roster.NextNodeID && checkNodesExist(roster, []wire.NodeID{id}) != nil
		if isRemoved {
			s.reportf("Node %d is already removed. Stop it, and delete its key and data%s.", id, s.describeDeletionTime())
		}
		return isRemoved
	}), err
}

// checkLostShards refuses to skip the checks of a shard for nodes that are running.
func (s *session) checkLostShards(ctx context.Context, selection adminapi.NodeSelection) error {
	if len(selection.LostShards) == 0 {
		return nil
	}
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
	if err != nil {
		return err
	}
	if err := safety.CheckSurvivorsRemain(status, selection); err != nil {
		return notMetError{err}
	}
	// A node that only its peers cannot reach may have the last copies, or belong to a majority that still saves writes.
	return s.checkWaivedNodes(ctx, selection.IDs)
}

// startDrain repeats its checks if the server refuses the drain, because the cluster may have changed since.
func (s *session) startDrain(ctx context.Context, selection adminapi.NodeSelection) (adminapi.Settings, error) {
	for attempt := 1; ; attempt++ {
		if err := s.waitUntilDrainable(ctx, selection.IDs); err != nil {
			return adminapi.Settings{}, err
		}
		if err := s.checkLostShards(ctx, selection); err != nil {
			return adminapi.Settings{}, err
		}
		settings, err := sendAction(ctx, s, adminapi.DrainNodes, selection)
		if attempt == maxDrainAttempts || !errors.Is(err, adminapi.ErrRefused) {
			return settings, err
		}
	}
}

// waitUntilDrainable returns the error of checkRemainingNodes, and waits while only reserved stops prevent the drain of ids.
func (s *session) waitUntilDrainable(ctx context.Context, ids []wire.NodeID) error {
	status, err := s.checkRemainingNodes(ctx, ids)
	if err != nil || safety.CheckDrainWithReservedStops(status, ids) == nil {
		return err
	}
	if err := s.waitUntil(ctx, func() (bool, string, error) {
		health, err := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
		status := adminapi.ClusterStatus{NodeHealth: health.Nodes}
		if conflict := safety.CheckDrainWithReservedStops(status, ids); conflict != nil && len(safety.ListReservedStops(status, ids)) > 0 {
			return false, conflict.Error(), err
		}
		return true, "no reserved stop prevents the drain", err
	}); err != nil {
		return err
	}
	_, err = s.checkRemainingNodes(ctx, ids)
	return err
}

// checkRemainingNodes refuses a drain after which too few nodes would be up to store a value or form a group.
// The result has only NodeHealth.
func (s *session) checkRemainingNodes(ctx context.Context, ids []wire.NodeID) (status adminapi.ClusterStatus, _ error) {
	roster, err := s.getRosterWithNodes(ctx, ids)
	if err != nil {
		return status, err
	}
	roster.Nodes = slices.DeleteFunc(roster.Nodes, func(node adminapi.Node) bool { return !isActive(node) || slices.Contains(ids, node.ID) })
	health, err := confirmBlockedStreams(ctx, func() (adminapi.ClusterHealth, error) { return callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth) })
	if err != nil {
		return status, err
	}
	status.NodeHealth = health.Nodes
	var downIDs []wire.NodeID
	for _, node := range s.probeNodes(ctx, roster) {
		if !node.isRunning {
			downIDs = append(downIDs, node.ID)
		}
	}
	if checkError := safety.CheckDrainWithProbes(status, ids, downIDs); checkError != nil {
		return status, notMetError{checkError}
	}
	return status, nil
}

func (s *session) waitUntilDrained(ctx context.Context, settings adminapi.Settings) error {
	if err := s.waitUntilRotated(ctx, settings); err != nil {
		return err
	}
	// A group depends on the members of its predecessor until it is established. After one more rotation,
	// no predecessor has a draining member either.
	if err := s.rotateGroups(ctx); err != nil {
		return err
	}
	if err := s.waitForCopies(ctx); err != nil {
		return err
	}
	return s.waitUntil(ctx, func() (bool, string, error) {
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
		if checkError := safety.NewRemoval(status, s.lostShards).CheckRemainingHolders(); checkError != nil {
			return false, checkError.Error(), err
		}
		return true, "the remaining nodes have verified their copies", err
	})
}

// waitForCopies waits until each shard has had as many copies of every object as the running nodes can hold. That
// need not hold for all shards at once, because any new write may lack a copy for a moment.
func (s *session) waitForCopies(ctx context.Context) error {
	// confirmedCounts has the highest target that each shard has met, which is low while few nodes answer.
	confirmedCounts := map[wire.ShardID]int{}
	return s.waitUntil(ctx, func() (bool, string, error) {
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
		if err != nil {
			return false, "", err
		}
		removal := safety.NewRemoval(status, s.lostShards)
		status = removal.Status
		pendingCount, targetCount := 0, removal.GetAttainableCopyCount()
		for _, shard := range status.Shards {
			if removal.HasCopies(shard, targetCount) {
				confirmedCounts[shard.Shard] = max(confirmedCounts[shard.Shard], targetCount)
			} else if confirmedCounts[shard.Shard] < targetCount {
				pendingCount++
			}
		}
		copies := status.SummarizeCopies()
		return pendingCount == 0, fmt.Sprintf("%d of %d shards have their copies; pages to count: %d; pages to repair: %d",
			len(status.Shards)-pendingCount, len(status.Shards), copies.UncountedPageCount, copies.UnderReplicatedPageCount), nil
	})
}
