package fakebackend

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Import implements api.Operations.
func (backend *Backend) Import(request api.ImportRequest, done func(api.ImportResult, error)) {
	backend.Imports = append(backend.Imports, request)
	if backend.ImportError != nil {
		done(api.ImportResult{}, backend.ImportError)
		return
	}
	var result api.ImportResult
	for _, entry := range request.Entries {
		if _, exists := backend.items[entry.Key]; exists && request.IfAbsent {
			result.SkippedCount++
			continue
		}
		backend.version++
		backend.items[entry.Key] = api.ReadResult{Version: backend.version, Size: len(entry.Value), Value: entry.Value}
		result.StoredCount++
	}
	done(result, nil)
}

// UpdateImportRun implements api.Operations. It keeps no run.
func (backend *Backend) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	result := api.ImportRunResult{StartVersions: map[wire.ShardID]wire.Version{}}
	for _, shard := range request.Shards {
		result.StartVersions[shard] = backend.version
	}
	done(result, backend.RunError)
}

// ListOpenImports implements api.Operations.
func (backend *Backend) ListOpenImports(_ []wire.ShardID, done func([]api.OpenImport, error)) {
	done(nil, nil)
}

// UpdateMetadata implements api.Operations. It only records the update.
func (backend *Backend) UpdateMetadata(_ wire.ShardID, update wire.MetadataUpdate, done func(error)) {
	backend.MetadataUpdates = append(backend.MetadataUpdates, update)
	done(backend.MetadataError)
}

// ConfirmZones implements api.Operations.
func (backend *Backend) ConfirmZones(_ wire.ShardID, done func(error)) { done(nil) }

// ProbeDiskSpace implements api.Operations.
func (backend *Backend) ProbeDiskSpace(done func(bool, error)) { done(false, nil) }
