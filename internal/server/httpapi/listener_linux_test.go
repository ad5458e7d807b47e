package httpapi

import (
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"
)

// finiteListener accepts one socket, and is then closed.
type finiteListener struct {
	net.Listener
	socket net.Conn
}

func (listener *finiteListener) Accept() (socket net.Conn, err error) {
	if socket, listener.socket = listener.socket, nil; socket == nil {
		err = net.ErrClosed
	}
	return socket, err
}

func TestConnectionThatWasResetInTheAcceptQueueTakesNoSlot(t *testing.T) {
	clientSocket, serverSocket := openSocketPair(t)
	requireNoError(t, clientSocket.(*net.TCPConn).SetLinger(0))
	requireNoError(t, clientSocket.Close())
	for closedAt := time.Now(); !isReset(serverSocket) && time.Since(closedAt) < testTimeout; {
		runtime.Gosched()
	}
	bound, err := bindListener(t.Context(), listenerConfig{
		address: "127.0.0.1:0", tlsFiles: writeCertificate(t, t.TempDir()), maxConnections: 1, logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	defer func() { requireNoError(t, bound.shutdown(t.Context())) }()
	bound.socket = &finiteListener{bound.socket, serverSocket}
	bound.connections.shedder.SetFreeCount(1, time.Now().Add(time.Hour))
	if bound.acceptConnections(); bound.connections.shedder.IsFull(time.Now()) {
		t.Error("the reset connection has taken the only slot")
	}
}
