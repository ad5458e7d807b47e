// Package client is the Go client of shiftkv. It spreads requests over all nodes, hedges around the ones
// that do not answer, and reports the outcome of every write as saved, failed or unknown.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// Limits on what a cluster stores, in bytes.
const (
	MaxKeySize   = 1024
	MaxValueSize = 1 << 20
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are the public URLs of the nodes. List all of them, or call RefreshEndpoints.
	Endpoints []string
	// ClusterID names the only cluster whose answers count. The default is the ID in Token. With neither, the client
	// keeps to the first cluster that answers.
	ClusterID string
	// Token is the secret that authorizes writes. Reads never send it.
	Token string
	// AllowPlaintextTokens permits Token with http endpoints that are not on loopback.
	AllowPlaintextTokens bool
	// TLSConfig configures https endpoints. Sessions are resumed unless it sets SessionTicketsDisabled.
	TLSConfig *tls.Config
	// LocalAddress is the source address of connections. DialContext overrides it.
	LocalAddress netip.Addr
	// DialContext opens TCP connections. The default is a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// DisableKeepAlives opens a new connection for every attempt.
	DisableKeepAlives bool
	// DisableCongestionControl removes the limit on attempts in progress. It is off because such a client prolongs
	// an overload. The harness's attacker needs it (journal/release-review.md).
	DisableCongestionControl bool
}

// Counters count events since the client was created.
type Counters struct {
	// Reads counts calls of Get, GetIfChanged, Head and RefreshEndpoints.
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

// Client is safe for concurrent use. Share one in a process: it learns which nodes are silent.
type Client struct {
	config        Config
	lifetime      context.Context
	cancel        context.CancelFunc
	endpoints     atomic.Pointer[[]*endpoint]
	cluster       clusterBinding
	refreshMutex  sync.Mutex
	reads, writes trafficClass

	attemptCount, hedgeCount, retryCount atomic.Uint64
}

// New returns a client for the nodes in config. It opens no connection.
func New(config Config) (*Client, error) {
	if strings.ContainsFunc(config.Token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, errors.New("the token must contain only visible ASCII characters")
	}
	if config.DialContext == nil {
		// TCP keep-alive probes cost system calls on every connection, and every attempt has a deadline.
		dialer := &net.Dialer{KeepAlive: -1}
		if config.LocalAddress.IsValid() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(config.LocalAddress, 0))
		}
		config.DialContext = dialer.DialContext
	}
	client := &Client{config: config, reads: newTrafficClass(&readSchedule), writes: newTrafficClass(&writeSchedule)}
	if err := client.cluster.setID(cmp.Or(config.ClusterID, publicapi.GetTokenClusterID(config.Token))); err != nil {
		return nil, err
	}
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	client.endpoints.Store(new([]*endpoint))
	if err := client.setEndpoints(config.Endpoints); err != nil {
		client.cancel()
		return nil, err
	}
	return client, nil
}

// Close closes idle connections, and stops calls from starting further attempts. Attempts in progress end
// at their deadlines.
func (client *Client) Close() {
	client.cancel()
	for _, endpoint := range *client.endpoints.Load() {
		endpoint.close()
	}
}

// GetCounters returns the current counters.
func (client *Client) GetCounters() Counters {
	return Counters{
		Reads:    client.reads.callCount.Load(),
		Writes:   client.writes.callCount.Load(),
		Attempts: client.attemptCount.Load(),
		Hedges:   client.hedgeCount.Load(),
		Retries:  client.retryCount.Load(),
	}
}

// GetEndpoints returns the URLs that the client uses now.
func (client *Client) GetEndpoints() []string {
	var urls []string
	for _, endpoint := range *client.endpoints.Load() {
		urls = append(urls, endpoint.url)
	}
	return urls
}

// RefreshEndpoints replaces the endpoints with the list that a node reports. After an error they are
// unchanged.
func (client *Client) RefreshEndpoints(ctx context.Context) error {
	var list publicapi.EndpointsResponse
	_, err := client.read(ctx, &request{method: http.MethodGet, target: publicapi.EndpointsPath}, func(reply *reply) bool {
		return reply.status == http.StatusOK && json.Unmarshal(reply.body, &list) == nil
	})
	if err != nil {
		return err
	}
	return client.setEndpoints(list.Endpoints)
}

// setEndpoints keeps the connections and the health of the endpoints that remain.
func (client *Client) setEndpoints(urls []string) error {
	if len(urls) == 0 {
		return errors.New("the list of endpoints is empty")
	}
	client.refreshMutex.Lock()
	defer client.refreshMutex.Unlock()
	removed := make(map[string]*endpoint)
	for _, endpoint := range *client.endpoints.Load() {
		removed[endpoint.url] = endpoint
	}
	var endpoints []*endpoint
	isListed := make(map[string]bool)
	for _, text := range urls {
		base, err := publicapi.ParseBaseURL(text)
		if err == nil && client.config.Token != "" && !client.config.AllowPlaintextTokens {
			err = publicapi.CheckTokenTransport(base)
		}
		if err != nil {
			return fmt.Errorf("invalid endpoint: %w", err)
		}
		url := base.String()
		if isListed[url] {
			continue
		}
		isListed[url] = true
		endpoint := removed[url]
		if endpoint == nil {
			endpoint = newEndpoint(client.lifetime, base, &client.config)
			endpoint.cluster = &client.cluster
		}
		endpoint.endpointCount.Store(int64(len(urls)))
		endpoint.pool.SetMaxConns(min(max(connectionBudget/len(urls), minConnections), maxConnections))
		delete(removed, url)
		endpoints = append(endpoints, endpoint)
	}
	client.endpoints.Store(&endpoints)
	for _, endpoint := range removed {
		endpoint.close()
	}
	return nil
}
