package data

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// The exit codes of "status --check" follow the convention of monitoring plugins.
const (
	checkWarning  = 1
	checkCritical = 2
	checkUnknown  = 3
)

// degradedShare is the inverse of the share of inactive members at which a group should have rotated.
const degradedShare = 4

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every shard, and the exposure age",
		Long: `Show the health of every shard, and the exposure age: the age of the oldest live placement.
That age is advisory, because it follows from the nodes' clocks. Only "shiftkv exposure" certifies a cutoff.

The command also probes the public URLs of up to 32 nodes from this machine, as a client would. If clients
reach the nodes only through a load balancer, set --endpoints to it.

With --check, the exit code is 0 (healthy), 1 (the cluster serves, but needs attention), 2 (some reads or writes
cannot succeed, or a shard has diverged) or 3 (the status could not be read).`,
		Args: cobra.NoArgs,
	}
	flags := addCommonFlags(command)
	isCheck := command.Flags().Bool("check", false, "report the health in the exit code")
	maxExposureAge := command.Flags().Duration("max-exposure-age", 0, "with --check, warn if the advisory exposure age exceeds this")
	showsAllShards := command.Flags().Bool("shards", false, "list healthy shards too")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchStatus(command, flags)
		switch {
		case errors.Is(err, adminapi.ErrNodeIsolated) && *isCheck:
			return exitError{err, checkCritical}
		case err != nil && *isCheck:
			return exitError{err, checkUnknown}
		case err != nil:
			return err
		case flags.isJSON:
			err = printJSON(command.OutOrStdout(), status)
		default:
			err = printStatus(command.OutOrStdout(), status, *showsAllShards)
		}
		if err != nil || !*isCheck {
			return err
		}
		return checkStatus(status, *maxExposureAge)
	}
	return command
}

func newRetryReporter(command *cobra.Command) func(error) {
	return func(err error) { fmt.Fprintf(command.ErrOrStderr(), "Retrying: %v\n", err) }
}

func fetchStatus(command *cobra.Command, flags *commonFlags) (adminapi.ClusterStatus, error) {
	settings, err := flags.connection.Load()
	if err != nil {
		return adminapi.ClusterStatus{}, err
	}
	ctx, cancel := context.WithTimeout(command.Context(), settings.Timeout)
	defer cancel()
	// The probes run beside the survey, because each may take most of the timeout.
	var probes []publicProbe
	var rosterErr error
	var probing sync.WaitGroup
	probing.Go(func() {
		var node adminapi.NodeStatus
		if node, rosterErr = connection.CallAdmin(ctx, settings, func(error) {}, (*adminapi.Client).GetNodeStatus); rosterErr == nil {
			probes = probePublicURLs(ctx, settings.GetNetwork(), node, settings.Endpoints)
		}
	})
	status, err := connection.CallAdmin(ctx, settings, newRetryReporter(command), (*adminapi.Client).GetStatusWithRecentHealth)
	if err != nil {
		cancel()
	}
	probing.Wait()
	readyIDs := status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsReady })
	if status.PublicAccess = summarizeProbes(probes, readyIDs, settings.GetNetwork().TLSConfig != nil); rosterErr != nil {
		status.PublicAccess.UncheckedCount = min(len(readyIDs), maxProbedNodes)
	}
	return status, err
}

// isDegraded ignores a missing leader, which every rotation causes for a moment.
func isDegraded(shard adminapi.ShardStatus) bool {
	return shard.IsAvailable && len(shard.Members) > 0 && (len(shard.Members)-len(shard.ActiveMembers))*degradedShare >= len(shard.Members)
}

func countDegradedShards(status adminapi.ClusterStatus) int {
	count := 0
	for _, shard := range status.Shards {
		if isDegraded(shard) {
			count++
		}
	}
	return count
}

func getExposureAge(status adminapi.ClusterStatus) time.Duration {
	return time.Duration(status.ExposureAgeSeconds * float64(time.Second)).Round(time.Second)
}

func checkStatus(status adminapi.ClusterStatus, maxExposureAge time.Duration) error {
	servingErr, nodeFaults := checkNodesCanServe(status), listNodeFaults(status)
	switch degradedCount, exposureAge := countDegradedShards(status), getExposureAge(status); {
	case status.UnavailableShardCount > 0:
		return exitError{errors.Join(fmt.Errorf("%d of %d shards are unavailable", status.UnavailableShardCount, len(status.Shards)), checkNodeFormats(status)), checkCritical}
	case len(status.ListDivergedShards()) > 0:
		return exitError{fmt.Errorf("replicas of shards %v have diverged", status.ListDivergedShards()), checkCritical}
	case status.DescribeWriteRefusal() != "":
		return exitError{errors.New("the cluster is " + status.DescribeWriteRefusal()), checkCritical}
	case status.IsPlacementOmitted:
		return exitError{adminapi.ErrPlacementOmitted, checkUnknown}
	case servingErr != nil:
		return exitError{servingErr, checkCritical}
	case len(nodeFaults) > 0:
		return exitError{errors.New(nodeFaults[0]), checkWarning}
	case safety.CheckCopies(status) != nil:
		return exitError{safety.CheckCopies(status), checkWarning}
	case degradedCount > 0:
		return exitError{fmt.Errorf("%d of %d shards are degraded", degradedCount, len(status.Shards)), checkWarning}
	case status.DescribeRotationError() != "":
		return exitError{errors.New("fewer nodes are active than a new group needs"), checkWarning}
	case safety.CheckReachableCopies(status) != nil:
		return exitError{safety.CheckReachableCopies(status), checkWarning}
	case status.GetDimensions().CheckFaults(status.Faults) != nil:
		return exitError{status.GetDimensions().CheckFaults(status.Faults), checkWarning}
	case maxExposureAge > 0 && exposureAge > maxExposureAge:
		return exitError{fmt.Errorf("the exposure age %s exceeds --max-exposure-age %s", exposureAge, maxExposureAge), checkWarning}
	default:
		return nil
	}
}

func printStatus(output io.Writer, status adminapi.ClusterStatus, showsAllShards bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	degradedCount, qualifier := countDegradedShards(status), ""
	if status.UnavailableShardCount > 0 {
		qualifier = "at least "
	}
	printSizes(table, status)
	printNodeHealth(table, status)
	fmt.Fprintf(table, "Shards:\t%d data and 1 system; %d degraded, %d unavailable\n", status.ShardCount, degradedCount, status.UnavailableShardCount)
	fmt.Fprintf(table, "Exposure age:\t%s%s\n", qualifier, getExposureAge(status))
	printMissingCopies(table, status)
	printReplicaProblems(table, status)
	if status.DescribeWriteRefusal() != "" {
		fmt.Fprintf(table, "Cluster:\t%s\n", status.DescribeWriteRefusal())
	}
	if status.IsRelocationPaused {
		fmt.Fprintln(table, "Relocation:\tpaused")
	}
	if checkError := status.DescribeRotationError(); checkError != "" {
		fmt.Fprintf(table, "Rotation:\t%s\n", checkError)
	}
	printShardCountCost(table, status)
	if showsAllShards || degradedCount+status.UnavailableShardCount > 0 {
		fmt.Fprintln(table, "\nSHARD\tSTATE\tEPOCH\tACTIVE MEMBERS\tPAGES\tPAGED KEYS\tRECENT RECORDS")
	}
	for _, shard := range status.Shards {
		switch {
		case shard.IsRestoring:
			fmt.Fprintf(table, "%d\trestoring\t%d\t-\t-\t-\t-\n", shard.Shard, shard.Epoch)
		case !shard.IsAvailable:
			fmt.Fprintf(table, "%d\tunavailable\t-\t-\t-\t-\t-\n", shard.Shard)
		case isDegraded(shard):
			printShard(table, shard, "degraded")
		case showsAllShards:
			printShard(table, shard, "healthy")
		}
	}
	return table.Flush()
}

func printSizes(table io.Writer, status adminapi.ClusterStatus) {
	fmt.Fprintf(table, "Nodes:\t%d", status.NodeCount)
	if status.InactiveNodeCount > 0 {
		fmt.Fprintf(table, ", %d of them joining or draining", status.InactiveNodeCount)
	}
	nodeCount := status.GetActiveNodeCount()
	copyCount := status.GetCopyCount()
	fmt.Fprintf(table, "\nGroup size:\t%d\n", status.GetDimensions().GetGroupSize(status.Faults))
	fmt.Fprintf(table, "Tolerates:\t%v\n", status.GetDimensions().ReduceFaults(status.Faults))
	if err := status.GetDimensions().CheckFaults(status.Faults); err != nil {
		fmt.Fprintf(table, "\tless than the setting: %v\n", err)
	}
	fmt.Fprintf(table, "Copies:\t%d, of which a write needs %d\n", copyCount, placement.GetRequiredCopyCount(nodeCount, copyCount))
}

// printShardCountCost prints nothing unless a new cluster of this size would have more shards.
func printShardCountCost(table io.Writer, status adminapi.ClusterStatus) {
	nodeCount := status.GetActiveNodeCount()
	defaultCount := placement.GetShardCount(nodeCount)
	if status.ShardCount < 1 || status.ShardCount >= defaultCount {
		return
	}
	fmt.Fprintf(table, "Shard count:\tfixed at %d; a new cluster of this size has %d, so each shard has %.4g times the keys, reads and writes\n",
		status.ShardCount, defaultCount, float64(defaultCount)/float64(status.ShardCount))
	fmt.Fprintf(table, "\t\"shiftkv plan --nodes %d --shards %d\" compares the two\n", nodeCount, status.ShardCount)
}

func printShard(table io.Writer, shard adminapi.ShardStatus, state string) {
	fmt.Fprintf(table, "%d\t%s\t%d\t%d/%d\t%d\t%d\t%d\n",
		shard.Shard, state, shard.Epoch, len(shard.ActiveMembers), len(shard.Members), shard.PageCount, shard.PagedKeyCount, shard.RecentCount)
}
