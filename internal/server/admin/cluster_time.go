package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxLifetimeErrorDivisor limits the part of a token's lifetime that the uncertainty of the time may take.
const maxLifetimeErrorDivisor = 100

// MeasureClusterTime is api.Operations.MeasureClusterTime for goroutines.
func (s *Service) MeasureClusterTime(ctx context.Context) (wire.Timestamp, error) {
	return api.Call(ctx, s.Backend, api.Operations.MeasureClusterTime)
}

// measureApproximateTime is for a request that its catalog version orders, so it needs no exact agreement of the clocks.
func (s *Service) measureApproximateTime(ctx context.Context) (wire.Timestamp, error) {
	now, err := s.MeasureClusterTime(ctx)
	if errors.Is(err, api.ErrNoClusterTime) {
		if status, statusError := s.GetNodeStatus(ctx); statusError == nil && status.HasApproximateTime {
			return status.Time, nil
		}
	}
	return now, err
}

// estimateClusterTime contacts no other node. Before the node's first measurement, its result may be wrong.
func (s *Service) estimateClusterTime(ctx context.Context) (wire.Timestamp, error) {
	status, err := s.GetNodeStatus(ctx)
	return status.Time, err
}

// getCreationTime returns the lower bound of the cluster time, so that no token outlasts its lifetime. A token without
// a lifetime needs no cluster time.
func (s *Service) getCreationTime(ctx context.Context, tokens []adminapi.TokenSpecification) (wire.Timestamp, error) {
	status, err := s.GetNodeStatus(ctx)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(tokens, func(token adminapi.TokenSpecification) bool {
		lifetime := time.Duration(token.LifetimeMilliseconds) * time.Millisecond
		return lifetime > 0 && status.TimeBounds.GetWidth() > lifetime/maxLifetimeErrorDivisor
	}) {
		return s.MeasureClusterTime(ctx)
	}
	return cmp.Or(status.TimeBounds.Lower, status.Time), nil
}
