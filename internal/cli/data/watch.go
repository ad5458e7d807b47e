package data

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

var errOutputLags = errors.New("standard output has not yet accepted a change")

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY...",
		Short: "Print the value of each key, and then its changes",
		Long: `Print the value of each key, and then its changes, until a signal stops the command.

Each line has the key, its version and its value, separated by tabs, or the key and "absent". A key or a value
is quoted as by "shiftkv list". A key's versions never decrease, and may be skipped.

Standard error reports "current" once the output has every change that was acknowledged over 3 s ago, and
"disconnected" when that may no longer hold. With --json, these are lines of standard output too, each with an
"event" and a "time". The command fails if it is not current within --timeout. After that, it reconnects indefinitely.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addCommonFlags(command)
	command.RunE = func(command *cobra.Command, keys []string) error {
		settings, err := flags.connection.Load()
		if err != nil {
			return err
		}
		cluster, err := settings.NewReadClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		watch, err := cluster.Watch(keys, nil)
		if err != nil {
			return err
		}
		ctx, stop := signals.NewCommandContext(command.Context())
		defer stop()
		printer := watchPrinter{output: command.OutOrStdout(), statusOutput: command.ErrOrStderr(), isJSON: flags.isJSON}
		if err := printer.printUpdates(ctx, watch, settings.Timeout); ctx.Err() == nil {
			return err
		}
		return nil
	}
	return command
}

type watchPrinter struct {
	output, statusOutput io.Writer
	isJSON               bool
	// status is the last one that was printed.
	status client.WatchStatus
}

type watchStatusDocument struct {
	Event client.WatchStatus `json:"event"`
	Time  time.Time          `json:"time"`
	Cause string             `json:"cause,omitzero"`
}

type watchChangeDocument struct {
	Event string `json:"event"`
	itemDocument
	IsAbsent bool `json:"is_absent,omitzero"`
}

// printUpdates returns only errors. timeout lasts until the first client.StatusCurrent.
func (printer *watchPrinter) printUpdates(ctx context.Context, watch *client.Watch, timeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	for {
		update, err := watch.Next(ctx)
		if err != nil {
			return fmt.Errorf("the keys are not current after %v: %w", timeout, watch.GetLastFailure())
		}
		if update.Status == client.StatusCurrent {
			timer.Stop()
		}
		if err := printer.printChanges(update); err != nil {
			return err
		}
		// Printing blocks while the reader of the output is slow, so update.Status may be outdated.
		if watch.GetStatus() == client.StatusDisconnected {
			update.Status = client.StatusDisconnected
		}
		if err := printer.printStatus(update); err != nil {
			return err
		}
	}
}

// printChanges reports client.StatusDisconnected once the output has blocked for update.GracePeriod. A status in JSON
// could not overtake the changes.
func (printer *watchPrinter) printChanges(update client.Update) (err error) {
	if printer.status == client.StatusCurrent && !printer.isJSON && len(update.Changes) > 0 {
		statusErrors := make(chan error, 1)
		timer := time.AfterFunc(update.GracePeriod, func() {
			statusErrors <- printer.printStatus(client.Update{Status: client.StatusDisconnected, Cause: cmp.Or(update.Cause, errOutputLags)})
		})
		defer func() {
			if !timer.Stop() {
				err = errors.Join(err, <-statusErrors)
			}
		}()
	}
	for _, change := range update.Changes {
		if err := printer.printChange(change); err != nil {
			return err
		}
	}
	return nil
}

func (printer *watchPrinter) printChange(change client.Change) (err error) {
	switch {
	case printer.isJSON && change.IsAbsent:
		return printJSON(printer.output, watchChangeDocument{Event: publicapi.WatchEventChange, itemDocument: itemDocument{JSONKey: publicapi.NewJSONKey(change.Key)}, IsAbsent: true})
	case printer.isJSON:
		return printJSON(printer.output, watchChangeDocument{Event: publicapi.WatchEventChange, itemDocument: newItemDocument(change.Key, change.Item)})
	case change.IsAbsent:
		_, err = fmt.Fprintf(printer.output, "%s\tabsent\n", formatKeyLine(change.Key))
	default:
		_, err = fmt.Fprintf(printer.output, "%s\t%d\t%s\n", formatKeyLine(change.Key), change.Version, formatKeyLine(string(change.Value)))
	}
	return err
}

func (printer *watchPrinter) printStatus(update client.Update) error {
	if update.Status == printer.status {
		return nil
	}
	printer.status = update.Status
	document, line := watchStatusDocument{Event: update.Status, Time: time.Now().UTC()}, string(update.Status)
	if update.Cause != nil {
		document.Cause, line = update.Cause.Error(), line+": "+update.Cause.Error()
	}
	if printer.isJSON {
		return printJSON(printer.output, document)
	}
	_, err := fmt.Fprintln(printer.statusOutput, line)
	return err
}
