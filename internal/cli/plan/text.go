package plan

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
)

// WriteText prints the plan as a table, with a second column for the default shard count if that is greater.
func (result Plan) WriteText(output io.Writer) error {
	table, rows := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), result.formatRows()
	if result.DefaultShards != nil {
		fmt.Fprintln(table, "\tThis cluster\tA new cluster")
		for index, other := range result.DefaultShards.formatRows() {
			rows[index].value += "\t" + other.value
		}
	}
	for _, line := range rows {
		fmt.Fprintf(table, "%s\t%s\n", line.label, line.value)
	}
	fmt.Fprintln(table, "\nThese figures are calculated, not measured. They leave out packet headers, gossip and heartbeats.")
	if other := result.DefaultShards; other != nil {
		fmt.Fprintf(table, "\nA new cluster of this size has %d shards. With %d, each shard has %.3g times the keys, reads and writes,\n"+
			"and rotation copies %.2g times the state to each successor. The shard count never changes: to raise it,\n"+
			"restore a backup into a new cluster.\n", other.Sizes.ShardCount, result.Sizes.ShardCount,
			float64(other.Sizes.ShardCount)/float64(result.Sizes.ShardCount), result.Resources.ShardStateBytes/other.Resources.ShardStateBytes)
	}
	if other := result.DefaultFaults; other != nil {
		fmt.Fprintf(table, "\nThese faults take groups of %d members, and the default ones %d. A node then receives %s for reads,\n"+
			"%s for writes and %s for maintenance, and has %.1f groups instead of %.1f.\n", result.Sizes.GroupSize, other.Sizes.GroupSize,
			formatIncrease(result.Resources.ReadBytesPerSecond, other.Resources.ReadBytesPerSecond),
			formatIncrease(result.Resources.WriteBytesPerSecond, other.Resources.WriteBytesPerSecond),
			formatIncrease(result.Resources.MaintenanceBytesPerSecond, other.Resources.MaintenanceBytesPerSecond),
			result.Resources.GroupsPerNode, other.Resources.GroupsPerNode)
	}
	for _, warning := range result.Warnings {
		fmt.Fprintln(table, "\nWarning:", warning)
	}
	return table.Flush()
}

type row struct{ label, value string }

func (result Plan) formatRows() []row {
	sizes, odds, resources := result.Sizes, result.Odds, result.Resources
	return []row{
		{"Sizes", ""},
		{"  Nodes", formatCount(sizes.NodeCount)},
		{"  Shards", formatCount(sizes.ShardCount)},
		{"  Group size", formatCount(sizes.GroupSize)},
		{"  Majority", formatCount(sizes.Majority)},
		{"  k, the members that may have an old or empty disk", formatCount(sizes.RollbackLimit)},
		{"  Recovery quorum, majority + k", formatCount(sizes.RecoveryQuorum)},
		{"  Handover quorum, majority + 2k", formatCount(sizes.HandoverQuorum)},
		{"  Most members in one zone", formatCount(sizes.ZoneMemberLimit)},
		{"  Copies of an object", formatCount(sizes.CopyCount)},
		{"  Copies that a write needs", formatCount(sizes.RequiredCopyCount)},
		{fmt.Sprintf("Odds with %d%% blocked and %d%% crashed, %d nodes in all", sizes.BlockedPercent, placement.CrashedPercent, sizes.DownCount), ""},
		{"  Some shard stalls", formatOdds(odds.ShardStall)},
		{"  An object is unreachable, with all its roots blocked", formatOdds(odds.ObjectWithRootsBlocked)},
		{"  The same, with its smallest regions blocked too", formatOdds(odds.ObjectWithRegionsBlocked)},
		{"  Some shard waits for them after a power loss", formatOdds(odds.RecoveryWait)},
		{fmt.Sprintf("Odds with 1 of %d zones lost, and %d%% of the other nodes crashed", sizes.ZoneCount, placement.CrashedPercent), ""},
		{"  Some shard stalls", formatOdds(odds.ZoneLossStall)},
		{"  The same, with the blocked nodes in the other zones", formatOdds(odds.ZoneLossUnderAttackStall)},
		{"  An object is unreachable", formatOdds(odds.ObjectInLostZone)},
		{"  The same, with the blocked nodes in the other zones", formatOdds(odds.ObjectInLostZoneUnderAttack)},
		{"Each shard", ""},
		{"  Keys", formatCount(resources.KeysPerShard)},
		{"  State in each member's memory", formatBytes(resources.ShardStateBytes)},
		{"  Reads/s", formatCount(resources.ShardReadRate)},
		{"  Writes/s", formatCount(resources.ShardWriteRate)},
		{"  Most sustained writes/s", formatCount(resources.MaxShardWriteRate)},
		{"  Reads at a member, over a node's mean", fmt.Sprintf("%.2f", resources.MemberReadRatio)},
		{"Each node", ""},
		{"  Groups", fmt.Sprintf("%.1f", resources.GroupsPerNode)},
		{"  Live data on disk", formatBytes(resources.DiskBytes)},
		{"  Change feed on disk, at most", formatBytes(resources.FeedDiskBytes)},
		{"  Received for reads", formatByteRate(resources.ReadBytesPerSecond)},
		{"  Received for writes", formatByteRate(resources.WriteBytesPerSecond)},
		{"  Received for maintenance", formatByteRate(resources.MaintenanceBytesPerSecond)},
		{"    rotation", formatByteRate(resources.RotationBytesPerSecond)},
		{"    flush", formatByteRate(resources.FlushBytesPerSecond)},
		{"    relocation", formatByteRate(resources.RelocationBytesPerSecond)},
		{"  Values sent to readers", formatByteRate(resources.ClientOutputBytesPerSecond)},
		{"All nodes", ""},
		{"  Live data on disk", formatBytes(resources.TotalDiskBytes)},
	}
}

func formatCount[Number int | float64](count Number) string {
	return humanize.Comma(int64(math.Round(float64(count))))
}

func formatIncrease(rate, defaultRate float64) string {
	return formatByteRate(rate-defaultRate) + " more"
}

func formatOdds(odds float64) string { return fmt.Sprintf("%.2g", odds) }

func formatBytes(size float64) string { return humanize.SIWithDigits(math.Round(size), 1, "B") }

func formatByteRate(rate float64) string { return formatBytes(rate) + "/s" }
