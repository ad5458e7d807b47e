package data

import (
	"fmt"
	"io"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func printReplicaProblems(table io.Writer, status adminapi.ClusterStatus) {
	if len(status.AwaitedNodes) > 0 {
		fmt.Fprintf(table, "Waiting for:\tnodes %v; start them with their original disks\n", status.AwaitedNodes)
		fmt.Fprintln(table, "\tif those disks are lost, see \"shiftkv node recover-without --help\"")
	}
	if status.AwaitedNodesHint != "" {
		fmt.Fprintf(table, "Not shown:\t%s\n", status.AwaitedNodesHint)
	}
	if shards := status.ListDivergedShards(); len(shards) > 0 {
		fmt.Fprintf(table, "Diverged:\tshards %v; their replicas have differed, so acknowledged writes may be lost\n", shards)
		fmt.Fprintln(table, "\ttheir keys return errors: see \"shiftkv cluster acknowledge-divergence --help\"")
	}
}
