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

// auditPageTimeout bounds the wait for an unresponsive node, of which an attack always causes some.
const auditPageTimeout = 8 * time.Second

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Show who did what, when, and with which outcome",
		Long: `Show the administrative actions, oldest first.

The cluster replicates the latest 2,000 or so actions, whichever node served them. Older ones are read
from the audit files of the nodes in --admin-url or --cluster. The exit code is 2, after the output, if
the replicated log has evicted a part of the requested period, and 1 if it could not be read.`,
	}
	since := command.Flags().Duration("since", 0, "show only the actions of this last period, such as 24h")
	holder := command.Flags().String("holder", "", "show only the actions of this person")
	isJSON := command.Flags().Bool("json", false, "print each action as a line of JSON")
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		replicated, readErr := callAdmin(ctx, s, (*adminapi.Client).GetClusterAuditLog)
		if readErr != nil && !adminapi.IsTransient(readErr) {
			return readErr
		}
		fileEntries, err := s.readAuditFiles(ctx)
		if err != nil {
			return err
		}
		if readErr == nil {
			readErr = s.reportAuditCoverage(replicated, *since)
		}
		entries := mergeAuditEntries(slices.Concat(replicated.Entries, fileEntries))
		entries = slices.DeleteFunc(entries, func(entry adminapi.AuditEntry) bool {
			return *since > 0 && time.Since(entry.Time) > *since || *holder != "" && !admin.IsSamePerson(entry.Holder, *holder)
		})
		if len(entries) == 0 && readErr != nil {
			return readErr
		}
		return errors.Join(s.printAuditEntries(entries, *isJSON), readErr)
	})
}

// reportAuditCoverage says where log starts, unless that is before the period since, and fails if it has evicted entries.
func (s *session) reportAuditCoverage(log adminapi.ClusterAuditLog, since time.Duration) error {
	start := time.Now()
	if !log.CompleteSince.IsZero() {
		start = log.CompleteSince
	} else if len(log.Entries) > 0 {
		start = log.Entries[0].Time
	}
	switch {
	case since > 0 && time.Since(start) > since:
	case log.EvictedEntryCount > 0:
		return notMetError{fmt.Errorf("the output may lack actions before %s: %d entries remain only in the audit files of the nodes that served them",
			formatTime(start), log.EvictedEntryCount)}
	default:
		s.reportf("The replicated log has the actions of all nodes since %s. Any action before an upgrade is only in its node's audit file.", formatTime(start))
	}
	return nil
}

// readAuditFiles reports each file that it cannot read whole.
func (s *session) readAuditFiles(ctx context.Context) (entries []adminapi.AuditEntry, _ error) {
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
	for index, log := range logs {
		if errs[index] != nil {
			s.reportf("Cannot read the audit file of a node: %v", errs[index])
		}
		if log.DamagedLineCount > 0 {
			s.reportf("Damaged lines in the audit file at %s: %d", formatText(s.settings.AdminURLs[index]), log.DamagedLineCount)
		}
		entries = append(entries, log.Entries...)
	}
	return entries, nil
}

// mergeAuditEntries returns one entry for each action, oldest first: its last one that has an outcome, if there is one.
func mergeAuditEntries(entries []adminapi.AuditEntry) []adminapi.AuditEntry {
	actions := map[string]adminapi.AuditEntry{}
	for _, entry := range entries {
		merged, exists := actions[entry.ID]
		// A node that has served its own removal does not learn that it succeeded.
		isLessDefinite := entry.Outcome == adminapi.AuditUnknown && merged.Outcome == adminapi.AuditSucceeded
		if entry.Outcome != adminapi.AuditStarted && !isLessDefinite {
			actions[entry.ID] = entry
		} else if !exists {
			entry.Outcome = adminapi.AuditUnknown
			actions[entry.ID] = entry
		}
	}
	return slices.SortedFunc(maps.Values(actions), func(first, second adminapi.AuditEntry) int {
		return cmp.Or(first.Time.Compare(second.Time), cmp.Compare(first.ID, second.ID))
	})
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
	fmt.Fprintln(table, "TIME\tNODE\tHOLDER\tTOKEN\tADDRESS\tACTION\tOUTCOME\tDETAIL")
	for _, entry := range entries {
		detail := strings.TrimSuffix(entry.Detail+" -> "+entry.Result, " -> ")
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", formatTime(entry.Time), entry.Node, formatText(entry.Holder),
			formatText(entry.TokenID), formatText(cmp.Or(entry.Address, "-")), formatText(entry.Action), formatText(entry.Outcome), formatText(cmp.Or(detail, "-")))
	}
	return table.Flush()
}
