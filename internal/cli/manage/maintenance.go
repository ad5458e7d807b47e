package manage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// relocationRotationTimeout bounds the time for which "relocation start --wait" waits for the groups to rotate.
const relocationRotationTimeout = 30 * time.Second

func newPauseCommand(name, description string, isPaused bool) *cobra.Command {
	return setRunner(&cobra.Command{Use: name, Short: description}, func(ctx context.Context, s *session, _ []string) error {
		_, err := sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Pause: &isPaused})
		if err == nil && isPaused {
			s.reportf("Relocation is paused. The exposure age grows until you resume it.")
		} else if err == nil {
			s.reportf("Relocation is running.")
		}
		return err
	})
}

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate", Short: "Draw a new group for every shard now, and wait for it"}
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error { return s.rotateGroups(ctx) })
}

func (s *session) rotateGroups(ctx context.Context) error {
	settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Rotate: true})
	if err != nil {
		return err
	}
	return s.waitUntilRotated(ctx, settings)
}

func (s *session) waitUntilRotated(ctx context.Context, settings adminapi.Settings) error {
	return s.waitUntil(ctx, func() (bool, string, error) {
		layout, err := s.getLayoutStatus(ctx)
		rotatedCount, shardCount := layout.countRotatedShards(settings.RotationVersion), len(layout.Shards)
		progress := fmt.Sprintf("%d of %d groups have rotated", rotatedCount, shardCount)
		if rotationError := layout.DescribeRotationError(); rotatedCount < shardCount && rotationError != "" {
			progress += ". " + rotationError
		}
		return rotatedCount == shardCount, progress, err
	})
}

func newRelocationStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Relocate all data, or a prefix, ahead of the periodic scan",
		Long: `Rotate every group, and relocate all data, or a prefix, now and without the rate limit of the periodic scan.

Without --prefix, the cluster records a cutoff that "shiftkv exposure" can certify. A later prefix replaces
an earlier one. While all data is being relocated, the prefix moves first, and the rest follows.

With --wait, the exit code is 2 if the data has moved but a group has not rotated, because only that proves it.`,
	}
	request := adminapi.MaintenanceRequest{Relocate: true}
	command.Flags().StringVar(&request.Prefix, "prefix", "", "relocate only the keys that start with this")
	cutoff := command.Flags().String("cutoff", "", "fail if this RFC 3339 `TIME` is in the future; later placements move too")
	isWaiting := command.Flags().Bool("wait", false, "show the progress until it is complete")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) (err error) {
		if command.Flags().Changed("cutoff") {
			if request.Cutoff, err = parseCutoff(*cutoff); err != nil {
				return err
			}
		}
		settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, request)
		if err != nil {
			return err
		}
		s.reportf("Requested the relocation of what was placed before %s.%s", formatCutoff(settings.RelocateBefore), describePause(settings))
		if request.Prefix == "" {
			s.reportf("To certify that cutoff, run:\n  shiftkv exposure --cutoff %s --wait", formatCutoff(settings.RelayoutCutoff))
		}
		if !*isWaiting {
			return nil
		}
		return s.waitForRelocation(ctx, settings)
	})
}

func describePause(settings adminapi.Settings) string {
	if settings.IsRelocationPaused {
		return ` Relocation is paused: run "shiftkv relocation resume".`
	}
	return ""
}

// waitForRelocation waits for the request that settings hold.
func (s *session) waitForRelocation(ctx context.Context, settings adminapi.Settings) error {
	// Until the cutoff has passed, new placements add pending pages.
	if err := sleep(ctx, wire.CutoffMargin); err != nil {
		return err
	}
	rotationDeadline := time.Now().Add(relocationRotationTimeout)
	return s.waitUntil(ctx, func() (bool, string, error) {
		layout, err := s.getLayoutStatus(ctx)
		if err != nil {
			return false, "", err
		}
		return layout.checkRelocation(settings, time.Now().Before(rotationDeadline))
	})
}

// checkRelocation reports whether the request in requested is complete. Only the rotation of a shard makes its count of
// pending pages independent of the clocks. So without expectsRotation, a count of zero ends the wait, but is no success.
func (layout layoutStatus) checkRelocation(requested adminapi.Settings, expectsRotation bool) (isComplete bool, progress string, _ error) {
	current, pendingCount := layout.settings, layout.countPendingPages()
	unrotatedCount := len(layout.Shards) - layout.UnavailableShardCount - layout.countRotatedShards(requested.RelocationVersion)
	isPrefixReplaced := requested.RelocatePrefix != "" && current.RelocatePrefix != "" && current.RelocatePrefix != requested.RelocatePrefix
	// A member counts pending pages by its own copy of the settings, which may lack the request.
	isCountStale := slices.ContainsFunc(layout.Shards, func(shard adminapi.ShardStatus) bool {
		return shard.IsAvailable && shard.SettingsVersion < requested.RelocationVersion
	})
	usesTimes := unrotatedCount > 0 && !expectsRotation
	isCutoffInFuture := current.RelocateBefore.Sub(current.ClusterTime) > wire.CutoffMargin+wire.MaxClockSkew
	progress = fmt.Sprintf("pages to relocate: %d; unavailable shards: %d.%s", pendingCount, layout.UnavailableShardCount, describePause(current))
	switch {
	case isPrefixReplaced:
		return false, "", fmt.Errorf("another request has replaced this one, with the prefix %q", current.RelocatePrefix)
	case isCountStale:
		return false, progress + " A shard has yet to learn of the request.", nil
	case pendingCount > 0 && usesTimes && isCutoffInFuture:
		return false, "", notMetError{fmt.Errorf("the clocks have stepped back before the cutoff %s, and %d groups have not rotated: repeat the command",
			formatCutoff(current.RelocateBefore), unrotatedCount)}
	case pendingCount+layout.UnavailableShardCount > 0:
		return false, progress, nil
	case usesTimes:
		return false, "", notMetError{fmt.Errorf("%d groups have not rotated, so their newest data has moved only by its placement times, which a "+
			"correction of the clocks can falsify. The relocation completes by itself after their rotation. %s", unrotatedCount, layout.DescribeRotationError())}
	case unrotatedCount > 0:
		return false, fmt.Sprintf("%s Groups to rotate: %d.", progress, unrotatedCount), nil
	default:
		return true, progress, nil
	}
}
