package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkRemovalLosses refuses to remove the only nodes that have some keys, unless the operator has accepted that list.
// A removed node can never return, so the list of the later restore would come too late.
func (s *session) checkRemovalLosses(ctx context.Context, selection adminapi.NodeSelection) error {
	if len(selection.LostShards) == 0 {
		return nil
	}
	if err := s.checkLostShards(ctx, selection); err != nil {
		return err
	}
	health, err := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
	downIDs := adminapi.ClusterStatus{NodeHealth: health.Nodes}.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsReachable })
	if err != nil || !slices.ContainsFunc(selection.IDs, func(id wire.NodeID) bool { return slices.Contains(downIDs, id) }) {
		return err
	}
	// One node caches the state of a scan.
	defer func(original connection.Settings) { s.settings = original }(s.settings)
	if s.settings, err = s.pinAdminNode(ctx); err != nil {
		return err
	}
	var refusals []error
	for _, shard := range selection.LostShards {
		s.reportf("Reading shard %d without nodes %s.", shard, adminapi.FormatNodeIDs(downIDs))
		losses, err := backup.PredictRemovalLosses(ctx, s.scanSurvivors, shard, downIDs)
		if err != nil {
			return fmt.Errorf("nothing was changed: read shard %d: %w", shard, err)
		}
		refusals = append(refusals, losses.CheckAccepted(s.acceptedLossCodes...))
	}
	if err := errors.Join(refusals...); err != nil {
		return notMetError{fmt.Errorf("nothing was changed, because only nodes %s have the newest state of these keys, and a removed node cannot return:\n%w", adminapi.FormatNodeIDs(downIDs), err)}
	}
	return nil
}
