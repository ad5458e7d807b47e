package adminhandler

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const (
	// layoutAuditInterval is the least time between two audit entries for one token's reads of the layout.
	layoutAuditInterval = time.Minute
	maxLayoutReaders    = 256
	layoutReadAction    = "layout.read"
	restoreAction       = "backup.restore"
	// A response waits up to outcomeTimeout for the replication of its outcome, which then continues in the background.
	outcomeTimeout     = 2 * time.Second
	outcomeRetryDelay  = time.Second
	maxPendingOutcomes = 256
)

func describeInput(input any) string {
	if key, isKey := input.(publicapi.JSONKey); isKey {
		return fmt.Sprintf("key=%.1024s", adminapi.RedactSecrets(key.Text+string(key.Base64)))
	}
	return fmt.Sprintf("%.32768s", adminapi.RedactSecrets(fmt.Sprint(input)))
}

// logAuditEntry confirms token with source, completes entry, and makes it durable in this node's file. After an
// error, the action must not run.
func (handler *Handler) logAuditEntry(request *listener.Request, token wire.Token, source api.TokenSource, entry *adminapi.AuditEntry) error {
	if err := handler.confirmActor(token, source); err != nil {
		return err
	}
	return handler.logConfirmedAuditEntry(request, token, entry)
}

func (handler *Handler) logConfirmedAuditEntry(request *listener.Request, token wire.Token, entry *adminapi.AuditEntry) error {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return err
	}
	entry.ID, entry.Time, entry.Node = rand.Text(), time.Now().Add(-status.ClockError).UTC(), status.ID
	entry.IsRestricted, entry.OwnerPath = token.Prefix != "", admin.GetAuditOwnerPath(token, entry.Action)
	entry.Holder, entry.TokenID, entry.Address = token.Holder, admin.GetTokenID(token.Hash), request.Connection.RemoteAddr().String()
	if err := handler.appendAuditEntry(*entry); err != nil {
		return publicapi.ErrInternal.WithDetail("this node cannot write its audit log, so it has done nothing: %v", err)
	}
	return nil
}

// finishAuditEntry records the outcome of an action. If that fails, its first entry stands for an unknown outcome.
func (handler *Handler) finishAuditEntry(entry adminapi.AuditEntry, result fmt.Stringer, err error) (finalEntry adminapi.AuditEntry) {
	entry.Outcome, entry.Result = adminapi.AuditSucceeded, result.String()
	if err != nil {
		problem := nodeaccess.ToProblem(err)
		entry.Outcome, entry.Result = adminapi.AuditRefused, adminapi.RedactSecrets(problem.Title+". "+problem.Detail)
		if problem.Status >= http.StatusInternalServerError && problem.Type != adminapi.ErrOutdatedAction.Type {
			entry.Outcome = adminapi.AuditUnknown
		}
	}
	_ = handler.appendAuditEntry(entry)
	replicated := make(chan struct{})
	go func() {
		defer close(replicated)
		if !handler.replicateOutcome(entry) {
			handler.logger.Error("the outcome of an action is only in this node's audit file", "action", entry.Action, "id", entry.ID)
		}
	}()
	select {
	case <-replicated:
	case <-time.After(outcomeTimeout):
	}
	return entry
}

// replicateOutcome retries until the system shard has entry, or the server stops.
func (handler *Handler) replicateOutcome(entry adminapi.AuditEntry) (isReplicated bool) {
	defer handler.pendingOutcomeCount.Add(-1)
	if handler.pendingOutcomeCount.Add(1) > maxPendingOutcomes {
		return false
	}
	for handler.service.ReplicateAuditEntry(handler.node.Lifetime, entry) != nil {
		select {
		case <-handler.node.Lifetime.Done():
			return false
		case <-time.After(outcomeRetryDelay):
		}
	}
	return true
}

// auditLayoutRead records that token reads placements.
func (handler *Handler) auditLayoutRead(ctx context.Context, request *listener.Request, token wire.Token) error {
	return handler.auditRequestSeries(ctx, request, token, adminapi.AuditEntry{Action: layoutReadAction, Outcome: adminapi.AuditSucceeded})
}

// AuditRestore records a step of the restore of all shards before the public listener performs it.
func (handler *Handler) AuditRestore(request *listener.Request, token wire.Token, detail string) error {
	ctx, cancel := handler.newContext()
	defer cancel()
	return handler.auditRequestSeries(ctx, request, token, adminapi.AuditEntry{Action: restoreAction, Detail: describeInput(detail), Outcome: adminapi.AuditAccepted})
}

// auditRequestSeries records entry for a series that has too many requests to record each. It may use every node, so
// the replicated log gets an entry only if it has no recent one.
func (handler *Handler) auditRequestSeries(ctx context.Context, request *listener.Request, token wire.Token, entry adminapi.AuditEntry) error {
	seriesID := wire.Digest(sha256.Sum256(fmt.Append(token.Hash[:], entry.Action, entry.Detail)))
	if auditedAt, _ := handler.layoutReaders.Get(seriesID); time.Since(auditedAt) < layoutAuditInterval {
		return nil
	}
	// Concurrent requests of one series wait for the entry of the first.
	_, err, _ := handler.auditedSeries.Do(string(seriesID[:]), func() (any, error) {
		err := handler.recordSeriesEntry(ctx, request, token, entry)
		if err == nil {
			handler.layoutReaders.Add(seriesID, time.Now())
		}
		return nil, err
	})
	return err
}

func (handler *Handler) recordSeriesEntry(ctx context.Context, request *listener.Request, token wire.Token, entry adminapi.AuditEntry) error {
	if err := handler.logAuditEntry(request, token, api.SourceSystemShard, &entry); err != nil {
		return err
	}
	log, err := handler.service.GetClusterAuditLog(ctx, token)
	if err == nil && !slices.ContainsFunc(log.Entries, func(other adminapi.AuditEntry) bool {
		return other.Action == entry.Action && other.Detail == entry.Detail && other.TokenID == entry.TokenID &&
			entry.Time.Sub(other.Time).Abs() < layoutAuditInterval
	}) {
		err = handler.service.ReplicateAuditEntry(ctx, entry)
	}
	return err
}

// appendAuditEntry also copies a final entry to the node's log, from which it may be shipped off the machine.
func (handler *Handler) appendAuditEntry(entry adminapi.AuditEntry) error {
	if entry.Outcome != adminapi.AuditStarted {
		handler.logger.Info("administrative action", "action", entry.Action, "holder", entry.Holder, "token_id", entry.TokenID,
			"detail", entry.Detail, "outcome", entry.Outcome, "result", entry.Result)
	}
	if handler.auditLog == nil {
		return nil
	}
	err := handler.auditLog.Append(entry)
	if err != nil {
		handler.logger.Error("cannot write the audit log", "error", err)
	}
	return err
}

func (handler *Handler) serveAuditLog(request *listener.Request, token wire.Token) listener.Response {
	if err := admin.CheckClusterScope(token); err != nil || handler.auditLog == nil {
		return nodeaccess.NewResultResponse(adminapi.AuditPage{}, err)
	}
	_, query := listener.SplitTarget(request.Target)
	parameters, err := url.ParseQuery(string(query))
	var offset uint64
	if err == nil && parameters.Has("offset") {
		offset, err = strconv.ParseUint(parameters.Get("offset"), 10, 62)
	}
	if err != nil {
		return listener.NewProblemResponse(publicapi.ErrMalformedRequest.WithDetail("offset must be an integer that is not negative"))
	}
	page, err := handler.auditLog.ReadPage(int64(offset))
	if err != nil {
		return listener.NewProblemResponse(publicapi.ErrInternal.WithDetail("read the audit log: %v", err))
	}
	return listener.NewJSONResponse(page)
}
