package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// offboardingSubjectPrefix precedes the time of an offboarding. Unlike a field of the settings, a subject needs no
// format, and no concurrent change of the settings can conflict with it.
const offboardingSubjectPrefix = "offboarding/"

func getOffboardingSubject(now wire.Timestamp) string {
	return fmt.Sprintf("%s%d", offboardingSubjectPrefix, max(now, 1))
}

// getKeyCutoff returns the time of the last offboarding, or zero.
func getKeyCutoff(catalog api.Catalog) wire.Timestamp {
	cutoff, _ := strconv.ParseInt(catalog.History.FindLatestSubject(offboardingSubjectPrefix), 10, 64) // It is zero without a subject.
	return wire.Timestamp(cutoff)
}

// finalizationSubject dates the finalization of wire.SafetyFormat in a successor. An earlier release recorded no markers.
const finalizationSubject = "markers-complete"

// planFinalizationSubjects returns the subjects that a finalization commits.
func planFinalizationSubjects(catalog api.Catalog) []string {
	if catalog.Settings.Format >= wire.SafetyFormat || len(catalog.Succession.Predecessors) == 0 {
		return nil
	}
	return append(planLegacyOffboarding(catalog), finalizationSubject)
}

// planLegacyOffboarding returns the subjects of a finalization. An earlier release recorded an offboarding only as a
// relayout, so a successor counts its last relayout before wire.SafetyFormat as one.
func planLegacyOffboarding(catalog api.Catalog) []string {
	if catalog.Settings.Format >= wire.SafetyFormat || len(catalog.Succession.Predecessors) == 0 || catalog.Settings.RelayoutCutoff == 0 || getKeyCutoff(catalog) != 0 {
		return nil
	}
	return []string{getOffboardingSubject(catalog.Settings.RelayoutCutoff)}
}

// commitAfterImportFence is updateCatalog for the plan of a revocation. An import stores tokens that no lineage of the
// plan covers, but obeys the recorded revocations. So a successor first commits those, and then plans again.
func (s *Service) commitAfterImportFence(
	ctx context.Context, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp, plan func(api.Catalog) (api.CatalogUpdate, error),
) (wire.Version, error) {
	mayFence, isFence := true, false
	planFirstCommit := func(catalog api.Catalog) (api.CatalogUpdate, error) {
		update, err := plan(catalog)
		if isFence = false; err != nil || request.IsDryRun {
			return update, err
		}
		isSuccessor := len(catalog.Succession.Predecessors) > 0
		update.Subjects = append(update.Subjects, planScopeSubjects(catalog, actor, request.Holders)...)
		if mayFence && isSuccessor {
			markers := slices.DeleteFunc(slices.Clone(update.DeleteTokens), func(hash wire.Digest) bool { return !isMarkerHash(hash) })
			if isFence = request.IsOffboarding || len(request.Holders)+len(markers)+len(update.Subjects) > 0; isFence {
				update = api.CatalogUpdate{RequiredTokens: []wire.Digest{actor.Hash}, DeleteTokens: markers, TombstoneLineages: update.TombstoneLineages, Subjects: update.Subjects}
				if actor.Prefix == "" || len(markers) > 0 {
					update.Subjects = append(update.Subjects, fenceSubject)
				}
			}
		}
		if update.IsSizeLimited = request.AcceptsUnknownNames; request.IsOffboarding {
			update.Subjects = append(update.Subjects, getOffboardingSubject(now))
		}
		return update, nil
	}
	version, err := s.updateCatalog(ctx, actor, planFirstCommit)
	if isFence && errors.Is(err, api.ErrShardFull) {
		// No import fits either, and only the revocation frees space.
		mayFence = false
		return s.updateCatalog(ctx, actor, planFirstCommit)
	}
	if err != nil || !isFence {
		return version, err
	}
	return s.updateCatalog(context.WithValue(ctx, orderingKey{}, nil), actor, plan)
}
