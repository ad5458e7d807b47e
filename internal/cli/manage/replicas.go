package manage

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func newRecoverWithoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover-without ID...",
		Short: "Stop waiting for nodes whose disks will not return",
		Long: `Make the groups that are waiting for these nodes recover without them. "shiftkv status" lists the nodes.

If a running node has an old or empty disk, this loses the acknowledged writes that only these nodes
have. Start them instead if you can. A group still needs a majority of its members running, and every
member that you do not name. The command refuses a running node that may have newer writes. It ends
only the present waits, and does not need the system shard. If no shard can confirm your token,
it names a file that you must first create on one node.

Each shard that recovers continues in a new generation: its feed cursors and write IDs expire, and its
open imports end. Shard 0 can lose recent revocations, freezes and node changes, so repeat those.
If shard 0 recovers, as it does below 10 nodes, the shards that recover with it refuse every write ID for
5 minutes. Reads continue, and imports and restores wait.`,
		Example: "  shiftkv node recover-without 2 --accept-data-loss",
		Args:    cobra.MinimumNArgs(1),
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that writes that only these nodes have are lost")
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := adminapi.ParseNodeIDs(arguments)
		if err != nil {
			return err
		}
		if !*acceptsDataLoss {
			return errors.New("a recovery without these nodes may lose acknowledged writes, and can stop writes for 5 minutes, so it needs --accept-data-loss")
		}
		return s.recoverWithoutNodes(ctx, ids)
	})
}

// fetchGenesis returns the cluster file of a node. Unlike the roster, it does not need the system shard.
func (s *session) fetchGenesis(ctx context.Context) (wire.Genesis, error) {
	file, err := callAdmin(ctx, s, (*adminapi.Client).ExportClusterFile)
	if err != nil {
		return wire.Genesis{}, err
	}
	return config.ParseGenesis("the exported cluster file", []byte(file.Content))
}

// selectGenesisNodes returns the roster of ids for probeNodes.
func selectGenesisNodes(genesis wire.Genesis, ids []wire.NodeID) adminapi.Roster {
	roster := adminapi.Roster{ClusterID: hex.EncodeToString(genesis.ClusterID[:])}
	for _, node := range config.GetLatestRoster(genesis) {
		if slices.Contains(ids, node.ID) {
			roster.Nodes = append(roster.Nodes, adminapi.Node{ID: node.ID, PublicURL: node.PublicURL})
		}
	}
	return roster
}

// checkWaivedNodes refuses a node that answers this command but not its peers, because no peer can compare its logs.
func (s *session) checkWaivedNodes(ctx context.Context, ids []wire.NodeID) error {
	genesis, err := s.fetchGenesis(ctx)
	if err != nil {
		return err
	}
	running := s.findRunningNodes(ctx, selectGenesisNodes(genesis, ids))
	if len(running) == 0 {
		return nil
	}
	cluster, err := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
	disconnected := adminapi.ClusterStatus{NodeHealth: cluster.Nodes}.SelectNodes(func(health adminapi.NodeHealth) bool {
		return !health.IsReachable && slices.Contains(running, health.ID)
	})
	if len(disconnected) > 0 {
		return notMetError{fmt.Errorf("nodes %s are running, and may have the newest writes or the last copies, but their peers cannot reach them: upgrade their programs if needed, repair their peer links, or stop them",
			adminapi.FormatNodeIDs(disconnected))}
	}
	return err
}

// checkGenerationSwitch repeats the node's check, which a node of the previous release lacks.
func (s *session) checkGenerationSwitch(ctx context.Context) error {
	// A failure of this request must not prevent a recovery. The action reports any cause that matters.
	health, _ := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
	return safety.CheckGenerationSwitch(health.Nodes)
}

func (s *session) reportWriteDelay() {
	s.reportf(`Shards that recover together with shard 0 serve reads at once, but refuse write IDs until 5 minutes after that. "shiftkv status" shows the time.`)
}

func (s *session) recoverWithoutNodes(ctx context.Context, ids []wire.NodeID) error {
	if err := s.checkWaivedNodes(ctx, ids); err != nil {
		return err
	}
	if err := s.checkGenerationSwitch(ctx); err != nil {
		return err
	}
	s.reportWriteDelay()
	selection := adminapi.NodeSelection{IDs: ids}
	waived, err := sendAction(ctx, s, adminapi.RecoverWithoutNodes, selection)
	if err != nil {
		return err
	}
	if len(waived.IDs) == 0 {
		return notMetError{fmt.Errorf(`no group is waiting for nodes %s: see "shiftkv status"`, adminapi.FormatNodeIDs(ids))}
	}
	ctx, cancel := context.WithTimeout(ctx, s.settings.Timeout)
	defer cancel()
	return s.waitUntil(ctx, func() (bool, string, error) {
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatus)
		// A shard that a restore keeps closed has recovered once it answers. Only that restore can open it.
		unansweredCount := len(slices.DeleteFunc(status.Shards, adminapi.ShardStatus.HasAnswered))
		if err != nil || unansweredCount == 0 {
			progress := "every shard is available"
			if status.UnavailableShardCount > 0 {
				progress = fmt.Sprintf("every shard answers, but %d stay closed until their restore is complete", status.UnavailableShardCount)
			}
			return true, progress + "; replace or remove nodes " + adminapi.FormatNodeIDs(waived.IDs) + " if they are down", err
		}
		// A member that has only just restarted was not waiting yet.
		if status.AwaitedNodesHint != "" || slices.ContainsFunc(ids, func(id wire.NodeID) bool { return slices.Contains(status.AwaitedNodes, id) }) {
			_, err = sendAction(ctx, s, adminapi.RecoverWithoutNodes, selection)
		}
		return false, fmt.Sprintf("%d shards are unavailable, and wait for nodes %v; each needs a majority of its members running",
			unansweredCount, status.AwaitedNodes), err
	})
}

func newAcknowledgeDivergenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-divergence SHARD...",
		Short: "Open these shards again after their replicas have differed",
		Long: `Accept that these shards may have lost acknowledged writes. They serve clients again in a new generation:
their feed cursors and write IDs expire, and their open imports end. The nodes delete the logs that differ.
It restores no write: have the publishers verify their recent writes, and for shard 0 verify the tokens and nodes.
If shard 0 is acknowledged, the shards that are acknowledged with it refuse every write ID for 5 minutes.`,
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
		if err := s.checkGenerationSwitch(ctx); err != nil {
			return err
		}
		if slices.Contains(selection.Shards, wire.SystemShard) {
			s.reportWriteDelay()
		}
		_, err := sendAction(ctx, s, adminapi.AcknowledgeDivergence, selection)
		return err
	})
}
