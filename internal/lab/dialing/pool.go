package dialing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionBudget leaves descriptors for new clients and for the attempts of an overload.
	connectionBudget = 12288
	// idleTimeout is shorter than a node's, so that a request rarely meets a closing connection.
	idleTimeout = 55 * time.Second
	// maxDialDuration is longer than any client waits.
	maxDialDuration = time.Minute
)

// Pool lets thousands of clients keep more connections than the process has descriptors. Each dial of a client opens a real
// connection, and up to connectionBudget as many stay open as the clients hold. Beyond that, clients share them. The pool never queues
// or limits requests, and tells no client of another's failures. It is safe for concurrent use.
type Pool struct {
	dialer *Dialer
	// budget is a limit only for the nodes that have more than minIdleCount idle connections.
	budget, minIdleCount   int64
	openCount, redialCount atomic.Int64
	// nodes maps an address to its *nodePool.
	nodes sync.Map
}

// NewPool returns an empty pool for a cluster of nodeCount nodes. Its budget is connectionBudget over budgetDivisor.
func NewPool(dialer *Dialer, nodeCount, budgetDivisor int) *Pool {
	budget := int64(connectionBudget / budgetDivisor)
	return &Pool{dialer: dialer, budget: budget, minIdleCount: max(budget/int64(2*nodeCount), 1)}
}

// DialContext returns a virtual connection for plain HTTP/1.1 requests, one at a time, each with a deadline. It occupies
// a real connection, which has the dialer's TLS, only until the caller clears that deadline.
func (p *Pool) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	stored, isFound := p.nodes.Load(address)
	if !isFound {
		stored, _ = p.nodes.LoadOrStore(address, &nodePool{pool: p, address: address})
	}
	node := stored.(*nodePool)
	connection, err := node.dialConnection(ctx, time.Now().Add(maxDialDuration))
	if err != nil {
		return nil, err
	}
	node.countVirtualConnections(1)
	return &virtualConnection{node: node, borrowed: connection}, nil
}

// TakeRedialCount returns the dials since its last call that no client has made: a request found every shared connection busy.
func (p *Pool) TakeRedialCount() int64 { return p.redialCount.Swap(0) }

type idleConnection struct {
	net.Conn
	releasedAt time.Time
}

// nodePool holds the connections to one node. It uses them in turn, so that none expires while the clients hold as many.
type nodePool struct {
	pool    *Pool
	address string
	mutex   sync.Mutex
	// idle has the oldest connection first.
	idle                    []idleConnection
	openCount, virtualCount int
}

func (n *nodePool) dialConnection(ctx context.Context, deadline time.Time) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := n.pool.dialer.Zone.waitUntilReachable(ctx, n.address); err != nil {
		return nil, err
	}
	// A dial in progress has a descriptor too.
	n.pool.openCount.Add(1)
	connection, err := n.pool.dialer.DialNode(ctx, n.address, deadline)
	if err != nil {
		n.pool.openCount.Add(-1)
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openCount++
	return connection, nil
}

func (n *nodePool) acquireConnection(deadline time.Time) (net.Conn, error) {
	if connection := n.takeIdleConnection(); connection != nil {
		n.pool.dialer.AttemptCount.Add(1)
		return connection, nil
	}
	n.pool.redialCount.Add(1)
	return n.dialConnection(context.Background(), deadline)
}

func (n *nodePool) takeIdleConnection() net.Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.closeSurplus(); len(n.idle) == 0 {
		return nil
	}
	oldest := n.idle[0]
	n.idle = n.idle[1:]
	return oldest.Conn
}

func (n *nodePool) releaseConnection(connection net.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.idle = append(n.idle, idleConnection{connection, time.Now()})
	n.closeSurplus()
}

// discardConnection closes a connection that is not idle.
func (n *nodePool) discardConnection(connection net.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closeConnection(connection)
}

func (n *nodePool) countVirtualConnections(delta int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.virtualCount += delta
	n.closeSurplus()
}

// closeSurplus needs the mutex.
func (n *nodePool) closeSurplus() {
	for ; len(n.idle) > 0; n.idle = n.idle[1:] {
		isOverBudget := n.pool.openCount.Load() > n.pool.budget && int64(len(n.idle)) > n.pool.minIdleCount
		if !isOverBudget && n.openCount <= n.virtualCount && time.Since(n.idle[0].releasedAt) <= idleTimeout {
			return
		}
		n.closeConnection(n.idle[0].Conn)
	}
}

func (n *nodePool) closeConnection(connection net.Conn) {
	_ = connection.Close() // It is idle, or its exchange has been abandoned.
	n.openCount--
	n.pool.openCount.Add(-1)
}
