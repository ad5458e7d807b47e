package tstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxSurvivorStateCount    = 16
	survivorStateIdleTimeout = time.Minute
)

// SurvivorState is a copy of the newest committed state that a node still has of a shard.
type SurvivorState struct {
	*index.State
	Source *wire.ResetSource

	scanID uint64
	usedAt time.Duration
}

// GetClient returns the client that the store itself uses.
func (s *Store) GetClient() *Client { return s.client }

// FindSurvivorState returns the last result of FetchSurvivorState for the scan of request, or nil if that has been evicted.
func (c *Client) FindSurvivorState(request api.SurvivorScanRequest) *SurvivorState {
	for _, cached := range c.survivorStates {
		if cached.scanID == request.ScanID && cached.Shard == request.Shard {
			cached.usedAt = c.endpoint.Clock.Now()
			return cached
		}
	}
	return nil
}

// ReleaseSurvivorState evicts the state of the scan of request.
func (c *Client) ReleaseSurvivorState(request api.SurvivorScanRequest) {
	c.survivorStates = slices.DeleteFunc(c.survivorStates, func(cached *SurvivorState) bool {
		return cached.scanID == request.ScanID && cached.Shard == request.Shard
	})
}

func (c *Client) cacheSurvivorState(state *SurvivorState) {
	c.survivorStates = append(slices.Clone(keepLastElements(c.survivorStates, maxSurvivorStateCount-1)), state)
	if c.survivorStateTimer == nil {
		c.evictIdleSurvivorStates()
	}
}

func (c *Client) evictIdleSurvivorStates() {
	c.survivorStates = slices.DeleteFunc(c.survivorStates, func(cached *SurvivorState) bool {
		return c.endpoint.Clock.Now()-cached.usedAt >= survivorStateIdleTimeout
	})
	if c.survivorStateTimer = nil; len(c.survivorStates) > 0 {
		c.survivorStateTimer = c.endpoint.Clock.RunAfter(survivorStateIdleTimeout, c.evictIdleSurvivorStates)
	}
}

// FetchSurvivorState passes done nil if no node has a state. It asks the whole roster, because the directory may be
// outdated, and so that api.ErrSurvivorsSilent reveals no membership.
func (c *Client) FetchSurvivorState(request api.SurvivorScanRequest, done func(*SurvivorState, error)) {
	var nodes []wire.NodeID
	for _, node := range c.directory.Catalog.Roster.Nodes {
		if _, isLost := slices.BinarySearch(request.LostNodes, node.ID); !isLost {
			nodes = append(nodes, node.ID)
		}
	}
	c.store.querySurvivors(nodes, &wire.SurvivorRequest{Group: c.directory.GetDescriptor(request.Shard).Group}, func(survivors Survivors) {
		source := survivors.Source
		finishFetch := func(state *index.State) {
			if state == nil || state.Applied.Index < source.Checkpoint.Position.Index {
				done(nil, api.ErrUnavailable)
				return
			}
			fetched := &SurvivorState{State: state, Source: source, scanID: request.ScanID, usedAt: c.endpoint.Clock.Now()}
			c.ReleaseSurvivorState(request)
			c.cacheSurvivorState(fetched)
			done(fetched, nil)
		}
		switch cached := c.FindSurvivorState(request); {
		case len(survivors.SilentNodes) > 0:
			done(nil, fmt.Errorf("%w: %v", api.ErrSurvivorsSilent, survivors.SilentNodes))
		case source == nil:
			done(nil, nil)
		case cached != nil && cached.GetCheckpoint() == source.Checkpoint:
			finishFetch(cached.State)
		default:
			c.store.startTransfer(source.Nodes[c.endpoint.Random.IntN(len(source.Nodes))], source.Group, wire.Checkpoint{}, finishFetch)
		}
	})
}
