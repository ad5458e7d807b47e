package manage

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain KEY",
		Short: "Show the group and the copies of a key",
		Long:  "Show the group and the copies of a key. The output is what an attacker needs to block it, so do not share it.",
		Args:  cobra.ExactArgs(1),
	}
	isJSON := addJSONFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		explanation, err := sendAction(ctx, s, adminapi.ExplainKey, publicapi.NewJSONKey(arguments[0]))
		if err != nil {
			return err
		}
		if *isJSON {
			return s.printJSON(explanation)
		}
		return printExplanation(s.output, arguments[0], explanation)
	})
}

func printExplanation(output io.Writer, key string, explanation adminapi.Explanation) error {
	table, shard, entry := newTable(output), explanation.Shard, explanation.Entry
	fmt.Fprintf(table, "Key:\t%s\nShard:\t%d\n", formatText(key), shard.Shard)
	if shard.IsAvailable {
		fmt.Fprintf(table, "Group:\tepoch %d, drawn at %s\nMembers:\t%s\nActive members:\t%s\n",
			shard.Epoch, formatTime(shard.GroupDrawnAt), adminapi.FormatNodeIDs(shard.Members), adminapi.FormatNodeIDs(shard.ActiveMembers))
	}
	if shard.HasLeader {
		fmt.Fprintf(table, "Leader:\t%d\n", shard.Leader)
	}
	switch {
	case explanation.EntryError != "":
		fmt.Fprintf(table, "Record:\tunavailable: %s\n", formatText(explanation.EntryError))
	case entry == nil:
		fmt.Fprintln(table, "Record:\tthe key does not exist")
	default:
		record, value := "in the group", "inside the record"
		if len(entry.PageHolders) > 0 {
			record = "in a page on nodes " + adminapi.FormatNodeIDs(entry.PageHolders)
		}
		if len(entry.ValueHolders) > 0 {
			value = "on nodes " + adminapi.FormatNodeIDs(entry.ValueHolders)
		}
		fmt.Fprintf(table, "Record:\tversion %d, %s\nValue:\t%d bytes, %s\nOldest placement:\t%s\n", entry.Version, record, entry.Size, value, formatTime(entry.PlacedAt))
	}
	return table.Flush()
}
