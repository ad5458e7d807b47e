package manage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	defaultTimeout = time.Minute
	// attemptTimeout exceeds the time that a node spends on an action.
	attemptTimeout = 25 * time.Second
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
	// pinnedClient, unless nil, receives every request.
	pinnedClient *adminapi.Client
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

// isTransient reports whether another attempt, possibly at another node, can succeed.
func isTransient(err error) bool {
	if problem, isProblem := errors.AsType[*publicapi.Problem](err); isProblem {
		return problem.Status > http.StatusInternalServerError
	}
	_, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// callAdmin runs call with a client of any node, and repeats it after a transient error until --timeout.
func callAdmin[Result any](ctx context.Context, s *session, call func(*adminapi.Client, context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, s.settings.Timeout)
	defer cancel()
	attempt := func() (result Result, _ error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if s.pinnedClient != nil {
			return call(s.pinnedClient, ctx)
		}
		client, err := s.settings.ConnectAdmin(ctx)
		if err != nil {
			return result, err
		}
		defer client.Close()
		return call(client, ctx)
	}
	var previousError error
	for {
		result, err := attempt()
		// The attempt that the timeout cuts off says nothing of the cause.
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil && previousError != nil {
			err = fmt.Errorf("%w; the previous attempt: %s", err, previousError.Error())
		}
		if err == nil || !isTransient(err) || ctx.Err() != nil {
			return result, err
		}
		if previousError == nil {
			s.reportf("Retrying: %v", err)
		}
		if previousError = err; sleep(ctx, retryDelay) != nil {
			return result, err
		}
	}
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
		if err != nil && !isTransient(err) {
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
