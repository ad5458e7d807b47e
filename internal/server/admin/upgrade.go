package admin

import (
	"context"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// DescribeUpgrade summarizes status, which needs its NodeHealth.
func DescribeUpgrade(status adminapi.ClusterStatus) adminapi.UpgradeStatus {
	upgrade := adminapi.UpgradeStatus{ActiveFormat: status.ActiveFormat, TargetFormat: status.ActiveFormat}
	for _, node := range status.NodeHealth {
		upgrade.Nodes = append(upgrade.Nodes, adminapi.UpgradeNode{
			ID: node.ID, IsReachable: node.IsReachable, SoftwareVersion: node.SoftwareVersion, ProgramFormat: node.ProgramFormat, HasFormatMismatch: node.HasFormatMismatch,
		})
		if node.IsReachable {
			upgrade.TargetFormat = max(upgrade.TargetFormat, node.ProgramFormat)
		}
	}
	for _, shard := range status.Shards {
		upgrade.Shards = append(upgrade.Shards, adminapi.UpgradeShard{Shard: shard.Shard, Format: shard.Format})
	}
	switch {
	case upgrade.TargetFormat > upgrade.ActiveFormat:
		upgrade.State = adminapi.UpgradeReady
		if err := safety.CheckFinalization(status, upgrade.TargetFormat); err != nil {
			upgrade.State, upgrade.Obstacle = adminapi.UpgradeMixed, err.Error()
		}
	case status.CountShardsBefore(upgrade.ActiveFormat) > 0:
		upgrade.State = adminapi.UpgradeFinalizing
	default:
		upgrade.State = adminapi.UpgradeComplete
	}
	return upgrade
}

// FinalizeUpgrade implements adminapi.FinalizeUpgrade. It is one commit in the catalog, and the nodes do the rest.
func (s *Service) FinalizeUpgrade(ctx context.Context, actor wire.Token, request adminapi.Finalization) (adminapi.Finalization, error) {
	result := request
	if request.Format < wire.FirstRollingFormat {
		return result, publicapi.ErrMalformedRequest.WithDetail("format is %d; it must be at least %d", request.Format, wire.FirstRollingFormat)
	}
	// The check takes seconds, so it is not repeated after a conflict with an unrelated update.
	var checkedVersion *wire.Version
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		settings := catalog.Settings
		if result.Format = max(request.Format, settings.Format); request.Format <= settings.Format.Resolve() {
			return update, nil
		}
		if checkedVersion == nil {
			if checkedVersion, err = s.checkFinalization(ctx, actor, request.Format); err != nil {
				return update, err
			}
		}
		update.Subjects = planFinalizationSubjects(catalog)
		settings.Format, update.Settings = request.Format, &settings
		return update, checkStopVersion(catalog, checkedVersion)
	})
	return result, err
}

// checkFinalization returns the stop version at which the cluster can activate format.
func (s *Service) checkFinalization(ctx context.Context, actor wire.Token, format wire.Format) (*wire.Version, error) {
	status, err := s.getStatusWithHealth(ctx, actor)
	if err != nil {
		return nil, err
	}
	if err := safety.CheckFinalization(status, format); err != nil {
		return nil, adminapi.ErrRefused.WithDetail("%v", err)
	}
	return &status.StopVersion, nil
}
