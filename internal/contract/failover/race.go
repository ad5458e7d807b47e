// Package failover is the connection policy of every client in this module: how to find a URL's addresses, which of them
// to use, and which failures justify another attempt. The Go client, the administration client and the health checks use it.
package failover

import (
	"context"
	"time"
)

// Race runs attempt for the indexes below count in order, until one succeeds. The next starts after interval, or as soon
// as one fails, and the earlier ones continue. Race then cancels the others, and passes each later success to discard.
// Without a success, winnerIndex is -1, and errs has the error of each attempt that has ended, in that order.
func Race[Result any](ctx context.Context, count int, interval time.Duration,
	attempt func(ctx context.Context, index int) (Result, error), discard func(Result),
) (_ Result, winnerIndex int, errs []error) {
	type outcome struct {
		result Result
		index  int
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	for startedCount := 0; len(errs) < count; {
		var nextStart <-chan time.Time
		if index := startedCount; index < count && ctx.Err() == nil {
			startedCount, nextStart = startedCount+1, time.After(interval)
			go func() {
				result, err := attempt(ctx, index)
				select {
				case outcomes <- outcome{result, index, err}:
				case <-returned:
					if err == nil {
						discard(result)
					}
				}
			}()
		} else if len(errs) == startedCount {
			return *new(Result), -1, append(errs, ctx.Err())
		}
		select {
		case <-nextStart:
		case ended := <-outcomes:
			if ended.err == nil {
				return ended.result, ended.index, nil
			}
			errs = append(errs, ended.err)
		}
	}
	return *new(Result), -1, errs
}
