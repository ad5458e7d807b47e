package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each node's program, and each shard's format",
		Long: `Show each node's program, each shard's format, and whether "shiftkv upgrade finalize" would succeed.
It lists the first nodes and shards of each kind, and all with --json.`,
	}
	isJSON := addJSONFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		upgrade, err := s.getUpgradeStatus(ctx)
		switch {
		case err != nil:
			return err
		case *isJSON:
			return s.printJSON(upgrade)
		default:
			return s.printUpgradeStatus(upgrade)
		}
	})
}

func (s *session) getUpgradeStatus(ctx context.Context) (adminapi.UpgradeStatus, error) {
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithRecentHealth)
	if err == nil && status.ActiveFormat == 0 {
		err = fmt.Errorf("the node that answered has a format before %d, from which there is no rolling upgrade: stop all nodes, as CHANGELOG.md describes", wire.FirstRollingFormat)
	}
	return admin.DescribeUpgrade(status), err
}

func describeUpgradeState(upgrade adminapi.UpgradeStatus) string {
	switch upgrade.State {
	case adminapi.UpgradeMixed:
		return fmt.Sprintf("any node can still go back, and format %d cannot be finalized: %s", upgrade.TargetFormat, upgrade.Obstacle)
	case adminapi.UpgradeReady:
		return fmt.Sprintf(`any node can still go back, until "shiftkv upgrade finalize" activates format %d`, upgrade.TargetFormat)
	case adminapi.UpgradeFinalizing:
		return fmt.Sprintf("each shard adopts format %d at its next rotation", upgrade.ActiveFormat)
	default:
		return "no reachable node runs a newer format"
	}
}

func describeProgram(node adminapi.UpgradeNode, activeFormat wire.Format) string {
	program := fmt.Sprintf("format %d", node.ProgramFormat)
	if node.SoftwareVersion != "" {
		program += ", " + formatText(node.SoftwareVersion)
	}
	switch {
	case node.HasFormatMismatch:
		return fmt.Sprintf("%s, not serving: needs format %d", program, activeFormat)
	case node.IsReachable:
		return program
	default:
		return "unreachable"
	}
}

func describeShardFormat(shard adminapi.UpgradeShard) string {
	if shard.Format == 0 {
		return "unavailable"
	}
	return fmt.Sprintf("format %d", shard.Format)
}

// idGroups collects IDs by their descriptions, in the order of the first ID of each.
type idGroups[ID any] struct {
	descriptions []string
	ids          [][]ID
}

func (groups *idGroups[ID]) addID(description string, id ID) {
	index := slices.Index(groups.descriptions, description)
	if index < 0 {
		index, groups.descriptions, groups.ids = len(groups.ids), append(groups.descriptions, description), append(groups.ids, nil)
	}
	groups.ids[index] = append(groups.ids[index], id)
}

func (s *session) printUpgradeStatus(upgrade adminapi.UpgradeStatus) error {
	var nodes idGroups[wire.NodeID]
	for _, node := range upgrade.Nodes {
		nodes.addID(describeProgram(node, upgrade.ActiveFormat), node.ID)
	}
	var shards idGroups[wire.ShardID]
	for _, shard := range upgrade.Shards {
		shards.addID(describeShardFormat(shard), shard.Shard)
	}
	fmt.Fprintf(s.output, "Active format: %d\nState: %s; %s\n\n", upgrade.ActiveFormat, upgrade.State, describeUpgradeState(upgrade))
	table := newTable(s.output)
	for index, ids := range nodes.ids {
		fmt.Fprintf(table, "%d of %d nodes\t%s\t%s\n", len(ids), len(upgrade.Nodes), nodes.descriptions[index], adminapi.FormatIDList(ids))
	}
	for index, ids := range shards.ids {
		fmt.Fprintf(table, "%d of %d shards\t%s\t%s\n", len(ids), len(upgrade.Shards), shards.descriptions[index], adminapi.FormatIDList(ids))
	}
	return table.Flush()
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the format of the new program, which cannot be undone",
		Long: `Activate the format of the program that the nodes run, and wait until every shard has adopted it.
After that, no node can go back to the previous program, and a node that still has it does not serve.

Every node that answers must run the new program. The others do not delay the command, if the groups and
the copies can spare them, and they are at most 12% of the nodes.

The exit code is 0 once every shard has the format, 2 if the cluster refuses or --wait-timeout expires,
and 1 after an error. The command can be interrupted and repeated at any time.`,
	}
	isWaiting := command.Flags().Bool("wait", false, "wait until the cluster accepts the finalization, instead of failing")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		// A wait outlasts connection errors, so a wrong URL must fail before it.
		if _, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus); err != nil {
			return err
		}
		var format wire.Format
		err := s.waitUntil(ctx, func() (isMet bool, progress string, err error) {
			var refusal error
			if format, refusal, err = s.finalizeUpgrade(ctx); refusal == nil {
				return true, fmt.Sprintf("format %d is active", format), err
			} else if !*isWaiting {
				return false, "", notMetError{fmt.Errorf("not finalized: %w", refusal)}
			}
			return false, refusal.Error(), nil
		})
		if err != nil {
			return err
		}
		return s.waitUntil(ctx, func() (bool, string, error) {
			status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatus)
			pendingCount := status.CountShardsBefore(format)
			return pendingCount == 0, fmt.Sprintf("%d of %d shards have format %d", len(status.Shards)-pendingCount, len(status.Shards), format), err
		})
	})
}

// finalizeUpgrade returns the active format, or the reason why the cluster keeps its previous one. It sends no action
// that the status rules out, because each adds to the audit log.
func (s *session) finalizeUpgrade(ctx context.Context) (_ wire.Format, refusal, _ error) {
	upgrade, err := s.getUpgradeStatus(ctx)
	if err != nil {
		return 0, nil, err
	}
	switch upgrade.State {
	case adminapi.UpgradeMixed:
		return 0, errors.New(upgrade.Obstacle), nil
	case adminapi.UpgradeReady:
		result, err := sendAction(ctx, s, adminapi.FinalizeUpgrade, adminapi.Finalization{Format: upgrade.TargetFormat})
		if errors.Is(err, adminapi.ErrRefused) {
			return 0, err, nil
		}
		return result.Format, nil, err
	default:
		return upgrade.ActiveFormat, nil, nil
	}
}
