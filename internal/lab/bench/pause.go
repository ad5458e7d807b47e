package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const leaderRetryInterval = 50 * time.Millisecond

// pauseLeader stops the leader of key for duration, and returns its PID. It resumes the process also if ctx
// ends early.
func pauseLeader(ctx context.Context, store Store, key string, duration time.Duration) (processID int, err error) {
	var finishPause func()
	lookupContext, cancel := context.WithTimeout(ctx, max(duration/2, time.Second))
	defer cancel()
	err = timing.RetryUntilSuccess(lookupContext, leaderRetryInterval, func() (err error) {
		processID, finishPause, err = store.PrepareLeaderPause(lookupContext, key)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("find the leader: %w", err)
	}
	defer finishPause()
	process, err := os.FindProcess(processID)
	if err == nil {
		err = process.Signal(syscall.SIGSTOP)
	}
	if err != nil {
		return 0, fmt.Errorf("pause process %d: %w", processID, err)
	}
	timing.SleepUntil(ctx, time.Now().Add(duration))
	return processID, errors.Join(process.Signal(syscall.SIGCONT), process.Release())
}
