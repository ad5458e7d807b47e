package manage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func parseCutoff(text string) (time.Time, error) {
	cutoff, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return cutoff, fmt.Errorf("invalid --cutoff %q: expected an RFC 3339 time with a zone, such as 2027-01-31T17:00:00Z", text)
	}
	return cutoff, nil
}

func formatCutoff(cutoff time.Time) string { return cutoff.UTC().Format(time.RFC3339Nano) }

// findRelayoutVersion returns the version of a relayout that is not before the one that recorded cutoff, or zero if none
// recorded it. The time serves only as a name, so it is compared for equality alone.
func findRelayoutVersion(settings adminapi.Settings, cutoff time.Time) wire.Version {
	if cutoff.Equal(settings.RelayoutCutoff) || slices.ContainsFunc(settings.EarlierCutoffs, cutoff.Equal) {
		return settings.RelayoutVersion
	}
	return 0
}

// layoutStatus is the status of the shards, including the system shard, and the settings that were read after it.
type layoutStatus struct {
	adminapi.ClusterStatus
	settings adminapi.Settings
}

func (s *session) getLayoutStatus(ctx context.Context) (layoutStatus, error) {
	return callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (layoutStatus, error) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return layoutStatus{}, err
		}
		settings, err := client.GetSettings(ctx)
		return layoutStatus{status.OmitLostShards(s.lostShards), settings}, err
	})
}

// countRotatedShards counts the groups that were drawn after the request with the given version.
func (layout layoutStatus) countRotatedShards(version wire.Version) (count int) {
	for _, shard := range layout.Shards {
		if shard.HasAnswered() && shard.RotationVersion >= version {
			count++
		}
	}
	return count
}

func (layout layoutStatus) countPendingPages() (count int) {
	for _, shard := range layout.Shards {
		count += shard.PendingRelocationCount
	}
	return count
}

// relayoutWatch follows one relayout through successive polls.
type relayoutWatch struct {
	version wire.Version
	// rotatedEpochs has the first epoch in which each shard was seen with a group that was drawn after the relayout.
	// A shard reports only the newest relayout as complete, so later ones would otherwise delay the result without bound.
	rotatedEpochs map[wire.ShardID]wire.Epoch
}

func newRelayoutWatch(version wire.Version) relayoutWatch {
	return relayoutWatch{version: version, rotatedEpochs: map[wire.ShardID]wire.Epoch{}}
}

// countHiddenShards counts the shards whose group and objects were all placed after the relayout. It compares no time.
func (watch relayoutWatch) countHiddenShards(layout layoutStatus) (count int) {
	for _, shard := range layout.Shards {
		if !shard.IsAvailable || shard.RotationVersion < watch.version {
			continue
		}
		watch.rotatedEpochs[shard.Shard] = cmp.Or(watch.rotatedEpochs[shard.Shard], shard.Epoch)
		if shard.RelayoutVersion >= watch.version || shard.OldestEpoch >= watch.rotatedEpochs[shard.Shard] {
			count++
		}
	}
	return count
}
