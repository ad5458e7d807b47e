package manage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// copyCountStallTimeout ends the wait for a count that makes no progress. A page without a reachable copy is never counted.
const copyCountStallTimeout = 15 * time.Second

// waitUntilReplaceable returns an error unless the cluster can spare the disks of ids. It waits only for reserved stops, and for a
// count of the copies, which the absence of a lost node starts. acceptsDataLoss waives the copies if no node of ids is running.
func (s *session) waitUntilReplaceable(ctx context.Context, ids []wire.NodeID, acceptsDataLoss bool, getStatus func() (adminapi.ClusterStatus, error)) error {
	lastUncountedCount, progressedAt := 0, time.Now()
	return s.waitUntil(ctx, func() (bool, string, error) {
		status, err := getStatus()
		if err != nil {
			return false, "", err
		}
		verdict := safety.EvaluateReplacement(status, ids)
		checkError := verdict.Err
		switch {
		case verdict.ReservationErr != nil:
			return false, verdict.ReservationErr.Error(), nil
		case checkError == nil:
			return true, "it is safe to replace nodes " + adminapi.FormatNodeIDs(ids), nil
		case verdict.IsWaivable && acceptsDataLoss:
			return true, fmt.Sprintf("%v: restore a backup if keys stay unavailable", checkError), nil
		}
		if count := status.SummarizeCopies().UncountedPageCount; count != lastUncountedCount {
			lastUncountedCount, progressedAt = count, time.Now()
		}
		if errors.Is(checkError, safety.ErrCopiesUncounted) && time.Since(progressedAt) < copyCountStallTimeout {
			return false, checkError.Error(), nil
		}
		if verdict.IsWaivable {
			checkError = fmt.Errorf("%w. These nodes may have the last copies: bring them back, or pass --accept-data-loss if their disks are lost", checkError)
		}
		return false, "", notMetError{fmt.Errorf("it is not safe to replace nodes %s at their addresses now: %w", adminapi.FormatNodeIDs(ids), checkError)}
	})
}
