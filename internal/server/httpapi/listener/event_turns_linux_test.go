package listener_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// endlessSource always has bytes, and adds those that are taken to size.
type endlessSource struct{ size *atomic.Int64 }

func (endlessSource) Start(func())           {}
func (endlessSource) End(*publicapi.Problem) {}
func (endlessSource) Close()                 {}

func (source endlessSource) TakeBytes(buffer []byte) (data []byte, isLast bool) {
	source.size.Add(listener.EventBufferSize)
	return buffer[:listener.EventBufferSize], false
}

// endlessHandler is indexed by the client's address.
type endlessHandler map[string]*atomic.Int64

func (handler endlessHandler) ServeRequest(request *listener.Request) listener.Response {
	return listener.Response{Status: http.StatusOK, Events: endlessSource{handler[request.Connection.Client.String()]}}
}

func TestStreamOfAnotherClientPassesAFloodOfStreams(t *testing.T) {
	const floodAddress, otherAddress, floodStreamCount, turnCount = "127.0.0.1", "127.0.0.2", 100, 100
	for _, usesNetHTTP := range []bool{false, true} {
		sizes := endlessHandler{floodAddress: {}, otherAddress: {}}
		bound, err := listener.Bind(t.Context(), listener.Config{
			Address: "127.0.0.1:0", UseNetHTTP: usesNetHTTP, MaxConnections: 2 * floodStreamCount, Handler: sizes, Logger: slog.New(slog.DiscardHandler),
		})
		apitest.RequireNoError(t, err)
		// The processors have time for one turn a millisecond.
		bound.SetPacers(func() *admission.Pacer[listener.ClientAddress] {
			return admission.NewPacer[listener.ClientAddress](admission.PacerConfig{Yield: func() { time.Sleep(time.Millisecond) }, Quantum: 1})
		})
		bound.Start()
		t.Cleanup(func() { _ = bound.Shutdown(t.Context()) })
		openStream := func(address string) net.Conn {
			socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext(t.Context(), "tcp", bound.GetAddress())
			apitest.RequireNoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, err = io.WriteString(socket, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
			apitest.RequireNoError(t, err)
			return socket
		}
		for range floodStreamCount {
			socket := openStream(floodAddress)
			go func() { _, _ = io.Copy(io.Discard, socket) }()
		}
		_, err = io.CopyN(io.Discard, openStream(otherAddress), turnCount*listener.EventTurnSize)
		apitest.RequireNoError(t, err)
		// Turns by stream would give the flood 10,000, and turns by client about 200, with the first of each stream.
		if floodTurnCount := sizes[floodAddress].Load() / listener.EventTurnSize; floodTurnCount > 20*turnCount {
			t.Errorf("net/http %t: the flood got %d turns while the other client got %d", usesNetHTTP, floodTurnCount, turnCount)
		}
	}
}
