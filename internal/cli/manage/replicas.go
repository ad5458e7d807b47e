package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newRecoverWithoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover-without ID...",
		Short: "Stop waiting for nodes whose disks will not return",
		Long: `Make the groups that are waiting for these nodes recover without them. "shiftkv status" lists the nodes.

If a running node has an old or empty disk, this loses the acknowledged writes that only these nodes
have. Start them instead if you can. A group still needs a majority of its members running. The command
ends only the present waits, and does not need the system shard. If no shard can confirm your token,
it names a file that you must first create on one node.`,
		Example: "  shiftkv node recover-without 2 --accept-data-loss",
		Args:    cobra.MinimumNArgs(1),
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that writes that only these nodes have are lost")
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		if !*acceptsDataLoss {
			return errors.New("a recovery without these nodes may lose acknowledged writes, so it needs --accept-data-loss")
		}
		return s.recoverWithoutNodes(ctx, ids)
	})
}

func (s *session) recoverWithoutNodes(ctx context.Context, ids []wire.NodeID) error {
	selection := adminapi.NodeSelection{IDs: ids}
	waived, err := sendAction(ctx, s, adminapi.RecoverWithoutNodes, selection)
	if err != nil {
		return err
	}
	if len(waived.IDs) == 0 {
		return notMetError{fmt.Errorf(`no group is waiting for nodes %s: see "shiftkv status"`, formatNodeIDs(ids))}
	}
	ctx, cancel := context.WithTimeout(ctx, s.settings.Timeout)
	defer cancel()
	return s.waitUntil(ctx, func() (bool, string, error) {
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatus)
		if err != nil || status.UnavailableShardCount == 0 {
			return true, "every shard is available; replace or remove nodes " + formatNodeIDs(waived.IDs) + " if they are down", err
		}
		// A member that has only just restarted was not waiting yet.
		if slices.ContainsFunc(ids, func(id wire.NodeID) bool { return slices.Contains(status.AwaitedNodes, id) }) {
			_, err = sendAction(ctx, s, adminapi.RecoverWithoutNodes, selection)
		}
		return false, fmt.Sprintf("%d shards are unavailable, and wait for nodes %v; each needs a majority of its members running",
			status.UnavailableShardCount, status.AwaitedNodes), err
	})
}

func newAcknowledgeDivergenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-divergence SHARD...",
		Short: "Clear the report that replicas of these shards differed",
		Long: `Clear the report of "shiftkv status" that replicas of these shards differed. It restores no write:
first have the publishers verify their recent writes, and for shard 0 verify the tokens and nodes.`,
		Args: cobra.MinimumNArgs(1),
	}
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		var selection adminapi.ShardSelection
		for _, argument := range arguments {
			shard, err := strconv.ParseUint(argument, 10, 16)
			if err != nil {
				return fmt.Errorf("SHARD is %q, expected a shard number", argument)
			}
			selection.Shards = append(selection.Shards, wire.ShardID(shard))
		}
		_, err := sendAction(ctx, s, adminapi.AcknowledgeDivergence, selection)
		return err
	})
}
