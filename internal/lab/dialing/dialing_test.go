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

// poolFixture has a server that responds with the source address of each request.
type poolFixture struct {
	t      *testing.T
	server *httptest.Server
	pool   *Pool
	// abandoned has the connection that a request for /abandon closes.
	abandoned chan net.Conn
}

func newPoolFixture(t *testing.T, budget int) *poolFixture {
	f := &poolFixture{t: t, abandoned: make(chan net.Conn, 1)}
	f.server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/abandon" {
			_ = (<-f.abandoned).Close()
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, request.RemoteAddr+strings.Repeat(" ", 100_000))
	}))
	t.Cleanup(f.server.Close)
	dialer := &Dialer{TLSConfig: f.server.Client().Transport.(*http.Transport).TLSClientConfig}
	dialer.TLSConfig.ServerName = "127.0.0.1"
	f.pool = NewPool(dialer, 1, connectionBudget/budget)
	return f
}

func (f *poolFixture) dialServer() net.Conn {
	connection, err := f.pool.DialContext(f.t.Context(), "tcp", f.server.Listener.Addr().String())
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func sendGet(connection net.Conn, path string) (body string, err error) {
	var response fasthttp.Response
	err = errors.Join(connection.SetDeadline(time.Now().Add(time.Minute)),
		ExchangeRequest(connection, connection, []byte("GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"), &response))
	if err == nil {
		err = connection.SetDeadline(time.Time{})
	}
	return string(response.Body()), err
}

// countSourceAddresses sends one request on each of connections.
func (f *poolFixture) countSourceAddresses(connections ...net.Conn) int {
	addresses := map[string]bool{}
	for _, connection := range connections {
		body, err := sendGet(connection, "/")
		if err != nil || len(body) < 100_000 {
			f.t.Fatalf("the response has %d bytes: %v", len(body), err)
		}
		addresses[body] = true
	}
	return len(addresses)
}

func TestEachClientHasAConnectionUpToTheBudget(t *testing.T) {
	for budget, expectedCount := range map[int]int{2: 2, 8: 4} {
		f := newPoolFixture(t, budget)
		connections := []net.Conn{f.dialServer(), f.dialServer(), f.dialServer(), f.dialServer()}
		if count := f.countSourceAddresses(connections...); count != len(connections) {
			t.Errorf("budget %d: %d dials opened %d connections", budget, len(connections), count)
		}
		if count := f.countSourceAddresses(connections...); count != expectedCount || f.pool.TakeRedialCount() != 0 {
			t.Errorf("budget %d: the later requests used %d connections, expected %d and no dial", budget, count, expectedCount)
		}
		for _, connection := range connections {
			_ = connection.Close()
		}
		if count := f.pool.openCount.Load(); count != 0 {
			t.Errorf("budget %d: %d connections outlast their clients", budget, count)
		}
	}
}

func TestSharedConnectionOfAnAbandonedExchangeIsNotReused(t *testing.T) {
	f := newPoolFixture(t, 1)
	first, second := f.dialServer(), f.dialServer()
	f.countSourceAddresses(first, second)
	f.abandoned <- first
	if _, err := sendGet(first, "/abandon"); err == nil {
		t.Error("the abandoned exchange succeeded")
	}
	f.countSourceAddresses(second)
	if redialCount, attemptCount := f.pool.TakeRedialCount(), f.pool.dialer.AttemptCount.Load(); redialCount != 1 || attemptCount != 4 {
		t.Errorf("the pool dialed %d times for %d attempts, expected 1 and 4", redialCount, attemptCount)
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
	if _, err := NewPool(&Dialer{}, 1, 1).DialContext(t.Context(), "tcp", server.Listener.Addr().String()); err == nil {
		t.Error("the dial to a closed listener succeeded")
	}
}
