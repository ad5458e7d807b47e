package tstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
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

// FindSurvivorState returns the last result of FetchSurvivorState for the scan of request, or nil if that has been evicted.
func (s *Store) FindSurvivorState(request api.SurvivorScanRequest) *SurvivorState {
	for _, cached := range s.survivorStates {
		if cached.scanID == request.ScanID && cached.Shard == request.Shard {
			cached.usedAt = s.endpoint.Clock.Now()
			return cached
		}
	}
	return nil
}

// ReleaseSurvivorState evicts the state of the scan of request.
func (s *Store) ReleaseSurvivorState(request api.SurvivorScanRequest) {
	s.survivorStates = slices.DeleteFunc(s.survivorStates, func(cached *SurvivorState) bool {
		return cached.scanID == request.ScanID && cached.Shard == request.Shard
	})
}

func (s *Store) cacheSurvivorState(state *SurvivorState) {
	s.survivorStates = append(slices.Clone(keepLastElements(s.survivorStates, maxSurvivorStateCount-1)), state)
	if s.survivorStateTimer == nil {
		s.evictIdleSurvivorStates()
	}
}

func (s *Store) evictIdleSurvivorStates() {
	s.survivorStates = slices.DeleteFunc(s.survivorStates, func(cached *SurvivorState) bool {
		return s.endpoint.Clock.Now()-cached.usedAt >= survivorStateIdleTimeout
	})
	if s.survivorStateTimer = nil; len(s.survivorStates) > 0 {
		s.survivorStateTimer = s.endpoint.Clock.RunAfter(survivorStateIdleTimeout, s.evictIdleSurvivorStates)
	}
}

// FetchSurvivorState passes done nil if no node has a state. It asks the whole roster, because the directory may be
// outdated, and so that api.ErrSurvivorsSilent reveals no membership.
func (s *Store) FetchSurvivorState(request api.SurvivorScanRequest, done func(*SurvivorState, error)) {
	var nodes []wire.NodeID
	for _, node := range s.directory.Catalog.Roster.Nodes {
		if _, isLost := slices.BinarySearch(request.LostNodes, node.ID); !isLost {
			nodes = append(nodes, node.ID)
		}
	}
	s.querySurvivors(nodes, &wire.SurvivorRequest{Group: s.directory.GetDescriptor(request.Shard).Group}, func(survivors Survivors) {
		source := survivors.Source
		finishFetch := func(state *index.State) {
			if state == nil || state.Applied.Index < source.Checkpoint.Position.Index {
				done(nil, api.ErrUnavailable)
				return
			}
			fetched := &SurvivorState{State: state, Source: source, scanID: request.ScanID, usedAt: s.endpoint.Clock.Now()}
			s.ReleaseSurvivorState(request)
			s.cacheSurvivorState(fetched)
			done(fetched, nil)
		}
		switch cached := s.FindSurvivorState(request); {
		case len(survivors.SilentNodes) > 0:
			done(nil, fmt.Errorf("%w: %v", api.ErrSurvivorsSilent, survivors.SilentNodes))
		case source == nil:
			done(nil, nil)
		case cached != nil && cached.GetCheckpoint() == source.Checkpoint:
			finishFetch(cached.State)
		default:
			statetransfer.Start(s.endpoint, source.Nodes[s.endpoint.Random.IntN(len(source.Nodes))], source.Group, wire.Checkpoint{}, finishFetch)
		}
	})
}
