package listener

import (
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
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
	apitest.RequireNoError(t, clientSocket.(*net.TCPConn).SetLinger(0))
	apitest.RequireNoError(t, clientSocket.Close())
	for closedAt := time.Now(); !isReset(serverSocket) && time.Since(closedAt) < apitest.Timeout; {
		runtime.Gosched()
	}
	bound, err := Bind(t.Context(), Config{
		Address: "127.0.0.1:0", TLSFiles: apitest.WriteCertificate(t, t.TempDir()), MaxConnections: 1, Logger: slog.New(slog.DiscardHandler),
	})
	apitest.RequireNoError(t, err)
	defer func() { apitest.RequireNoError(t, bound.Shutdown(t.Context())) }()
	bound.socket = &finiteListener{bound.socket, serverSocket}
	bound.connections.shedder.SetFreeCount(1, time.Now().Add(time.Hour))
	if bound.acceptConnections(); bound.connections.shedder.IsFull(time.Now()) {
		t.Error("the reset connection has taken the only slot")
	}
}
