package coordinator

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// importReserveDivisor gives imported tokens the room for their importer's chain, which adds about 7% to a token's weight.
const importReserveDivisor = 8

// GetCatalog implements api.Operations.
func (c *Coordinator) GetCatalog(isLinearizable bool, done func(api.Catalog, error)) {
	finish := func(err error) { done(c.directory.Catalog.GetSnapshot(), err) }
	if isLinearizable {
		c.RefreshCatalog(finish)
	} else {
		finish(nil)
	}
}

// UpdateCatalog implements api.Operations. After ErrUnavailable the update may still take effect. A token
// that replaces a revoked one may use the reserve of the catalog.
func (c *Coordinator) UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error)) {
	change := directory.EncodeChange(update)
	switch {
	case len(update.PutTokens) > 0:
		memoryLimit := c.config.MemoryLimit
		if update.IsImport {
			memoryLimit += memoryLimit / importReserveDivisor
		}
		// Concurrent updates plan with the same free space, so the system shard checks it again.
		change.Records, change.SizeLimit = c.directory.Catalog.PlanCapacityForTokens(change.Records, memoryLimit)
		if change.SizeLimit == 0 && (len(update.DeleteTokens) == 0 || !c.directory.Catalog.HasCapacityForReplacement(change.Records)) {
			done(0, api.ErrShardFull)
			return
		}
		if len(update.DeleteTokens) > 0 {
			change.SizeLimit = directory.ReplacementSizeLimit
		}
	case update.IsSizeLimited, slices.ContainsFunc(change.Records, func(record wire.Record) bool { return strings.HasPrefix(record.Key, catalogtable.HolderKeyPrefix) }):
		// The revocation of one holder frees space. That of many issuers of the same token may not.
		if !c.directory.Catalog.HasCapacityForReplacement(change.Records) {
			done(0, api.ErrShardFull)
			return
		}
		change.SizeLimit = directory.ReplacementSizeLimit
	case len(change.Records) == 0:
		// The audit log is bounded, and a revocation needs its entry even if an earlier release has filled the catalog.
		change.SizeLimit = directory.CreationSizeLimit
	}
	binary.BigEndian.PutUint64(change.ID[:], uint64(c.endpoint.GetUnverifiedTimestamp())<<16) //nolint:forbidigo // A revocation must not wait for the time, and a wrong ID at most expires.
	binary.BigEndian.PutUint64(change.ID[8:], c.endpoint.Random.Uint64())
	c.groups.Propose(wire.SystemShard, wire.ClassMaintenance, wire.Command{Body: change}, c.getDeadline(bulkTimeout), func(result wire.Result, err error) {
		if err == nil {
			_, err = getWriteResult(result)
		}
		done(result.Version, err)
	})
}

// UpdateMetadata implements api.Operations.
func (c *Coordinator) UpdateMetadata(shard wire.ShardID, update wire.MetadataUpdate, done func(error)) {
	if !c.isDataShard(shard) {
		done(api.ErrUnknownShard)
		return
	}
	c.groups.Propose(shard, wire.ClassMaintenance, wire.Command{Body: update}, c.getDeadline(bulkTimeout), func(_ wire.Result, err error) { done(err) })
}

// ConfirmZones implements api.Operations. The result of a no-op waits for a member outside each critical zone.
func (c *Coordinator) ConfirmZones(shard wire.ShardID, done func(error)) {
	if !c.directory.HasCriticalZone(shard) {
		done(nil)
		return
	}
	c.groups.CommitNoOp(shard, c.getDeadline(bulkTimeout), done)
}
