package listener

import (
	"bufio"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

// readBacklog uses the field in which Linux reports the backlog of a listening socket.
func readBacklog(t *testing.T, bound *Listener) (length int) {
	apitest.RequireNoError(t, bound.acceptLimit.socket.Control(func(descriptor uintptr) {
		information, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		apitest.RequireNoError(t, err)
		length = int(information.Sacked)
	}))
	return length
}

func TestListenerWithoutPermitsRefusesItsQueueAndShortensItsBacklog(t *testing.T) {
	bound, err := Bind(t.Context(), Config{Address: "127.0.0.1:0", MaxConnections: 100, Logger: slog.New(slog.DiscardHandler)})
	apitest.RequireNoError(t, err)
	defer func() { apitest.RequireNoError(t, bound.Shutdown(t.Context())) }()
	initialBacklog, shedder := readBacklog(t, bound), &bound.connections.shedder
	// Permits that are taken at a future time leave none to the test.
	future := time.Now().Add(time.Hour)
	for shedder.SetFreeCount(0, future); shedder.TryTakeConnectionPermit(future); {
	}
	var sockets []net.Conn
	for range 2 * shortBacklog {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", bound.GetAddress())
		apitest.RequireNoError(t, err)
		defer func() { _ = socket.Close() }()
		apitest.RequireNoError(t, socket.SetDeadline(time.Now().Add(apitest.Timeout)))
		sockets = append(sockets, socket)
	}
	shedder.IsClusterOverloaded.Store(true)
	bound.Start()
	for _, socket := range sockets {
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		apitest.RequireNoError(t, err)
		if _ = response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable || !response.Close {
			t.Errorf("the response has status %d and Close %t, expected 503 and true", response.StatusCode, response.Close)
		}
		if header := response.Header.Get(publicapi.OverloadHeader); header != publicapi.ClusterOverload {
			t.Errorf("%s is %q, expected %q", publicapi.OverloadHeader, header, publicapi.ClusterOverload)
		}
	}
	if backlog := readBacklog(t, bound); backlog != shortBacklog {
		t.Errorf("the backlog is %d without a permit, expected %d", backlog, shortBacklog)
	}
	shedder.RemoveLimit()
	for startedAt := time.Now(); readBacklog(t, bound) != initialBacklog; time.Sleep(permitPollInterval) {
		if time.Since(startedAt) > apitest.Timeout {
			t.Fatalf("the backlog is %d after the limit has ended, expected %d", readBacklog(t, bound), initialBacklog)
		}
	}
}
