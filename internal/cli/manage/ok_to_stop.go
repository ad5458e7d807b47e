package manage

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func newOKToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ok-to-stop ID...",
		Short: "Check that the cluster can spare these nodes",
		Long: `Check that each group of these nodes keeps a recovery quorum of active members without them,
that every other node has verified or refilled its copies since its start, that no object has lost
half of its copies, that writes keep a second zone, and that at most 12% of the nodes would be down.

The exit code is 0 if so, 2 if not, and 1 after an error. A member is not active while it recovers
from a restart, lags, has no peer TCP, or loses full-size datagrams.

With --wait, an approval reserves the stop: in other checks, these nodes count as down until they are
ready after a restart, or until --reserve has passed. Stop them within that time. If a group needs
them as its only members in a second zone, the wait reserves the stop early, and rotates the groups.`,
		Args: cobra.MinimumNArgs(1),
	}
	isWaiting := command.Flags().Bool("wait", false, "wait until the answer is yes")
	duration := command.Flags().Duration("reserve", 0, fmt.Sprintf("time for which the stop is reserved (default %v with --wait, and otherwise 0)", defaultStopReservation))
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := adminapi.ParseNodeIDs(arguments)
		if err != nil {
			return err
		}
		if *isWaiting && !command.Flags().Changed("reserve") {
			*duration = defaultStopReservation
		}
		if *duration != 0 && (*duration < minStopReservation || *duration > adminapi.MaxStopReservation) {
			return fmt.Errorf("--reserve is %v; it must be 0, or from %v to %v", *duration, minStopReservation, adminapi.MaxStopReservation)
		}
		// A wait outlasts connection errors, so a wrong URL must fail before it.
		if _, err := s.getRosterWithNodes(ctx, ids); err != nil {
			return err
		}
		var preparation stopPreparation
		check := func() (bool, string, error) {
			checkError, err := s.approveStop(ctx, ids, *duration, &preparation)
			if checkError != nil {
				return false, checkError.Error(), err
			}
			if *duration == 0 {
				return true, fmt.Sprintf("it is safe to stop nodes %s now, but that is not reserved", adminapi.FormatNodeIDs(ids)), err
			}
			return true, fmt.Sprintf("it is safe to stop nodes %s within %v", adminapi.FormatNodeIDs(ids), *duration), err
		}
		if *isWaiting {
			return s.waitUntil(ctx, check)
		}
		isSafe, reason, err := check()
		if err == nil && !isSafe {
			return notMetError{fmt.Errorf("not safe: %s", reason)}
		} else if err == nil {
			s.reportf("OK: %s", reason)
		}
		return err
	})
}

// checkStop returns the reason why the cluster cannot spare ids, given the stops that were reserved up to stopVersion.
// It is safety.ErrNoOutsideMember only if there is no other.
func (s *session) checkStop(ctx context.Context, ids []wire.NodeID) (stopVersion wire.Version, checkError, _ error) {
	roster, err := s.getRosterWithNodes(ctx, ids)
	if err != nil {
		return 0, nil, err
	}
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
	if err != nil {
		return 0, nil, err
	}
	if err := safety.CheckStopIsPossible(status, ids); err != nil {
		return 0, nil, notMetError{fmt.Errorf("not safe: %w", err)}
	}
	return status.StopVersion, safety.CheckStop(status, ids, func() (probes []safety.Probe) {
		for _, node := range s.probeNodes(ctx, roster) {
			probes = append(probes, safety.Probe{ID: node.ID, IsDraining: node.IsDraining, IsReady: node.IsReady, IsRunning: node.isRunning})
		}
		return probes
	}), nil
}

// getRosterWithNodes returns the current roster, or an error if it lacks a node of ids.
func (s *session) getRosterWithNodes(ctx context.Context, ids []wire.NodeID) (adminapi.Roster, error) {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err == nil {
		err = checkNodesExist(roster, ids)
	}
	return roster, err
}
