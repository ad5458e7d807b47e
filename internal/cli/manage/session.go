package manage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	defaultTimeout = time.Minute
	retryDelay     = 500 * time.Millisecond
	// The interval between two polls grows to a tenth of the time waited, within these bounds.
	minPollInterval   = 250 * time.Millisecond
	maxPollInterval   = 10 * time.Second
	minReportInterval = 2 * time.Second
)

// session is one run of a command.
type session struct {
	settings         connection.Settings
	output, progress io.Writer
	// lostShards are the shards that "node remove" does not wait for while they are unavailable.
	lostShards []wire.ShardID
	// acceptedLossCodes identify the keys of lostShards that the removal may lose.
	acceptedLossCodes []string
}

type runFunc func(ctx context.Context, s *session, arguments []string) error

// setRunner adds the connection flags to command, and makes it call run.
func setRunner(command *cobra.Command, run runFunc) *cobra.Command {
	flags := connection.AddFlags(command, defaultTimeout)
	command.Flags().Lookup("timeout").Usage = "time limit of each request, including retries [$SHIFTKV_TIMEOUT]"
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := flags.Load()
		if err != nil {
			return err
		}
		ctx, stop := signals.NewCommandContext(command.Context())
		defer stop()
		err = run(ctx, &session{settings: settings, output: command.OutOrStdout(), progress: command.ErrOrStderr()}, arguments)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("interrupted, and the cluster continues what it has started: %w", err)
		}
		return err
	}
	return command
}

// setWaitingRunner is setRunner for a command that may wait for the cluster.
func setWaitingRunner(command *cobra.Command, run runFunc) *cobra.Command {
	timeout := command.Flags().Duration("wait-timeout", 0, "time limit of the whole command; the cluster continues its work (default: none)")
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		if *timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		return run(ctx, s, arguments)
	})
}

func (s *session) reportf(format string, arguments ...any) {
	fmt.Fprintf(s.progress, format+"\n", arguments...)
}

// callAdmin runs call with a client of any node, and repeats it after a transient error until --timeout.
func callAdmin[Result any](ctx context.Context, s *session, call func(*adminapi.Client, context.Context) (Result, error)) (Result, error) {
	return connection.CallAdmin(ctx, s.settings, func(err error) { s.reportf("Retrying: %v", err) }, call)
}

func sendAction[Request, Result any](ctx context.Context, s *session, action adminapi.Action[Request, Result], request Request) (Result, error) {
	return callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (Result, error) {
		return action.Send(ctx, client, request)
	})
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}

// waitUntil polls check until it is met, and prints its progress whenever that changes. An outage of the
// cluster does not end the wait.
func (s *session) waitUntil(ctx context.Context, check func() (isMet bool, progress string, err error)) error {
	startedAt, lastProgress := time.Now(), "nothing is known yet"
	var printedAt time.Time
	for {
		isMet, progress, err := check()
		if err != nil && !adminapi.IsTransient(err) {
			return err
		}
		if err == nil && progress != lastProgress && (isMet || time.Since(printedAt) >= minReportInterval) {
			lastProgress, printedAt = progress, time.Now()
			s.reportf("[%s] %s", time.Since(startedAt).Round(time.Second), progress)
		}
		if err == nil && isMet {
			return nil
		}
		if err := sleep(ctx, min(max(time.Since(startedAt)/10, minPollInterval), maxPollInterval)); errors.Is(err, context.Canceled) {
			return errors.New(lastProgress)
		} else if err != nil {
			return notMetError{fmt.Errorf("the timeout expired while waiting: %s", lastProgress)}
		}
	}
}
