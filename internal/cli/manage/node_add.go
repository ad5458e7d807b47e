package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func addClusterFileFlag(command *cobra.Command) *string {
	return command.Flags().String("output", config.DefaultClusterFile, "cluster `FILE` to create or update, for the new nodes")
}

func newClusterExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print a cluster file with the current roster",
		Long: `Print a cluster file with the current roster. It holds no key or token. Keep it among operators all the same:
its holder can forge the beacons that delay the recovery of a cluster of under 10 nodes.

A node needs it to join, and after it was down while its peers replaced their keys.`,
	}
	outputPath := command.Flags().String("output", "", "cluster `FILE` to create or update (default: standard output)")
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		err := s.exportClusterFile(ctx, *outputPath)
		if adminapi.IsTransient(err) {
			// A restarted node authorizes no administrator until the system shard answers, because its disk may be old.
			return fmt.Errorf("%w. While the cluster is down, copy the cluster file of a node that completed the last key replacement instead", err)
		}
		return err
	})
}

func (s *session) exportClusterFile(ctx context.Context, path string) error {
	file, err := callAdmin(ctx, s, (*adminapi.Client).ExportClusterFile)
	if err != nil {
		return err
	}
	genesis, err := config.ParseGenesis("the exported cluster file", []byte(file.Content))
	if err != nil {
		return err
	}
	if path != "" {
		return config.UpdateClusterFile(path, genesis)
	}
	_, err = fmt.Fprint(s.output, file.Content)
	return err
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add ROSTER_FILE...",
		Short: "Add the nodes that \"node init\" has prepared",
		Long: `Add nodes to the roster, print their IDs, and write the cluster file that they need.

Copy that file to each new node, and start it. A node first replaces its key, and holds no data
and counts in no quorum until it is ready. A cluster of one node cannot grow.

Repeating the command is safe, for example with --wait.`,
		Example: "  shiftkv node add new-nodes.yaml --output cluster.yaml --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	outputPath, acceptsOldKeys := addClusterFileFlag(command), addOldKeysFlag(command)
	isWaiting := command.Flags().Bool("wait", false, "wait until the nodes have joined, and the groups and the data have their new sizes")
	return setWaitingRunner(command, func(ctx context.Context, s *session, paths []string) error {
		nodes, err := s.loadNewNodes(ctx, paths, *acceptsOldKeys)
		if err != nil {
			return err
		}
		ids, err := s.addNodes(ctx, adminapi.AddNodesRequest{Nodes: nodes}, *outputPath)
		if err == nil {
			err = s.checkEarlierJoins(ctx, ids, nodes, *isWaiting)
		}
		if err != nil || !*isWaiting {
			return err
		}
		if err := s.waitUntilJoined(ctx, ids); err != nil {
			return err
		}
		settings, err := callAdmin(ctx, s, (*adminapi.Client).GetSettings)
		if err == nil {
			err = s.waitUntilRotated(ctx, settings)
		}
		if err != nil || settings.IsRelocationPaused {
			return err
		}
		if err := s.waitForCopies(ctx); err != nil {
			return err
		}
		return s.waitUntilHidden(ctx, settings.RelayoutVersion)
	})
}

func (s *session) addNodes(ctx context.Context, request adminapi.AddNodesRequest, outputPath string) ([]wire.NodeID, error) {
	added, err := sendAction(ctx, s, adminapi.AddNodes, request)
	if err != nil {
		return nil, err
	}
	if len(added.IDs) != len(request.Nodes) {
		return nil, fmt.Errorf("the node returned %d IDs, expected %d", len(added.IDs), len(request.Nodes))
	}
	if err := s.exportClusterFile(ctx, outputPath); err != nil {
		return nil, fmt.Errorf("the nodes are in the roster, but their cluster file is missing, so run the command again: %w", err)
	}
	for index, id := range added.IDs {
		fmt.Fprintf(s.output, "%d\t%s\n", id, request.Nodes[index].Address)
	}
	s.reportf("Wrote %s. Copy it to each new node, and start the node.", outputPath)
	return added.IDs, nil
}

func (s *session) waitUntilJoined(ctx context.Context, ids []wire.NodeID) error {
	return s.waitUntil(ctx, func() (bool, string, error) {
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		pending := selectIDs(roster, func(node adminapi.Node) bool { return node.IsJoining() && slices.Contains(ids, node.ID) })
		if err == nil {
			err = checkNodesExist(roster, ids)
		}
		if leaving := selectIDs(roster, func(node adminapi.Node) bool {
			return node.IsDraining && !node.IsJoining() && slices.Contains(ids, node.ID)
		}); len(leaving) > 0 {
			err = notMetError{fmt.Errorf("nodes %s will not join, because they are being removed", adminapi.FormatNodeIDs(leaving))}
		}
		progress := fmt.Sprintf("%d of %d nodes have joined", len(ids)-len(pending), len(ids))
		if len(pending) > 0 {
			progress += "; waiting for " + summarizeNodeIDs(pending)
		}
		return len(pending) == 0, progress, err
	})
}

func newNodeReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace ID... --roster FILE",
		Short: "Add new nodes, and then remove old ones",
		Long: `Add the nodes of a roster file, wait until they have joined, and then remove the nodes with the given IDs.

While it waits, copy the cluster file that it wrote to each new node, and start the node. A new node
at the address of an old one takes over that ID at once: use this when a node has lost its key.`,
		Args: cobra.MinimumNArgs(1),
	}
	paths := command.Flags().StringArray("roster", nil, "roster `FILE` with the new nodes; repeatable")
	cobra.CheckErr(command.MarkFlagRequired("roster"))
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "replace a lost node at its address even if it had the last copies, and do not wait for the refill")
	outputPath, acceptsOldKeys := addClusterFileFlag(command), addOldKeysFlag(command)
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) (err error) {
		var request adminapi.AddNodesRequest
		if request.Replaces, err = adminapi.ParseNodeIDs(arguments); err != nil {
			return err
		}
		if request.Nodes, err = s.loadNewNodes(ctx, *paths, *acceptsOldKeys); err != nil {
			return err
		}
		if request.Replaces, err = s.omitRemovedNodes(ctx, request.Replaces); err != nil {
			return err
		}
		return s.replaceNodes(ctx, request, *outputPath, *acceptsDataLoss)
	})
}

func (s *session) replaceNodes(ctx context.Context, request adminapi.AddNodesRequest, outputPath string, acceptsDataLoss bool) error {
	added, err := s.startReplacement(ctx, request, outputPath, acceptsDataLoss)
	if err != nil {
		return err
	}
	if err := s.waitUntilJoined(ctx, added); err != nil {
		return err
	}
	if old := slices.DeleteFunc(request.Replaces, func(id wire.NodeID) bool { return slices.Contains(added, id) }); len(old) > 0 {
		return s.removeNodes(ctx, old)
	}
	// The refill of a lost object ends only with a restore.
	if err := s.rotateGroups(ctx); err != nil || acceptsDataLoss {
		return err
	}
	return s.waitUntil(ctx, func() (bool, string, error) {
		if _, err := s.getRosterWithNodes(ctx, added); err != nil {
			return false, "", err
		}
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
		pending := slices.DeleteFunc(slices.Clone(added), func(id wire.NodeID) bool {
			return slices.ContainsFunc(status.NodeHealth, func(node adminapi.NodeHealth) bool { return node.ID == id && node.IsReachable && !node.IsRefilling })
		})
		return len(pending) == 0, fmt.Sprintf("%d of %d nodes have refilled their copies", len(added)-len(pending), len(added)), err
	})
}

// startReplacement adds the new nodes. It repeats its check after a refusal, because a stop may have been reserved since.
func (s *session) startReplacement(ctx context.Context, request adminapi.AddNodesRequest, outputPath string, acceptsDataLoss bool) ([]wire.NodeID, error) {
	for attempt := 1; ; attempt++ {
		if err := s.checkReplacement(ctx, &request, acceptsDataLoss); err != nil {
			return nil, err
		}
		added, err := s.addNodes(ctx, request, outputPath)
		if attempt == maxReservationAttempts || request.CheckedVersion == nil || !errors.Is(err, adminapi.ErrRefused) {
			return added, err
		}
	}
}

// checkReplacement bounds the nodes that are replaced at their own address, which lose their disks undrained. If there
// are any, it sets request.CheckedVersion.
func (s *session) checkReplacement(ctx context.Context, request *adminapi.AddNodesRequest, acceptsDataLoss bool) error {
	roster, err := s.getRosterWithNodes(ctx, request.Replaces)
	if err != nil {
		return err
	}
	undrained := selectIDs(roster, func(old adminapi.Node) bool {
		return slices.Contains(request.Replaces, old.ID) && slices.ContainsFunc(request.Nodes, func(node adminapi.Node) bool {
			isRepeated := old.InitialKey == node.PublicKeys[0] || slices.Contains(old.PublicKeys, node.PublicKeys[0])
			return node.Address == old.Address && !isRepeated
		})
	})
	if len(undrained) == 0 {
		return nil
	}
	if err := safety.CheckReplacementLimit(len(selectIDs(roster, isActive)), undrained); err != nil {
		return err
	}
	if acceptsDataLoss {
		if err := s.checkWaivedNodes(ctx, undrained); err != nil {
			return err
		}
	}
	return s.waitUntilReplaceable(ctx, undrained, acceptsDataLoss, func() (adminapi.ClusterStatus, error) {
		status, err := callAdmin(ctx, s, (*adminapi.Client).GetStatusWithHealth)
		request.CheckedVersion = &status.StopVersion
		return status, err
	})
}
