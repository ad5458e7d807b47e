// Package nodeaccess is what both HTTP handlers need from a node: calls into its event loop, token checks and the
// translation of its errors.
package nodeaccess

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const statusCacheDuration = 100 * time.Millisecond

// Node is what the handlers of both listeners need from the backend.
type Node struct {
	Genesis *wire.Genesis
	// ClusterID is genesis.ClusterID in hexadecimal.
	ClusterID string
	// Lifetime ends at shutdown. An operation never uses the context of its request: a client that
	// disconnects would otherwise free its admission while the backend still works for it.
	Lifetime             context.Context
	Backend              api.Backend
	allowPlaintextTokens bool

	statusMutex    sync.Mutex
	cachedStatus   api.NodeStatus
	statusCachedAt time.Time
}

// New returns a Node whose operations end with lifetime.
func New(lifetime context.Context, backend api.Backend, genesis wire.Genesis, allowPlaintextTokens bool) *Node {
	return &Node{
		Genesis: &genesis, ClusterID: fmt.Sprintf("%x", genesis.ClusterID), Lifetime: lifetime, Backend: backend, allowPlaintextTokens: allowPlaintextTokens,
	}
}

// CallWithTimeout runs one operation, with a timeout in case the event loop has stalled.
func CallWithTimeout[Result any](node *Node, start func(api.Operations, func(Result, error))) (Result, error) {
	ctx, cancel := context.WithTimeout(node.Lifetime, listener.BackendTimeout)
	defer cancel()
	return api.Call(ctx, node.Backend, start)
}

// GetStatus returns the current status of the node.
func (node *Node) GetStatus() (api.NodeStatus, error) {
	return CallWithTimeout(node, func(operations api.Operations, done func(api.NodeStatus, error)) {
		done(operations.GetNodeStatus(), nil)
	})
}

// GetCachedStatus keeps public requests from making the event loop copy the directory for each of them.
func (node *Node) GetCachedStatus() (api.NodeStatus, error) {
	node.statusMutex.Lock()
	defer node.statusMutex.Unlock()
	if time.Since(node.statusCachedAt) >= statusCacheDuration {
		status, err := node.GetStatus()
		if err != nil {
			return api.NodeStatus{}, err
		}
		node.cachedStatus, node.statusCachedAt = status, time.Now()
	}
	return node.cachedStatus, nil
}

// ConfirmToken returns nil if source confirms that token is valid now.
func (node *Node) ConfirmToken(token wire.Token, source api.TokenSource) error {
	_, err := CallWithTimeout(node, func(operations api.Operations, done func(wire.Token, error)) {
		operations.ConfirmToken(token.Hash, source, done)
	})
	return err
}

// TryConfirmToken returns an error only if token is known to be invalid, or the node has failed.
func (node *Node) TryConfirmToken(token wire.Token, source api.TokenSource) (isConfirmed bool, _ error) {
	err := node.ConfirmToken(token, source)
	if errors.Is(err, api.ErrUnavailable) {
		return false, nil
	}
	return err == nil, err
}
