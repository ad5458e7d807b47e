package listener_test

import (
	"cmp"
	"log/slog"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/publichandler"
)

// fixture is a Listener on loopback with the public handler, and a client of it.
type fixture struct {
	*apitest.Client
	listener *listener.Listener
	metrics  *listener.RequestMetrics
}

type fixtureConfig struct {
	TLS            listener.TLSFiles
	UseNetHTTP     bool
	MaxConnections int
}

func newPublicHandler(t testing.TB, backend *fakebackend.Backend, metrics *listener.RequestMetrics) *publichandler.Handler {
	return publichandler.New(nodeaccess.New(t.Context(), backend, wire.Genesis{}, false), publichandler.Config{}, metrics)
}

// startFixture applies modifications before the listener starts.
func startFixture(t testing.TB, config fixtureConfig, modifications ...func(*listener.Listener)) *fixture {
	backend, metrics := fakebackend.New(), listener.NewRequestMetrics()
	handler := newPublicHandler(t, backend, metrics)
	bound, err := listener.Bind(t.Context(), listener.Config{
		Address: "127.0.0.1:0", TLSFiles: config.TLS, UseNetHTTP: config.UseNetHTTP,
		MaxConnections: cmp.Or(config.MaxConnections, listener.GetDefaultMaxConnections(0)),
		Handler:        handler, StartResponses: handler.StartResponses, Logger: slog.New(slog.DiscardHandler),
	})
	apitest.RequireNoError(t, err)
	for _, modify := range modifications {
		modify(bound)
	}
	bound.Start()
	return &fixture{apitest.NewClient(t, backend, bound.GetAddress(), config.TLS, bound.Shutdown), bound, metrics}
}

func startAdapterFixture(t *testing.T, adapter apitest.Adapter) *fixture {
	return startFixture(t, fixtureConfig{UseNetHTTP: adapter.UseNetHTTP, TLS: adapter.TLS})
}

func runOnEveryAdapter(t *testing.T, test func(*fixture)) {
	apitest.RunOnEveryAdapter(t, startAdapterFixture, test)
}

func runOnHTTP1Adapters(t *testing.T, test func(*fixture)) {
	apitest.RunOnHTTP1Adapters(t, startAdapterFixture, test)
}
