package listener_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestTruncatedBodyIsNeverStored(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		for framing, problem := range map[string]*publicapi.Problem{
			"Content-Length: 20000\r\n\r\n" + strings.Repeat("x", 10000):        publicapi.ErrMalformedRequest,
			"Shiftkv-Size: 3\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n": publicapi.ErrSizeMismatch,
		} {
			connection := f.DialRaw().Write(apitest.RawPut + apitest.AdminAuthorization + "\r\n" + framing)
			apitest.RequireNoError(f, connection.Socket.CloseWrite())
			connection.ReadResponse().ExpectProblem(problem, api.OutcomeNotAttempted)
		}
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
	})
}

func TestTokenIsCheckedBeforeTheBody(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		f.DialRaw().Write(apitest.RawPut+"Content-Length: 1000000\r\n\r\nx").ReadResponse().ExpectProblem(publicapi.ErrUnauthenticated, api.OutcomeNotAttempted)
		f.DialRaw().Write(apitest.RawPut+"Content-Length: 5\r\nExpect: 100-continue\r\n\r\n").ReadResponse().ExpectProblem(publicapi.ErrUnauthenticated, api.OutcomeNotAttempted)
		connection := f.DialRaw().Write(apitest.RawPut + apitest.AdminAuthorization + "\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n")
		connection.ReadResponse().ExpectStatus(100)
		connection.Write("hello").ReadResponse().ExpectStatus(200)
		connection.Write(apitest.RawGet).ReadResponse().ExpectBody("hello")
		if count := f.metrics.RequestCount.Load(); count != 4 {
			f.Errorf("expected 4 requests, counted %d", count)
		}
	})
}

func TestClientThatSendsAnOversizedBodyFirstReceivesTheError(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		f.DialRaw().Write(apitest.RawPut+apitest.AdminAuthorization+"\r\nContent-Length: 16777216\r\n\r\n"+strings.Repeat("x", 16*wire.MaxValueSize)).
			ReadResponse().ExpectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
	})
}

func TestMalformedHTTP(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.DialRaw().Write("GET /v1/kv/a HTTP/1.1\r\nHost: test\r\nX: "+strings.Repeat("x", listener.MaxHeaderSize)+"\r\n\r\n").
		ReadResponse().ExpectProblem(publicapi.ErrHeaderTooLarge, "")
	for _, text := range []string{"nonsense\r\n\r\n", apitest.RawPut + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", apitest.RawPut + "Content-Length: -1\r\n\r\n"} {
		f.DialRaw().Write(text).ReadResponse().ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	f.DialRaw().Write("GET /v1/kv/100% HTTP/1.1\r\nHost: test\r\n\r\n").ReadResponse().ExpectProblem(publicapi.ErrInvalidKey, "")
	f.DialRaw().Write("GET http://test/v1/kv/a HTTP/1.1\r\nHost: test\r\n\r\n").ReadResponse().ExpectProblem(publicapi.ErrKeyNotFound, "")
}

func TestShutdownDrainsRequestsAndClosesIdleConnections(t *testing.T) {
	runOnHTTP1Adapters(t, func(f *fixture) {
		idle := f.DialRaw().Write(apitest.RawGet)
		idle.ReadResponse().ExpectStatus(404)
		held := f.HoldReads()
		busy := f.DialRaw().Write(apitest.RawGet)
		completeRead := <-held
		stopped := make(chan error, 1)
		go func() { stopped <- f.listener.Shutdown(f.Context()) }()
		if _, err := idle.Reader.ReadByte(); !errors.Is(err, io.EOF) {
			f.Errorf("expected EOF on the idle connection, got %v", err)
		}
		if len(stopped) > 0 {
			f.Error("Shutdown returned during a request")
		}
		completeRead()
		busy.ReadResponse().ExpectBody("v")
		apitest.RequireNoError(f, <-stopped)
	})
}

func TestShutdownEndsWithItsContext(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	held := f.HoldReads()
	f.DialRaw().Write(apitest.RawGet)
	<-held
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := f.listener.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("expected context.Canceled, got %v", err)
	}
}

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	f := startFixture(t, fixtureConfig{MaxConnections: 1})
	held := f.HoldReads()
	f.DialRaw().Write(apitest.RawGet)
	defer (<-held)()
	f.DialRaw().ReadResponse().ExpectProblem(publicapi.ErrOverloaded, "").ExpectHeader("Retry-After", "1")
}

func TestTLSSessionsResume(t *testing.T) {
	files := apitest.WriteCertificate(t, t.TempDir())
	f := startFixture(t, fixtureConfig{TLS: files})
	config := apitest.NewClientTLSConfig(t, files)
	var resumptions []bool
	config.VerifyConnection = func(state tls.ConnectionState) error {
		resumptions = append(resumptions, state.DidResume)
		return nil
	}
	f.Transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectStatus(200)
	f.Send("GET", "/v1/kv/a", "").ExpectBody("v")
	if len(resumptions) != 2 || resumptions[0] || !resumptions[1] {
		t.Errorf("expected only the second handshake to resume, got %v", resumptions)
	}
}

func TestGoClientResumesTLSSessions(t *testing.T) {
	files := apitest.WriteCertificate(t, t.TempDir())
	f := startFixture(t, fixtureConfig{TLS: files})
	config, didResume := apitest.NewClientTLSConfig(t, files), new(atomic.Bool)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		didResume.Store(state.DidResume)
		return nil
	}
	reader, err := client.New(client.Config{Endpoints: []string{f.BaseURL}, TLSConfig: config, DisableKeepAlives: true})
	apitest.RequireNoError(t, err)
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
