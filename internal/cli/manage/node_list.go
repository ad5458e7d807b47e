package manage

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	readinessTimeout    = 2 * time.Second
	maxConcurrentProbes = 128
	maxSummarizedIDs    = 10
	maxProbeRounds      = 64
)

// summarizeNodeIDs is adminapi.FormatNodeIDs for at most maxSummarizedIDs of ids.
func summarizeNodeIDs(ids []wire.NodeID) string {
	if len(ids) <= maxSummarizedIDs {
		return adminapi.FormatNodeIDs(ids)
	}
	return fmt.Sprintf("%s and %d more", adminapi.FormatNodeIDs(ids[:maxSummarizedIDs]), len(ids)-maxSummarizedIDs)
}

func selectIDs(roster adminapi.Roster, isSelected func(adminapi.Node) bool) (ids []wire.NodeID) {
	for _, node := range roster.Nodes {
		if isSelected(node) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func checkNodesExist(roster adminapi.Roster, ids []wire.NodeID) error {
	for _, id := range ids {
		if !slices.ContainsFunc(roster.Nodes, func(node adminapi.Node) bool { return node.ID == id }) {
			return fmt.Errorf("the roster has no node %d", id)
		}
	}
	return nil
}

type probedNode struct {
	adminapi.Node
	IsReady bool `json:"is_ready"`
	// Health is set only by "node list".
	Health adminapi.NodeHealth `json:"health"`
	// isRunning also covers a node that reports itself not ready because a third of its peers are down.
	isRunning bool
	// hasResponder covers any answer that may be a node's, such as a refusal under overload or of the handshake.
	hasResponder bool
	// isOtherResponder means that IsReady and isRunning describe another node with this public URL, such as a replacement.
	isOtherResponder bool
}

func (s *session) sendPublicRequest(ctx context.Context, clusterID, url string) (failover.PublicResponse, error) {
	return s.settings.GetNetwork().GetPublic(ctx, clusterID, url, readinessTimeout)
}

// probeNodes requests /readyz at each node's public URL.
func (s *session) probeNodes(ctx context.Context, roster adminapi.Roster) []probedNode {
	return probeNodesThrough(ctx, s.settings.GetNetwork(), roster)
}

func probeNodesThrough(ctx context.Context, network failover.Network, roster adminapi.Roster) []probedNode {
	nodes := make([]probedNode, len(roster.Nodes))
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for index, node := range roster.Nodes {
		nodes[index].Node = node
		probes.Go(func() error {
			response, err := network.GetPublic(ctx, roster.ClusterID, node.PublicURL+publicapi.ReadinessPath, readinessTimeout)
			if err != nil {
				nodes[index].hasResponder = failover.IsHandshakeRefusal(err)
				return err
			}
			// The error page of a proxy names no problem, and a node of another cluster answers 421.
			isProblem := response.Header.Get(publicapi.ProblemHeader) != "" && response.Status != http.StatusMisdirectedRequest
			nodes[index].hasResponder = isProblem || response.Status == http.StatusOK
			nodes[index].IsReady = response.Status == http.StatusOK
			nodes[index].isRunning = nodes[index].IsReady || response.Header.Get(publicapi.ProblemHeader) == publicapi.ErrNotReady.Type
			responderID := response.Header.Get(publicapi.NodeIDHeader)
			nodes[index].isOtherResponder = responderID != "" && responderID != strconv.Itoa(int(node.ID))
			return nil
		})
	}
	_ = probes.Wait() // An error means only that a node is not ready.
	return nodes
}

// probeOwnResponders returns the nodes of roster that answer at their public URL, with any certificate. It repeats a probe that
// another node has answered, because a load balancer may select this one later.
func (s *session) probeOwnResponders(ctx context.Context, roster adminapi.Roster) (responders []probedNode) {
	for range maxProbeRounds {
		nodes := probeNodesThrough(ctx, s.settings.GetNetwork().SkipVerification(), roster)
		roster.Nodes = nil
		for _, node := range nodes {
			if node.hasResponder && !node.isOtherResponder {
				responders = append(responders, node)
			} else if node.isOtherResponder {
				roster.Nodes = append(roster.Nodes, node.Node)
			}
		}
	}
	return responders
}

// findRunningNodes returns the IDs of probeOwnResponders.
func (s *session) findRunningNodes(ctx context.Context, roster adminapi.Roster) (ids []wire.NodeID) {
	for _, node := range s.probeOwnResponders(ctx, roster) {
		ids = append(ids, node.ID)
	}
	return ids
}

func getNodeState(node probedNode) string {
	state := "active"
	if node.IsJoining() {
		state = "joining"
	} else if node.IsDraining {
		state = "draining"
	}
	if node.HasOldKey() {
		state += ", old key"
	}
	if node.Health.HasFormatMismatch {
		state += fmt.Sprintf(", format %d does not match", node.Health.ProgramFormat)
	}
	return state
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the nodes, and ask each whether it is ready"}
	isJSON := addJSONFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		if err != nil {
			return err
		}
		nodes := s.probeNodes(ctx, roster)
		health, err := callAdmin(ctx, s, (*adminapi.Client).GetClusterHealth)
		if err != nil {
			return err
		}
		for _, reported := range health.Nodes {
			if index, exists := slices.BinarySearchFunc(nodes, reported.ID, func(node probedNode, id wire.NodeID) int { return cmp.Compare(node.ID, id) }); exists {
				nodes[index].Health = reported
				if nodes[index].isOtherResponder {
					nodes[index].IsReady = reported.IsReady
				}
			}
		}
		if *isJSON {
			return s.printJSON(map[string]any{"nodes": nodes})
		}
		table := newTable(s.output)
		fmt.Fprintln(table, "ID\tSTATE\tREADY\tADDRESS\tPUBLIC URL\tHOST\tZONE\tVERSION\tCERTIFICATE EXPIRY\tADDED BY")
		for _, node := range nodes {
			fmt.Fprintf(table, "%d\t%s\t%t\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", node.ID, getNodeState(node), node.IsReady, formatText(node.Address),
				formatText(node.PublicURL), formatText(node.Host), formatText(cmp.Or(node.Zone, "-")),
				formatText(cmp.Or(node.Health.SoftwareVersion, "-")), formatTime(node.Health.CertificateExpiresAt), formatText(cmp.Or(node.AddedBy, "-")))
		}
		return table.Flush()
	})
}
