package manage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// exposure says how much of the layout may be as it was at Cutoff. The counts include the system shard.
type exposure struct {
	Cutoff time.Time `json:"cutoff"`
	// Without IsRecorded, IsExposed is true and no shard counts as hidden or rotated.
	IsRecorded bool `json:"is_recorded"`
	IsExposed  bool `json:"is_exposed"`
	// A hidden shard has a group that was drawn since the cutoff, and no object that was placed before it.
	ShardCount            int `json:"shard_count"`
	HiddenShardCount      int `json:"hidden_shard_count"`
	RotatedShardCount     int `json:"rotated_shard_count"`
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// PendingPageCount counts the pages that requested relocations have yet to move.
	PendingPageCount int `json:"pending_page_count"`
	// AdvisoryAgeSeconds is adminapi.ClusterStatus.ExposureAgeSeconds. No verdict depends on it.
	AdvisoryAgeSeconds float64 `json:"advisory_age_seconds"`

	layout layoutStatus
}

// describeUncertifiedExposure returns the fields that need no recorded cutoff.
func describeUncertifiedExposure(layout layoutStatus) exposure {
	return exposure{
		IsExposed: true, ShardCount: len(layout.Shards), UnavailableShardCount: layout.UnavailableShardCount,
		PendingPageCount: layout.countPendingPages(), AdvisoryAgeSeconds: layout.ExposureAgeSeconds, layout: layout,
	}
}

func (watch relayoutWatch) describeExposure(layout layoutStatus) exposure {
	state := describeUncertifiedExposure(layout)
	state.HiddenShardCount, state.RotatedShardCount = watch.countHiddenShards(layout), layout.countRotatedShards(watch.version)
	state.IsRecorded, state.IsExposed = true, state.HiddenShardCount < state.ShardCount
	return state
}

func (state exposure) describeProgress() string {
	text := fmt.Sprintf("%d of %d shards are hidden, and %d have rotated", state.HiddenShardCount, state.ShardCount, state.RotatedShardCount)
	if !state.IsExposed {
		return text + "."
	}
	if state.UnavailableShardCount > 0 {
		text += fmt.Sprintf("; unavailable shards: %d", state.UnavailableShardCount)
	}
	text += fmt.Sprintf("; pages to relocate: %d.%s", state.PendingPageCount, describePause(state.layout.settings))
	if rotationError := state.layout.DescribeRotationError(); state.RotatedShardCount < state.ShardCount && rotationError != "" {
		text += " " + rotationError
	}
	return text
}

func (state exposure) describeAdvisoryAge() string {
	age, order := time.Duration(state.AdvisoryAgeSeconds*float64(time.Second)), "before"
	if state.layout.settings.ClusterTime.Add(-age).After(state.Cutoff) {
		order = "after"
	}
	text := fmt.Sprintf("Advisory: by the nodes' clocks, the oldest placement is %s old, so it was made %s the cutoff.", age.Round(time.Second), order)
	if state.UnavailableShardCount > 0 {
		text += fmt.Sprintf(" That leaves out the unavailable shards: %d.", state.UnavailableShardCount)
	}
	return text
}

// waitUntilHidden waits until every shard has completed the relayout with the given version.
func (s *session) waitUntilHidden(ctx context.Context, version wire.Version) error {
	_, err := s.pollExposure(ctx, newRelayoutWatch(version))
	return err
}

func (s *session) pollExposure(ctx context.Context, watch relayoutWatch) (state exposure, _ error) {
	err := s.waitUntil(ctx, func() (bool, string, error) {
		layout, err := s.getLayoutStatus(ctx)
		state = watch.describeExposure(layout)
		return !state.IsExposed, state.describeProgress(), err
	})
	return state, err
}

func newExposureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exposure --cutoff TIME",
		Short: "Certify that no group or data is where it was at a recorded cutoff",
		Long: `Certify that no group, and no copy of a key or of the change feed, is where it was at the cutoff. It changes nothing.

"shiftkv offboard" and "shiftkv relocation start" record a cutoff and print it. The verdict follows from the
order of events, so no wrong clock can change it. Any other time gets only an advisory age, at once.

The exit code is 0 if the cutoff is certified, and 1 after an error. It is 2 if something is still exposed,
if a shard did not answer, or if the cluster has not recorded the cutoff.`,
		Example: "  shiftkv relocation start\n  shiftkv exposure --cutoff 2027-01-31T17:00:03.412Z --wait",
	}
	cutoffText := command.Flags().String("cutoff", "", "RFC 3339 `TIME` that \"offboard\" or \"relocation start\" printed")
	cobra.CheckErr(command.MarkFlagRequired("cutoff"))
	isWaiting := command.Flags().Bool("wait", false, "show the progress until nothing is exposed")
	isJSON := addJSONFlag(command)
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		cutoff, err := parseCutoff(*cutoffText)
		if err != nil {
			return err
		}
		state, err := s.getExposure(ctx, cutoff, *isWaiting)
		if err != nil {
			return err
		}
		state.Cutoff = cutoff
		return errors.Join(s.printExposure(state, *isJSON), state.checkCertified())
	})
}

func (s *session) getExposure(ctx context.Context, cutoff time.Time, isWaiting bool) (exposure, error) {
	layout, err := s.getLayoutStatus(ctx)
	if isWaiting && adminapi.IsTransient(err) {
		err = s.waitUntil(ctx, func() (_ bool, _ string, err error) {
			layout, err = s.getLayoutStatus(ctx)
			return true, "the cluster answers", err
		})
	}
	switch version := findRelayoutVersion(layout.settings, cutoff); {
	case err != nil || version == 0:
		return describeUncertifiedExposure(layout), err
	case isWaiting:
		return s.pollExposure(ctx, newRelayoutWatch(version))
	default:
		return newRelayoutWatch(version).describeExposure(layout), nil
	}
}

func (s *session) printExposure(state exposure, isJSON bool) (err error) {
	switch {
	case isJSON:
		err = s.printJSON(state)
	case !state.IsRecorded:
		_, err = fmt.Fprintln(s.output, state.describeAdvisoryAge())
	case state.IsExposed:
		_, err = fmt.Fprintln(s.output, state.describeProgress())
	default:
		err = s.printCertifiedCutoff(state.Cutoff)
	}
	return err
}

func (s *session) printCertifiedCutoff(cutoff time.Time) error {
	_, err := fmt.Fprintf(s.output, "Nothing is where it was at %s.\n", formatCutoff(cutoff))
	return err
}

func (state exposure) checkCertified() error {
	switch {
	case !state.IsRecorded:
		return notMetError{fmt.Errorf(`the cluster has not recorded the cutoff %s, so it cannot be certified: `+
			`"shiftkv relocation start" records one, and so does "shiftkv offboard"%s`, formatCutoff(state.Cutoff), describeLastCutoff(state.layout.settings))}
	case state.IsExposed:
		return notMetError{errors.New("a part of the layout may be as it was at the cutoff")}
	default:
		return nil
	}
}

func describeLastCutoff(settings adminapi.Settings) string {
	if settings.RelayoutVersion == 0 {
		return ""
	}
	return ". The last recorded cutoff is " + formatCutoff(settings.RelayoutCutoff)
}
