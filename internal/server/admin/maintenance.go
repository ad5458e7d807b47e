package admin

import (
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CutoffMargin is added to the cluster time to get a cutoff. It covers the skew between the nodes, and the
// time in which gossip spreads a change of the catalog.
const CutoffMargin = wire.MaxClockSkew

// MeasureClusterTime is api.Operations.MeasureClusterTime for goroutines.
func (s *Service) MeasureClusterTime(ctx context.Context) (wire.Timestamp, error) {
	return api.Call(ctx, s.Backend, api.Operations.MeasureClusterTime)
}

// estimateClusterTime contacts no other node. Before the node's first measurement, it returns the wall clock.
func (s *Service) estimateClusterTime(ctx context.Context) (wire.Timestamp, error) {
	status, err := s.GetNodeStatus(ctx)
	return status.Time, err
}

// getMaxCutoff returns the latest cutoff that any node can have taken until now.
func getMaxCutoff(now wire.Timestamp) wire.Timestamp {
	return now.Add(CutoffMargin + wire.MaxClockSkew)
}

// correctCutoffs replaces each cutoff that came from a wrong clock, and would delay every request until that
// time. now must have been measured after settings were read, so that the result covers every earlier request.
func correctCutoffs(settings wire.Settings, now wire.Timestamp) wire.Settings {
	for _, cutoff := range []*wire.Timestamp{&settings.RotateBefore, &settings.RelocateBefore} {
		if *cutoff > getMaxCutoff(now) {
			*cutoff = now.Add(CutoffMargin)
		}
	}
	return settings
}

// requestRotation returns settings under which every group that was drawn until now moves. version is that of their commit.
func requestRotation(settings wire.Settings, now wire.Timestamp, version wire.Version) *wire.Settings {
	settings = correctCutoffs(settings, now)
	settings.RotateBefore, settings.RotationVersion = max(settings.RotateBefore, now.Add(CutoffMargin)), version
	return &settings
}

// requestRelayout is requestRotation for every group and object.
func requestRelayout(settings wire.Settings, now wire.Timestamp, version wire.Version) *wire.Settings {
	changed := requestRotation(settings, now, version)
	changed.RelocateBefore, changed.RelocatePrefix = max(changed.RelocateBefore, now.Add(CutoffMargin)), ""
	changed.RotateBefore, changed.RelayoutCutoff = max(changed.RotateBefore, changed.RelocateBefore), changed.RelocateBefore
	changed.RelocationVersion, changed.RelayoutVersion = version, version
	return changed
}

func describeSettings(settings wire.Settings) adminapi.Settings {
	return adminapi.Settings{
		EpochSeconds: settings.EpochDuration.Seconds(), RelocationPeriodSeconds: settings.RelocationPeriod.Seconds(),
		IsRelocationPaused: settings.IsRelocationPaused, RotateBefore: convertTimestamp(settings.RotateBefore),
		RelocateBefore: convertTimestamp(settings.RelocateBefore), RelocatePrefix: settings.RelocatePrefix,
		RotationVersion: settings.RotationVersion, RelocationVersion: settings.RelocationVersion, ClockStepVersion: settings.ClockStepVersion,
		RelayoutVersion: settings.RelayoutVersion, RelayoutCutoff: convertTimestamp(settings.RelayoutCutoff),
	}
}

// GetSettings returns the current settings.
func (s *Service) GetSettings(ctx context.Context, _ wire.Token) (adminapi.Settings, error) {
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil {
		return adminapi.Settings{}, err
	}
	now, err := s.estimateClusterTime(ctx)
	settings := describeSettings(catalog.Settings)
	settings.ClusterTime = convertTimestamp(now)
	return settings, err
}

// CheckMaintenancePrefixes refuses too many prefixes, or one that no key can have.
func CheckMaintenancePrefixes(request adminapi.MaintenanceRequest) error {
	if len(request.FirstPrefixes) > adminapi.MaxFirstPrefixes {
		return fmt.Errorf("got %d prefixes to relocate first, expected at most %d", len(request.FirstPrefixes), adminapi.MaxFirstPrefixes)
	}
	for _, prefix := range append([]string{request.Prefix}, request.FirstPrefixes...) {
		if len(prefix) > wire.MaxKeySize || !utf8.ValidString(prefix) {
			return fmt.Errorf("invalid prefix %.50q: expected at most %d bytes of UTF-8", prefix, wire.MaxKeySize)
		}
	}
	return nil
}

// RequestMaintenance implements adminapi.RequestMaintenance.
func (s *Service) RequestMaintenance(ctx context.Context, actor wire.Token, request adminapi.MaintenanceRequest) (adminapi.Settings, error) {
	if err := CheckMaintenancePrefixes(request); err != nil {
		return adminapi.Settings{}, publicapi.ErrMalformedRequest.WithDetail("%v", err)
	}
	surveyStartedAt := time.Now()
	status, err := s.surveyForRelocation(ctx, actor, request)
	if err != nil {
		return adminapi.Settings{}, err
	}
	// The clocks may have been set back during an outage. An unavailable shard may have placements from before one too.
	assumesClockStep := status.UncertainShardCount+status.UnavailableShardCount > 0
	var settings wire.Settings
	_, err = s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, _ error) {
		if settings = catalog.Settings; request.Rotate || request.Relocate {
			now, err := s.MeasureClusterTime(ctx)
			planned := request
			if err == nil && request.Relocate && request.Prefix != "" {
				planned = keepPendingRelocation(settings, request, status, now.Add(-time.Since(surveyStartedAt)))
			}
			if err == nil {
				settings, err = planCutoffs(settings, planned, now, catalog.Version+1)
			}
			if err != nil {
				return update, err
			}
			if assumesClockStep {
				settings = *requestRotation(settings, now, catalog.Version+1)
				settings.ClockStepVersion = settings.RelocationVersion
				settings.RelocateBefore = max(settings.RelocateBefore, 1) // A rewrite with zero is a flush, which moves no value.
			}
		}
		if request.Pause != nil {
			settings.IsRelocationPaused = *request.Pause
		}
		if settings != catalog.Settings {
			update.Settings = new(settings)
		}
		return update, nil
	})
	return describeSettings(settings), err
}

// isRelayout reports whether request moves every group and object by the order of events.
func isRelayout(request adminapi.MaintenanceRequest) bool {
	return request.Rotate && request.Relocate && request.Prefix == "" && request.Cutoff.IsZero()
}

// surveyForRelocation returns the status of the cluster if request selects objects by their placement times, or else an empty one.
func (s *Service) surveyForRelocation(ctx context.Context, actor wire.Token, request adminapi.MaintenanceRequest) (adminapi.ClusterStatus, error) {
	if !request.Relocate || isRelayout(request) {
		return adminapi.ClusterStatus{}, nil
	}
	if err := CheckClusterScope(actor); err != nil {
		return adminapi.ClusterStatus{}, err
	}
	return s.GetClusterStatus(ctx, actor)
}

// keepPendingRelocation makes the prefix of request the first of an incomplete relocation of all data, which it would
// otherwise cancel. After one relocation period, the periodic scan has completed it on an unavailable shard too.
// status is from a survey that started at surveyedAt, so it may precede settings.
func keepPendingRelocation(
	settings wire.Settings, request adminapi.MaintenanceRequest, status adminapi.ClusterStatus, surveyedAt wire.Timestamp,
) adminapi.MaintenanceRequest {
	if settings.RelocateBefore == 0 || settings.RelocatePrefix != "" {
		return request
	}
	if slices.ContainsFunc(status.Shards, func(shard adminapi.ShardStatus) bool {
		if !shard.IsAvailable {
			return surveyedAt < settings.RelocateBefore.Add(settings.RelocationPeriod)
		}
		// OldestPlacementAt includes the group, which a relocation does not move.
		return surveyedAt < settings.RelocateBefore || shard.SettingsVersion < settings.RelocationVersion || shard.PendingRelocationCount > 0 ||
			!shard.IsPlacedSince(settings.RelocateBefore.ToTime()) && !shard.OldestPlacementAt.Equal(shard.GroupDrawnAt)
	}) {
		prefixes := slices.Concat(request.FirstPrefixes, []string{request.Prefix}, settings.FirstPrefixes.GetPrefixes())
		request.Prefix, request.FirstPrefixes = "", prefixes[:min(len(prefixes), adminapi.MaxFirstPrefixes)]
	}
	return request
}

// planCutoffs raises the cutoffs that request selects. It lowers only what correctCutoffs does.
func planCutoffs(settings wire.Settings, request adminapi.MaintenanceRequest, now wire.Timestamp, version wire.Version) (wire.Settings, error) {
	cutoff := now.Add(CutoffMargin)
	if request.Cutoff.After(getMaxCutoff(now).ToTime()) {
		return settings, publicapi.ErrMalformedRequest.WithDetail("the cutoff %s is in the future: the cluster time is %s",
			request.Cutoff.Format(time.RFC3339), now.ToTime().Format(time.RFC3339))
	}
	if !request.Cutoff.IsZero() {
		// Rounding up keeps a placement in the millisecond of the cutoff from being skipped.
		cutoff = wire.NewTimestamp(request.Cutoff.Add(time.Millisecond - 1))
	}
	settings = correctCutoffs(settings, now)
	if request.Rotate {
		settings.RotateBefore = max(settings.RotateBefore, cutoff)
	}
	if request.Relocate {
		settings.RelocateBefore, settings.RelocatePrefix = max(settings.RelocateBefore, cutoff), request.Prefix
		settings.FirstPrefixes, settings.RelocationVersion = wire.NewPrefixList(request.FirstPrefixes), version
	}
	switch {
	case !request.Rotate || !request.Cutoff.IsZero():
		return settings, nil
	case isRelayout(request):
		return *requestRelayout(settings, now, version), nil
	default:
		return *requestRotation(settings, now, version), nil
	}
}
