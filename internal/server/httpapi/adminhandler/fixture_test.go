package adminhandler

import (
	"log/slog"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// fixture is a client of a Handler on loopback.
type fixture struct{ *apitest.Client }

type fixtureConfig struct {
	Genesis       wire.Genesis
	AuditLog      *audit.Log
	DataDirectory string
}

func startFixture(t testing.TB, config fixtureConfig) *fixture {
	backend, logger := fakebackend.New(), slog.New(slog.DiscardHandler)
	handler := New(nodeaccess.New(t.Context(), backend, config.Genesis, false),
		Config{AuditLog: config.AuditLog, DataDirectory: config.DataDirectory, Logger: logger}, listener.NewRequestMetrics())
	bound, err := listener.Bind(t.Context(), listener.Config{Address: "127.0.0.1:0", MaxConnections: 16, UseNetHTTP: true, Handler: handler, Logger: logger})
	apitest.RequireNoError(t, err)
	bound.Start()
	return &fixture{apitest.NewClient(t, backend, bound.GetAddress(), apitest.TLSFiles{}, bound.Shutdown)}
}
