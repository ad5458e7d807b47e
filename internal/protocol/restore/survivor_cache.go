package restore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxSurvivorStateCount    = 16
	survivorStateIdleTimeout = time.Minute
)

// survivorState is a copy of the newest committed state that a node still has of a shard.
type survivorState struct {
	*index.State
	Source *wire.ResetSource

	undecidedRecords []wire.Record
	scanID           uint64
	usedAt           time.Duration
}

// survivorCache holds the state of each scan in progress, so that its pages come from one copy.
type survivorCache struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	store     *tstore.Store

	states []*survivorState
	timer  env.Timer
}

// findState returns the last result of fetchState for the scan of request, or nil if that has been evicted.
func (c *survivorCache) findState(request api.SurvivorScanRequest) *survivorState {
	for _, cached := range c.states {
		if cached.scanID == request.ScanID && cached.Shard == request.Shard {
			cached.usedAt = c.endpoint.Clock.Now()
			return cached
		}
	}
	return nil
}

// releaseState evicts the state of the scan of request.
func (c *survivorCache) releaseState(request api.SurvivorScanRequest) {
	c.states = slices.DeleteFunc(c.states, func(cached *survivorState) bool {
		return cached.scanID == request.ScanID && cached.Shard == request.Shard
	})
}

func (c *survivorCache) addState(state *survivorState) {
	c.states = append(slices.Clone(c.states[max(0, len(c.states)+1-maxSurvivorStateCount):]), state)
	if c.timer == nil {
		c.evictIdleStates()
	}
}

func (c *survivorCache) evictIdleStates() {
	c.states = slices.DeleteFunc(c.states, func(cached *survivorState) bool {
		return c.endpoint.Clock.Now()-cached.usedAt >= survivorStateIdleTimeout
	})
	if c.timer = nil; len(c.states) > 0 {
		c.timer = c.endpoint.Clock.RunAfter(survivorStateIdleTimeout, c.evictIdleStates)
	}
}

// fetchState passes done nil if no node has a state.
func (c *survivorCache) fetchState(request api.SurvivorScanRequest, done func(*survivorState, error)) {
	excludedNodes := request.LostNodes
	if request.IsForReset {
		excludedNodes = nil
	}
	c.store.FindSurvivors(request.Shard, excludedNodes, func(survivors tstore.Survivors) {
		source := survivors.Source
		if request.IsForReset {
			survivors.SilentNodes = selectAwaitedNodes(c.directory.Catalog, survivors.SilentNodes, request.LostNodes)
		}
		finishFetch := func(state *index.State) {
			if state == nil || state.Applied.Index < source.Checkpoint.Position.Index {
				done(nil, api.ErrUnavailable)
				return
			}
			fetched := &survivorState{State: state, Source: source, undecidedRecords: survivors.UndecidedRecords, scanID: request.ScanID, usedAt: c.endpoint.Clock.Now()}
			c.releaseState(request)
			c.addState(fetched)
			done(fetched, nil)
		}
		switch cached := c.findState(request); {
		case len(survivors.SilentNodes) > 0:
			done(nil, &api.SilentSurvivorsError{Nodes: survivors.SilentNodes})
		case source == nil:
			done(nil, nil)
		case cached != nil && cached.GetCheckpoint() == source.Checkpoint:
			finishFetch(cached.State)
		default:
			statetransfer.Start(c.endpoint, source.Nodes[c.endpoint.Random.IntN(len(source.Nodes))], source.Group, wire.Checkpoint{}, finishFetch)
		}
	})
}
