package manage

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func newBackupSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage FILE [LOST_ID...] --survivors IDS",
		Short: "Write what the remaining nodes of a lost cluster have to a file",
		Long: `Write the newest committed state that the remaining nodes have of each shard to a new file, for a
restore into a new cluster. It needs no quorum, and changes nothing. The token needs the role admin.

Name the nodes that are lost, and in --survivors every node that still has its disk. Take those IDs
from the machines, where each node logs its ID at its start: a survivor's roster may lack later nodes.
All survivors must run and reach the node of --admin-url. If no shard can confirm your token, the
command names a file that you must create on that node.

The backup lacks the writes that only the lost nodes had. It lists the keys that were unreadable or
have an undecided write, and the exit code is then 2. Its restore needs --accept-data-loss.`,
		Example: "  shiftkv backup salvage salvaged.backup 1 2 --survivors 0 --fallback registry.backup",
		Args:    cobra.MinimumNArgs(1),
	}
	fallbackPath := command.Flags().String("fallback", "", "take the unreadable keys from this earlier backup `FILE` of the cluster")
	var preference backup.Preference
	command.Flags().Var(&preference, "prefer", backup.PreferenceUsage)
	survivorLists := command.Flags().StringArray("survivors", nil, "`IDS` of all nodes that still have their disks, such as 0,5-7 (required)")
	isJSON := addJSONFlag(command)
	signing.AddSigningFlag(command)
	signing.AddVerificationFlags(command)
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		if arguments[0] == "-" {
			return errors.New("a backup cannot go to standard output, because it is written atomically; name a file")
		}
		ids, err := adminapi.ParseNodeIDs(arguments[1:])
		if err != nil {
			return err
		}
		if len(*survivorLists) == 0 {
			return errors.New("--survivors must name every node that still has its disk, because a survivor's roster may lack later nodes; each node logs its ID at its start")
		}
		survivorIDs, err := adminapi.ParseNodeIDs(*survivorLists)
		if err != nil {
			return err
		}
		survivors := backup.Survivors{LostNodes: ids, FallbackPath: *fallbackPath, Preference: preference}
		if survivors.SigningKey, err = signing.LoadSigningKey(command); err == nil && *fallbackPath != "" {
			survivors.FallbackKey, err = signing.LoadVerificationKey(command)
		}
		if err != nil {
			return err
		}
		summary, err := s.salvageBackup(ctx, arguments[0], survivorIDs, survivors)
		if err != nil {
			return fmt.Errorf("salvage backup: %w", err)
		}
		if *isJSON {
			err = s.printJSON(summary)
		} else {
			_, err = fmt.Fprintf(s.output, "Salvaged %d keys of cluster %q.\n%s", summary.KeyCount, summary.ClusterID, summary.Salvage.FormatLines())
		}
		if count := len(summary.Salvage.Losses); err == nil && count > 0 {
			err = notMetError{fmt.Errorf("%q is written, but %d keys or key ranges may be absent or stale", arguments[0], count)}
		}
		return err
	})
}

func (s *session) salvageBackup(ctx context.Context, path string, survivorIDs []wire.NodeID, survivors backup.Survivors) (_ backup.Summary, err error) {
	// The proof of access and the cached states are those of one node.
	if s.settings, err = s.pinAdminNode(ctx); err != nil {
		return backup.Summary{}, err
	}
	genesis, err := s.fetchGenesis(ctx)
	if err == nil {
		err = checkSalvageRoster(config.GetLatestRoster(genesis), survivorIDs, survivors.LostNodes)
	}
	if err == nil {
		err = s.checkLostNodes(ctx, genesis, survivors.LostNodes)
	}
	if err != nil {
		return backup.Summary{}, err
	}
	node, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	if err != nil {
		return backup.Summary{}, err
	}
	survivors.Predecessors = node.Predecessors
	var completedCount atomic.Int64
	survivors.Sharding = client.Sharding{ClusterID: hex.EncodeToString(genesis.ClusterID[:]), ShardCount: genesis.ShardCount}
	survivors.ScanPage = s.scanSurvivors
	survivors.OnShardScanned = func() { s.reportf("Read %d of %d shards.", completedCount.Add(1), genesis.ShardCount) }
	return backup.CreateFromSurvivors(ctx, survivors, path)
}

// pinAdminNode returns settings that send every request to one node that answers now.
func (s *session) pinAdminNode(ctx context.Context) (connection.Settings, error) {
	pinned, err := callAdmin(ctx, s, func(admin *adminapi.Client, _ context.Context) (*adminapi.Client, error) { return admin, nil })
	return s.settings.WithAdminClient(pinned), err
}

func (s *session) scanSurvivors(ctx context.Context, scan adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
	return callAdmin(ctx, s, func(admin *adminapi.Client, ctx context.Context) (adminapi.SurvivorPage, error) {
		return admin.ScanSurvivors(ctx, scan)
	})
}

// checkSalvageRoster requires that survivorIDs and lostIDs partition roster, whose nodes are the only ones that a scan asks.
// A node that was down during a join cannot detect that: it refuses the added nodes as unknown peers.
func checkSalvageRoster(roster []wire.Node, survivorIDs, lostIDs []wire.NodeID) error {
	unknownIDs := slices.Concat(survivorIDs, lostIDs)
	var unnamedIDs []wire.NodeID
	for _, node := range roster {
		switch isSurvivor, isLost := slices.Contains(survivorIDs, node.ID), slices.Contains(lostIDs, node.ID); {
		case isSurvivor && isLost:
			return fmt.Errorf("node %d is named both as lost and in --survivors", node.ID)
		case !isSurvivor && !isLost:
			unnamedIDs = append(unnamedIDs, node.ID)
		}
		unknownIDs = slices.DeleteFunc(unknownIDs, func(id wire.NodeID) bool { return id == node.ID })
	}
	if len(unknownIDs) > 0 {
		return fmt.Errorf("the roster of the node of --admin-url lacks nodes %s: omit any that were removed; %s", adminapi.FormatNodeIDs(unknownIDs), adminapi.OutdatedRosterHint)
	}
	if len(unnamedIDs) > 0 {
		return fmt.Errorf("nodes %s of the roster are named neither as lost nor in --survivors", adminapi.FormatNodeIDs(unnamedIDs))
	}
	return nil
}

// checkLostNodes refuses a node of ids that answers its peers or this command.
func (s *session) checkLostNodes(ctx context.Context, genesis wire.Genesis, ids []wire.NodeID) error {
	cluster, err := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
	if err != nil {
		return err
	}
	roster := selectGenesisNodes(genesis, ids)
	responders := s.findRunningNodes(ctx, roster)
	running := selectIDs(roster, func(node adminapi.Node) bool {
		return slices.Contains(responders, node.ID) || slices.ContainsFunc(cluster.Nodes, func(health adminapi.NodeHealth) bool { return health.ID == node.ID && health.IsRunning() })
	})
	if len(running) > 0 {
		return fmt.Errorf("nodes %s are running, and may have the newest writes: do not name them as lost, and repair their peer links if those are down", adminapi.FormatNodeIDs(running))
	}
	return nil
}
