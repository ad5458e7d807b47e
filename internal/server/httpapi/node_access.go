package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
)

const statusCacheDuration = 100 * time.Millisecond

// nodeAccess is what the handlers of both listeners need from the backend.
type nodeAccess struct {
	genesis *wire.Genesis
	// clusterID is genesis.ClusterID in hexadecimal.
	clusterID string
	// lifetime ends at shutdown. An operation never uses the context of its request: a client that
	// disconnects would otherwise free its admission while the backend still works for it.
	lifetime             context.Context
	backend              api.Backend
	allowPlaintextTokens bool

	statusMutex    sync.Mutex
	cachedStatus   api.NodeStatus
	statusCachedAt time.Time
}

// callWithTimeout runs one operation, with a timeout in case the event loop has stalled.
func callWithTimeout[Result any](node *nodeAccess, start func(api.Operations, func(Result, error))) (Result, error) {
	ctx, cancel := context.WithTimeout(node.lifetime, backendTimeout)
	defer cancel()
	return api.Call(ctx, node.backend, start)
}

func (node *nodeAccess) getStatus() (api.NodeStatus, error) {
	return callWithTimeout(node, func(operations api.Operations, done func(api.NodeStatus, error)) {
		done(operations.GetNodeStatus(), nil)
	})
}

// getCachedStatus keeps public requests from making the event loop copy the directory for each of them.
func (node *nodeAccess) getCachedStatus() (api.NodeStatus, error) {
	node.statusMutex.Lock()
	defer node.statusMutex.Unlock()
	if time.Since(node.statusCachedAt) >= statusCacheDuration {
		status, err := node.getStatus()
		if err != nil {
			return api.NodeStatus{}, err
		}
		node.cachedStatus, node.statusCachedAt = status, time.Now()
	}
	return node.cachedStatus, nil
}

func (node *nodeAccess) confirmToken(token wire.Token, source api.TokenSource) error {
	_, err := callWithTimeout(node, func(operations api.Operations, done func(wire.Token, error)) {
		operations.ConfirmToken(token.Hash, source, done)
	})
	return err
}

// confirmBulkToken confirms the token of a bulk route. A route that only administrators may use changes the cluster.
func (node *nodeAccess) confirmBulkToken(token wire.Token, routeRoles wire.Roles) error {
	if routeRoles == wire.RoleAdmin {
		return node.confirmToken(token, api.SourceSystemShard)
	}
	return node.confirmToken(token, api.SourceAnyShard)
}

// authorizer checks the tokens of one listener.
type authorizer struct {
	node    *nodeAccess
	limiter *admission.Limiter[clientAddress]
}

func newAuthorizer(node *nodeAccess) authorizer {
	return authorizer{node: node, limiter: admission.NewLimiter[clientAddress](authorizationAdmission)}
}

// authorizeRequest returns the request's token, if it has one of roles in this node's catalog, which may be stale.
func (authorizer authorizer) authorizeRequest(request *request, roles wire.Roles) (wire.Token, *publicapi.Problem) {
	token, err := authorizer.findRequestToken(request, roles)
	if err != nil {
		return wire.Token{}, getAdminProblem(err)
	}
	return token, nil
}

// findRequestToken is authorizeRequest without the conversion of the backend's error to a problem.
func (authorizer authorizer) findRequestToken(request *request, roles wire.Roles) (wire.Token, error) {
	header, isPresent := request.headers.getHeader("Authorization")
	if isPresent && !request.connection.isConfidential && !authorizer.node.allowPlaintextTokens {
		return wire.Token{}, publicapi.ErrPlaintextToken.WithDetail("use https, and revoke this token if the network is not trusted")
	}
	hash, err := auth.ParseBearer(header)
	if err != nil {
		return wire.Token{}, publicapi.ErrUnauthenticated.WithDetail("%v", err)
	}
	if request.isRefused {
		return wire.Token{}, publicapi.ErrOverloaded
	}
	client := request.connection.client
	return callWithTimeout(authorizer.node, func(operations api.Operations, done func(wire.Token, error)) {
		switch {
		case operations.IsTokenKnown(hash):
			operations.Authorize(hash, roles, done)
		case authorizer.limiter.TryAcquire(client, 1):
			operations.Authorize(hash, roles, func(token wire.Token, err error) {
				authorizer.limiter.Release(client, 1)
				done(token, err)
			})
		default:
			done(wire.Token{}, api.ErrOverloaded)
		}
	})
}
