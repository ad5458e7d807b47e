package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

func parseCutoff(text string) (time.Time, error) {
	cutoff, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return cutoff, fmt.Errorf("invalid --cutoff %q: expected an RFC 3339 time with a zone, such as 2027-01-31T17:00:00Z", text)
	}
	return cutoff, nil
}

func formatCutoff(cutoff time.Time) string { return cutoff.UTC().Format(time.RFC3339Nano) }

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
	cutoff := layoutCutoff{time: settings.RotateBefore, rotationVersion: settings.RotationVersion}
	return s.waitUntil(ctx, func() (bool, string, error) {
		state, err := s.getExposure(ctx, cutoff)
		progress := fmt.Sprintf("%d of %d groups have rotated", state.RotatedShardCount, state.ShardCount)
		if state.RotatedShardCount < state.ShardCount && state.rotationError != "" {
			progress += ". " + state.rotationError
		}
		return state.RotatedShardCount == state.ShardCount, progress, err
	})
}

func newRelocationStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Relocate all data, or a prefix, ahead of the periodic scan",
		Long: `Relocate all data, or a prefix, now and without the rate limit of the periodic scan.

There is one such request at a time: a later one replaces the prefix of an earlier one. While all data is
being relocated, the prefix moves first, and the rest follows.

If a shard is unavailable, or has placements from before an outage, their times may be wrong. Every group then
rotates, and the data of the prefix from before an outage moves, whatever the cutoff is.`,
	}
	request := adminapi.MaintenanceRequest{Relocate: true}
	command.Flags().StringVar(&request.Prefix, "prefix", "", "relocate only the keys that start with this")
	cutoff := command.Flags().String("cutoff", "", "relocate what was placed before this RFC 3339 `TIME` (default: now)")
	isWaiting := command.Flags().Bool("wait", false, "show the progress until it is complete")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) (err error) {
		if command.Flags().Changed("cutoff") {
			if request.Cutoff, err = s.resolveLocalCutoff(ctx, *cutoff); err != nil {
				return err
			}
		}
		settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, request)
		if err != nil {
			return err
		}
		s.reportf("Requested the relocation of what was placed before %s.%s", formatCutoff(settings.RelocateBefore), describePause(settings))
		if settings.RelocationVersion != 0 && settings.RelocationVersion == settings.ClockStepVersion {
			s.reportf("The clocks may have been set back during an outage of a shard, so every group rotates, and placements from before an outage move too.")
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
	if err := sleep(ctx, admin.CutoffMargin); err != nil {
		return err
	}
	return s.waitUntil(ctx, func() (bool, string, error) {
		state, err := s.getExposure(ctx, layoutCutoff{time: settings.RelocateBefore})
		if err == nil && state.settings.RelocatePrefix != "" && state.settings.RelocatePrefix != settings.RelocatePrefix {
			err = fmt.Errorf("another request has replaced this one, with the prefix %q", state.settings.RelocatePrefix)
		}
		progress := fmt.Sprintf("pages to relocate: %d; unavailable shards: %d.%s", state.PendingPageCount, state.UnavailableShardCount, describePause(state.settings))
		// A member counts pending pages by its own copy of the settings, which may lack the request.
		isCountStale := slices.ContainsFunc(state.shards, func(shard adminapi.ShardStatus) bool {
			return shard.IsAvailable && shard.SettingsVersion < max(settings.RelocationVersion, state.settings.ClockStepVersion)
		})
		if isCountStale {
			progress += " A shard has yet to learn of the request."
		}
		if state.PendingPageCount > 0 && state.rotationError != "" && state.settings.RelocationVersion == state.settings.ClockStepVersion {
			progress += " " + state.rotationError
		}
		return !isCountStale && state.PendingPageCount+state.UnavailableShardCount == 0, progress, err
	})
}

// exposure says how much of the layout is as it was at Cutoff. The counts include the system shard.
type exposure struct {
	Cutoff    time.Time `json:"cutoff"`
	IsExposed bool      `json:"is_exposed"`
	// A hidden shard has a group that was drawn since the cutoff, and no object that was placed before it.
	ShardCount            int `json:"shard_count"`
	HiddenShardCount      int `json:"hidden_shard_count"`
	RotatedShardCount     int `json:"rotated_shard_count"`
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// An uncertain shard would be hidden by its placement times, but some of those precede an outage.
	UncertainShardCount int `json:"uncertain_shard_count"`
	// PendingPageCount counts the pages of the latest "relocation start".
	PendingPageCount int `json:"pending_page_count"`

	settings      adminapi.Settings
	shards        []adminapi.ShardStatus
	rotationError string
	// clockLead is how far the cluster time is ahead of the clock of Cutoff.
	clockLead time.Duration
}

func (s *session) getExposure(ctx context.Context, cutoff layoutCutoff) (exposure, error) {
	return callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (state exposure, err error) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return state, err
		}
		status = status.OmitLostShards(s.lostShards)
		state = exposure{Cutoff: cutoff.time, ShardCount: len(status.Shards), UnavailableShardCount: status.UnavailableShardCount, shards: status.Shards}
		if state.settings, err = client.GetSettings(ctx); err != nil {
			return state, err
		}
		resolved := cutoff.resolveTime(state.settings, time.Now())
		state.clockLead = resolved.time.Sub(cutoff.time)
		for _, shard := range status.Shards {
			state.PendingPageCount += shard.PendingRelocationCount
			switch {
			case !resolved.isShardHidden(shard, state.settings, s.trackRotatedEpoch(resolved, shard)):
			case resolved.hasUncertainTimes(shard):
				state.UncertainShardCount++
			default:
				state.HiddenShardCount++
			}
			if resolved.isShardRotated(shard) {
				state.RotatedShardCount++
			}
		}
		state.rotationError = status.DescribeRotationError()
		state.IsExposed = state.HiddenShardCount < state.ShardCount
		return state, nil
	})
}

func (state exposure) String() string {
	text := fmt.Sprintf("%d of %d shards are hidden, and %d have rotated", state.HiddenShardCount, state.ShardCount, state.RotatedShardCount)
	if state.UnavailableShardCount > 0 {
		text += fmt.Sprintf("; unavailable shards: %d", state.UnavailableShardCount)
	}
	if state.clockLead > 0 {
		text += fmt.Sprintf("; the cluster time is %s ahead of this machine's, which is added to the cutoff", state.clockLead.Round(time.Second))
	}
	switch settings := state.settings; {
	case !state.IsExposed:
		return text + "."
	case state.UncertainShardCount > 0:
		text += fmt.Sprintf(`. Cannot tell for %d, whose placements precede an outage in which the clocks may have been set back: "shiftkv relocation start" moves them`,
			state.UncertainShardCount)
	case settings.RelocateBefore.Before(state.Cutoff) && !state.Cutoff.Equal(settings.RelayoutCutoff) || settings.RelocatePrefix != "":
		text += `. Only the periodic scan covers all data: "shiftkv relocation start" is faster`
	default:
		text += fmt.Sprintf("; pages to relocate: %d", state.PendingPageCount)
	}
	return text + "." + describePause(state.settings)
}

func (s *session) waitUntilHidden(ctx context.Context, cutoff layoutCutoff) error {
	return s.waitUntil(ctx, func() (bool, string, error) {
		state, err := s.getExposure(ctx, cutoff)
		return !state.IsExposed, state.String(), err
	})
}

func newExposureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exposure --cutoff TIME",
		Short: "Check that nothing is where it was at a given time",
		Long: `Check that no group and no copy is where it was at the cutoff. It changes nothing.

The exit code is 0 if so, 2 if something is still exposed, and 1 after an error. It is also 2 if a shard did
not answer, or has placements from before an outage, in which the clocks may have been set back.`,
		Example: "  shiftkv exposure --cutoff 2027-01-31T17:00:00Z --wait",
	}
	cutoffText := command.Flags().String("cutoff", "", "RFC 3339 `TIME` at which the layout was last known")
	cobra.CheckErr(command.MarkFlagRequired("cutoff"))
	isWaiting := command.Flags().Bool("wait", false, "show the progress until nothing is exposed")
	isJSON := addJSONFlag(command)
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		cutoff, err := parseCutoff(*cutoffText)
		if err != nil {
			return err
		}
		if time.Until(cutoff) > admin.CutoffMargin {
			s.reportf("The cutoff is %s in the future, and everything is exposed until then.", time.Until(cutoff).Round(time.Second))
		}
		var state exposure
		check := func() (_ bool, _ string, err error) {
			state, err = s.getExposure(ctx, layoutCutoff{time: cutoff, isLocal: true})
			return !state.IsExposed, state.String(), err
		}
		if *isWaiting {
			err = s.waitUntil(ctx, check)
		} else {
			_, _, err = check()
		}
		if err != nil {
			return err
		}
		return s.printExposure(state, *isJSON)
	})
}

func (s *session) printExposure(state exposure, isJSON bool) (err error) {
	switch {
	case isJSON:
		err = s.printJSON(state)
	case state.IsExposed:
		_, err = fmt.Fprintln(s.output, state)
	default:
		_, err = fmt.Fprintf(s.output, "Nothing is where it was at %s.\n", formatCutoff(state.Cutoff))
	}
	if err == nil && state.IsExposed && state.HiddenShardCount+state.UncertainShardCount == state.ShardCount {
		return notMetError{errors.New("a part of the layout may be as it was at the cutoff")}
	} else if err == nil && state.IsExposed {
		return notMetError{errors.New("a part of the layout is as it was at the cutoff")}
	}
	return err
}
