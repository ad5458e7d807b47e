package data

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
)

// previewSize is the number of a value's characters that the table shows.
const previewSize = 60

func newBackupHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history DIR KEY",
		Short: "List a key's versions and writers in an archive",
		Long: `List a key's versions and writers in the archive of "backup follow", oldest first, with the gaps between them.
This needs no cluster. --json prints whole values.

The exit code is 2 if the archive has a gap, and otherwise 3 if it has no value or change of the key.`,
		Args: cobra.ExactArgs(2),
	}
	isJSON := addOfflineFlags(command)
	command.Flags().Lookup("json").Usage = "print each version and gap as a line of JSON"
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key := arguments[1]
		if err := (client.Entry{Key: key}).Validate(); err != nil {
			return err
		}
		opened, err := archive.Open(arguments[0], "")
		if err != nil {
			return err
		}
		defer opened.Close()
		output, printEvent, isFound := bufio.NewWriter(command.OutOrStdout()), printHistoryRow, false
		if *isJSON {
			printEvent = printHistoryJSON
		} else {
			fmt.Fprintf(output, historyRowFormat, "TIME", "VERSION", "TOKEN", "VALUE")
		}
		err = opened.VisitHistory(command.Context(), key, func(event archive.HistoryEvent) error {
			isFound = isFound || event.Change != nil || event.Base != nil && !event.Base.IsAbsent
			return printEvent(output, key, event)
		})
		if err = cmp.Or(err, output.Flush()); err != nil {
			return err
		}
		status := opened.GetStatus()
		fmt.Fprintln(command.ErrOrStderr(), opened.GetInitialGap(), describeLag(status))
		switch {
		case !isFound && status.IsRestorable && len(status.Gaps) == 0:
			return exitError{fmt.Errorf("the archive has no value or change of the key %q", key), exitNotFound}
		case len(status.Gaps) > 0:
			return exitError{errors.New("the history may be incomplete, because the archive has a gap"), exitIncomplete}
		case !status.IsRestorable:
			return exitError{errors.New("the history may be incomplete, because the archive has no complete base yet"), exitIncomplete}
		}
		return nil
	}
	return command
}

const historyRowFormat = "%-24s  %-20s  %-16s  %s\n"

func printHistoryRow(output io.Writer, _ string, event archive.HistoryEvent) (err error) {
	switch change, base := event.Change, event.Base; {
	case event.Gap != nil:
		_, err = fmt.Fprintln(output, event.Gap)
	case base != nil && base.IsAbsent:
		_, err = fmt.Fprintf(output, historyRowFormat, archive.FormatTime(base.FinishedAt), "(base)", "-", "absent")
	case base != nil:
		_, err = fmt.Fprintf(output, historyRowFormat, archive.FormatTime(base.FinishedAt), "(base)", "-", formatPreview(base.Value))
	default:
		value := formatPreview(change.Value)
		if change.IsDeleted {
			value = "deleted"
		} else if change.IsOverwritten {
			value = "overwritten in the same commit"
		}
		_, err = fmt.Fprintf(output, historyRowFormat, archive.FormatTime(change.Time), fmt.Sprint(change.Version), cmp.Or(change.TokenID, "-"), value)
	}
	return err
}

func formatPreview(value []byte) string {
	if preview := fmt.Sprintf("%.*q", previewSize, value); preview != fmt.Sprintf("%.*q", previewSize+1, value) {
		return fmt.Sprintf("%s... (%d bytes)", preview, len(value))
	}
	return fmt.Sprintf("%q", value)
}

func printHistoryJSON(output io.Writer, key string, event archive.HistoryEvent) (err error) {
	var line bytes.Buffer
	switch change, base := event.Change, event.Base; {
	case event.Gap != nil:
		err = printJSON(&line, map[string]*archive.Gap{"gap": event.Gap})
	case base != nil:
		err = jsonlines.WriteChange(&line, client.Entry{Key: key, Value: base.Value}, jsonlines.ChangeMetadata{Time: base.FinishedAt, IsDeleted: base.IsAbsent, IsBase: true})
	default:
		err = jsonlines.WriteChange(&line, client.Entry{Key: key, Value: change.Value}, jsonlines.ChangeMetadata{
			Version: change.Version, TokenID: change.TokenID, Time: change.Time, IsDeleted: change.IsDeleted, IsOverwritten: change.IsOverwritten,
		})
	}
	if err == nil {
		_, err = escapeControlCharacters(line.String()).WriteTo(output)
	}
	return err
}
