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
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

type importCommand struct {
	*cobra.Command
	flags        *importFlags
	ifAbsent     bool
	rejectedPath string
	partOptions  bulk.PartOptions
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

A key that is written or deleted after the import has started is skipped.`,
		Args: cobra.ExactArgs(1),
	}}
	command.flags = addImportFlags(command.Command)
	command.flags.addPartFlag(command.Command)
	command.Flags().BoolVar(&command.ifAbsent, "if-absent", false, "skip the keys that exist")
	command.Flags().StringVar(&command.rejectedPath, "rejected", "", "write malformed lines to `FILE`, and import the others")
	command.Flags().StringVar(&command.partOptions.EarlierInput, "earlier-input", "",
		"with --part, whether an earlier part that stopped while reading had this file: `same|other`")
	command.Flags().Uint64Var(&command.partOptions.ReimportID, "reimport", 0, "with --part, start a new import after the one whose `ID` an error has reported")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if value := command.partOptions.EarlierInput; value != "" && value != publicapi.EarlierInputSame && value != publicapi.EarlierInputOther {
			return fmt.Errorf("--earlier-input is %q, and must be %s or %s", value, publicapi.EarlierInputSame, publicapi.EarlierInputOther)
		}
		return command.flags.runWithCluster(command.Command, func(ctx context.Context, cluster bulk.Cluster) error {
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
	run, err := cluster.StartRun(ctx, command.flags.checkpointPath, action, path, command.partOptions)
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	digest := xxhash.NewWithSeed(xxhash.Sum64String(action))
	// A part without readable input would lend its start to the parts of any other import.
	isPartWithoutInput := cluster.Part.Count > 1
	err = readInput(ctx, command.Command, path, func(input io.Reader) error {
		isPartWithoutInput = false
		input, err := checkNotEmpty(input)
		if err != nil {
			return err
		}
		if input, err = run.ReportInputHead(ctx, input); err != nil {
			return err
		}
		return sortLines(input, cluster, sorter, rejected, digest)
	})
	if err == nil {
		err = run.SetInputDigest(ctx, digest.Sum64())
	}
	document := importDocument{RejectedCount: rejected.count}
	switch {
	case err != nil && !errors.Is(err, bulk.ErrAlreadyImported) && (ctx.Err() != nil || !rejected.isInputRefused && !isPartWithoutInput):
		return fmt.Errorf("nothing was imported: %w", run.Finish(ctx, &document.ImportTotals, err))
	case err != nil:
		return errors.Join(fmt.Errorf("nothing was imported: %w", err), run.Discard(ctx))
	}
	err = command.flags.runWithCheckpoint(command.Command, sorter, run.Checkpoint, func(options bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		options.IfAbsent = command.ifAbsent
		document.ImportTotals, err = run.Import(ctx, sorter, options)
		err = run.Finish(ctx, &document.ImportTotals, err)
		return document.ImportTotals, err
	})
	if err == nil {
		document.ElapsedSeconds = time.Since(startedAt).Seconds()
		err = printFinalResult(command.Command, command.flags.isJSON, document, "Stored %d keys in %.1f s.\n%s",
			document.StoredCount, document.ElapsedSeconds, describeImportTotals(document.ImportTotals))
	}
	if err == nil {
		err = run.Complete(ctx, rejected.count > 0, command.ErrOrStderr())
	}
	return errors.Join(err, rejected.getError())
}

// sortLines checks every line, adds those of the cluster's part to sorter, and the entries of all parts to digest.
// It then finishes sorter and rejected.
func sortLines(input io.Reader, cluster bulk.Cluster, sorter *shardsort.Sorter, rejected *rejectedLines, digest *xxhash.Digest) error {
	reader := jsonlines.NewReader(input)
	var encoded []byte
	for {
		if err := reader.Advance(); errors.Is(err, io.EOF) {
			return errors.Join(rejected.saveFile(), sorter.Finish())
		} else if err != nil {
			return err
		}
		entry, err := reader.ParseLine()
		if prefix := cluster.Sharding.TokenPrefix; err == nil && !strings.HasPrefix(entry.Key, prefix) {
			err = fmt.Errorf("the key %q is outside the token's prefix %q", entry.Key, prefix)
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
