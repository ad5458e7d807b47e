package manage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxConcurrentScans = 16
	// scanStepsPerCall is the number of pages that one attempt of callAdmin reads.
	scanStepsPerCall = 256
	maxDrainRounds   = 5
)

func isActive(node adminapi.Node) bool { return !node.IsDraining }

// getGroupSizeBound is exact below 64 nodes, and a lower bound above.
func getGroupSizeBound(nodeCount int) int { return placement.GetGroupSize(nodeCount, 1) }

// getUndrainedLimit returns how many nodes may lose their disks at once.
func getUndrainedLimit(nodeCount int) int {
	return max(1, placement.GetRollbackLimit(getGroupSizeBound(nodeCount)))
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove ID...",
		Short: "Move everything off nodes, and remove them from the roster",
		Long: `Move every group and copy off nodes, and then remove them from the roster. They may be down.

Keep those that run running until the command ends. It relocates all data once, so remove many
nodes in one command. After an interruption, run it again, or undo it with --cancel.`,
		Example: "  shiftkv node remove 3 8-12",
		Args:    cobra.MinimumNArgs(1),
	}
	isCancel := command.Flags().Bool("cancel", false, "return draining nodes to service")
	lostShards := command.Flags().UintSlice("lost-shard", nil, "do not wait for these unavailable data `SHARDS`, which must then be restored from a backup")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that --lost-shard loses the writes since the last backup")
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		for _, shard := range *lostShards {
			if shard == 0 || shard > math.MaxUint16 || !*acceptsDataLoss {
				return fmt.Errorf("--lost-shard is %d; it must be a data shard, and needs --accept-data-loss", shard)
			}
			s.lostShards = append(s.lostShards, wire.ShardID(shard))
		}
		if !*isCancel {
			return s.removeNodes(ctx, ids)
		}
		if _, err := sendAction(ctx, s, adminapi.UndrainNodes, adminapi.NodeSelection{IDs: ids}); err != nil {
			return err
		}
		return s.waitUntilJoined(ctx, ids)
	})
}

func (s *session) removeNodes(ctx context.Context, ids []wire.NodeID) error {
	if err := s.checkRemainingNodes(ctx, ids); err != nil {
		return err
	}
	selection := adminapi.NodeSelection{IDs: ids, LostShards: s.lostShards}
	settings, err := sendAction(ctx, s, adminapi.DrainNodes, selection)
	if err != nil {
		return err
	}
	s.reportf("Draining nodes %s. Do not stop them yet.", formatNodeIDs(ids))
	for round := 1; ; round++ {
		if err = s.waitUntilDrained(ctx, ids, settings); err == nil {
			_, err = sendAction(ctx, s, adminapi.RemoveNodes, selection)
		}
		if err == nil {
			s.reportf("Removed nodes %s. Stop them, and delete their keys and data.", formatNodeIDs(ids))
			return nil
		}
		isUndrained := errors.Is(err, errUndrained)
		if round == maxDrainRounds || !isUndrained && !errors.Is(err, adminapi.ErrRefused) {
			return err
		}
		s.reportf("Not drained yet: %v", err)
		if isUndrained {
			settings, err = sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Relocate: true})
		} else {
			settings, err = callAdmin(ctx, s, (*adminapi.Client).GetSettings)
		}
		if err != nil {
			return err
		}
	}
}

// checkRemainingNodes refuses a drain after which too few nodes would be up to store a value or form a group.
func (s *session) checkRemainingNodes(ctx context.Context, ids []wire.NodeID) error {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err == nil {
		err = checkNodesExist(roster, ids)
	}
	if err != nil {
		return err
	}
	roster.Nodes = slices.DeleteFunc(roster.Nodes, func(node adminapi.Node) bool { return !isActive(node) || slices.Contains(ids, node.ID) })
	nodeCount := len(roster.Nodes)
	runningCount := len(slices.DeleteFunc(s.probeNodes(ctx, roster), func(node probedNode) bool { return !node.isRunning }))
	requiredCount := max(placement.GetMajority(nodeCount), placement.GetMinGroupSize(getGroupSizeBound(nodeCount)))
	if runningCount < requiredCount {
		return notMetError{fmt.Errorf(`%d of the %d nodes that would remain are running, and %d must be: see "shiftkv node list", and remove the nodes that are down too`,
			runningCount, nodeCount, requiredCount)}
	}
	return nil
}

var errUndrained = errors.New("objects have half or more of their copies on the draining nodes")

func (s *session) waitUntilDrained(ctx context.Context, ids []wire.NodeID, settings adminapi.Settings) error {
	if err := s.waitUntilHidden(ctx, settings.RelocateBefore); err != nil {
		return err
	}
	// A group depends on the members of its predecessor until it is established. After one more rotation,
	// no predecessor has a draining member either.
	if err := s.rotateGroups(ctx); err != nil {
		return err
	}
	// Placement times depend on clocks and on how fast the new roster spread. The holders do not.
	s.reportf("Checking the holders of every key.")
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatus)
	if err != nil {
		return err
	}
	var undrainedCount atomic.Int64
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxConcurrentScans)
	for _, shard := range status.OmitLostShards(s.lostShards).Shards {
		if shard.Shard == wire.SystemShard {
			continue
		}
		scans.Go(func() error {
			return s.scanShard(ctx, shard.Shard, func(entry adminapi.LayoutEntry) {
				if dependsOnNodes(entry.ValueHolders, ids) || dependsOnNodes(entry.PageHolders, ids) {
					undrainedCount.Add(1)
				}
			})
		})
	}
	if err := scans.Wait(); err != nil || undrainedCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("for %d keys, %w", undrainedCount.Load(), errUndrained)
}

// dependsOnNodes reports whether half or more of holders are in ids, which is sorted.
func dependsOnNodes(holders, ids []wire.NodeID) bool {
	lostCount := 0
	for _, holder := range holders {
		if _, isLost := slices.BinarySearch(ids, holder); isLost {
			lostCount++
		}
	}
	return lostCount > 0 && 2*lostCount >= len(holders)
}

func (s *session) scanShard(ctx context.Context, shard wire.ShardID, visit func(adminapi.LayoutEntry)) error {
	start := ""
	for {
		isComplete, err := callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (bool, error) {
			for range scanStepsPerCall {
				layout, err := client.ScanLayout(ctx, shard, start, adminapi.MaxLayoutLimit)
				if err != nil {
					return false, err
				}
				for _, entry := range layout.Entries {
					visit(entry)
				}
				if start = string(layout.NextStart); start == "" {
					return true, nil
				}
			}
			return false, nil
		})
		if err != nil || isComplete {
			return err
		}
	}
}
