// Package restore brings back a shard whose group has lost its majority: it resets the shard, salvages what survivors
// have, and keeps writes safe across both. docs/protocol.md has the rules, under "Reset of a lost shard".
package restore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Coordinator reads and changes the catalog in the system shard.
type Coordinator interface {
	// RefreshCatalog succeeds once the directory's catalog has every change that was committed before the call.
	RefreshCatalog(done func(error))
	UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error))
	// CheckWriteIDs returns an error for an ID that no shard may receive.
	CheckWriteIDs(ids ...wire.WriteID) error
}

func isDataShard(shards *directory.Directory, shard wire.ShardID) bool {
	return shard != wire.SystemShard && shards.HasShard(shard)
}
