package manage

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// layoutCutoff is the point after which groups and objects must have been placed. A version that is not zero names
// a request, and replaces the comparison of times.
type layoutCutoff struct {
	time                             time.Time
	rotationVersion, relayoutVersion wire.Version
	// isLocal means that time is from the operator's clock, and not from the cluster's.
	isLocal bool
}

// getRelocationCutoff returns the cutoff of the last relocation that settings hold.
func getRelocationCutoff(settings adminapi.Settings) layoutCutoff {
	return layoutCutoff{time: settings.RelocateBefore}.resolveTime(settings, time.Time{})
}

// resolveTime gives the cutoff of the last relayout its versions. It converts any other local time to a cluster time
// that is ahead. localTime is when settings were received.
func (cutoff layoutCutoff) resolveTime(settings adminapi.Settings, localTime time.Time) layoutCutoff {
	if cutoff.rotationVersion == 0 && settings.RelayoutVersion != 0 && cutoff.time.Equal(settings.RelayoutCutoff) {
		cutoff.rotationVersion, cutoff.relayoutVersion = settings.RelayoutVersion, settings.RelayoutVersion
	} else if lead := settings.ClusterTime.Sub(localTime); cutoff.isLocal && lead > admin.CutoffMargin {
		cutoff.time = cutoff.time.Add(lead)
	}
	return cutoff
}

// resolveLocalCutoff parses the value of --cutoff, and converts it to the cluster time.
func (s *session) resolveLocalCutoff(ctx context.Context, text string) (time.Time, error) {
	cutoff, err := parseCutoff(text)
	if err != nil {
		return cutoff, err
	}
	settings, err := callAdmin(ctx, s, (*adminapi.Client).GetSettings)
	return layoutCutoff{time: cutoff, isLocal: true}.resolveTime(settings, time.Now()).time, err
}

func (cutoff layoutCutoff) isShardRotated(shard adminapi.ShardStatus) bool {
	if cutoff.rotationVersion != 0 {
		return shard.RotationVersion >= cutoff.rotationVersion
	}
	return shard.HasAnswered() && !shard.GroupDrawnAt.Before(cutoff.time)
}

func (cutoff layoutCutoff) isShardHidden(shard adminapi.ShardStatus, settings adminapi.Settings) bool {
	if cutoff.relayoutVersion != 0 {
		return shard.IsAvailable && shard.RelayoutVersion >= cutoff.relayoutVersion
	}
	return shard.SettingsVersion >= settings.ClockStepVersion && shard.IsPlacedSince(cutoff.time)
}
