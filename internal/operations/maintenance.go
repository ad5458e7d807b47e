package operations

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/api"
	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

// CutoffMargin is added to the present to get a cutoff. It covers the skew between the nodes' clocks, and the
// time in which gossip spreads a change of the catalog.
const CutoffMargin = 3 * time.Second

func getDefaultCutoff() wire.Timestamp { return wire.NewTimestamp(time.Now().Add(CutoffMargin)) }

// requestRelayout returns settings under which every group and object that was placed until now moves.
func requestRelayout(settings wire.Settings) *wire.Settings {
	cutoff := getDefaultCutoff()
	settings.RotateBefore, settings.RelocateBefore, settings.RelocatePrefix = max(settings.RotateBefore, cutoff), max(settings.RelocateBefore, cutoff), ""
	return &settings
}

func describeSettings(settings wire.Settings) adminapi.Settings {
	return adminapi.Settings{
		EpochSeconds: settings.EpochDuration.Seconds(), RelocationPeriodSeconds: settings.RelocationPeriod.Seconds(),
		IsRelocationPaused: settings.IsRelocationPaused, RotateBefore: convertTimestamp(settings.RotateBefore),
		RelocateBefore: convertTimestamp(settings.RelocateBefore), RelocatePrefix: settings.RelocatePrefix,
	}
}

// GetSettings returns the current settings.
func (s *Service) GetSettings(ctx context.Context, _ wire.Token) (adminapi.Settings, error) {
	catalog, err := s.GetCatalog(ctx, true)
	return describeSettings(catalog.Settings), err
}

// RequestMaintenance implements adminapi.RequestMaintenance. The times in the settings never decrease.
func (s *Service) RequestMaintenance(ctx context.Context, actor wire.Token, request adminapi.MaintenanceRequest) (adminapi.Settings, error) {
	cutoff := getDefaultCutoff()
	switch {
	case len(request.Prefix) > wire.MaxKeySize:
		return adminapi.Settings{}, protocol.ErrMalformedRequest.WithDetail("the prefix is longer than %d bytes", wire.MaxKeySize)
	case request.Cutoff.After(cutoff.Add(CutoffMargin).ToTime()):
		return adminapi.Settings{}, protocol.ErrMalformedRequest.WithDetail("the cutoff %s is in the future", request.Cutoff.Format(time.RFC3339))
	case !request.Cutoff.IsZero():
		// Rounding up keeps a placement in the millisecond of the cutoff from being skipped.
		cutoff = wire.NewTimestamp(request.Cutoff.Add(time.Millisecond - 1))
	}
	var settings wire.Settings
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, _ error) {
		settings = catalog.Settings
		if request.Rotate {
			settings.RotateBefore = max(settings.RotateBefore, cutoff)
		}
		if request.Relocate {
			settings.RelocateBefore, settings.RelocatePrefix = max(settings.RelocateBefore, cutoff), request.Prefix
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
