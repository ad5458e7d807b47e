package data

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// exitCursorExpired tells a mirror to discard its keys, and to start with a new cursor.
	exitCursorExpired = 7
	// idleSaveInterval separates the writes of a cursor that has moved without output.
	idleSaveInterval = 5 * time.Second
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes --cursor-file FILE",
		Short: "Print the changes since the last run as JSON Lines",
		Long: `Print every saved write and delete after the cursor in FILE as JSON Lines, and then replace that cursor.

Without the file, it starts with the current keys. It ends when it has caught up, unless it has --follow.
A line has the form of an export, with "version", "token_id", "time" and "deleted". Each key's lines are in order.
After a crash, the next run repeats the last lines. If the cursor has expired, the exit code is 7.`,
		Example: "  shiftkv changes --cursor-file mirror.cursor --prefix example.org/ --follow",
		Args:    cobra.NoArgs,
	}
	flags, printer := addBulkFlags(command), &changePrinter{command: command}
	var options client.FeedOptions
	command.Flags().StringVar(&printer.cursorPath, "cursor-file", "", "read the cursor from `FILE`, and write it there after the output")
	command.Flags().StringVar(&options.Prefix, "prefix", "", "print only the keys that start with `PREFIX`")
	command.Flags().BoolVar(&printer.follows, "follow", false, "keep printing new changes until interrupted")
	command.Flags().BoolVar(&options.SkipCurrentKeys, "skip-current-keys", false, "start a new cursor with the next change")
	command.Flags().BoolVar(&flags.discoversEndpoints, "discover-endpoints", false, "use the public URL of every node, not only --endpoints")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if printer.cursorPath, err = resolveCursorPath(printer.cursorPath); err != nil {
			return err
		}
		if printer.lock, err = lockCursorFile(printer.cursorPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, printer.lock.Close()) }()
		if options.Cursor, err = readCursorFile(printer.cursorPath); err != nil {
			return err
		}
		err = flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			options.Timeout = cluster.RequestTimeout
			feed, err := cluster.Client.OpenFeed(options)
			if err != nil {
				return err
			}
			defer feed.Close()
			return printer.printFeed(ctx, feed)
		})
		switch {
		case errors.Is(err, client.ErrCursorExpired):
			return exitError{fmt.Errorf("%s: %w\nDiscard the keys of the mirror, and delete that file to start again with the current keys", printer.cursorPath, err), exitCursorExpired}
		case errors.Is(err, client.ErrInvalidCursor):
			return fmt.Errorf("%s: %w", printer.cursorPath, err)
		}
		return err
	}
	return command
}

// resolveCursorPath follows a symbolic link, which the replacement of the file would otherwise overwrite. It refuses one
// without a target, which may be on a volume that is not mounted.
func resolveCursorPath(path string) (string, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return "", fmt.Errorf("--cursor-file %s is a symbolic link without a target: %w", path, err)
		}
		return target, nil
	}
	return path, nil
}

// lockCursorFile returns a file whose Close releases the lock. It is a separate one, because each save replaces the cursor file.
func lockCursorFile(path string) (*os.File, error) {
	// A path that is refused gets no lock file.
	if _, err := readCursorFile(path); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, fmt.Errorf("lock --cursor-file: %w", err)
	}
	switch err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil, errors.Join(fmt.Errorf(`another "shiftkv changes" is using --cursor-file %s`, path), lock.Close())
	case err != nil:
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	return lock, nil
}

// readCursorFile returns an empty cursor only if the file does not exist. An empty file may be a damaged one, and a
// new cursor would omit the deletions since.
func readCursorFile(path string) (string, error) {
	if path == "" {
		return "", errors.New("--cursor-file is required")
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return "", fmt.Errorf("the directory of --cursor-file: %w", err)
		}
		return "", nil
	case err != nil:
		return "", err
	case !info.Mode().IsRegular() || info.Size() > maxCursorFileSize:
		return "", fmt.Errorf("%s is not a cursor file: expected a regular file of at most %d bytes", path, maxCursorFileSize)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(textfile.NewDecoder(), content)
	}
	if content = bytes.TrimSpace(content); err == nil && len(content) == 0 {
		err = fmt.Errorf("the cursor file %s is empty: delete it to start a new cursor", path)
	}
	return string(content), err
}

const maxCursorFileSize = 32 << 20

// changePrinter writes each batch, and then its cursor.
type changePrinter struct {
	command    *cobra.Command
	cursorPath string
	lock       *os.File
	follows    bool
	savedAt    time.Time
	// hasSavedStart means that the file's cursor has passed the current keys.
	hasSavedStart bool
	lines         bytes.Buffer
}

func (p *changePrinter) printFeed(ctx context.Context, feed *client.Feed) error {
	if err := endPartialLine(p.command.OutOrStdout()); err != nil {
		return fmt.Errorf("write the changes: %w", err)
	}
	for {
		batch, err := feed.Next(ctx)
		switch {
		case err == nil:
		case p.follows && ctx.Err() != nil:
			return nil
		case p.follows && errors.Is(err, client.ErrUnavailable):
			fmt.Fprintf(p.command.ErrOrStderr(), "The feed is delayed, and continues: %v\n", err)
			continue
		default:
			return err
		}
		isLast := batch.IsCaughtUp && !p.follows
		if len(batch.Changes) == 0 && !isLast && p.hasSavedStart && time.Since(p.savedAt) < idleSaveInterval {
			continue
		}
		switch err := p.printChanges(ctx, batch.Changes); {
		case p.follows && errors.Is(err, context.Canceled):
			return nil
		case err != nil:
			return fmt.Errorf("write the changes: %w", err)
		}
		if err := p.saveCursor(batch.Cursor); err != nil {
			return fmt.Errorf("write the cursor: %w", err)
		}
		if p.savedAt, p.hasSavedStart = time.Now(), batch.HasAllCurrentKeys; isLast {
			return nil
		}
	}
}

// saveCursor syncs the directory, because a new cursor after a power loss would report no deletion of the keys already printed.
func (p *changePrinter) saveCursor(cursor string) error {
	if err := renameio.WriteFile(p.cursorPath, []byte(cursor+"\n"), 0o644, renameio.WithTempDir(filepath.Dir(p.cursorPath))); err != nil {
		return err
	}
	return config.SyncParentDirectory(p.cursorPath)
}

// printChanges returns once the cursor may pass changes.
func (p *changePrinter) printChanges(ctx context.Context, changes []client.FeedChange) error {
	if len(changes) == 0 {
		return nil
	}
	lines, output := &p.lines, p.command.OutOrStdout()
	for _, change := range changes {
		metadata := jsonlines.ChangeMetadata{Version: change.Version, TokenID: change.TokenID, Time: change.Time, IsDeleted: change.IsDeleted}
		if err := jsonlines.WriteChange(lines, client.Entry{Key: change.Key, Value: change.Value}, metadata); err != nil {
			return err
		}
	}
	defer p.lines.Reset()
	if isTerminal(output) {
		lines = escapeControlCharacters(lines.String())
	}
	if err := writeLines(output, p.lock, lines.Bytes()); err != nil {
		return err
	}
	return waitForDelivery(ctx, output)
}
