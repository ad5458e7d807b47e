package failover

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// ConnectTimeout allows TCP one retransmission of SYN, and includes the TLS handshake, but not the lookup.
	ConnectTimeout = 3 * time.Second
	// addressInterval is the delay before the next address of a name is tried too, as in RFC 8305.
	addressInterval = 250 * time.Millisecond
	// idleTimeout is shorter than a node's, so that a request rarely meets a closing connection.
	idleTimeout = 30 * time.Second
)

// Network is what the dialers of one client share.
type Network struct {
	// Resolver is nil if DialContext takes names, as that of a proxy does.
	Resolver *Resolver
	// DialContext opens TCP connections. The default is a net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig, unless nil, is the template for https URLs.
	TLSConfig *tls.Config
}

// Dialer connects to one URL. It keeps to one address of the URL's name until that fails, because some series of
// administrative requests need one node. It is safe for concurrent use.
type Dialer struct {
	network    Network
	host, port string
	// tlsConfig is nil for an http URL.
	tlsConfig *tls.Config

	mutex sync.Mutex
	// avoided has the addresses that have failed, the latest last.
	avoided []string
}

// NewDialer returns a dialer for an http or https URL. Each has its own TLS session cache: a cache is keyed by host name,
// but nodes on one host do not share ticket keys.
func (network Network) NewDialer(base *url.URL) *Dialer {
	if network.DialContext == nil {
		network.DialContext = new(net.Dialer).DialContext
	}
	dialer := &Dialer{network: network, host: base.Hostname(), port: cmp.Or(base.Port(), "80")}
	if base.Scheme == "https" {
		config := cmp.Or(network.TLSConfig, &tls.Config{MinVersion: tls.VersionTLS12}).Clone()
		config.ServerName = cmp.Or(config.ServerName, dialer.host)
		config.NextProtos = []string{"http/1.1"}
		config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		dialer.tlsConfig, dialer.port = config, cmp.Or(base.Port(), "443")
	}
	return dialer
}

// Dial returns a connection to the first address that completes its handshakes.
func (dialer *Dialer) Dial(ctx context.Context) (net.Conn, error) {
	return dialer.DialIf(ctx, func() bool { return true })
}

// DialIf is Dial, but calls isNeeded whenever a TCP connection has opened. If that returns false, it closes the connection before
// the TLS handshake.
func (dialer *Dialer) DialIf(ctx context.Context, isNeeded func() bool) (net.Conn, error) {
	addresses, err := dialer.listAddresses(ctx)
	if err != nil {
		return nil, err
	}
	if len(addresses) == 1 {
		return dialer.dialAddress(ctx, addresses[0], isNeeded)
	}
	connection, winnerIndex, errs := Race(ctx, len(addresses), addressInterval, func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.dialAddress(ctx, addresses[index], isNeeded)
	}, func(connection net.Conn) { _ = connection.Close() }) // It has carried no request.
	if winnerIndex < 0 {
		return nil, SelectError(errs...)
	}
	for _, address := range addresses[:winnerIndex] {
		dialer.AvoidAddress(address)
	}
	return connection, nil
}

// AvoidAddress makes later connections try every other address of the name before address, which has the form IP:PORT.
func (dialer *Dialer) AvoidAddress(address string) {
	const maxAvoidedCount = 256
	dialer.mutex.Lock()
	defer dialer.mutex.Unlock()
	dialer.avoided = append(slices.DeleteFunc(dialer.avoided, func(other string) bool { return other == address }), address)
	dialer.avoided = dialer.avoided[max(0, len(dialer.avoided)-maxAvoidedCount):]
}

func (dialer *Dialer) listAddresses(ctx context.Context) ([]string, error) {
	if dialer.network.Resolver == nil {
		return []string{net.JoinHostPort(dialer.host, dialer.port)}, nil
	}
	hosts, err := dialer.network.Resolver.ResolveHost(ctx, dialer.host)
	addresses := make([]string, len(hosts))
	for index, host := range hosts {
		addresses[index] = net.JoinHostPort(host.Unmap().String(), dialer.port)
	}
	dialer.mutex.Lock()
	defer dialer.mutex.Unlock()
	slices.SortStableFunc(addresses, func(first, second string) int {
		return cmp.Compare(slices.Index(dialer.avoided, first), slices.Index(dialer.avoided, second))
	})
	return addresses, err
}

func (dialer *Dialer) dialAddress(ctx context.Context, address string, isNeeded func() bool) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	connection, err := dialer.network.DialContext(ctx, "tcp", address)
	// After an orderly close the kernel keeps retransmitting an abandoned request, which prolongs the overload
	// that made it time out. A reset discards it. If the option cannot be set, only that benefit is lost.
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP && err == nil {
		_ = tcpConnection.SetLinger(0)
	}
	if err == nil && !isNeeded() {
		_ = connection.Close() // It has carried no request.
		return nil, context.Canceled
	}
	if err != nil || dialer.tlsConfig == nil {
		return connection, err
	}
	tlsConnection := tls.Client(connection, dialer.tlsConfig)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		_ = connection.Close() // The error of the handshake says more.
		return nil, err
	}
	return tlsConnection, nil
}

// NewTransport returns a transport that sends every request to the dialer's URL.
func (dialer *Dialer) NewTransport() *http.Transport {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return dialer.Dial(ctx) }
	return &http.Transport{DialContext: dial, DialTLSContext: dial, IdleConnTimeout: idleTimeout}
}
