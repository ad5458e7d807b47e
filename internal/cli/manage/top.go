package manage

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the blocked and flooded nodes, and the busiest keys and clients",
		Long: `Show the blocked and flooded nodes, the refusals, and the busiest keys, prefixes, tokens and client addresses.

The rates are estimates for the last 5 to 10 s. It needs an admin token without a prefix.`,
		Example: "  watch -n 5 shiftkv top\n  shiftkv top --json | jq .blocked_nodes",
	}
	limit := command.Flags().Uint16("limit", 10, "rows of each table; --json ignores it")
	isJSON := addJSONFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		traffic, err := callAdmin(ctx, s, (*adminapi.Client).GetTraffic)
		if err != nil {
			return err
		}
		if *isJSON {
			return printASCIIJSON(s.output, traffic)
		}
		return printTraffic(s.output, traffic, int(*limit))
	})
}

// printASCIIJSON also escapes DEL, the C1 controls and the bidirectional overrides, which encoding/json leaves to the terminal.
func printASCIIJSON(output io.Writer, document any) error {
	encoded, err := json.Marshal(document)
	if err != nil {
		return err
	}
	var escaped []byte
	for _, character := range string(encoded) {
		if character <= '~' {
			escaped = append(escaped, byte(character))
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	_, err = output.Write(append(escaped, '\n'))
	return err
}

func printTraffic(output io.Writer, traffic adminapi.Traffic, limit int) error {
	table := newTable(output)
	fmt.Fprintf(table, "Blocked nodes:\t%s\n", formatNodeShare(traffic.BlockedNodes, traffic.NodeCount))
	fmt.Fprintf(table, "Flooded nodes:\t%s\n", formatNodeShare(traffic.FloodedNodes, traffic.NodeCount))
	fmt.Fprintf(table, "Requests/s:\t%.1f\nRefusals/s:\t%.1f\nDropped connections/s:\t%.1f\n", traffic.RequestRate, traffic.RefusalRate, traffic.DroppedConnectionRate)
	if len(traffic.Nodes) > 0 {
		fmt.Fprintln(table, "\nNODE\tCONDITION\tREQUESTS/S\tREFUSALS/S\tDROPPED/S\tZONE\tURL")
	}
	for _, node := range traffic.Nodes[:min(len(traffic.Nodes), limit)] {
		rates := fmt.Sprintf("%.1f\t%.1f\t%.1f", node.RequestRate, node.RefusalRate, node.DroppedConnectionRate)
		conditions := strings.Join(node.Conditions, ",")
		if strings.Contains(conditions, adminapi.ConditionUnreachable) {
			rates = "-\t-\t-"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", node.ID, formatText(conditions), rates, formatText(cmp.Or(node.Zone, "-")), formatText(node.PublicURL))
	}
	if omittedCount := len(traffic.Nodes) - limit; omittedCount > 0 {
		fmt.Fprintf(table, "and %d more, which --limit or --json shows\n", omittedCount)
	}
	if traffic.AreItemsOmitted {
		fmt.Fprintln(table, "\nKeys, tokens and clients are omitted, because the system shard has not confirmed the token.")
	}
	printItems(table, "CLIENT", traffic.Clients, limit, func(item adminapi.TrafficItem) string { return formatText(item.Name) })
	printItems(table, "KEY", traffic.Keys, limit, formatKeyItem)
	printItems(table, "PREFIX", traffic.Prefixes, limit, formatKeyItem)
	printItems(table, "TOKEN", traffic.Tokens, limit, formatTokenItem)
	return table.Flush()
}

func formatNodeShare(ids []wire.NodeID, nodeCount int) string {
	if len(ids) == 0 {
		return fmt.Sprintf("0 of %d", nodeCount)
	}
	return fmt.Sprintf("%d of %d %s", len(ids), nodeCount, adminapi.FormatIDList(ids))
}

func printItems(table io.Writer, heading string, items []adminapi.TrafficItem, limit int, formatItem func(adminapi.TrafficItem) string) {
	if len(items) > 0 {
		fmt.Fprintf(table, "\nRATE/S\tNODES\t%s\n", heading)
	}
	for _, item := range items[:min(len(items), limit)] {
		fmt.Fprintf(table, "%.1f\t%d\t%s\n", item.Rate, item.NodeCount, formatItem(item))
	}
}

// formatKeyItem always quotes. Anyone can choose a key, including one that imitates an escaped or a truncated one.
func formatKeyItem(item adminapi.TrafficItem) string {
	quoted := strconv.Quote(item.Name + string(item.NameBase64))
	if item.IsTruncated {
		return quoted + "..."
	}
	return quoted
}

func formatTokenItem(item adminapi.TrafficItem) string {
	if item.Name == "" {
		return "unknown or revoked"
	}
	return formatText(item.Name) + " " + formatText(item.Holder)
}
