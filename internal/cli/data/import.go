package data

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type importCommand struct {
	*cobra.Command
	flags        *importFlags
	ifAbsent     bool
	rejectedPath string
	importID     string
}

type importDocument struct {
	bulk.ImportTotals
	RejectedCount  int64   `json:"rejected_count"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
}

func newImportCommand() *cobra.Command {
	command := &importCommand{Command: &cobra.Command{
		Use:   "import FILE",
		Short: "Store the keys and values of a JSON Lines file",
		Long: `Store the keys and values of a JSON Lines file, or of standard input if FILE is "-".

Each line is {"key": "...", "value": "..."}, with key_base64 or value_base64 for bytes that are not UTF-8.
If a key repeats, its last line counts. The whole file is checked first: after a malformed line nothing is
stored, unless --rejected is set. Either way the exit code is 1.

A key that is written or deleted after the import has started is skipped. The same command with the same
input continues that import, or changes nothing once it is complete. For a new one, add --job NAME.

To divide the work among several machines, name the import:

` + namedImportExample,
		Args: cobra.ExactArgs(1),
	}}
	command.flags = addImportFlags(command.Command)
	command.flags.addPartFlag(command.Command)
	command.Flags().BoolVar(&command.ifAbsent, "if-absent", false, "skip the keys that exist")
	command.Flags().StringVar(&command.rejectedPath, "rejected", "", "write malformed lines to `FILE`, and import the others")
	command.Flags().StringVar(&command.importID, "id", "", "store the keys as a part of the import with this `ID` from \"import start\"")
	command.MarkFlagsMutuallyExclusive("id", "job")
	command.AddCommand(newImportStartCommand(), newImportFinishCommand(), newImportAbortCommand(), newImportStatusCommand())
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		// An empty --id is the output of a failed "import start", and must not start another import.
		if command.Flags().Changed("id") {
			if command.importID, err = parseImportID(command.importID); err != nil {
				return err
			}
		} else if command.flags.part != "" {
			return errors.New("--part needs --id, so that all parts share one start:\n" + namedImportExample)
		}
		return command.flags.runWithWritableCluster(command.Command, func(ctx context.Context, cluster bulk.Cluster) error {
			return command.importFile(ctx, cluster, arguments[0])
		})
	}
	return command.Command
}

func (command *importCommand) importFile(ctx context.Context, cluster bulk.Cluster, path string) error {
	startedAt := time.Now()
	sorter, err := command.flags.newSorter(cluster)
	if err != nil {
		return err
	}
	defer sorter.Close()
	rejected, err := newRejectedLines(command.rejectedPath, path)
	if err != nil {
		return err
	}
	defer rejected.discardFile()
	action := bulk.ImportAction
	if command.ifAbsent {
		action += " --if-absent"
	}
	if name := command.flags.jobName; name != "" {
		action += " --job " + name
	}
	run, err := cluster.OpenRun(ctx, bulk.RunOptions{
		ID: command.importID, Action: action, InputPath: path, CheckpointPath: command.flags.checkpointPath,
		Job: bulk.NewJob(describeFile(path), action), IsSameInput: command.flags.isSameInput,
	})
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	err = readInput(ctx, command.Command, path, func(input io.Reader) error {
		input, err := checkNotEmpty(input)
		if err != nil {
			return err
		}
		return run.Checkpoint.CheckInput(input, func(input io.Reader) (uint64, error) {
			digest := xxhash.NewWithSeed(xxhash.Sum64String(action))
			err := sortLines(input, cluster, sorter, rejected, digest)
			return digest.Sum64(), err
		})
	})
	document := importDocument{RejectedCount: rejected.count}
	switch {
	// Only a checkpoint can resume the import of a file that was truncated.
	case err != nil && !mayRepetitionSucceed(ctx, err) && (rejected.isInputRefused || command.flags.checkpointPath == ""):
		return errors.Join(fmt.Errorf("nothing was imported: %w", err), run.Discard(ctx))
	case err != nil:
		return fmt.Errorf("nothing was imported: %w", run.Fail(ctx, &document.ImportTotals, err))
	}
	if err := run.SelectJob(ctx, run.Checkpoint.GetInputDigest(), time.Time{}); err != nil {
		if err = reportCompleteJob(command.Command, command.flags.isJSON, err); err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		return rejected.getError()
	}
	err = command.flags.runWithRun(command.Command, sorter, run, func(options bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		options.IfAbsent = command.ifAbsent
		document.ImportTotals, err = run.Import(ctx, sorter, options)
		return document.ImportTotals, err
	})
	if err == nil {
		document.ElapsedSeconds = time.Since(startedAt).Seconds()
		err = printFinalResult(command.Command, command.flags.isJSON, document, "Stored %d keys in %.1f s.\n%s",
			document.StoredCount, document.ElapsedSeconds, describeImportTotals(document.ImportTotals))
	}
	// Rejected lines give exit code 1, and the repetition that this may cause must not be a new import.
	if err == nil && rejected.count == 0 {
		err = run.RemoveCheckpoint()
	}
	return errors.Join(err, rejected.getError())
}

// sortLines checks every line, adds those of the cluster's part to sorter, and the entries of all parts to digest.
// It then finishes sorter and rejected.
func sortLines(input io.Reader, cluster bulk.Cluster, sorter *shardsort.Sorter, rejected *rejectedLines, digest *xxhash.Digest) error {
	reader, prefixes := jsonlines.NewReader(input), cluster.Sharding.GetTokenPrefixes()
	var encoded []byte
	for {
		if err := reader.Advance(); errors.Is(err, io.EOF) {
			return errors.Join(rejected.saveFile(), sorter.Finish())
		} else if err != nil {
			return err
		}
		entry, err := reader.ParseLine()
		if err == nil && !wire.HasAnyPrefix(entry.Key, prefixes) {
			err = fmt.Errorf("the key %q is outside the token's prefixes %q", entry.Key, prefixes)
		}
		if err == nil {
			encoded = entrycodec.Append(encoded[:0], entry)
			_, _ = digest.Write(encoded) // A hash never fails.
		}
		if err != nil {
			err = rejected.addLine(reader, err)
		} else if shard := cluster.Sharding.GetShard(entry.Key); cluster.Part.ContainsShard(shard) {
			err = sorter.Add(shard, entry)
		}
		if err != nil {
			return err
		}
	}
}

func describeImportTotals(totals bulk.ImportTotals) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Created %d keys that were absent or deleted, and overwrote %d that had another value.\n", totals.CreatedCount, totals.OverwrittenCount)
	if totals.SkippedCount > 0 {
		fmt.Fprintf(&text, "Skipped %d keys that were written or deleted during the import, or that exist with --if-absent.\n", totals.SkippedCount)
	}
	if totals.RepeatedCount > 0 {
		fmt.Fprintf(&text, "Skipped %d lines whose key has a later line.\n", totals.RepeatedCount)
	}
	if totals.ResumedCount > 0 {
		fmt.Fprintf(&text, "Skipped %d keys that the checkpoint lists as complete.\n", totals.ResumedCount)
	}
	return text.String()
}
