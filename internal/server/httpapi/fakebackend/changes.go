package fakebackend

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ReadChanges implements api.Operations. Unless OnReadChanges is set, it returns the current keys of a new cursor, and no change.
func (backend *Backend) ReadChanges(request api.ChangesRequest, done func([]api.ShardChanges, error)) {
	var results []api.ShardChanges
	for _, cursor := range request.Cursors {
		if backend.OnReadChanges != nil {
			results = append(results, backend.OnReadChanges(request, cursor))
			continue
		}
		result := api.ShardChanges{Cursor: wire.ShardCursor{Shard: cursor.Shard, Position: wire.ChangePosition{Generation: 1}, CompleteUntil: 1}, IsCaughtUp: true}
		for _, key := range slices.Sorted(maps.Keys(backend.items)) {
			if item := backend.items[key]; cursor.IsScanning && wire.GetShard(key, backend.Status.ShardCount) == cursor.Shard && wire.HasAnyPrefix(key, request.Prefixes) {
				result.Changes = append(result.Changes, api.Change{Key: key, Version: item.Version, Value: item.Value, IsCurrentKey: true})
			}
		}
		results = append(results, result)
	}
	done(results, nil)
}
