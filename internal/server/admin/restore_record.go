package admin

import (
	"context"
	"reflect"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// UpdateRestoreRecord commits what change does to the catalog's record, and returns the result.
func (s *Service) UpdateRestoreRecord(ctx context.Context, actor wire.Token, change func(*wire.Restore) error) (record wire.Restore, err error) {
	_, err = s.updateCatalog(ctx, actor, func(catalog api.Catalog) (api.CatalogUpdate, error) {
		record = catalog.Restore
		if err := change(&record); err != nil || reflect.DeepEqual(record, catalog.Restore) {
			return api.CatalogUpdate{}, err
		}
		if record.Generation == catalog.Restore.Generation && catalog.Restore.RefusesWrites() && record.Phase == wire.RestoreOpening && s.hasRecoveredSinceRestore(ctx, catalog) {
			return api.CatalogUpdate{}, publicapi.ErrPreconditionFailed.WithDetail("a recovery of the shards may have lost keys that this restore has stored: repeat the restore")
		}
		if catalog.Settings.Format >= wire.SafetyFormat {
			record.AddReplacedRun(catalog.Restore)
		}
		return api.CatalogUpdate{Restore: new(record)}, CheckRestoreAllowed(catalog.Succession)
	})
	return record, err
}

// markRestoringShards reports the open data shards as closed while record refuses their writes.
func markRestoringShards(status *adminapi.ClusterStatus, record wire.Restore) {
	for index := 1; index < len(status.Shards) && record.RefusesWrites(); index++ {
		if shard := &status.Shards[index]; shard.IsAvailable {
			shard.IsAvailable, shard.IsRestoring, shard.Error = false, true, "it refuses writes until the restore of the cluster is complete"
		}
	}
}

// hasRecoveredSinceRestore reports a generation switch of the system shard after the start of the last restore. The catalog
// records none of a data shard. A switch with a future time does not count, because it would fail every restore until then.
func (s *Service) hasRecoveredSinceRestore(ctx context.Context, catalog api.Catalog) bool {
	switchedAt := catalog.Version.GetCatalogEpoch().GetWriteIDHorizon().Add(-wire.MaxWriteIDLead)
	if catalog.Version.GetCatalogEpoch() == 0 || switchedAt <= catalog.Restore.RaisedAt.Add(wire.MaxClockSkew) {
		return false
	}
	now, err := s.MeasureClusterTime(ctx)
	return err != nil || switchedAt <= now.Add(wire.MaxClockSkew)
}
