package httpapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

const (
	// adminTimeout covers a read and an update of the catalog, and one request to each shard.
	adminTimeout = 20 * time.Second
	// layoutAuditInterval is the least time between two audit entries for one token's reads of the layout.
	layoutAuditInterval = time.Minute
	maxLayoutReaders    = 256
)

func (handler *adminHandler) addOperationRoutes() {
	service := handler.service
	addHealthQuery(handler, adminapi.HealthPath, service.GetClusterHealth)
	addQuery(handler, adminapi.TokensPath, service.ListTokens)
	addQuery(handler, adminapi.RosterPath, service.ListNodes)
	addQuery(handler, adminapi.SettingsPath, service.GetSettings)
	addHealthQuery(handler, adminapi.ClusterFilePath, service.ExportClusterFile)
	addAction(handler, adminapi.CreateTokens, service.CreateTokens)
	addAction(handler, adminapi.RevokeTokens, service.RevokeTokens)
	addAction(handler, adminapi.AddNodes, service.AddNodes)
	addAction(handler, adminapi.DrainNodes, service.DrainNodes)
	addAction(handler, adminapi.UndrainNodes, service.UndrainNodes)
	addAction(handler, adminapi.RemoveNodes, service.RemoveNodes)
	addAction(handler, adminapi.ReplaceNodeKeys, service.ReplaceNodeKeys)
	addAction(handler, adminapi.RequestMaintenance, service.RequestMaintenance)
	addAction(handler, adminapi.StartRestore, service.StartRestore)
	addAction(handler, adminapi.FinishRestore, service.FinishRestore)
	addPlacementAction(handler, adminapi.ExplainKey, service.ExplainKey)
}

func getAdminProblem(err error) *publicapi.Problem {
	if problem, isProblem := errors.AsType[*publicapi.Problem](err); isProblem {
		return problem
	}
	return getProblem(err)
}

func newResultResponse(result any, err error) response {
	if err != nil {
		return newProblemResponse(getAdminProblem(err))
	}
	return newJSONResponse(result)
}

func (handler *adminHandler) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(handler.node.lifetime, adminTimeout)
}

func addQuery[Result any](handler *adminHandler, path string, query func(context.Context, wire.Token) (Result, error)) {
	handler.routes[path] = adminRoute{http.MethodGet, wire.RoleAdmin, handler.confirmAfter(func(_ *request, token wire.Token) response {
		return newResultResponse(runQuery(handler, token, query))
	})}
}

func runQuery[Result any](handler *adminHandler, token wire.Token, query func(context.Context, wire.Token) (Result, error)) (Result, error) {
	ctx, cancel := handler.newContext()
	defer cancel()
	return query(ctx, token)
}

// decodeAction rejects unknown fields, so that a misspelled dry_run or prefix does not widen an action.
func decodeAction[Request any](body []byte) (input Request, _ *publicapi.Problem) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&input); err != nil {
		return input, publicapi.ErrMalformedRequest.WithDetail("invalid JSON: %.200s", err)
	}
	// encoding/json replaces invalid UTF-8 and unpaired surrogates, which would name another key or prefix.
	if !jsontext.Value(body).IsValid() {
		return input, publicapi.ErrMalformedRequest.WithDetail("expected one JSON object in UTF-8, with no unpaired surrogate or repeated name")
	}
	return input, nil
}

type actionFunc[Request, Result any] = func(context.Context, wire.Token, Request) (Result, error)

// addAction adds an action that runs only after the system shard has confirmed its token.
func addAction[Request any, Result fmt.Stringer](handler *adminHandler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	handler.routes[action.Path] = newActionRoute(handler, action.Name, api.SourceSystemShard, perform)
}

// addPlacementAction is addAction for a result that reveals placement.
func addPlacementAction[Request any, Result fmt.Stringer](handler *adminHandler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	route := newActionRoute(handler, action.Name, api.SourceSystemShard, perform)
	route.serve = handler.confirmAfter(route.serve)
	handler.routes[action.Path] = route
}

// addRecoveryAction is addAction for an action that makes an unavailable system shard available again.
func addRecoveryAction[Request any, Result fmt.Stringer](handler *adminHandler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	handler.routes[action.Path] = newActionRoute(handler, action.Name, api.SourceShardOrPeers, perform)
}

func newActionRoute[Request any, Result fmt.Stringer](handler *adminHandler, name string, source api.TokenSource, perform actionFunc[Request, Result]) adminRoute {
	return adminRoute{http.MethodPost, wire.RoleAdmin, func(request *request, token wire.Token) response {
		body, problem := request.readBody(adminapi.MaxActionSize)
		if problem != nil {
			return newProblemResponse(problem)
		}
		input, problem := decodeAction[Request](body)
		if problem != nil {
			return newProblemResponse(problem)
		}
		// The confirmation follows the body, which a client can withhold until after its revocation.
		if err := handler.node.confirmToken(token, source); err != nil {
			return newProblemResponse(getProblem(err))
		}
		entry, problem := handler.startAuditEntry(request, token, name, describeInput(input), adminapi.AuditStarted)
		if problem != nil {
			return newProblemResponse(problem)
		}
		ctx, cancel := handler.newContext()
		defer cancel()
		result, err := perform(ctx, token, input)
		handler.finishAuditEntry(entry, result, err)
		return newResultResponse(result, err)
	}}
}

func describeInput(input any) string {
	if key, isKey := input.(publicapi.JSONKey); isKey {
		return fmt.Sprintf("key=%.1024s", key.Text+string(key.Base64))
	}
	return fmt.Sprintf("%.32768s", fmt.Sprint(input))
}

// startAuditEntry returns a problem if the entry is not durable. The action must not run then.
func (handler *adminHandler) startAuditEntry(request *request, token wire.Token, action, detail, outcome string) (adminapi.AuditEntry, *publicapi.Problem) {
	status, err := handler.node.getCachedStatus()
	if err != nil {
		return adminapi.AuditEntry{}, getProblem(err)
	}
	entry := adminapi.AuditEntry{
		ID: rand.Text(), Time: time.Now().UTC(), Node: status.ID, Holder: token.Holder, TokenID: admin.GetTokenID(token.Hash),
		Address: request.connection.RemoteAddr().String(), Action: action, Detail: detail, Outcome: outcome,
	}
	if err := handler.appendAuditEntry(entry); err != nil {
		return entry, publicapi.ErrInternal.WithDetail("this node cannot write its audit log, so it has done nothing: %v", err)
	}
	return entry, nil
}

func (handler *adminHandler) finishAuditEntry(entry adminapi.AuditEntry, result fmt.Stringer, err error) {
	entry.Outcome, entry.Result = adminapi.AuditSucceeded, result.String()
	if err != nil {
		problem := getAdminProblem(err)
		entry.Outcome, entry.Result = adminapi.AuditRefused, problem.Title+". "+problem.Detail
		if problem.Status >= http.StatusInternalServerError {
			entry.Outcome = adminapi.AuditUnknown
		}
	}
	// The action has run, and its first entry stays in the log with an unknown outcome.
	_ = handler.appendAuditEntry(entry)
}

// appendAuditEntry also copies a final entry to the node's log, from which it may be shipped off the machine.
func (handler *adminHandler) appendAuditEntry(entry adminapi.AuditEntry) error {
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

// auditLayoutRead records that token reads placements. One scan has too many requests to record each.
func (handler *adminHandler) auditLayoutRead(request *request, token wire.Token) *publicapi.Problem {
	if auditedAt, _ := handler.layoutReaders.Get(token.Hash); time.Since(auditedAt) < layoutAuditInterval {
		return nil
	}
	_, problem := handler.startAuditEntry(request, token, "layout.read", "", adminapi.AuditSucceeded)
	if problem == nil {
		handler.layoutReaders.Add(token.Hash, time.Now())
	}
	return problem
}

func (handler *adminHandler) serveAuditLog(request *request, token wire.Token) response {
	if err := admin.CheckClusterScope(token); err != nil || handler.auditLog == nil {
		return newResultResponse(adminapi.AuditPage{}, err)
	}
	_, query := splitTarget(request.target)
	parameters, err := url.ParseQuery(string(query))
	var offset uint64
	if err == nil && parameters.Has("offset") {
		offset, err = strconv.ParseUint(parameters.Get("offset"), 10, 62)
	}
	if err != nil {
		return newProblemResponse(publicapi.ErrMalformedRequest.WithDetail("offset must be an integer that is not negative"))
	}
	page, err := handler.auditLog.ReadPage(int64(offset))
	if err != nil {
		return newProblemResponse(publicapi.ErrInternal.WithDetail("read the audit log: %v", err))
	}
	return newJSONResponse(page)
}
