package listener

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

// budgetTestMemoryLimit allows 409 connections.
const budgetTestMemoryLimit = 16 << 20

var budgetTestBody = bytes.Repeat([]byte("0123456789"), 6000)

// silentSource never has bytes.
type silentSource struct{}

func (silentSource) Start(func())                    {}
func (silentSource) End(*publicapi.Problem)          {}
func (silentSource) Close()                          {}
func (silentSource) TakeBytes([]byte) ([]byte, bool) { return nil, false }

type budgetTestHandler struct{}

func (budgetTestHandler) ServeRequest(request *Request) Response {
	if string(request.Target) == "/events" {
		return Response{Status: http.StatusOK, Events: silentSource{}}
	}
	return Response{Status: http.StatusOK, Body: budgetTestBody}
}

func startBudgetListener(t *testing.T) *Listener {
	bound, err := Bind(t.Context(), Config{
		Address: "127.0.0.1:0", MemoryLimit: budgetTestMemoryLimit, MaxConnections: GetDefaultMaxConnections(budgetTestMemoryLimit),
		Handler: budgetTestHandler{}, StartResponses: func([]PendingResponse) {}, Logger: slog.New(slog.DiscardHandler),
	})
	apitest.RequireNoError(t, err)
	bound.Start()
	t.Cleanup(func() { _ = bound.Shutdown(t.Context()) })
	return bound
}

// sendWithSmallWindow returns a client whose kernel accepts only a few KB, once the first byte of a response has arrived.
func sendWithSmallWindow(t *testing.T, bound *Listener, request string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 2048)
		})
	}}
	socket, err := dialer.DialContext(t.Context(), "tcp", bound.GetAddress())
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	apitest.RequireNoError(t, socket.SetDeadline(time.Now().Add(apitest.Timeout)))
	_, err = io.WriteString(socket, request)
	apitest.RequireNoError(t, err)
	_, err = socket.Read(make([]byte, 1))
	apitest.RequireNoError(t, err)
	return socket
}

// sumQueuedBytes returns the unacknowledged and unread bytes of the listener's sockets, those that it has closed too.
func sumQueuedBytes(t *testing.T, bound *Listener) (size int) {
	fileSystem, err := procfs.NewDefaultFS()
	apitest.RequireNoError(t, err)
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // Its successor needs another module.
	apitest.RequireNoError(t, err)
	for _, socket := range sockets {
		if int(socket.LocalPort) == bound.socket.Addr().(*net.TCPAddr).Port {
			size += int(socket.TxQueue + socket.RxQueue)
		}
	}
	return size
}

func waitForCondition(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(transferTimeout / 2); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// The default memory limit is three quarters of the machine, which leaves a third of it for sockets.
func TestUnsentBytesFitBesideTheMemoryLimit(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: node\r\n\r\n"
	for name, requests := range map[string]string{"unblocked": request, "blocked": strings.Repeat(request, 4), "closed": "GET / HTTP/1.0\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			bound := startBudgetListener(t)
			for range bound.config.MaxConnections - 1 {
				sendWithSmallWindow(t, bound, requests)
			}
			if size := sumQueuedBytes(t, bound); size > budgetTestMemoryLimit/3 {
				t.Errorf("the sockets hold %d bytes, expected at most %d", size, budgetTestMemoryLimit/3)
			}
			received, err := io.ReadAll(sendWithSmallWindow(t, bound, "GET / HTTP/1.0\r\n\r\n"))
			if err != nil || !bytes.HasSuffix(received, budgetTestBody) {
				t.Errorf("a further client received %d bytes and error %v, expected the whole body", len(received), err)
			}
		})
	}
}

func TestUnreadInputFitsBesideTheMemoryLimit(t *testing.T) {
	bound := startBudgetListener(t)
	follower := sendWithSmallWindow(t, bound, "GET /events HTTP/1.1\r\nHost: node\r\n\r\n")
	var flood []net.Conn
	for range bound.config.MaxConnections - 1 {
		flood = append(flood, sendWithSmallWindow(t, bound, "GET /events HTTP/1.1\r\nHost: node\r\n\r\n"))
	}
	for _, socket := range flood {
		// An error is an eviction.
		_, _ = socket.Write(budgetTestBody)
	}
	waitForCondition(t, "the sockets fit", func() bool { return sumQueuedBytes(t, bound) <= budgetTestMemoryLimit/3 })
	apitest.RequireNoError(t, follower.SetReadDeadline(time.Now().Add(stallCheckInterval)))
	if _, err := io.ReadAll(follower); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the stream of a follower without input ended with error %v", err)
	}
}

func TestClosedConnectionLeavesTheTableOnceItsResponseIsSent(t *testing.T) {
	bound := startBudgetListener(t)
	socket := sendWithSmallWindow(t, bound, "GET / HTTP/1.0\r\n\r\n")
	waitForCondition(t, "the connection lingers", func() bool {
		charged := bound.connections.listChargedConnections()
		return len(charged) == 1 && charged[0].account.isLingering.Load()
	})
	if received, err := io.ReadAll(socket); err != nil || !bytes.HasSuffix(received, budgetTestBody) {
		t.Errorf("the client received %d bytes and error %v, expected the whole body", len(received), err)
	}
	waitForCondition(t, "the table is empty", func() bool { return bound.connections.GetCount() == 0 })
}

// An eviction holds the table's mutex while it waits for a socket, whose addStream waits for the poller's mutex.
func TestPollerReleasesItsMutexBeforeAMeasurement(t *testing.T) {
	bound := startBudgetListener(t)
	follower := sendWithSmallWindow(t, bound, "GET /events HTTP/1.1\r\nHost: node\r\n\r\n")
	table := bound.connections
	waitForEventStream(t, table)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.sockets.credit.Store(0)
	_, err := io.WriteString(follower, "\r\n")
	apitest.RequireNoError(t, err)
	waitForCondition(t, "the input is charged", func() bool { return table.sockets.credit.Load() < 0 })
	waitForCondition(t, "the poller's mutex is free", bound.poller.mutex.TryLock)
	bound.poller.mutex.Unlock()
}

// throttleWithStalledReaders fills between an eighth and a quarter of the memory limit.
func throttleWithStalledReaders(t *testing.T, bound *Listener) {
	for range 50 {
		sendWithSmallWindow(t, bound, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	}
	bound.connections.scheduleMeasurement()
	waitForCondition(t, "writes are throttled", bound.connections.sockets.isThrottled.Load)
}

func TestStalledReadersLeaveEventStreamsTheirSendBuffer(t *testing.T) {
	bound := startBudgetListener(t)
	sendWithSmallWindow(t, bound, "GET /events HTTP/1.1\r\nHost: node\r\n\r\n")
	follower := waitForEventStream(t, bound.connections)
	expectedSize := readSocketOption[int32](follower.Conn, unix.SOL_SOCKET, unix.SO_SNDBUF)
	throttleWithStalledReaders(t, bound)
	follower.updateThrottle()
	if size := readSocketOption[int32](follower.Conn, unix.SOL_SOCKET, unix.SO_SNDBUF); size < expectedSize {
		t.Errorf("the follower's send buffer has %d bytes, expected %d", size, expectedSize)
	}
}

// connectDistantReader returns both ends of a connection whose window is open. A pacing rate of 1 byte a second simulates a slow link.
func connectDistantReader(t *testing.T, bound *Listener) (client net.Conn, connection *Connection) {
	table := bound.connections
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", bound.GetAddress())
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	waitForCondition(t, "the connection is accepted", func() bool {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for _, candidate := range table.connections {
			if candidate.RemoteAddr().String() == client.LocalAddr().String() {
				connection = candidate
			}
		}
		return connection != nil
	})
	// Linux does not pace the first ten packets.
	for range 10 {
		_, err = io.WriteString(client, "HEAD / HTTP/1.1\r\nHost: node\r\n\r\n")
		apitest.RequireNoError(t, err)
		_, err = client.Read(make([]byte, 1024))
		apitest.RequireNoError(t, err)
	}
	useRawDescriptor(connection.Conn, func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 1)
	})
	apitest.RequireNoError(t, err)
	return client, connection
}

// startDistantReads returns once the kernel has taken the response of each connection.
func startDistantReads(t *testing.T, bound *Listener, count int) {
	for index := range count {
		client, connection := connectDistantReader(t, bound)
		_, err := io.WriteString(client, "HEAD / HTTP/1.1\r\nHost: node\r\n\r\nGET / HTTP/1.1\r\nHost: node\r\n\r\n")
		apitest.RequireNoError(t, err)
		waitForCondition(t, "the request has ended", func() bool {
			return connection.sentSize.Load() > int64(len(budgetTestBody)) && !connection.isServing()
		})
		if connection.account.isThrottled.Load() {
			t.Fatalf("the response to reader %d was throttled, although its window is open", index)
		}
	}
}

func TestReadersWithOpenWindowsAreNeitherThrottledNorEvicted(t *testing.T) {
	bound := startBudgetListener(t)
	table := bound.connections
	throttleWithStalledReaders(t, bound)
	startDistantReads(t, bound, 200)
	table.sockets.mutex.Lock()
	defer table.sockets.mutex.Unlock()
	table.measureSockets(time.Now())
	table.measureSockets(time.Now().Add(maxTurnoverDuration))
	if count := table.droppedCount.Load(); count > 0 {
		t.Errorf("%d connections were evicted, expected none", count)
	}
}

func TestBytesForOpenWindowsFitBesideTheMemoryLimit(t *testing.T) {
	bound := startBudgetListener(t)
	startDistantReads(t, bound, bound.config.MaxConnections-1)
	var violation error
	if size := sumQueuedBytes(t, bound); size > budgetTestMemoryLimit/3 {
		violation = fmt.Errorf("the sockets hold %d bytes, expected at most %d", size, budgetTestMemoryLimit/3)
	}
	knownbug.ExpectFailure(t, "bug-unsent-bytes-outside-memory-limit", violation)
}

// The client has the default receive buffer, so its window is open for the first responses.
func TestClientsThatStopReadingAreEvictedAboveTheBudget(t *testing.T) {
	bound := startBudgetListener(t)
	for range 200 {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", bound.GetAddress())
		apitest.RequireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		_, err = io.WriteString(client, strings.Repeat("GET / HTTP/1.1\r\nHost: node\r\n\r\n", 20))
		apitest.RequireNoError(t, err)
		_, err = client.Read(make([]byte, 1))
		apitest.RequireNoError(t, err)
	}
	waitForCondition(t, "the sockets fit", func() bool { return sumQueuedBytes(t, bound) <= budgetTestMemoryLimit/3 })
}

func TestLingeringConnectionWithoutChargeLeavesTheTable(t *testing.T) {
	table := NewConnectionTable(1)
	table.Add(&apitest.FakeSocket{Remote: "192.0.2.1"}, time.Now()).account.isLingering.Store(true)
	table.scheduleMeasurement()
	waitForCondition(t, "the table is empty", func() bool { return table.GetCount() == 0 })
}

// waitForEventStream returns the first connection of table, once that has an event stream.
func waitForEventStream(t *testing.T, table *ConnectionTable) (connection *Connection) {
	waitForCondition(t, "the event stream is open", func() bool {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if len(table.connections) > 0 {
			connection = table.connections[0]
		}
		return connection != nil && connection.eventStreamCount.Load() == 1
	})
	return connection
}
