// Package client is the Go client of shiftkv. It keeps to a few random nodes, hedges around the ones
// that do not answer, and reports the outcome of every write as saved, failed or unknown.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// Limits on what a cluster stores, in bytes.
const (
	MaxKeySize   = 1024
	MaxValueSize = 1 << 20
)

// Config configures a Client. It needs either EndpointList or Endpoints.
type Config struct {
	// EndpointList names the cluster and all of its nodes. The client refreshes it in the background.
	EndpointList *EndpointList
	// EndpointCacheFile, unless empty, keeps the refreshed list, and a move to a successor, for the next start.
	EndpointCacheFile string
	// DisableEndpointRefresh leaves EndpointList as it is, for nodes that are reached at other URLs than their public ones.
	DisableEndpointRefresh bool
	// Endpoints are the URLs of nodes or proxies. Only RefreshEndpoints replaces them, and a successor may add its own.
	Endpoints []string
	// ClusterID names the only cluster whose answers count, until a node names its successor. The default is the ID in EndpointList, or in Token. With
	// none, the client first asks up to 9 endpoints, and needs one ID from a majority of them.
	ClusterID string
	// OnSuccessor, unless nil, receives the list of a successor cluster to which the client has moved. It must not call the client.
	OnSuccessor func(*EndpointList)
	// Token is the secret that authorizes writes. Reads never send it.
	Token string
	// AllowPlaintextTokens permits Token with http endpoints that are not on loopback.
	AllowPlaintextTokens bool
	// TLSConfig configures https endpoints. Sessions are resumed unless it sets SessionTicketsDisabled.
	TLSConfig *tls.Config
	// LocalAddress is the source address of connections. DialContext overrides it.
	LocalAddress netip.Addr
	// DialContext opens TCP connections, and resolves names. By default, the client tries every address of a name.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// DisableKeepAlives opens a new connection for every attempt.
	DisableKeepAlives bool
}

// Counters count events since the client was created.
type Counters struct {
	// Reads counts calls of Get, GetIfChanged, Head and RefreshEndpoints, and the batches of GetMany.
	Reads uint64
	// Writes counts calls of Put, Delete and Resolve.
	Writes uint64
	// Attempts counts HTTP requests, including Hedges and Retries.
	Attempts uint64
	// Hedges counts the attempts that started while another attempt of the same call was in progress.
	Hedges uint64
	// Retries counts the attempts that started after every earlier attempt of the same call had failed.
	Retries uint64
}

// Client is safe for concurrent use. Share one in a process: it keeps connections, and learns which nodes answer.
type Client struct {
	config    Config
	createdAt time.Time
	lifetime  context.Context
	cancel    context.CancelFunc
	cluster   clusterBinding
	lookup    successorLookup
	fixed     fixedURLs
	// hasCombinedURLs is list.isCombined, without the mutex.
	hasCombinedURLs atomic.Bool
	// isLookupClient is set in the client that another uses for a lookup.
	isLookupClient bool
	// cacheMutex orders the updates of Config.EndpointCacheFile.
	cacheMutex sync.Mutex
	// resolver is nil if Config.DialContext resolves names.
	resolver *failover.Resolver
	// importLimit, unless zero, limits the entries of an import request.
	importLimit atomic.Int64
	// restoreClock dates the imports of a restore.
	restoreClock restoreClock
	// scanLimit, unless zero, is the length of the next page of Scan.
	scanLimit                atomic.Int64
	importWindow, scanWindow importWindow

	// mutex guards the remaining fields, and the policy of each call.
	mutex         spinningMutex
	list          *EndpointList
	selector      *hedging.Selector
	reads, writes hedging.Class
	// endpoints has only the URLs that were used.
	endpoints    map[string]*endpoint
	counters     Counters
	refreshAt    time.Duration
	refreshTimer *time.Timer
}

// New opens no connection and starts no goroutine. With an EndpointList, its cost does not depend on the number of nodes.
func New(config Config) (client *Client, err error) {
	if strings.ContainsFunc(config.Token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, errors.New("the token must contain only visible ASCII characters")
	}
	list := config.EndpointList
	if list == nil {
		if list, err = NewEndpointList("", config.Endpoints); err != nil {
			return nil, err
		}
	} else if len(config.Endpoints) > 0 {
		return nil, errors.New("set either EndpointList or Endpoints, not both")
	}
	var resolver *failover.Resolver
	if config.DialContext == nil {
		// TCP keep-alive probes cost system calls on every connection, and every attempt has a deadline.
		dialer := &net.Dialer{KeepAlive: -1}
		if config.LocalAddress.IsValid() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(config.LocalAddress, 0))
		}
		config.DialContext, resolver = dialer.DialContext, new(failover.Resolver)
	}
	client = &Client{
		config: config, resolver: resolver, createdAt: time.Now(), list: list, endpoints: map[string]*endpoint{},
		selector: hedging.NewSelector(list.urls, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		reads:    hedging.NewReadClass(), writes: hedging.NewWriteClass(),
	}
	if list.urlsByZone != nil {
		client.selector.SetNodes(list.urls, list.urlsByZone)
	}
	if config.EndpointList == nil || config.DisableEndpointRefresh {
		client.fixed.list = list
	}
	client.cluster.needsMajority = len(list.urls) > 1
	if list.Succeeds(strings.ToLower(config.ClusterID)) {
		config.ClusterID = list.clusterID
	}
	if err := client.cluster.setID(cmp.Or(config.ClusterID, list.clusterID, publicapi.GetTokenClusterID(config.Token))); err != nil {
		return nil, err
	}
	if err := client.checkList(list); err != nil {
		return nil, err
	}
	client.loadCachedList()
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	return client, nil
}

// Close closes idle connections, and stops calls from starting further attempts. Attempts in progress end
// at their deadlines.
func (client *Client) Close() {
	client.cancel()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.refreshTimer != nil {
		client.refreshTimer.Stop()
	}
	for _, endpoint := range client.endpoints {
		endpoint.pool.close()
	}
}

// GetCounters returns the current counters.
func (client *Client) GetCounters() Counters {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.counters
}

// getTime is the clock of the policy.
func (client *Client) getTime() time.Duration { return time.Since(client.createdAt) }

// getEndpoint needs the mutex.
func (client *Client) getEndpoint(url string) *endpoint {
	if client.endpoints[url] == nil {
		client.endpoints[url] = newEndpoint(client, url)
	}
	return client.endpoints[url]
}
