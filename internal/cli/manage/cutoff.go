package manage

import (
	"cmp"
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

// hasUncertainTimes reports that a placement of shard precedes an outage, so its time cannot be compared with the operator's.
func (cutoff layoutCutoff) hasUncertainTimes(shard adminapi.ShardStatus) bool {
	return cutoff.isLocal && cutoff.relayoutVersion == 0 && shard.HasUncertainTimes()
}

// isShardHidden takes an epoch whose group was drawn after the cutoff, or zero. RelayoutVersion shows only the newest
// request, so later ones would otherwise delay the result without bound.
func (cutoff layoutCutoff) isShardHidden(shard adminapi.ShardStatus, settings adminapi.Settings, rotatedEpoch wire.Epoch) bool {
	if cutoff.relayoutVersion != 0 {
		return shard.IsAvailable && (shard.RelayoutVersion >= cutoff.relayoutVersion || rotatedEpoch != 0 && shard.OldestEpoch >= rotatedEpoch)
	}
	return shard.SettingsVersion >= settings.ClockStepVersion && shard.IsPlacedSince(cutoff.time)
}

// shardRelayout names the work of one shard for one request.
type shardRelayout struct {
	shard   wire.ShardID
	version wire.Version
}

// trackRotatedEpoch returns the first epoch in which this session saw shard rotated after the relayout of cutoff, or zero.
func (s *session) trackRotatedEpoch(cutoff layoutCutoff, shard adminapi.ShardStatus) wire.Epoch {
	if cutoff.relayoutVersion == 0 || !shard.IsAvailable || !cutoff.isShardRotated(shard) {
		return 0
	}
	key := shardRelayout{shard.Shard, cutoff.relayoutVersion}
	s.rotatedEpochs[key] = cmp.Or(s.rotatedEpochs[key], shard.Epoch)
	return s.rotatedEpochs[key]
}
