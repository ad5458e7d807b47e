package httpapi

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

const (
	adminAuthorization = "Authorization: Bearer " + fakebackend.AdminSecret
	testTimeout        = 20 * time.Second
)

// fixture is a server on loopback, its fake backend and an HTTP client.
type fixture struct {
	testing.TB
	server    *Server
	backend   *fakebackend.Backend
	transport *http.Transport
	baseURL   string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startFixture applies modifications before the server starts.
func startFixture(t testing.TB, config Config, modifications ...func(*Server)) *fixture {
	backend := fakebackend.New()
	config.Backend, config.PublicListen, config.AdminListen = backend, "127.0.0.1:0", "127.0.0.1:0"
	server, err := bindServer(config)
	requireNoError(t, err)
	for _, modify := range modifications {
		modify(server)
	}
	server.startListeners()
	result := &fixture{TB: t, server: server, backend: backend, transport: &http.Transport{}, baseURL: "http://" + server.GetPublicAddress()}
	if config.PublicTLS != (TLSFiles{}) {
		result.baseURL = "https://" + server.GetPublicAddress()
		result.transport = &http.Transport{TLSClientConfig: newClientTLSConfig(t, config.PublicTLS), ForceAttemptHTTP2: true}
	}
	t.Cleanup(func() {
		result.transport.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		requireNoError(t, server.Shutdown(ctx))
	})
	return result
}

// runOnEveryAdapter shows that behaviour does not depend on the server library or the HTTP version.
func runOnEveryAdapter(t *testing.T, test func(*fixture)) {
	t.Run("fasthttp", func(t *testing.T) { test(startFixture(t, Config{})) })
	t.Run("nethttp", func(t *testing.T) { test(startFixture(t, Config{UseNetHTTP: true})) })
	t.Run("http2", func(t *testing.T) { test(startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())})) })
}

func writeCertificate(t testing.TB, directory string) TLSFiles {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireNoError(t, err)
	files := TLSFiles{CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	requireNoError(t, os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	requireNoError(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return files
}

func newClientTLSConfig(t testing.TB, files TLSFiles) *tls.Config {
	certificate, err := os.ReadFile(files.CertificateFile)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
}

type testResponse struct {
	testing.TB
	status  int
	header  http.Header
	body    string
	problem publicapi.Problem
	// needsWriteID means that the node had a write ID before it could refuse the request.
	needsWriteID bool
}

func (f *fixture) configureBackend(configure func()) {
	f.backend.Submit(func(api.Operations) { configure() })
}

// send transmits target exactly as given. Each header has the form "Name: value".
func (f *fixture) send(method, target, body string, headers ...string) testResponse {
	f.Helper()
	return f.sendStream(method, target, strings.NewReader(body), headers...)
}

func (f *fixture) sendStream(method, target string, body io.Reader, headers ...string) testResponse {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, f.baseURL, body)
	requireNoError(f, err)
	request.URL.Opaque, request.URL.RawQuery, request.URL.ForceQuery = strings.Cut(target, "?")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	response, err := f.transport.RoundTrip(request)
	requireNoError(f, err)
	defer func() { _ = response.Body.Close() }()
	if request.URL.Scheme == "https" && f.transport.ForceAttemptHTTP2 && response.ProtoMajor != 2 {
		f.Errorf("expected HTTP/2, got %s", response.Proto)
	}
	result := decodeTestResponse(f, response)
	result.needsWriteID = request.Header.Get(publicapi.WriteIDHeader) != ""
	return result
}

func decodeTestResponse(t testing.TB, response *http.Response) testResponse {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	result := testResponse{TB: t, status: response.StatusCode, header: response.Header, body: string(body)}
	if len(body) > 0 && response.Header.Get("Content-Type") == publicapi.ProblemContentType {
		requireNoError(t, json.Unmarshal(body, &result.problem))
	}
	return result
}

func (r testResponse) expectStatus(status int) testResponse {
	r.Helper()
	if r.status != status {
		r.Errorf("expected status %d, got %d with body %.200q", status, r.status, r.body)
	}
	return r
}

func (r testResponse) expectBody(body string) testResponse {
	r.Helper()
	if r.body != body {
		r.Errorf("expected body %.200q, got %.200q", body, r.body)
	}
	return r
}

func (r testResponse) expectHeader(name, value string) testResponse {
	r.Helper()
	if r.header.Get(name) != value {
		r.Errorf("expected header %s: %q, got %q", name, value, r.header.Get(name))
	}
	return r
}

func (r testResponse) expectProblem(problem *publicapi.Problem, outcome api.Outcome) testResponse {
	r.Helper()
	needsWriteID := outcome != "" && (r.needsWriteID || outcome != api.OutcomeNotAttempted)
	if r.problem.Type != problem.Type || r.problem.Outcome != string(outcome) || (needsWriteID && r.problem.WriteID == "") {
		r.Errorf("expected problem %s with outcome %q, got %.300q", problem.Type, outcome, r.body)
	}
	r.expectHeader("Cache-Control", "private, no-cache")
	return r.expectStatus(problem.Status).expectHeader("Access-Control-Allow-Origin", "*").expectHeader(publicapi.ProblemHeader, problem.Type)
}

// rawConnection sends bytes that net/http would not.
type rawConnection struct {
	testing.TB
	socket *net.TCPConn
	stream net.Conn
	reader *bufio.Reader
}

func (f *fixture) dialRaw() rawConnection {
	socket, err := net.DialTCP("tcp", nil, f.server.public.socket.Addr().(*net.TCPAddr))
	requireNoError(f, err)
	requireNoError(f, socket.SetDeadline(time.Now().Add(testTimeout)))
	f.Cleanup(func() { _ = socket.Close() })
	return rawConnection{TB: f, socket: socket, stream: socket, reader: bufio.NewReader(socket)}
}

func (c rawConnection) write(text string) rawConnection {
	c.Helper()
	_, err := io.WriteString(c.stream, text)
	requireNoError(c, err)
	return c
}

func (c rawConnection) readResponse() testResponse {
	c.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	requireNoError(c, err)
	defer func() { _ = response.Body.Close() }()
	return decodeTestResponse(c, response)
}
