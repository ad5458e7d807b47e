// Package listener accepts HTTP connections within the node's limits, and passes their requests to a Handler.
//
// It serves HTTP/1.1 itself, with the parser of fasthttp, and passes HTTP/2 to x/net/http2 and administration to net/http.
// A Handler depends on none of these libraries.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// acceptQuantum connections take about a millisecond. Nothing else makes a loop of raw system calls leave the processor to peers.
	acceptQuantum = 32
	// processorsPerAcceptor is how many processors one goroutine can keep busy with handshakes.
	processorsPerAcceptor = 8
)

// Config configures a Listener.
type Config struct {
	Address        string
	TLSFiles       TLSFiles
	MaxConnections int
	MemoryLimit    int64
	UseNetHTTP     bool
	Handler        Handler
	// StartResponses starts responses that Handler has returned, and does not keep the slice. It is required unless UseNetHTTP is set.
	StartResponses func([]PendingResponse)
	Logger         *slog.Logger
}

// Listener accepts connections, terminates TLS, and passes each connection to the adapter for its protocol.
type Listener struct {
	config      Config
	socket      net.Listener
	tlsConfig   *tls.Config
	connections *ConnectionTable
	acceptLimit *acceptLimit
	yielder     *pollerYielder
	netHTTP     *netHTTPAdapter
	// poller is nil with UseNetHTTP, and on systems other than Linux.
	poller *socketPoller
}

// Bind opens the socket. The caller must call Shutdown.
func Bind(ctx context.Context, config Config) (*Listener, error) {
	tlsConfig, err := newTLSConfig(config.TLSFiles, config.Logger)
	if err != nil {
		return nil, err
	}
	// The idle timeout makes TCP keep-alive, and its four system calls for each connection, unnecessary.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: configureListenSocket}
	// Go listens with Multipath TCP by default, which lacks TCP_NOTSENT_LOWAT on older kernels.
	listenConfig.SetMultipathTCP(false)
	bound, err := listenConfig.Listen(ctx, "tcp", config.Address)
	if err != nil {
		return nil, err
	}
	socket, raw, err := wrapListenSocket(bound.(*net.TCPListener))
	if err != nil {
		return nil, errors.Join(err, bound.Close())
	}
	yielder, err := newPollerYielder()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	connections := NewConnectionTable(config.MaxConnections)
	connections.pacers = newPacers(yielder.yieldToPoller, connections.reclaimMemory, config.MemoryLimit)
	connections.sockets.memoryLimit = cmp.Or(config.MemoryLimit, defaultMemoryLimit)
	var poller *socketPoller
	if !config.UseNetHTTP {
		if poller, err = startSocketPoller(connections, config.StartResponses, yielder.yieldToPoller); err != nil {
			yielder.closePipe()
			return nil, errors.Join(err, socket.Close())
		}
	}
	return &Listener{
		poller:      poller,
		config:      config,
		socket:      socket,
		tlsConfig:   tlsConfig,
		connections: connections,
		acceptLimit: newAcceptLimit(raw, connections, tlsConfig != nil),
		yielder:     yielder,
		netHTTP:     newNetHTTPAdapter(config.Handler, socket.Addr(), GetRequestMemorySize(config.MemoryLimit)/memoryPerStream, config.Logger),
	}, nil
}

// GetAddress returns the address that the socket is bound to.
func (listener *Listener) GetAddress() string { return listener.socket.Addr().String() }

// GetConnections returns the table of the open connections.
func (listener *Listener) GetConnections() *ConnectionTable { return listener.connections }

// Start serves connections until Shutdown.
func (listener *Listener) Start() {
	go listener.netHTTP.serve()
	for range countAcceptors() {
		go listener.acceptConnections()
	}
	go listener.connections.expireIdleConnections()
}

func countAcceptors() int { return countShares(runtime.GOMAXPROCS(0), processorsPerAcceptor) }

func (listener *Listener) acceptConnections() {
	refusal := NewProblemResponse(publicapi.ErrOverloaded.WithDetail("the node has too many connections"))
	isFailing := false
	for acceptCount := 1; ; acceptCount++ {
		if acceptCount%acceptQuantum == 0 {
			listener.yielder.yieldToPoller()
		}
		listener.acceptLimit.waitForPermit()
		socket, err := listener.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			if !isFailing {
				listener.config.Logger.Warn("cannot accept HTTP connections", "address", listener.config.Address, "error", err)
			}
			isFailing = true
			time.Sleep(acceptRetryDelay)
			continue
		}
		isFailing = false
		listener.admitConnection(socket, &refusal)
	}
}

// admitConnection serves or closes socket. The send buffer of a new socket is empty, so a write of a refusal does not block.
func (listener *Listener) admitConnection(socket net.Conn, plaintextRefusal *Response) {
	table := listener.connections
	switch {
	// After an overload, the accept queue holds seconds of requests whose clients have timed out.
	case isReset(socket):
	// A handshake costs more than a read, so it takes the slot of its first request.
	case listener.tlsConfig != nil && !table.shedder.TryTakeSlot(time.Now()):
		table.refuseHandshake(socket)
		listener.acceptLimit.refuseQueuedHandshakes()
		return
	default:
		if connection := table.Add(socket, time.Now()); connection != nil {
			listener.startConnection(connection)
			return
		}
		if listener.tlsConfig == nil {
			sendHTTP1Response(socket, plaintextRefusal, http1Framing{isLast: true})
		}
	}
	_ = socket.Close()
}

func (listener *Listener) startConnection(connection *Connection) {
	if listener.tlsConfig == nil {
		listener.startStream(connection)
		return
	}
	go func() {
		stream := tls.Server(connection, listener.tlsConfig)
		if err := completeHandshake(stream); err != nil {
			_ = connection.Close()
			return
		}
		connection.IsConfidential, connection.isHTTP2 = true, stream.ConnectionState().NegotiatedProtocol == http2Protocol
		listener.startStream(stream)
	}()
}

func (listener *Listener) startStream(stream net.Conn) {
	switch {
	case getConnection(stream).isHTTP2:
		go listener.netHTTP.serveHTTP2(stream.(*tls.Conn))
	case listener.config.UseNetHTTP:
		listener.netHTTP.serveConnection(stream)
	case listener.poller != nil:
		listener.poller.startStream(stream, listener.config.Handler)
	default:
		go ServeHTTP1(stream, listener.config.Handler)
	}
}

func completeHandshake(stream *tls.Conn) error {
	if err := stream.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := stream.HandshakeContext(context.Background()); err != nil {
		return err
	}
	return stream.SetDeadline(time.Time{})
}

// Shutdown closes the socket, and waits for the requests in progress. When ctx ends first, it closes their connections
// and returns the error of ctx. It also releases a listener that was never started.
func (listener *Listener) Shutdown(ctx context.Context) error {
	defer listener.yielder.closePipe()
	if listener.poller != nil {
		defer listener.poller.stop()
	}
	_ = listener.socket.Close()
	drained := listener.connections.startDrain()
	listener.EndEventStreams(publicapi.ErrNotReady)
	// The only error is that of ctx, which the select below reports.
	_ = listener.netHTTP.server.Shutdown(ctx)
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		listener.connections.closeAll()
		return ctx.Err()
	}
}
