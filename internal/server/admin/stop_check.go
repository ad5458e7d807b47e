package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// CheckStop implements adminapi.Client.CheckStop. The verdict reveals placement, so the caller must confirm actor afterwards.
func (s *Service) CheckStop(ctx context.Context, actor wire.Token, check adminapi.StopCheck) (adminapi.StopVerdict, error) {
	if err := CheckClusterScope(actor); err != nil {
		return adminapi.StopVerdict{}, err
	}
	if check.IDs = slices.Compact(slices.Sorted(slices.Values(check.IDs))); len(check.IDs) == 0 {
		return adminapi.StopVerdict{}, publicapi.ErrMalformedRequest.WithDetail("ids is empty")
	}
	if check.SelectsBatch {
		// A batch is then independent of the placement, and an insider cannot predict it.
		rand.Shuffle(len(check.IDs), func(first, second int) { check.IDs[first], check.IDs[second] = check.IDs[second], check.IDs[first] })
	}
	return s.EvaluateStop(ctx, actor, check)
}

// EvaluateStop is CheckStop for distinct IDs, of which a batch prefers the earlier ones.
func (s *Service) EvaluateStop(ctx context.Context, actor wire.Token, check adminapi.StopCheck) (adminapi.StopVerdict, error) {
	status, err := s.getStatusWithHealth(ctx, actor)
	if err != nil {
		return adminapi.StopVerdict{}, err
	}
	rosterIDs := status.SelectNodes(func(adminapi.NodeHealth) bool { return true })
	for _, id := range check.IDs {
		if _, exists := slices.BinarySearch(rosterIDs, id); !exists {
			return adminapi.StopVerdict{}, publicapi.ErrMalformedRequest.WithDetail("the roster has no node %d", id)
		}
	}
	return safety.EvaluateStop(status, check), nil
}
