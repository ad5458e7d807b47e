package adminhandler

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// notifyingSocket closes closed with itself.
type notifyingSocket struct {
	apitest.FakeSocket
	closed chan struct{}
}

func (socket *notifyingSocket) Close() error {
	if !socket.IsClosed {
		close(socket.closed)
	}
	return socket.FakeSocket.Close()
}

func TestLargeRequestWaitsForMemoryButNotForASlowClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := &Handler{memory: newRequestMemory(128 << 20)}
		serve := handler.limitMemory(adminapi.ImportTokens.Path, func(*listener.Request, wire.Token) listener.Response {
			return listener.Response{Status: http.StatusOK}
		})
		sendRequest := func(token wire.Token, bodySize, expectedStatus int, expectedWait time.Duration) {
			t.Helper()
			socket, startedAt := &notifyingSocket{apitest.FakeSocket{Remote: "192.0.2.1"}, make(chan struct{})}, time.Now()
			connection := listener.NewConnectionTable(1).Add(socket, startedAt)
			response := serve(&listener.Request{Origin: listener.Origin{Connection: connection}, ContentLength: bodySize}, token)
			if response.Status != expectedStatus || time.Since(startedAt) != expectedWait {
				t.Errorf("a body of %d bytes got %d after %v, expected %d after %v", bodySize, response.Status, time.Since(startedAt), expectedStatus, expectedWait)
			}
			// The client never reads its response.
			go func() {
				select {
				case <-socket.closed:
					response.OnSent()
				case <-t.Context().Done():
				}
			}()
		}
		thief, operator := wire.Token{Hash: wire.Digest{1}}, wire.Token{Hash: wire.Digest{2}}
		sendRequest(thief, adminapi.MaxActionSize, http.StatusOK, 0)
		sendRequest(operator, 1000, http.StatusOK, 0)
		sendRequest(operator, adminapi.MaxActionSize, http.StatusOK, maxTransferDuration)
		sendRequest(wire.Token{Prefix: "room/"}, adminapi.MaxActionSize, http.StatusServiceUnavailable, memoryWaitTimeout)
	})
}
