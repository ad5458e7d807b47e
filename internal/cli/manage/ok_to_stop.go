package manage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func newOKToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ok-to-stop ID...",
		Short: "Check that the cluster can spare these nodes, or select the next batch of them",
		Long: `Check that each group of these nodes keeps a recovery quorum of active members without them,
that every other node has verified or refilled its copies since its start, that no object has lost
half of its copies, that writes keep a second zone, and that at most 12% of the nodes would be down.

The exit code is 0 if so, 2 if not, and 1 after an error. A member is not active while it recovers
from a restart, lags, has no peer TCP, or loses full-size datagrams.

With --wait, an approval reserves the stop: in other checks, these nodes count as down until they are
ready after a restart, or until --reserve has passed. Stop them within that time. If a group needs
them as its only members in a second zone, the wait reserves the stop early, for a minute even
with --reserve 0, and rotates the groups.

With --batch, the cluster selects those of the nodes that should stop next: whole hosts, up to 2% of
all nodes. The command prints their IDs on standard output, one on each line. Restart them, and repeat
it with the remaining nodes.`,
		Example: "  shiftkv node ok-to-stop 7 --wait\n  shiftkv node ok-to-stop 0-4095 --batch --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	isWaiting := command.Flags().Bool("wait", false, "wait until the answer is yes")
	selectsBatch := command.Flags().Bool("batch", false, "approve and print the largest safe batch of the nodes, instead of all or none")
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
		var verdict adminapi.StopVerdict
		check := func() (_ bool, _ string, err error) {
			verdict, err = s.approveStop(ctx, adminapi.StopCheck{IDs: ids, SelectsBatch: *selectsBatch}, *duration, &preparation)
			switch {
			case verdict.Obstacle != "":
				return false, verdict.Obstacle, err
			case *duration == 0:
				return true, fmt.Sprintf("it is safe to stop nodes %s now, but that is not reserved", adminapi.FormatNodeIDs(verdict.IDs)), err
			}
			return true, fmt.Sprintf("it is safe to stop nodes %s within %v", adminapi.FormatNodeIDs(verdict.IDs), *duration), err
		}
		if *isWaiting {
			err = s.waitUntil(ctx, check)
		} else {
			err = s.requireSafe(check)
		}
		if err != nil || !*selectsBatch {
			return err
		}
		_, err = fmt.Fprintln(s.output, strings.ReplaceAll(adminapi.FormatNodeIDs(verdict.IDs), ",", "\n"))
		return err
	})
}

func (s *session) requireSafe(check func() (isSafe bool, reason string, err error)) error {
	isSafe, reason, err := check()
	if err == nil && !isSafe {
		return notMetError{fmt.Errorf("not safe: %s", reason)}
	} else if err == nil {
		s.reportf("OK: %s", reason)
	}
	return err
}

// checkStop returns the cluster's verdict. It probes the public URLs only before a positive one, because that costs a
// request to every node.
func (s *session) checkStop(ctx context.Context, check adminapi.StopCheck) (adminapi.StopVerdict, error) {
	requestVerdict := func(client *adminapi.Client, ctx context.Context) (adminapi.StopVerdict, error) {
		return client.CheckStop(ctx, check)
	}
	verdict, err := callAdmin(ctx, s, requestVerdict)
	if verdict.IsPermanent {
		return verdict, notMetError{fmt.Errorf("not safe: %s", verdict.Obstacle)}
	}
	if err != nil || verdict.Obstacle != "" && !verdict.NeedsRotation {
		return verdict, err
	}
	roster, err := s.getRosterWithNodes(ctx, check.IDs)
	if err != nil {
		return verdict, err
	}
	for _, node := range s.probeNodes(ctx, filterRoster(roster, func(id wire.NodeID) bool { return !slices.Contains(verdict.DownIDs, id) })) {
		if !node.IsReady {
			check.UnreadyIDs = append(check.UnreadyIDs, node.ID)
		}
	}
	if len(check.UnreadyIDs) > 0 {
		if verdict, err = callAdmin(ctx, s, requestVerdict); err != nil {
			return verdict, err
		}
	}
	return s.excludeServingNodes(ctx, roster, verdict, check.SelectsBatch), nil
}

// excludeServingNodes corrects an approval of nodes that one node cannot reach. The limit of nodes that are down does not
// apply to those, but behind a broken link they may still serve clients.
func (s *session) excludeServingNodes(ctx context.Context, roster adminapi.Roster, verdict adminapi.StopVerdict, selectsBatch bool) adminapi.StopVerdict {
	shareError := safety.CheckDownCount(roster, verdict.DownIDs)
	if verdict.Obstacle != "" || shareError == nil {
		return verdict
	}
	var servingIDs []wire.NodeID
	for _, node := range s.probeOwnResponders(ctx, filterRoster(roster, func(id wire.NodeID) bool { return slices.Contains(verdict.IDs, id) })) {
		if node.IsReady {
			servingIDs = append(servingIDs, node.ID)
		}
	}
	if len(servingIDs) == 0 || selectsBatch && len(servingIDs) < len(verdict.IDs) {
		verdict.IDs = slices.DeleteFunc(verdict.IDs, func(id wire.NodeID) bool { return slices.Contains(servingIDs, id) })
	} else {
		verdict.Obstacle = fmt.Sprintf("nodes %s serve clients, but the node in --admin-url does not reach them, and %v", summarizeNodeIDs(servingIDs), shareError)
	}
	return verdict
}

func filterRoster(roster adminapi.Roster, isKept func(wire.NodeID) bool) adminapi.Roster {
	roster.Nodes = slices.DeleteFunc(slices.Clone(roster.Nodes), func(node adminapi.Node) bool { return !isKept(node.ID) })
	return roster
}

// getRosterWithNodes returns the current roster, or an error if it lacks a node of ids.
func (s *session) getRosterWithNodes(ctx context.Context, ids []wire.NodeID) (adminapi.Roster, error) {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err == nil {
		err = checkNodesExist(roster, ids)
	}
	return roster, err
}
