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
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func describeSettings(settings wire.Settings) adminapi.Settings {
	var earlierCutoffs []time.Time
	for _, cutoff := range settings.EarlierCutoffs {
		if cutoff != 0 {
			earlierCutoffs = append(earlierCutoffs, convertTimestamp(cutoff))
		}
	}
	return adminapi.Settings{
		EpochSeconds: settings.EpochDuration.Seconds(), RelocationPeriodSeconds: settings.RelocationPeriod.Seconds(),
		FeedRetentionSeconds: settings.GetFeedRetention().Seconds(),
		IsRelocationPaused:   settings.IsRelocationPaused, RotateBefore: convertTimestamp(settings.RotateBefore),
		RelocateBefore: convertTimestamp(settings.RelocateBefore), RelocatePrefix: settings.RelocatePrefix, Faults: placement.GetFaults(settings),
		RotationVersion: settings.RotationVersion, RelocationVersion: settings.RelocationVersion,
		RelayoutVersion: settings.RelayoutVersion, RelayoutCutoff: convertTimestamp(settings.RelayoutCutoff), EarlierCutoffs: earlierCutoffs,
		RelayoutJob: settings.RelayoutJob, RecordsRelayoutJob: settings.Format >= wire.SafetyFormat,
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
	settings.ClusterTime, settings.KeyCutoff = convertTimestamp(now), convertTimestamp(getKeyCutoff(catalog))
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
	if seconds := request.FeedRetentionSeconds; seconds != nil && (*seconds < wire.MinFeedRetention.Seconds() || *seconds > wire.MaxFeedRetention.Seconds()) {
		return adminapi.Settings{}, publicapi.ErrMalformedRequest.WithDetail("the retention is %g s, expected %v to %v", *seconds, wire.MinFeedRetention, wire.MaxFeedRetention)
	}
	if request.Job != nil && len(*request.Job) > adminapi.MaxRelayoutJobSize {
		return adminapi.Settings{}, publicapi.ErrMalformedRequest.WithDetail("job has %d bytes, expected at most %d", len(*request.Job), adminapi.MaxRelayoutJobSize)
	}
	var settings wire.Settings
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if settings = catalog.Settings; request.SetsFaults() {
			if settings, err = s.planFaults(ctx, catalog, request); err != nil {
				return update, err
			}
		}
		// The size of a group never changes, so other faults need new groups.
		if request.Rotate || request.Relocate || settings != catalog.Settings {
			now, err := s.measureApproximateTime(ctx)
			if err == nil {
				settings, err = planMaintenance(settings, request, now, catalog.Version+1)
			}
			if err != nil {
				return update, err
			}
			if request.SetsKeyCutoff {
				update.Subjects = []string{getOffboardingSubject(now)}
			}
		}
		if request.Job != nil && settings.Format >= wire.SafetyFormat {
			settings.RelayoutJob = *request.Job
		}
		if request.Pause != nil {
			settings.IsRelocationPaused = *request.Pause
		}
		if seconds := request.FeedRetentionSeconds; seconds != nil {
			settings.FeedRetention = time.Duration(*seconds * float64(time.Second))
		}
		if settings != catalog.Settings {
			update.Settings = new(settings)
		}
		return update, nil
	})
	return describeSettings(settings), err
}

// planFaults returns the settings with the faults of request, if some group size tolerates those in the roster.
func (s *Service) planFaults(ctx context.Context, catalog api.Catalog, request adminapi.MaintenanceRequest) (wire.Settings, error) {
	faults := placement.GetFaults(catalog.Settings)
	if request.BlockedPercent != nil {
		if err := placement.CheckBlockedPercent(*request.BlockedPercent); err != nil {
			return wire.Settings{}, publicapi.ErrMalformedRequest.WithDetail("%v", err)
		}
		faults.BlockedPercent = *request.BlockedPercent
	}
	if request.HasZoneLoss != nil {
		faults.HasZoneLoss = *request.HasZoneLoss
	}
	node, err := s.GetNodeStatus(ctx)
	if err != nil {
		return wire.Settings{}, err
	}
	if err := placement.NewZoneSizes(catalog.Nodes).GetDimensions(node.ShardCount).CheckFaults(faults); err != nil {
		return wire.Settings{}, adminapi.ErrRefused.WithDetail("%v", err)
	}
	return faults.ApplyTo(catalog.Settings), nil
}

// planMaintenance records request, which asks to rotate or to relocate. It covers every placement until now, because
// no clock can prove that one follows request.Cutoff.
func planMaintenance(settings wire.Settings, request adminapi.MaintenanceRequest, now wire.Timestamp, version wire.Version) (wire.Settings, error) {
	if latestCutoff := now.Add(wire.CutoffMargin + wire.MaxClockSkew); request.Cutoff.After(latestCutoff.ToTime()) {
		return settings, publicapi.ErrMalformedRequest.WithDetail("the cutoff %s is in the future: the cluster time is %s",
			request.Cutoff.Format(time.RFC3339), now.ToTime().Format(time.RFC3339))
	}
	if !request.Relocate {
		return settings.RequestRotation(now, version), nil
	}
	firstPrefixes := request.FirstPrefixes
	if request.Prefix != "" {
		// An incomplete relayout continues, so the prefix must precede the keys of that one.
		firstPrefixes = slices.Concat(firstPrefixes, []string{request.Prefix},
			slices.DeleteFunc(settings.FirstPrefixes.GetPrefixes(), func(prefix string) bool { return prefix == request.Prefix }))
	}
	settings.FirstPrefixes = wire.NewPrefixList(firstPrefixes[:min(len(firstPrefixes), adminapi.MaxFirstPrefixes)])
	return settings.RequestRelocation(request.Prefix, now, version), nil
}
