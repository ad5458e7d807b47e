// Package apitest has the HTTP client and the assertions that the tests of httpapi and its subpackages share.
package apitest

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

const (
	AdminAuthorization = "Authorization: Bearer " + fakebackend.AdminSecret
	RawGet             = "GET /v1/kv/a HTTP/1.1\r\nHost: test\r\n\r\n"
	RawPut             = "PUT /v1/kv/a HTTP/1.1\r\nHost: test\r\n"
	// MaxHeldReads is the largest limit on concurrent reads that a node can have.
	MaxHeldReads = 4096
	Timeout      = 20 * time.Second
)

// Client is an HTTP client of one server on loopback, and that server's fake backend.
type Client struct {
	testing.TB
	Backend   *fakebackend.Backend
	Transport *http.Transport
	BaseURL   string
	Address   string
}

// NewClient returns a client of the server at address, which uses TLS unless files is zero. The test's cleanup calls shutdown.
func NewClient(t testing.TB, backend *fakebackend.Backend, address string, files TLSFiles, shutdown func(context.Context) error) *Client {
	client := &Client{TB: t, Backend: backend, Transport: &http.Transport{}, BaseURL: "http://" + address, Address: address}
	if files != (TLSFiles{}) {
		client.BaseURL = "https://" + address
		client.Transport = &http.Transport{TLSClientConfig: NewClientTLSConfig(t, files), ForceAttemptHTTP2: true}
	}
	t.Cleanup(func() {
		client.Transport.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		RequireNoError(t, shutdown(ctx))
	})
	return client
}

// Adapter selects a server library and an HTTP version.
type Adapter struct {
	UseNetHTTP bool
	TLS        TLSFiles
}

// RunOnHTTP1Adapters runs test on a fixture for each library that serves HTTP/1.1.
func RunOnHTTP1Adapters[Fixture any](t *testing.T, startFixture func(*testing.T, Adapter) Fixture, test func(Fixture)) {
	t.Run("fasthttp", func(t *testing.T) { test(startFixture(t, Adapter{})) })
	t.Run("nethttp", func(t *testing.T) { test(startFixture(t, Adapter{UseNetHTTP: true})) })
}

// RunOnEveryAdapter shows that behaviour does not depend on the server library or the HTTP version.
func RunOnEveryAdapter[Fixture any](t *testing.T, startFixture func(*testing.T, Adapter) Fixture, test func(Fixture)) {
	RunOnHTTP1Adapters(t, startFixture, test)
	t.Run("http2", func(t *testing.T) { test(startFixture(t, Adapter{TLS: WriteCertificate(t, t.TempDir())})) })
}

func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (client *Client) ConfigureBackend(configure func()) {
	client.Backend.Submit(func(api.Operations) { configure() })
}

// Send transmits target exactly as given. Each header has the form "Name: value".
func (client *Client) Send(method, target, body string, headers ...string) Response {
	client.Helper()
	return client.SendStream(method, target, strings.NewReader(body), headers...)
}

func (client *Client) SendStream(method, target string, body io.Reader, headers ...string) Response {
	client.Helper()
	request, err := http.NewRequestWithContext(client.Context(), method, client.BaseURL, body)
	RequireNoError(client, err)
	request.URL.Opaque, request.URL.RawQuery, request.URL.ForceQuery = strings.Cut(target, "?")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	response, err := client.Transport.RoundTrip(request)
	RequireNoError(client, err)
	defer func() { _ = response.Body.Close() }()
	if request.URL.Scheme == "https" && client.Transport.ForceAttemptHTTP2 && response.ProtoMajor != 2 {
		client.Errorf("expected HTTP/2, got %s", response.Proto)
	}
	result := DecodeResponse(client, response)
	result.sentWriteID = request.Header.Get(publicapi.WriteIDHeader)
	return result
}

// HoldReads makes each read wait until the test calls the function that it receives from the channel.
func (client *Client) HoldReads() <-chan func() {
	held := make(chan func(), MaxHeldReads)
	client.ConfigureBackend(func() {
		client.Backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
			held <- func() { client.ConfigureBackend(func() { done(api.ReadResult{Version: 1, Value: []byte("v")}, nil) }) }
		}
	})
	return held
}

func NewWriteIDHeader() string {
	return publicapi.WriteIDHeader + ": " + publicapi.NewWriteID().String()
}
