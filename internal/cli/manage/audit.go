package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// auditPageTimeout bounds the wait for a silent node, of which an attack always causes some.
const auditPageTimeout = 8 * time.Second

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who did what, when, and with which outcome",
		Long: `Show the administrative actions, oldest first.

Each node records the actions that it served. This merges the logs of all nodes in --admin-url or
--cluster, and exits with 1, after printing the rest, if one of them did not answer.`,
	}
	since := command.Flags().Duration("since", 0, "show only the actions of this last period, such as 24h")
	holder := command.Flags().String("holder", "", "show only the actions of this person")
	isJSON := command.Flags().Bool("json", false, "print each action as a line of JSON")
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		entries, readErr := s.readAuditLogs(ctx)
		entries = slices.DeleteFunc(entries, func(entry adminapi.AuditEntry) bool {
			return *since > 0 && time.Since(entry.Time) > *since || *holder != "" && !admin.IsSamePerson(entry.Holder, *holder)
		})
		if len(entries) == 0 && readErr != nil {
			return readErr
		}
		return errors.Join(s.printAuditEntries(entries, *isJSON), readErr)
	})
}

// readAuditLogs returns the last entry of each action, also after an error.
func (s *session) readAuditLogs(ctx context.Context) ([]adminapi.AuditEntry, error) {
	clients, err := s.settings.NewAdminClients()
	if err != nil {
		return nil, err
	}
	logs, errs := make([]adminapi.AuditPage, len(clients)), make([]error, len(clients))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentProbes)
	for index, client := range clients {
		reads.Go(func() error {
			defer client.Close()
			ctx, cancel := context.WithTimeout(ctx, s.settings.Timeout)
			defer cancel()
			logs[index], errs[index] = readAuditLog(ctx, client)
			return nil
		})
	}
	_ = reads.Wait() // errs has the errors.
	actions := map[string]adminapi.AuditEntry{}
	for index, log := range logs {
		if log.DamagedLineCount > 0 {
			s.reportf("Damaged lines in the audit log at %s: %d", formatText(s.settings.AdminURLs[index]), log.DamagedLineCount)
		}
		for _, entry := range log.Entries {
			if entry.Outcome == adminapi.AuditStarted {
				entry.Outcome = adminapi.AuditUnknown
			}
			actions[entry.ID] = entry
		}
	}
	return slices.SortedFunc(maps.Values(actions), func(first, second adminapi.AuditEntry) int {
		return cmp.Or(first.Time.Compare(second.Time), cmp.Compare(first.ID, second.ID))
	}), errors.Join(errs...)
}

func readAuditLog(ctx context.Context, client *adminapi.Client) (log adminapi.AuditPage, _ error) {
	for offset := int64(0); ; {
		pageContext, cancel := context.WithTimeout(ctx, auditPageTimeout)
		page, err := client.ReadAuditLog(pageContext, offset)
		cancel()
		log.Entries, log.DamagedLineCount = append(log.Entries, page.Entries...), log.DamagedLineCount+page.DamagedLineCount
		if offset = page.NextOffset; err != nil || offset == 0 {
			return log, err
		}
	}
}

func (s *session) printAuditEntries(entries []adminapi.AuditEntry, isJSON bool) error {
	if isJSON {
		for _, entry := range entries {
			if err := s.printJSON(entry); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTable(s.output)
	fmt.Fprintln(table, "TIME\tNODE\tHOLDER\tTOKEN\tACTION\tOUTCOME\tDETAIL")
	for _, entry := range entries {
		detail := strings.TrimSuffix(entry.Detail+" -> "+entry.Result, " -> ")
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", formatTime(entry.Time), entry.Node, formatText(entry.Holder),
			formatText(entry.TokenID), formatText(entry.Action), formatText(entry.Outcome), formatText(cmp.Or(detail, "-")))
	}
	return table.Flush()
}
