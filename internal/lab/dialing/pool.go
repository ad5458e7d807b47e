package dialing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each node's limit on idle connections is its share of idleConnectionBudget, but at least minIdleLimit. The
	// budget leaves descriptors for new clients after an overload.
	idleConnectionBudget, minIdleLimit = 8192, 1
	// idleTimeout is shorter than a node's, so that a request rarely meets a closing connection.
	idleTimeout = 50 * time.Second
	// maxDialDuration is longer than any client waits.
	maxDialDuration = time.Minute
)

// Pool lets thousands of clients keep connections to the nodes with few descriptors. It never queues or limits
// requests, and tells no client of another's failures. It is safe for concurrent use.
type Pool struct {
	dialer    *Dialer
	idleLimit int
	// nodes maps an address to its *nodePool.
	nodes       sync.Map
	redialCount atomic.Int64
}

// NewPool returns an empty pool for a cluster of nodeCount nodes.
func NewPool(dialer *Dialer, nodeCount int) *Pool {
	return &Pool{dialer: dialer, idleLimit: max(idleConnectionBudget/nodeCount, minIdleLimit)}
}

// DialContext returns a virtual connection for plain HTTP/1.1 requests, one at a time, each with a deadline. It occupies
// a real connection, which has the dialer's TLS, only from a request until the caller clears that deadline.
func (p *Pool) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	stored, isFound := p.nodes.Load(address)
	if !isFound {
		stored, _ = p.nodes.LoadOrStore(address, &nodePool{redialCount: &p.redialCount, dialer: p.dialer, idleLimit: p.idleLimit, address: address})
	}
	node := stored.(*nodePool)
	// A client concludes from a completed dial that the node is reachable, so the dial needs a real connection.
	connection, err := node.acquireConnection(ctx, time.Now().Add(maxDialDuration))
	if err != nil {
		return nil, err
	}
	node.releaseConnection(connection)
	p.dialer.AttemptCount.Add(-1) // The first request counts the attempt.
	return &virtualConnection{node: node}, nil
}

// TakeRedialCount returns the dials since its last call that found no idle connection.
func (p *Pool) TakeRedialCount() int64 { return p.redialCount.Swap(0) }

// Close closes the idle connections.
func (p *Pool) Close() {
	for _, node := range p.nodes.Range {
		node.(*nodePool).closeIdleConnections()
	}
}

type idleConnection struct {
	net.Conn
	releasedAt time.Time
}

// nodePool holds the idle connections to one node, oldest first.
type nodePool struct {
	dialer      *Dialer
	idleLimit   int
	address     string
	redialCount *atomic.Int64
	mutex       sync.Mutex
	idle        []idleConnection
}

func (n *nodePool) acquireConnection(ctx context.Context, deadline time.Time) (net.Conn, error) {
	if connection := n.takeIdleConnection(); connection != nil {
		n.dialer.AttemptCount.Add(1)
		return connection, nil
	}
	n.redialCount.Add(1)
	return n.dialer.DialNode(ctx, n.address, deadline)
}

func (n *nodePool) takeIdleConnection() net.Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for len(n.idle) > 0 && time.Since(n.idle[0].releasedAt) > idleTimeout {
		n.closeOldestConnection()
	}
	if len(n.idle) == 0 {
		return nil
	}
	newest := n.idle[len(n.idle)-1]
	n.idle = n.idle[:len(n.idle)-1]
	return newest.Conn
}

func (n *nodePool) releaseConnection(connection net.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.idle = append(n.idle, idleConnection{connection, time.Now()}); len(n.idle) > n.idleLimit {
		n.closeOldestConnection()
	}
}

func (n *nodePool) closeIdleConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for len(n.idle) > 0 {
		n.closeOldestConnection()
	}
}

func (n *nodePool) closeOldestConnection() {
	_ = n.idle[0].Close() // An idle connection has no data to lose.
	n.idle = n.idle[1:]
}
