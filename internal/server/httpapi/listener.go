package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 100 * time.Millisecond

type listenerConfig struct {
	address        string
	readRefusal    *readRefusal
	tlsFiles       TLSFiles
	maxConnections int
	memoryLimit    int64
	useNetHTTP     bool
	handler        handler
	logger         *slog.Logger
}

// listener accepts connections, terminates TLS, and passes each connection to the adapter for its protocol.
type listener struct {
	listenerConfig
	socket      net.Listener
	tlsConfig   *tls.Config
	connections *connectionTable
	yielder     *pollerYielder
	fastHTTP    *fastHTTPAdapter
	netHTTP     *netHTTPAdapter
}

func bindListener(ctx context.Context, config listenerConfig) (*listener, error) {
	tlsConfig, err := newTLSConfig(config.tlsFiles, config.logger)
	if err != nil {
		return nil, err
	}
	// The idle timeout makes TCP keep-alive, and its four system calls for each connection, unnecessary.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: configureListenSocket}
	// Go listens with Multipath TCP by default, which lacks TCP_NOTSENT_LOWAT on older kernels.
	listenConfig.SetMultipathTCP(false)
	socket, err := listenConfig.Listen(ctx, "tcp", config.address)
	if err != nil {
		return nil, err
	}
	yielder, err := newPollerYielder()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	connections := newConnectionTable(config.maxConnections)
	connections.pacers = newPacers(yielder.yieldToPoller)
	return &listener{
		listenerConfig: config,
		socket:         socket,
		tlsConfig:      tlsConfig,
		connections:    connections,
		yielder:        yielder,
		fastHTTP:       newFastHTTPAdapter(config.handler, config.readRefusal, config.logger),
		netHTTP:        newNetHTTPAdapter(config.handler, socket.Addr(), newMemoryLimits(config.memoryLimit).streamCount, config.logger),
	}, nil
}

func (listener *listener) start() {
	go listener.netHTTP.serve()
	go listener.acceptConnections()
	go listener.connections.expireIdleConnections()
}

func (listener *listener) acceptConnections() {
	refusal := formatConnectionRefusal()
	isFailing := false
	for {
		socket, err := listener.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			if !isFailing {
				listener.logger.Warn("cannot accept HTTP connections", "address", listener.address, "error", err)
			}
			isFailing = true
			time.Sleep(acceptRetryDelay)
			continue
		}
		isFailing = false
		// After an overload, the accept queue holds seconds of requests whose clients have timed out.
		if socket = wrapSocket(socket); isReset(socket) {
			_ = socket.Close()
			continue
		}
		// A handshake costs more than a read, so it takes the slot of its first request.
		if listener.tlsConfig != nil && !listener.connections.shedder.TryTakeSlot(time.Now()) {
			listener.connections.refusedHandshakeCount.Add(1)
		} else if connection := listener.connections.add(socket, time.Now()); connection != nil {
			go listener.serveConnection(connection)
			continue
		}
		if listener.tlsConfig == nil {
			// The send buffer of a new socket is empty, so this does not block.
			_, _ = socket.Write(refusal)
		}
		_ = socket.Close()
	}
}

func (listener *listener) serveConnection(connection *connection) {
	stream := net.Conn(connection)
	if listener.tlsConfig != nil {
		tlsStream := tls.Server(connection, listener.tlsConfig)
		if err := completeHandshake(tlsStream); err != nil {
			_ = connection.Close()
			return
		}
		stream, connection.isConfidential = tlsStream, true
		connection.isHTTP2 = tlsStream.ConnectionState().NegotiatedProtocol == http2Protocol
	}
	if listener.useNetHTTP || connection.isHTTP2 {
		listener.netHTTP.serveConnection(stream)
	} else {
		listener.fastHTTP.serveConnection(stream)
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

func (listener *listener) shutdown(ctx context.Context) error {
	defer listener.yielder.closePipe()
	_ = listener.socket.Close()
	drained := listener.connections.startDrain()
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
