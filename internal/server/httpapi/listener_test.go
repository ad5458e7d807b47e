package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	rawGet = "GET /v1/kv/a HTTP/1.1\r\nHost: test\r\n\r\n"
	rawPut = "PUT /v1/kv/a HTTP/1.1\r\nHost: test\r\n"
)

func runOnHTTP1Adapters(t *testing.T, test func(*fixture)) {
	t.Run("fasthttp", func(t *testing.T) { test(startFixture(t, Config{})) })
	t.Run("nethttp", func(t *testing.T) { test(startFixture(t, Config{UseNetHTTP: true})) })
}

func TestTruncatedBodyIsNeverStored(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		for framing, problem := range map[string]*publicapi.Problem{
			"Content-Length: 20000\r\n\r\n" + strings.Repeat("x", 10000):        publicapi.ErrMalformedRequest,
			"Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n": publicapi.ErrSizeMismatch,
		} {
			connection := f.dialRaw().write(rawPut + adminAuthorization + "\r\n" + framing)
			requireNoError(f, connection.socket.CloseWrite())
			connection.readResponse().expectProblem(problem, api.OutcomeNotAttempted)
		}
		f.send("GET", "/v1/kv/a", "").expectStatus(404)
	})
}

func TestTokenIsCheckedBeforeTheBody(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		f.dialRaw().write(rawPut+"Content-Length: 1000000\r\n\r\nx").readResponse().expectProblem(publicapi.ErrUnauthenticated, api.OutcomeNotAttempted)
		f.dialRaw().write(rawPut+"Content-Length: 5\r\nExpect: 100-continue\r\n\r\n").readResponse().expectProblem(publicapi.ErrUnauthenticated, api.OutcomeNotAttempted)
		connection := f.dialRaw().write(rawPut + adminAuthorization + "\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n")
		connection.readResponse().expectStatus(100)
		connection.write("hello").readResponse().expectStatus(200)
		connection.write(rawGet).readResponse().expectBody("hello")
		if count := f.server.GetClientRequestCount(); count != 4 {
			f.Errorf("expected 4 requests, counted %d", count)
		}
	})
}

func TestClientThatSendsAnOversizedBodyFirstReceivesTheError(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		f.dialRaw().write(rawPut+adminAuthorization+"\r\nContent-Length: 16777216\r\n\r\n"+strings.Repeat("x", 16*wire.MaxValueSize)).
			readResponse().expectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
	})
}

func TestMalformedHTTP(t *testing.T) {
	f := startFixture(t, Config{})
	f.dialRaw().write("GET /v1/kv/a HTTP/1.1\r\nHost: test\r\nX: "+strings.Repeat("x", maxHeaderSize)+"\r\n\r\n").
		readResponse().expectProblem(publicapi.ErrHeaderTooLarge, "")
	for _, text := range []string{"nonsense\r\n\r\n", rawPut + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", rawPut + "Content-Length: -1\r\n\r\n"} {
		f.dialRaw().write(text).readResponse().expectProblem(publicapi.ErrMalformedRequest, "")
	}
	f.dialRaw().write("GET /v1/kv/100% HTTP/1.1\r\nHost: test\r\n\r\n").readResponse().expectProblem(publicapi.ErrInvalidKey, "")
	f.dialRaw().write("GET http://test/v1/kv/a HTTP/1.1\r\nHost: test\r\n\r\n").readResponse().expectProblem(publicapi.ErrKeyNotFound, "")
}

// holdReads makes each read wait until the test calls the function that it receives from the channel.
func (f *fixture) holdReads() <-chan func() {
	held := make(chan func(), newMemoryLimits(0).readCount)
	f.configureBackend(func() {
		f.backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
			held <- func() { done(api.ReadResult{Version: 1, Value: []byte("v")}, nil) }
		}
	})
	return held
}

func TestShutdownDrainsRequestsAndClosesIdleConnections(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		idle := f.dialRaw().write(rawGet)
		idle.readResponse().expectStatus(404)
		held := f.holdReads()
		busy := f.dialRaw().write(rawGet)
		completeRead := <-held
		stopped := make(chan error, 1)
		go func() { stopped <- f.server.Shutdown(f.Context()) }()
		if _, err := idle.reader.ReadByte(); !errors.Is(err, io.EOF) {
			f.Errorf("expected EOF on the idle connection, got %v", err)
		}
		if len(stopped) > 0 {
			f.Error("Shutdown returned during a request")
		}
		completeRead()
		busy.readResponse().expectBody("v")
		requireNoError(f, <-stopped)
	})
}

func TestShutdownEndsWithItsContext(t *testing.T) {
	f := startFixture(t, Config{})
	held := f.holdReads()
	f.dialRaw().write(rawGet)
	<-held
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := f.server.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("expected context.Canceled, got %v", err)
	}
}

func TestOverloadIsRefusedWithRetryAfter(t *testing.T) {
	f := startFixture(t, Config{})
	held := f.holdReads()
	for range newMemoryLimits(0).readCount/3 + 1 {
		f.dialRaw().write(rawGet)
		defer (<-held)()
	}
	f.dialRaw().write(rawGet).readResponse().expectProblem(publicapi.ErrOverloaded, "").expectHeader("Retry-After", "1")
}

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	f := startFixture(t, Config{MaxConnections: 1})
	held := f.holdReads()
	f.dialRaw().write(rawGet)
	defer (<-held)()
	f.dialRaw().readResponse().expectProblem(publicapi.ErrOverloaded, "").expectHeader("Retry-After", "1")
}

// fakeSocket has a chosen remote address, and no network behind it.
type fakeSocket struct {
	net.Conn
	remote   string
	isClosed bool
}

func (socket *fakeSocket) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(socket.remote), 1))
}

func (socket *fakeSocket) Close() error {
	socket.isClosed = true
	return nil
}

func TestFullConnectionTableConvergesOnFairShares(t *testing.T) {
	table, now := newConnectionTable(6), time.Now()
	addBusy := func(addresses ...string) (addedCount int) {
		for index := range 10 {
			if added := table.add(&fakeSocket{remote: addresses[index%len(addresses)]}, now); added != nil {
				added.startRequest()
				addedCount++
			}
		}
		return addedCount
	}
	// The two IPv6 addresses share a /64, so they are one client.
	counts := [4]int{addBusy("2001:db8::1", "2001:db8::2"), addBusy("192.0.2.1"), addBusy("192.0.2.2"), addBusy("2001:db8::3")}
	if counts != [4]int{6, 3, 2, 0} || table.getCount() != 6 {
		t.Errorf("clients added %v connections, and the table has %d", counts, table.getCount())
	}
}

func TestFullConnectionTableEvictsTheLongestIdleConnection(t *testing.T) {
	table, now := newConnectionTable(3), time.Now()
	sockets := []*fakeSocket{{remote: "192.0.2.1"}, {remote: "192.0.2.2"}, {remote: "192.0.2.3"}, {remote: "192.0.2.4"}}
	table.add(sockets[0], now).startRequest()
	for index, socket := range sockets[1:] {
		table.add(socket, now.Add(time.Duration(index+1)*time.Millisecond))
	}
	if sockets[0].isClosed || !sockets[1].isClosed || sockets[2].isClosed || len(table.clientCounts) != 3 {
		t.Error("expected the eviction of only the second connection")
	}
}

func TestPlaintextTokenNeedsLoopbackOrPermission(t *testing.T) {
	f := startFixture(t, Config{})
	for _, test := range []struct {
		remote    string
		isAllowed bool
		expected  *publicapi.Problem
	}{{"192.0.2.1", false, publicapi.ErrPlaintextToken}, {"192.0.2.1", true, nil}, {"::1", false, nil}} {
		authorizer := newAuthorizer(&nodeAccess{lifetime: t.Context(), backend: f.backend, allowPlaintextTokens: test.isAllowed})
		_, problem := authorizer.authorizeRequest(&request{
			origin:  origin{connection: newConnectionTable(1).add(&fakeSocket{remote: test.remote}, time.Now()), arrivedAt: time.Now()},
			headers: netHTTPHeaders{"Authorization": {strings.TrimPrefix(adminAuthorization, "Authorization: ")}},
		}, wire.RoleWrite)
		if (problem == nil) != (test.expected == nil) || (problem != nil && !problem.Is(test.expected)) {
			t.Errorf("%+v: got %v", test, problem)
		}
	}
}

func TestTLSSessionsResume(t *testing.T) {
	files := writeCertificate(t, t.TempDir())
	f := startFixture(t, Config{PublicTLS: files})
	config := newClientTLSConfig(t, files)
	var resumptions []bool
	config.VerifyConnection = func(state tls.ConnectionState) error {
		resumptions = append(resumptions, state.DidResume)
		return nil
	}
	f.transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	f.send("PUT", "/v1/kv/a", "v", adminAuthorization).expectStatus(200)
	f.send("GET", "/v1/kv/a", "").expectBody("v")
	if len(resumptions) != 2 || resumptions[0] || !resumptions[1] {
		t.Errorf("expected only the second handshake to resume, got %v", resumptions)
	}
}

func TestGoClientResumesTLSSessions(t *testing.T) {
	files := writeCertificate(t, t.TempDir())
	f := startFixture(t, Config{PublicTLS: files})
	config, didResume := newClientTLSConfig(t, files), new(atomic.Bool)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		didResume.Store(state.DidResume)
		return nil
	}
	reader, err := client.New(client.Config{Endpoints: []string{f.baseURL}, TLSConfig: config, DisableKeepAlives: true})
	requireNoError(t, err)
	defer reader.Close()
	for range 2 {
		if _, err := reader.Get(t.Context(), "a"); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("expected ErrNotFound, got %v", err)
		}
	}
	if !didResume.Load() {
		t.Error("the second handshake did not resume")
	}
}

func TestCertificateReloads(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	loader := &certificateLoader{files: writeCertificate(t, directory), logger: slog.New(slog.DiscardHandler)}
	first := loader.getCertificate(now)
	requireNoError(t, os.WriteFile(loader.files.KeyFile, []byte("half written"), 0o600))
	if first == nil || loader.getCertificate(now.Add(certificateCheckInterval)) != first {
		t.Fatal("an invalid key replaced the certificate")
	}
	writeCertificate(t, directory)
	if loader.getCertificate(now.Add(2 * certificateCheckInterval)).Leaf.Equal(first.Leaf) {
		t.Error("the new certificate was not loaded")
	}
}
