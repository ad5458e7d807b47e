package listener

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// finiteSource is its own Handler. Each of its streams has size bytes at once, and then remains idle.
type finiteSource struct {
	size   int
	closes chan<- struct{}
}

func (source finiteSource) ServeRequest(*Request) Response {
	return Response{Status: http.StatusOK, Events: &source}
}

func (finiteSource) Start(func())           {}
func (finiteSource) End(*publicapi.Problem) {}
func (source finiteSource) Close()          { source.closes <- struct{}{} }

func (source *finiteSource) TakeBytes(buffer []byte) (data []byte, isLast bool) {
	data = buffer[:min(source.size, EventBufferSize)]
	source.size -= len(data)
	return data, false
}

// tcpPipe has the address that a ConnectionTable needs.
type tcpPipe struct{ net.Conn }

func (tcpPipe) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func TestStalledHTTP2StreamEndsWithoutItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 * EventBufferSize
		closes, protocols := make(chan struct{}, 2), new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		adapter := newNetHTTPAdapter(finiteSource{size, closes}, &net.TCPAddr{}, maxStreamsPerConnection, slog.New(slog.DiscardHandler))
		adapter.server.Protocols = protocols
		go adapter.serve()
		defer func() { _ = adapter.server.Close() }()
		clientSocket, serverSocket := net.Pipe()
		connection := NewConnectionTable(1).Add(tcpPipe{serverSocket}, time.Now())
		connection.isHTTP2 = true
		adapter.serveConnection(connection)
		transport := &http.Transport{
			Protocols: protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: EventBufferSize},
			DialContext: func(context.Context, string, string) (net.Conn, error) { return clientSocket, nil },
		}
		for _, readSize := range []int64{0, size} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node/", nil)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = response.Body.Close() }()
			if _, err := io.CopyN(io.Discard, response.Body, readSize); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(3 * transferTimeout); len(closes) != 1 {
			t.Errorf("%d streams have ended, expected only the stalled one", len(closes))
		}
	})
}
