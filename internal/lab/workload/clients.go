package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/jorvik-press/shiftkv/client"
)

// Each long-lived client keeps a connection to every node, so their number falls as the cluster grows.
const (
	connectionBudget = 4096
	maxClientCount   = 64
)

// clientPool holds the long-lived clients of one machine.
type clientPool struct {
	config Config
	// legitimate clients each learn on their own which nodes are silent.
	legitimate []*client.Client
	// reconnecting opens a connection for each attempt.
	reconnecting *client.Client
	// losingSomeReplies loses each reply with probability 1/2, and losingAllReplies never receives one.
	losingSomeReplies, losingAllReplies *client.Client
	attacker                            *client.Client
	all                                 []*client.Client
}

// clientOptions distinguishes a client from an ordinary reader.
type clientOptions struct {
	// endpoints, unless nil, replaces the full list.
	endpoints         []string
	isAttacker        bool
	disableKeepAlives bool
	replyLossShare    float64
}

func newClientPool(config Config) (*clientPool, error) {
	pool := &clientPool{config: config}
	var errs []error
	addClient := func(options clientOptions) *client.Client {
		created, err := pool.createClient(options)
		errs, pool.all = append(errs, err), append(pool.all, created)
		return created
	}
	for range min(max(connectionBudget/len(config.Endpoints), 1), maxClientCount) {
		pool.legitimate = append(pool.legitimate, addClient(clientOptions{}))
	}
	pool.reconnecting = addClient(clientOptions{disableKeepAlives: true})
	pool.losingSomeReplies = addClient(clientOptions{replyLossShare: 0.5})
	pool.losingAllReplies = addClient(clientOptions{replyLossShare: 1})
	pool.attacker = addClient(clientOptions{isAttacker: true})
	return pool, errors.Join(errs...)
}

func (p *clientPool) createClient(options clientOptions) (*client.Client, error) {
	sourceAddresses := p.config.ClientAddresses
	if options.isAttacker {
		sourceAddresses = p.config.AttackerAddresses
	}
	if options.endpoints == nil {
		options.endpoints = p.config.Endpoints
	}
	return client.New(client.Config{
		Endpoints: options.endpoints, Token: p.config.Token, AllowPlaintextTokens: true,
		TLSConfig: p.config.TLSConfig, DisableKeepAlives: options.disableKeepAlives, DisableCongestionControl: options.isAttacker,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := net.Dialer{KeepAlive: -1}
			if len(sourceAddresses) > 0 {
				source := sourceAddresses[rand.IntN(len(sourceAddresses))]
				dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
			}
			connection, err := dialWithinFileLimit(ctx, &dialer, network, address)
			if err == nil && options.replyLossShare > 0 {
				connection = lossyConnection{connection, options.replyLossShare}
			}
			return connection, err
		},
	})
}

// createColdClient returns a client with no connection and no knowledge of failures. It gets a random part
// of the endpoint list that is longer than a read can try, so its cost does not grow with the cluster.
func (p *clientPool) createColdClient() *client.Client {
	const maxEndpointCount = 32
	endpoints := p.config.Endpoints
	if len(endpoints) > maxEndpointCount {
		endpoints = make([]string, maxEndpointCount)
		for index := range endpoints {
			endpoints[index] = p.config.Endpoints[rand.IntN(len(p.config.Endpoints))]
		}
	}
	return p.mustCreateClient(clientOptions{endpoints: endpoints, disableKeepAlives: true})
}

// mustCreateClient is createClient for endpoints that newClientPool has already accepted.
func (p *clientPool) mustCreateClient(options clientOptions) *client.Client {
	created, err := p.createClient(options)
	if err != nil {
		panic(err)
	}
	return created
}

func (p *clientPool) pickClient(random *rand.Rand) *client.Client {
	return p.legitimate[random.IntN(len(p.legitimate))]
}

func (p *clientPool) close() {
	for _, member := range p.all {
		member.Close()
	}
}

var errReplyLost = errors.New("the harness discarded the reply")

// lossyConnection breaks after a reply has arrived, so the server has handled the request.
type lossyConnection struct {
	net.Conn
	lossShare float64
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && rand.Float64() < c.lossShare {
		return 0, errReplyLost
	}
	return size, err
}
