package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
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
		losses, err := backup.PredictRemovalLosses(ctx, s.scanSurvivorsForRemoval, shard, downIDs)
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

// scanSurvivorsForRemoval also works at a node of format 7, which refuses scan.IsForReset. All of scan.LostNodes are down,
// so that node selects the same state without the field, and only omits IsOfEarlierGroup.
func (s *session) scanSurvivorsForRemoval(ctx context.Context, scan adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
	page, err := s.scanSurvivors(ctx, scan)
	if !errors.Is(err, publicapi.ErrMalformedRequest) {
		return page, err
	}
	scan.IsForReset = false
	if page, err = s.scanSurvivors(ctx, scan); err != nil || page.Version == 0 {
		return page, err
	}
	node, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	if err != nil {
		return page, err
	}
	page.IsOfEarlierGroup = int(scan.Shard) >= len(node.Directory) || mayBeOfEarlierGroup(page, node.Directory[scan.Shard], scan.LostNodes)
	return page, nil
}

// mayBeOfEarlierGroup reports that newest has lost its majority, and that another group has the state of page.
func mayBeOfEarlierGroup(page adminapi.SurvivorPage, newest adminapi.GroupSummary, lostNodes []wire.NodeID) bool {
	survivors := slices.DeleteFunc(slices.Clone(newest.Members), func(id wire.NodeID) bool { return slices.Contains(lostNodes, id) })
	return len(survivors) < placement.GetMajority(len(newest.Members)) && !page.CompleteBefore.ToTime().Equal(newest.DrawnAt)
}
