package admin

import (
	"context"
	"reflect"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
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
