package coordinator

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node reads the system shard at once while it does so less than refreshBurstRate times a second, and
	// otherwise once each refreshInterval. That bounds what a flood of invalid tokens costs the shard.
	refreshBurstRate = 3
	refreshInterval  = 500 * time.Millisecond
	// adminFreshness is how old a catalog may be when it authorizes an administrator or a backup.
	adminFreshness = time.Second
)

// refresher merges this node's linearizable reads of the catalog.
type refresher struct {
	batcher rpc.Batcher[func(error)]
	rate    rpc.Rate
	// startedAt is when the last successful read started, or zero.
	startedAt time.Duration
}

func (c *Coordinator) initializeRefresher() {
	r, catalog := &c.refresher, c.directory.Catalog
	r.batcher = rpc.Batcher[func(error)]{Clock: c.endpoint.Clock, MaxRunning: 1, RunBatch: func(waiters []func(error)) {
		now := c.endpoint.Clock.Now()
		if r.batcher.Interval = 0; r.rate.Add(now, 1) > refreshBurstRate {
			r.batcher.Interval = refreshInterval
		}
		c.groups.GetView(wire.SystemShard, "", catalog.Version, now+ReadTimeout, func(view *wire.View, err error) {
			if err == nil {
				catalog.Merge(view)
				r.startedAt = now
			}
			for _, waiter := range waiters {
				waiter(err)
			}
			r.batcher.FinishBatch()
		})
	}}
}

// RefreshCatalog brings this node's catalog up to a barrier of the system shard that starts after the call.
func (c *Coordinator) RefreshCatalog(done func(error)) { c.refresher.batcher.Add(done) }

// Authorize implements api.Operations.
//
// A write may be authorized by a stale catalog, because the shard checks its version. Nothing checks an
// administrator's request later, so it needs a fresh catalog. If the system shard is down, one that this
// process has read before must do: status is needed most at that time.
func (c *Coordinator) Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	catalog, refreshedAt := c.directory.Catalog, c.refresher.startedAt
	token, err := catalog.Authorize(hash, roles)
	isStale := roles&(wire.RoleWrite|wire.RoleMetrics) == 0 && (refreshedAt == 0 || c.endpoint.Clock.Now() > refreshedAt+adminFreshness)
	if !errors.Is(err, api.ErrUnauthenticated) && !isStale {
		done(token, err)
		return
	}
	c.RefreshCatalog(func(refreshError error) {
		if refreshError != nil && (err != nil || refreshedAt == 0) {
			done(wire.Token{}, refreshError)
		} else {
			done(catalog.Authorize(hash, roles))
		}
	})
}

// AuthorizeKeys checks that a token may write every key, and returns the catalog version that says so.
func (c *Coordinator) AuthorizeKeys(hash wire.Digest, keys []string, done func(wire.Version, error)) {
	c.Authorize(hash, wire.RoleWrite, func(token wire.Token, err error) {
		if err == nil && slices.ContainsFunc(keys, func(key string) bool { return !strings.HasPrefix(key, token.Prefix) }) {
			err = api.ErrForbidden
		}
		done(c.directory.Catalog.Version, err)
	})
}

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
	change := &wire.CatalogChange{ExpectedVersion: update.ExpectedVersion, Records: directory.EncodeUpdate(update)}
	if len(update.PutTokens) > 0 && len(update.DeleteTokens) == 0 && !c.directory.Catalog.HasCapacityForTokens(change.Records) {
		done(0, api.ErrShardFull)
		return
	}
	binary.BigEndian.PutUint64(change.ID[:], uint64(c.endpoint.GetTimestamp())<<16)
	binary.BigEndian.PutUint64(change.ID[8:], c.endpoint.Random.Uint64())
	c.groups.Propose(wire.SystemShard, wire.ClassMaintenance, wire.Command{Catalog: change}, c.getDeadline(bulkTimeout), func(result wire.Result, err error) {
		if err == nil {
			_, err = getWriteResult(result)
		}
		done(result.Version, err)
	})
}

// RaiseFloors implements api.Operations.
func (c *Coordinator) RaiseFloors(shard wire.ShardID, floors api.Floors, done func(error)) {
	if !c.isDataShard(shard) {
		done(api.ErrUnknownShard)
		return
	}
	c.groups.Propose(shard, wire.ClassMaintenance, wire.Command{Floors: &floors}, c.getDeadline(bulkTimeout), func(_ wire.Result, err error) { done(err) })
}
