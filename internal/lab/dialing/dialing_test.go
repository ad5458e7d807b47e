package dialing

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
)

// sendGet returns the body of the response on a new virtual connection, which it also passes to observe.
func sendGet(t *testing.T, pool *Pool, server *httptest.Server, path string, observe func(net.Conn)) (string, error) {
	connection, err := pool.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err := errors.Join(err, connection.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	observe(connection)
	var response fasthttp.Response
	err = ExchangeRequest(connection, connection, []byte("GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"), &response)
	return string(response.Body()), err
}

func TestClientsShareAConnectionUntilAnExchangeIsAbandoned(t *testing.T) {
	padding, abandoned := strings.Repeat(" ", 100_000), make(chan net.Conn, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/abandon" {
			_ = (<-abandoned).Close()
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, request.RemoteAddr+padding)
	}))
	defer server.Close()
	dialer := &Dialer{TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig}
	dialer.TLSConfig.ServerName = "127.0.0.1"
	pool := NewPool(dialer, 1)
	defer pool.Close()
	getSourceAddress := func() string {
		body, err := sendGet(t, pool, server, "/", func(net.Conn) {})
		address, isComplete := strings.CutSuffix(body, padding)
		if err != nil || !isComplete {
			t.Fatalf("the response has %d bytes: %v", len(body), err)
		}
		return address
	}
	first := getSourceAddress()
	if second := getSourceAddress(); second != first {
		t.Errorf("two clients connected from %s and %s, expected one connection", first, second)
	}
	if _, err := sendGet(t, pool, server, "/abandon", func(connection net.Conn) { abandoned <- connection }); !errors.Is(err, fasthttp.ErrTimeout) {
		t.Errorf("the abandoned exchange returned %v", err)
	}
	if getSourceAddress() == first || dialer.AttemptCount.Load() != 4 {
		t.Errorf("the connection of an abandoned exchange was reused, or the attempt count %d is not 4", dialer.AttemptCount.Load())
	}
}

func TestConsecutiveWritesArriveInOrderAfterOneDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const message, delay = "abcdefgh", 80 * time.Millisecond
		sender, receiver := net.Pipe()
		delayed, start := &delayedConnection{Conn: sender, delay: delay}, time.Now()
		for _, character := range []byte(message) {
			if _, err := delayed.Write([]byte{character}); err != nil {
				t.Fatal(err)
			}
		}
		received := make([]byte, len(message))
		if _, err := io.ReadFull(receiver, received); err != nil || string(received) != message || time.Since(start) != delay {
			t.Errorf("received %q after %v: %v", received, time.Since(start), err)
		}
	})
}

func TestVirtualDialFailsIfTheNodeIsUnreachable(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	if _, err := NewPool(&Dialer{}, 1).DialContext(t.Context(), "tcp", server.Listener.Addr().String()); err == nil {
		t.Error("the dial to a closed listener succeeded")
	}
}
