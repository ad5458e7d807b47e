package manage

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// targetGroup is one element of a file for Prometheus's file_sd_configs.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func newNodeTargetsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "targets",
		Short: "Print the nodes as Prometheus targets",
		Long: `Print every node as a target for Prometheus's file_sd_configs, with the labels node and zone.

The roster has no administration addresses, so a target is the host of the node's public URL with --port.`,
		Example: "  shiftkv node targets > targets.new && mv targets.new targets.json",
	}
	port := command.Flags().Uint16("port", 7002, "port of admin_listen")
	usesPeerAddress := command.Flags().Bool("peer-address", false, "use the IP address of the peer port instead of the host of the public URL")
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		if err != nil {
			return err
		}
		groups, err := listTargetGroups(roster.Nodes, *port, *usesPeerAddress)
		if err != nil {
			return err
		}
		return s.printJSON(groups)
	})
}

func listTargetGroups(nodes []adminapi.Node, port uint16, usesPeerAddress bool) (groups []targetGroup, _ error) {
	owners := map[string]wire.NodeID{}
	for _, node := range nodes {
		source := node.PublicURL
		if usesPeerAddress {
			source = "//" + node.Address
		}
		parsed, err := url.Parse(source)
		if err != nil {
			return nil, err
		}
		target := net.JoinHostPort(parsed.Hostname(), strconv.Itoa(int(port)))
		if owner, exists := owners[target]; exists {
			return nil, fmt.Errorf("nodes %d and %d both have the target %s: set --peer-address behind a load balancer, and list the nodes of a shared machine by hand", owner, node.ID, target)
		}
		owners[target] = node.ID
		groups = append(groups, targetGroup{[]string{target}, map[string]string{"node": strconv.Itoa(int(node.ID)), "zone": node.Zone}})
	}
	return groups, nil
}
