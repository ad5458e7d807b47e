// Package admin implements the administrative actions on top of api.Operations, with their permission
// and safety checks. A refusal is a *publicapi.Problem, and has changed nothing.
package admin

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxConflictDelay bounds the random delay before an update that lost a race is tried again.
const maxConflictDelay = 50 * time.Millisecond

// Service is goroutine-safe.
type Service struct {
	Backend api.Backend
	// Genesis is the node's cluster file.
	Genesis wire.Genesis
}

// GetNodeStatus describes the local node.
func (s *Service) GetNodeStatus(ctx context.Context) (api.NodeStatus, error) {
	return api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.NodeStatus, error)) {
		done(operations.GetNodeStatus(), nil)
	})
}

// GetCatalog is api.Operations.GetCatalog for goroutines.
func (s *Service) GetCatalog(ctx context.Context, isLinearizable bool) (api.Catalog, error) {
	return api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.Catalog, error)) {
		operations.GetCatalog(isLinearizable, done)
	})
}

// CommitUpdate commits update unless a change after version conflicts with it. It then fails with api.ErrPreconditionFailed.
func (s *Service) CommitUpdate(ctx context.Context, version wire.Version, update api.CatalogUpdate) (wire.Version, error) {
	update.ExpectedVersion = version
	update.ChecksConflicts = update.ChecksConflicts || version != 0 && !update.RequiresVersion && len(update.RequiredTokens) == 0
	return api.Call(ctx, s.Backend, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(update, done)
	})
}

// updateCatalog commits the update that plan derives from the current catalog, and returns a version that
// includes it. plan runs again after a conflict. The commit is conditional on a catalog that contains actor,
// so a token can change nothing after its revocation, whichever node authorized it.
func (s *Service) updateCatalog(ctx context.Context, actor wire.Token, plan func(api.Catalog) (api.CatalogUpdate, error)) (wire.Version, error) {
	for {
		catalog, err := s.GetCatalog(ctx, true)
		if err != nil {
			return 0, err
		}
		if !containsToken(catalog, actor) {
			return 0, publicapi.ErrUnauthenticated
		}
		update, err := plan(catalog)
		if err == nil {
			err = cmp.Or(checkSuccessionAllows(catalog.Succession, update), orderUpdate(ctx, catalog, &update))
		}
		endRelayoutJob(catalog, &update)
		recordCount := len(update.PutNodes) + len(update.DeleteNodes) + len(update.PutTokens) + len(update.DeleteTokens) + len(update.Subjects)
		if err != nil || update.Settings == nil && update.Restore == nil && update.Stops == nil && update.Succession == nil && recordCount == 0 {
			return catalog.Version, err
		}
		if len(update.RequiredTokens) == 0 && !update.RequiresVersion {
			update.RequiredTokens, update.ChecksConflicts = []wire.Digest{actor.Hash}, true
		}
		version, err := s.CommitUpdate(ctx, catalog.Version, update)
		if !errors.Is(err, api.ErrPreconditionFailed) {
			return version, err
		}
		time.Sleep(rand.N(maxConflictDelay))
	}
}

// endRelayoutJob makes the next offboarding start again if update adds a token or a node that can see the layout, because
// nothing shows that once it has been removed. An update with RequiredTokens has no condition on the settings, and only
// replaces a token, which changes the job that an offboarding computes.
func endRelayoutJob(catalog api.Catalog, update *api.CatalogUpdate) {
	if catalog.Settings.RelayoutJob == "" || len(update.RequiredTokens) > 0 {
		return
	}
	seesLayout := func(token wire.Token) bool { return token.Roles&(wire.RoleAdmin|wire.RoleMetrics) != 0 }
	isAdded := func(node wire.Node) bool {
		_, exists := FindNode(catalog.Nodes, node.ID)
		return !exists
	}
	if slices.ContainsFunc(update.PutTokens, seesLayout) || slices.ContainsFunc(update.PutNodes, isAdded) {
		update.Settings = new(*cmp.Or(update.Settings, &catalog.Settings))
		update.Settings.RelayoutJob = ""
	}
}

func containsToken(catalog api.Catalog, expected wire.Token) bool {
	for token := range catalog.Tokens {
		if token == expected {
			return true
		}
	}
	return false
}

// updateCluster is updateCatalog for a change that affects every key.
func (s *Service) updateCluster(ctx context.Context, actor wire.Token, plan func(api.Catalog) (api.CatalogUpdate, error)) (wire.Version, error) {
	if err := CheckClusterScope(actor); err != nil {
		return 0, err
	}
	return s.updateCatalog(ctx, actor, plan)
}

// CheckClusterScope refuses a token that is limited to a key prefix.
func CheckClusterScope(actor wire.Token) error {
	if actor.Prefix != "" {
		return publicapi.ErrForbidden.WithDetail("this request concerns the whole cluster, so it needs a token without a prefix")
	}
	return nil
}

// convertTimestamp maps the zero timestamp to the zero time, which JSON omits.
func convertTimestamp(timestamp wire.Timestamp) time.Time {
	if timestamp == 0 {
		return time.Time{}
	}
	return timestamp.ToTime()
}

func (s *Service) updateMetadata(ctx context.Context, shard wire.ShardID, update wire.MetadataUpdate) error {
	_, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(struct{}, error)) {
		operations.UpdateMetadata(shard, update, func(err error) { done(struct{}{}, err) })
	})
	return err
}
