package httpapi

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// fixture is a server on loopback, and a client of its public listener.
type fixture struct {
	*apitest.Client
	server *Server
}

func startFixture(t testing.TB, config Config) *fixture {
	return startWrappedFixture(t, config, func(handler listener.Handler) listener.Handler { return handler })
}

func startWrappedFixture(t testing.TB, config Config, wrapHandler func(listener.Handler) listener.Handler) *fixture {
	backend := fakebackend.New()
	config.Backend, config.PublicListen, config.AdminListen = backend, "127.0.0.1:0", "127.0.0.1:0"
	server, err := startServer(config, wrapHandler)
	apitest.RequireNoError(t, err)
	return &fixture{apitest.NewClient(t, backend, server.GetPublicAddress(), config.PublicTLS, server.Shutdown), server}
}
