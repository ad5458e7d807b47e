package data

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

// outcomeDescriptions is in the order of the summary.
var outcomeDescriptions = []struct {
	outcome archive.UndoOutcome
	text    string
}{
	{archive.OutcomeRestored, "overwritten keys get their earlier value"},
	{archive.OutcomeRecreated, "deleted keys return"},
	{archive.OutcomeDeleted, "created keys are deleted"},
	{archive.OutcomeUnchanged, "skipped, because they already have their earlier state"},
	{archive.OutcomeSuperseded, "skipped, because another token deleted them, or wrote them after their repair"},
	{archive.OutcomeLaterWrite, "have another token's later change, which may build on an undone one: check them"},
	{archive.OutcomeConflict, "skipped, because they changed during the undo or during a gap: repeat the command, or check them"},
	{archive.OutcomeUnknownValue, "skipped, because the archive lacks their earlier state: check them"},
	{archive.OutcomeGap, "skipped, because another token may have deleted them again during a gap: check them"},
}

var tokenIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

type undoCommand struct {
	*cobra.Command
	flags              *bulkFlags
	options            archive.UndoOptions
	since              timeFlag
	temporaryDirectory string
	isDryRun           bool
	output             *bufio.Writer
}

func newBackupUndoCommand() *cobra.Command {
	command := &undoCommand{Command: &cobra.Command{
		Use:   "undo DIR --token-id ID --since TIME",
		Short: "Undo what a token overwrote, deleted or created, while the cluster serves",
		Long: `Undo what a token overwrote, deleted or created since a time, from the archive of "backup follow".
Your token needs the role write, and backup or admin. Revoke the stolen token first.

Each key gets the state that it had before the token changed it. A key that another token has written or deleted
since then stays as it is, also during the undo. After an interruption, repeat the command: an age in
--since counts from its first start.

Like "token revoke", an ID also selects that token's replacements, and all tokens that they created.

It lists the skipped keys, and with --dry-run the others too. The exit code is 2 if damage may remain.`,
		Args: cobra.ExactArgs(1),
	}}
	command.flags = addBulkFlags(command.Command)
	command.flags.addJobFlag(command.Command)
	signing.AddVerificationFlags(command.Command)
	flags := command.Flags()
	flags.Lookup("json").Usage = "print each listed key, and then the result, as a line of JSON"
	flags.StringSliceVar(&command.options.TokenIDs, "token-id", nil, "`ID` of the token, from \"token list\" or \"backup history\"; repeatable")
	sinceText := flags.String("since", "", "undo the changes from this `TIME` on, such as "+archive.TimeExamples)
	addPrefixFlags(command.Command, &command.options.Prefix, "undo only the keys that start with `PREFIX`")
	flags.BoolVar(&command.options.KeepsCreated, "keep-created", false, "keep the changes of the tokens that these tokens created")
	flags.BoolVar(&command.isDryRun, "dry-run", false, "list what would be undone, and change nothing")
	flags.StringVar(&command.temporaryDirectory, "temp-dir", os.TempDir(), "`DIRECTORY` with room for the earlier values, and for the changes that the archive does not have yet")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := command.parseFlags(*sinceText); err != nil {
			return err
		}
		return command.flags.runWithWritableCluster(command.Command, func(ctx context.Context, cluster bulk.Cluster) error {
			return command.undoChanges(ctx, cluster, arguments[0])
		})
	}
	return command.Command
}

func (command *undoCommand) parseFlags(sinceText string) (err error) {
	options := &command.options
	if len(options.TokenIDs) == 0 || !command.Flags().Changed("since") {
		return errors.New("--token-id and --since must be set")
	}
	for index, id := range options.TokenIDs {
		// The message omits the text, which may be the secret.
		if options.TokenIDs[index] = strings.ToLower(strings.TrimSpace(id)); !tokenIDPattern.MatchString(options.TokenIDs[index]) {
			return errors.New(`--token-id must be 16 hexadecimal digits, as "token list" and "backup history" print them, and not the token itself`)
		}
	}
	if command.since, err = parseTimeFlag("since", sinceText); err != nil {
		return err
	}
	return checkPrefixFlag(command.Command, options.Prefix)
}

func (command *undoCommand) undoChanges(ctx context.Context, cluster bulk.Cluster, directory string) (err error) {
	if prefix := cluster.Sharding.TokenPrefix; prefix != "" {
		return fmt.Errorf("an undo reads the changes of all keys, but your token is limited to the prefix %q", prefix)
	}
	settings, err := command.flags.connection.Load()
	if err != nil {
		return err
	}
	secret, err := settings.GetToken()
	if err != nil {
		return err
	}
	command.options.OwnTokenID, command.options.IsSuccessor = admin.GetTokenID(auth.HashSecret(secret)), len(cluster.Sharding.GetPredecessors()) > 0
	opened, err := openSignedArchive(command.Command, directory, command.temporaryDirectory)
	if err != nil {
		return err
	}
	defer opened.Close()
	record, err := command.recordJob(ctx, cluster)
	if err != nil {
		return fmt.Errorf("nothing was changed: start the job, which needs the role write: %w", err)
	}
	command.options.Since, command.options.IsJobComplete = command.since.resolveTime(record.Job.StartedAt), record.IsComplete
	reportResumedJob(command.Command, record.Job, record.IsResumed && !record.IsComplete)
	var writer archive.UndoWriter
	if !command.isDryRun && !record.IsComplete {
		clusterWriter, err := archive.NewClusterWriter(ctx, cluster, command.temporaryDirectory)
		if err != nil {
			return fmt.Errorf("nothing was changed: start the writes, which need the role write: %w", err)
		}
		defer clusterWriter.Close(ctx)
		writer = clusterWriter
	}
	command.output = bufio.NewWriter(command.OutOrStdout())
	progress := startProgress(command.Command, "undoing", -1)
	command.options.ReportKey = func(key string, outcome archive.UndoOutcome, lastWriter string) error {
		progress.addCount(1)
		return command.printKey(key, outcome, lastWriter)
	}
	result, err := opened.Undo(ctx, archive.ClusterSource{Cluster: cluster}, cluster.Sharding.ClusterID, writer, command.options)
	if progress.stopDrawing(); err != nil {
		if len(result.KeyCounts) > 0 && writer != nil {
			fmt.Fprintf(command.ErrOrStderr(), "%sThe undo is not complete. The same command continues it, with any token if it has --since %s.\n",
				describeKeyCounts(result), archive.FormatTime(command.options.Since))
		}
		return errors.Join(err, command.output.Flush())
	}
	if record.IsComplete && result.PlannedWriteCount > 0 {
		return errors.Join(record.Job.NewRepetitionError(time.Now(), "the selected tokens have changed keys since"), command.output.Flush())
	}
	if !result.NeedsRepetition() {
		record.Finish(ctx)
	}
	if err := cmp.Or(command.printResult(result), command.output.Flush()); err != nil || result.IsComplete() {
		return err
	}
	return exitError{errors.New("some of the token's changes may remain, for the reasons in the output"), exitIncomplete}
}

// recordJob records only a job with an age. With any other time, the archive and the feed tell a repetition all that it needs.
func (command *undoCommand) recordJob(ctx context.Context, cluster bulk.Cluster) (bulk.JobRecord, error) {
	options := command.options
	job := bulk.NewJob(bulk.NewSource("archive", ""), "undo", command.flags.jobName, slices.Sorted(slices.Values(options.TokenIDs)), command.since.getIdentity(), options.Prefix, options.KeepsCreated)
	if command.isDryRun || !command.since.isAge() {
		return bulk.JobRecord{Job: job}, nil
	}
	return cluster.RecordJob(ctx, job)
}

func (command *undoCommand) printKey(key string, outcome archive.UndoOutcome, lastWriter string) error {
	isWrite := outcome == archive.OutcomeRestored || outcome == archive.OutcomeRecreated || outcome == archive.OutcomeDeleted
	switch {
	case outcome == archive.OutcomeUnchanged || isWrite && !command.isDryRun:
		return nil
	case command.flags.isJSON:
		return printJSON(command.output, struct {
			publicapi.JSONKey
			Outcome    archive.UndoOutcome `json:"outcome"`
			LastWriter string              `json:"token_id,omitempty"`
		}{publicapi.NewJSONKey(key), outcome, lastWriter})
	case lastWriter != "":
		lastWriter = ", last changed by " + lastWriter
	}
	_, err := fmt.Fprintf(command.output, "%-13s  %q%s\n", outcome, key, lastWriter)
	return err
}

func describeKeyCounts(result archive.UndoResult) string {
	var text strings.Builder
	for _, description := range outcomeDescriptions {
		if count := result.KeyCounts[description.outcome]; count > 0 {
			fmt.Fprintf(&text, "%10d  %-13s  %s\n", count, description.outcome, description.text)
		}
	}
	return text.String()
}

func (command *undoCommand) printResult(result archive.UndoResult) error {
	output, since := command.output, archive.FormatTime(command.options.Since)
	if command.flags.isJSON {
		return printJSON(output, struct {
			archive.UndoResult
			Since      time.Time `json:"since"`
			IsDryRun   bool      `json:"is_dry_run"`
			IsComplete bool      `json:"is_complete"`
		}{result, command.options.Since.UTC(), command.isDryRun, result.IsComplete()})
	}
	for _, id := range slices.Sorted(maps.Keys(result.ChangeCounts)) {
		fmt.Fprintf(output, "Token %s made %d changes since %s.\n", id, result.ChangeCounts[id], since)
	}
	if len(result.ChangeCounts) == 0 {
		fmt.Fprintf(output, "The archive has no selected change since %s.\n", since)
	}
	fmt.Fprint(output, describeKeyCounts(result))
	if result.LateChangeCount > 0 {
		fmt.Fprintf(output, "The selected tokens made %d more changes during the undo. Repeat the command to undo those too.\n", result.LateChangeCount)
	}
	for _, gap := range result.Gaps {
		fmt.Fprintln(output, gap, "Changes of that time are not undone.")
	}
	if ids := result.UntracedTokenIDs; len(ids) > 0 {
		fmt.Fprintf(output, "The creators of these revoked tokens are unknown. Look them up with \"shiftkv audit\", and add them to --token-id if needed: %s\n", strings.Join(ids, ","))
	}
	if ids := result.ValidTokenIDs; len(ids) > 0 {
		fmt.Fprintf(output, "%d selected tokens are not revoked, and can write again: run \"shiftkv token revoke %s\".\n", len(ids), strings.Join(command.options.TokenIDs, " "))
	}
	if result.RecordError != "" {
		fmt.Fprintf(output, "The undo of another token could bring back the undone changes, because the archive lacks the record of this one. "+
			"Repeat the command with write access to the archive: %s\n", result.RecordError)
	}
	if command.isDryRun {
		fmt.Fprintln(output, "This was a dry run: nothing was changed.")
	}
	return nil
}
