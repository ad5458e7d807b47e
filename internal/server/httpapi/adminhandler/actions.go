package adminhandler

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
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
	// adminTimeout covers a read and an update of the catalog, and one request to each shard.
	adminTimeout = 20 * time.Second
)

func (handler *Handler) addOperationRoutes() {
	service := handler.service
	handler.routes[adminapi.HealthPath] = adminRoute{http.MethodGet, wire.RoleAdmin, handler.serveClusterHealth}
	handler.routes[adminapi.SurvivorScanPath] = adminRoute{http.MethodPost, wire.RoleAdmin, handler.serveSurvivorScan}
	handler.routes[adminapi.StopCheckPath] = adminRoute{http.MethodPost, wire.RoleAdmin, handler.serveStopCheck}
	addHealthQuery(handler, adminapi.TicketPath, handler.issueTicket)
	addQuery(handler, adminapi.TokensPath, service.ListTokens)
	addQuery(handler, adminapi.RosterPath, service.ListNodes)
	addQuery(handler, adminapi.SettingsPath, service.GetSettings)
	addHealthQuery(handler, adminapi.ClusterFilePath, service.ExportClusterFile)
	addQuery(handler, adminapi.ClusterAuditPath, service.GetClusterAuditLog)
	addAction(handler, adminapi.ReviewAccess, service.ReviewAccess)
	addAction(handler, adminapi.CreateTokens, service.CreateTokens)
	addAction(handler, adminapi.RevokeTokens, service.RevokeTokens)
	addAction(handler, adminapi.ImportTokens, service.ImportTokens)
	addAction(handler, adminapi.ChangeSuccession, service.ChangeSuccession)
	addAction(handler, adminapi.AddNodes, service.AddNodes)
	addAction(handler, adminapi.DrainNodes, service.DrainNodes)
	addAction(handler, adminapi.UndrainNodes, service.UndrainNodes)
	addAction(handler, adminapi.ReserveStops, service.ReserveStops)
	addAction(handler, adminapi.RemoveNodes, service.RemoveNodes)
	addAction(handler, adminapi.ReplaceNodeKeys, service.ReplaceNodeKeys)
	addAction(handler, adminapi.FinalizeUpgrade, service.FinalizeUpgrade)
	addAction(handler, adminapi.RequestMaintenance, service.RequestMaintenance)
	addRecoveryAction(handler, adminapi.RecoverWithoutNodes, service.RecoverWithoutNodes)
	addAction(handler, adminapi.AcknowledgeDivergence, service.AcknowledgeDivergence)
	addAction(handler, adminapi.StartRestore, service.StartRestore)
	addAction(handler, adminapi.FinishRestore, service.FinishRestore)
	addPlacementAction(handler, adminapi.ExplainKey, service.ExplainKey)
}

func (handler *Handler) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(handler.node.Lifetime, adminTimeout)
}

func addQuery[Result any](handler *Handler, path string, query func(context.Context, wire.Token) (Result, error)) {
	handler.routes[path] = adminRoute{http.MethodGet, wire.RoleAdmin, handler.confirmAfter(func(_ *listener.Request, token wire.Token) listener.Response {
		return newMeasuredResponse(runQuery(handler, token, query))
	})}
}

func runQuery[Result any](handler *Handler, token wire.Token, query func(context.Context, wire.Token) (Result, error)) (Result, error) {
	ctx, cancel := handler.newContext()
	defer cancel()
	return query(ctx, token)
}

type actionFunc[Request, Result any] = func(context.Context, wire.Token, Request) (Result, error)

// addAction adds an action that runs only after the system shard has confirmed its token.
func addAction[Request any, Result fmt.Stringer](handler *Handler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	handler.routes[action.Path] = newActionRoute(handler, action.Name, api.SourceSystemShard, perform)
}

// addPlacementAction is addAction for a result that reveals placement.
func addPlacementAction[Request any, Result fmt.Stringer](handler *Handler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	route := newActionRoute(handler, action.Name, api.SourceSystemShard, perform)
	route.serve = handler.confirmAfter(route.serve)
	handler.routes[action.Path] = route
}

// addRecoveryAction is addAction for an action that makes an unavailable system shard available again.
func addRecoveryAction[Request any, Result fmt.Stringer](handler *Handler, action adminapi.Action[Request, Result], perform actionFunc[Request, Result]) {
	handler.routes[action.Path] = newActionRoute(handler, action.Name, api.SourceAllPeers, perform)
}

func newActionRoute[Request any, Result fmt.Stringer](handler *Handler, name string, source api.TokenSource, perform actionFunc[Request, Result]) adminRoute {
	return adminRoute{http.MethodPost, wire.RoleAdmin, func(request *listener.Request, token wire.Token) listener.Response {
		if problem := handler.checkDelegationBudget(token); problem != nil {
			return listener.NewProblemResponse(problem)
		}
		ticket, err := handler.getActionTicket(request)
		if err != nil {
			return nodeaccess.NewResultResponse(nil, err)
		}
		entry, bodySize := adminapi.AuditEntry{Action: name, Outcome: adminapi.AuditStarted}, 0
		defer func() { handler.chargeDelegation(token, bodySize, entry) }()
		// The body of an action outside the token's scope is never read, but the attempt is audited.
		var input Request
		scopeErr := checkActionScope(name, token)
		if scopeErr == nil {
			var problem *publicapi.Problem
			if input, bodySize, problem = readAction[Request](request, token); problem != nil {
				return listener.NewProblemResponse(problem)
			}
			if entry.Detail = describeInput(input); token.Prefix != "" {
				entry.Detail = fmt.Sprintf("%.*s", maxDelegatedDetailLength, entry.Detail)
			}
		}
		// The confirmation follows the body, which a client can withhold until after its revocation.
		if err := handler.logAuditEntry(request, token, source, &entry); err != nil {
			return nodeaccess.NewResultResponse(nil, err)
		}
		ctx, cancel := handler.newContext()
		defer cancel()
		if source == api.SourceSystemShard {
			err = handler.service.ReplicateAuditEntry(ctx, entry)
		}
		if err = cmp.Or(scopeErr, err, checkDelegateWaiting(request, token)); err == nil {
			ctx, err = handler.service.StartAction(ctx, token, ticket, input)
		}
		var result Result
		if err == nil {
			result, err = perform(admin.WithAuditEntry(ctx, entry), token, input)
		}
		entry = handler.finishAuditEntry(entry, result, err)
		return newMeasuredResponse(result, err)
	}}
}

// checkActionScope permits a token with a prefix only the actions on tokens.
func checkActionScope(name string, token wire.Token) error {
	if name == adminapi.CreateTokens.Name || name == adminapi.RevokeTokens.Name {
		return nil
	}
	return admin.CheckClusterScope(token)
}
