package publichandler

import (
	"log/slog"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// fixture is a Handler on loopback, and a client of it.
type fixture struct {
	*apitest.Client
	handler  *Handler
	metrics  *listener.RequestMetrics
	listener *listener.Listener
}

type fixtureConfig struct {
	Genesis    wire.Genesis
	TLS        listener.TLSFiles
	UseNetHTTP bool
	// Statuses, unless nil, receives the status of each response.
	Statuses chan int
}

func startFixture(t testing.TB, config fixtureConfig) *fixture {
	backend, metrics := fakebackend.New(), listener.NewRequestMetrics()
	node := nodeaccess.New(t.Context(), backend, config.Genesis, false)
	handler := New(node, Config{AuditRestore: func(*listener.Request, wire.Token, string) error { return nil }}, metrics)
	bound, err := listener.Bind(t.Context(), listener.Config{
		Address: "127.0.0.1:0", TLSFiles: config.TLS, UseNetHTTP: config.UseNetHTTP, MaxConnections: listener.GetDefaultMaxConnections(0),
		Handler: statusRecorder{handler, config.Statuses}, StartResponses: handler.StartResponses, Logger: slog.New(slog.DiscardHandler),
	})
	apitest.RequireNoError(t, err)
	bound.Start()
	return &fixture{apitest.NewClient(t, backend, bound.GetAddress(), config.TLS, bound.Shutdown), handler, metrics, bound}
}

func startAdapterFixture(t *testing.T, adapter apitest.Adapter) *fixture {
	return startFixture(t, fixtureConfig{UseNetHTTP: adapter.UseNetHTTP, TLS: adapter.TLS})
}

func runOnEveryAdapter(t *testing.T, test func(*fixture)) {
	apitest.RunOnEveryAdapter(t, startAdapterFixture, test)
}

// statusRecorder reports the status of each write, also if the client never receives it.
type statusRecorder struct {
	listener.Handler
	statuses chan int
}

func (recorder statusRecorder) ServeRequest(request *listener.Request) listener.Response {
	result := recorder.Handler.ServeRequest(request)
	if recorder.statuses != nil {
		recorder.statuses <- result.Status
	}
	return result
}
