package coordinator

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node looks up unknown tokens at once while it does so less than lookupBurstRate times a second, and
	// otherwise once each lookupInterval. That bounds what a flood of invalid tokens costs the system shard.
	// A lookup counts once for each nodesPerLookupWeight nodes, so that bound holds for a flood of all nodes too.
	lookupBurstRate      = 3
	lookupInterval       = 500 * time.Millisecond
	nodesPerLookupWeight = 1024
	// maxRunningRefreshes bounds the concurrent reads of the catalog, and separately those of the floors.
	maxRunningRefreshes = 3
	// Each floorHedgeDelay without an answer, a read of the floors asks floorHedgeSize more shards, up to maxFloorShardCount.
	floorHedgeDelay    = 250 * time.Millisecond
	floorHedgeSize     = 4
	maxFloorShardCount = 9
)

// refresher merges the requests that bring this node's catalog up to date.
type refresher struct {
	catalogReads, floorReads, tokenLookups *rpc.Batcher[func(error)]
	lookupRate                             hedging.Rate
	// lastFloorShard is the shard that answered the last successful read of the floors.
	lastFloorShard wire.ShardID
}

func (c *Coordinator) initializeRefresher() {
	r, clock := &c.refresher, c.endpoint.Clock
	r.catalogReads = rpc.MergeCalls(clock, maxRunningRefreshes, c.readCatalog)
	r.floorReads = rpc.MergeCalls(clock, maxRunningRefreshes, c.reachAnyFloor)
	r.tokenLookups = rpc.MergeCalls(clock, 1, func(done func(error)) {
		weight := max(1, c.endpoint.GetRosterSize()/nodesPerLookupWeight)
		if r.tokenLookups.Interval = 0; r.lookupRate.Add(clock.Now(), float64(weight)) > lookupBurstRate {
			r.tokenLookups.Interval = time.Duration(weight) * lookupInterval
		}
		c.RefreshCatalog(done)
	})
}

// RefreshCatalog brings this node's catalog up to a barrier of the system shard that starts after the call.
func (c *Coordinator) RefreshCatalog(done func(error)) { c.refresher.catalogReads.Add(done) }

// RefreshRevocations succeeds once this node's catalog has every revocation that was complete before the call.
// A complete revocation is in the floor of every shard, so one available shard is enough.
func (c *Coordinator) RefreshRevocations(done func(error)) { c.refresher.floorReads.Add(done) }

func (c *Coordinator) readCatalog(done func(error)) {
	catalog := c.directory.Catalog
	c.groups.GetView(wire.SystemShard, "", catalog.Version, c.getDeadline(ReadTimeout), func(view *wire.View, err error) {
		if err == nil {
			catalog.Merge(view)
		}
		done(err)
	})
}

// reachAnyFloor asks shards in random order, which spreads the load, until reachFloor succeeds for one. The first hedge
// includes the shard that answered last, so a node that has found one of few available shards keeps finding it.
func (c *Coordinator) reachAnyFloor(done func(error)) {
	shards, roundSize := c.endpoint.Random.Perm(c.directory.GetShardCount()+1), 1
	if index := slices.Index(shards, int(c.refresher.lastFloorShard)); index > 1 {
		shards[1], shards[index] = shards[index], shards[1]
	}
	shards = shards[:min(len(shards), maxFloorShardCount)]
	race := &rpc.Race{Delay: floorHedgeDelay, Deadline: c.getDeadline(ReadTimeout), OnTimeout: func() { done(api.ErrUnavailable) }}
	race.RunRound = func(int) {
		asked := shards[:min(roundSize, len(shards))]
		shards, roundSize = shards[len(asked):], floorHedgeSize
		for _, shard := range asked {
			c.reachFloor(wire.ShardID(shard), race.Deadline, func(isReached bool) {
				if isReached && race.IsRunning() {
					race.Finish()
					c.refresher.lastFloorShard = wire.ShardID(shard)
					done(nil)
				}
			})
		}
	}
	c.endpoint.StartRace(race)
}

// reachFloor tries to bring the catalog up to the current catalog floor of shard.
func (c *Coordinator) reachFloor(shard wire.ShardID, deadline time.Duration, done func(isReached bool)) {
	if shard == wire.SystemShard {
		c.RefreshCatalog(func(err error) { done(err == nil) })
		return
	}
	c.groups.GetView(shard, "", math.MaxUint64, deadline, func(view *wire.View, err error) {
		switch catalog := c.directory.Catalog; {
		case err != nil:
			done(false)
		case view.IsRestoring: // A shard that was reset has lost its floor.
			c.reachFloor(wire.SystemShard, deadline, done)
		case catalog.Version >= view.CatalogFloor:
			done(true)
		default:
			c.RefreshCatalog(func(error) { done(catalog.Version >= view.CatalogFloor) })
		}
	})
}

// IsTokenKnown implements api.Operations.
func (c *Coordinator) IsTokenKnown(hash wire.Digest) bool {
	_, err := c.directory.Catalog.Authorize(hash, wire.AllRoles)
	return !errors.Is(err, api.ErrUnauthenticated)
}

// Authorize implements api.Operations.
func (c *Coordinator) Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	if token, err := c.directory.Catalog.Authorize(hash, roles); !errors.Is(err, api.ErrUnauthenticated) {
		done(token, err)
		return
	}
	c.AuthorizeAfter(c.refresher.tokenLookups.Add, hash, roles, done)
}

// AuthorizeAfter checks a token against the catalog once refresh has succeeded.
func (c *Coordinator) AuthorizeAfter(refresh func(done func(error)), hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	refresh(func(err error) {
		if err != nil {
			done(wire.Token{}, err)
		} else {
			done(c.directory.Catalog.Authorize(hash, roles))
		}
	})
}

// AuthorizeKeys checks that a token may write every key, and returns the catalog version that says so.
// createsOnly means that the shard will refuse the request for each key that exists at the commit.
// isRestore means that only a restoring shard will accept it.
func (c *Coordinator) AuthorizeKeys(hash wire.Digest, keys []string, createsOnly, isRestore bool, done func(wire.Version, error)) {
	c.Authorize(hash, wire.RoleWrite, func(token wire.Token, err error) {
		isOutside := func(key string) bool { return !token.CoversKey(key) }
		if err == nil && (token.IsCreateOnly && !createsOnly || slices.ContainsFunc(keys, isOutside)) {
			err = api.ErrForbidden
		} else if succession := &c.directory.Catalog.Succession; err == nil && (succession.IsFrozen || succession.AwaitsRetirement && !isRestore) {
			err = api.ErrFrozen
		}
		done(c.directory.Catalog.Version, err)
	})
}
