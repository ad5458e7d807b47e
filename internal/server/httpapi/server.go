// Package httpapi serves a node's public HTTP API and its administration API.
//
// A listener accepts connections and passes their requests to a handler, through an adapter for fasthttp
// (HTTP/1.1) or for net/http (HTTP/2, and administration). Handlers do not depend on either library.
package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
)

// Config configures a Server.
type Config struct {
	Backend api.Backend
	// Genesis is the node's cluster file.
	Genesis wire.Genesis
	// AuditLog records administrative actions. If it is nil, only Logger does.
	AuditLog *audit.Log
	// DataDirectory is where an administrator proves access to the node, if no shard can confirm their token.
	DataDirectory string
	// PublicListen and AdminListen are TCP addresses in the form HOST:PORT.
	PublicListen, AdminListen string
	PublicTLS, AdminTLS       TLSFiles
	// AllowPlaintextTokens accepts tokens on connections that use neither TLS nor loopback. Set it only
	// behind a proxy that terminates TLS, or on a test network.
	AllowPlaintextTokens bool
	// MemoryLimit is that of the whole process, and sizes the limits of the public listener. The default is 256 MiB.
	MemoryLimit int64
	// MaxConnections limits the connections of the public listener. The default follows MemoryLimit.
	MaxConnections int
	// UseNetHTTP serves public HTTP/1.1 with net/http instead of fasthttp. It gains the standard library's
	// parser, and is off because it costs more CPU for each read. Turn it on to avoid a defect in fasthttp,
	// or to repeat the comparison in journal/http-server.md.
	UseNetHTTP bool
	// Registry receives the server's metrics, and is served as /metrics. The default is a new registry.
	Registry *prometheus.Registry
	// Logger defaults to one that discards its records.
	Logger *slog.Logger
}

// Server is the two listeners of a node.
type Server struct {
	public, admin *listener
	metrics       *requestMetrics
	cancel        context.CancelFunc
}

// Start binds both listeners, and serves them until Shutdown.
func Start(config Config) (*Server, error) {
	server, err := bindServer(config)
	if err == nil {
		server.startListeners()
	}
	return server, err
}

func (server *Server) startListeners() {
	server.public.start()
	server.admin.start()
}

func bindServer(config Config) (*Server, error) {
	if config.PublicListen == "" || config.AdminListen == "" {
		return nil, errors.New("both PublicListen and AdminListen must be set")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	lifetime, cancel := context.WithCancel(context.Background())
	server := &Server{metrics: newRequestMetrics(), cancel: cancel}
	if err := server.bindListeners(lifetime, config); err != nil {
		cancel()
		for _, bound := range []*listener{server.public, server.admin} {
			if bound != nil {
				_ = bound.socket.Close()
				bound.yielder.closePipe()
			}
		}
		return nil, err
	}
	return server, nil
}

func (server *Server) bindListeners(lifetime context.Context, config Config) error {
	node := &nodeAccess{lifetime: lifetime, backend: config.Backend, allowPlaintextTokens: config.AllowPlaintextTokens}
	node.genesis, node.clusterID = &config.Genesis, fmt.Sprintf("%x", config.Genesis.ClusterID)
	var err error
	publicHandler, adminHandler := newPublicHandler(node, config, server.metrics), newAdminHandler(node, config, server.metrics)
	publicHandler.auditRestore = adminHandler.auditRestore
	server.public, err = bindListener(lifetime, listenerConfig{
		address: config.PublicListen, tlsFiles: config.PublicTLS, logger: config.Logger, useNetHTTP: config.UseNetHTTP,
		maxConnections: cmp.Or(config.MaxConnections, GetDefaultMaxConnections(config.MemoryLimit)),
		readRefusal:    newReadRefusal(node.clusterID, server.metrics),
		memoryLimit:    config.MemoryLimit,
		handler:        publicHandler,
	})
	if err != nil {
		return fmt.Errorf("public listener: %w", err)
	}
	go adminHandler.stalls.run(node)
	server.admin, err = bindListener(lifetime, listenerConfig{
		address: config.AdminListen, tlsFiles: config.AdminTLS, logger: config.Logger, useNetHTTP: true,
		maxConnections: maxAdminConnections,
		handler:        adminHandler,
	})
	if err != nil {
		return fmt.Errorf("administration listener: %w", err)
	}
	return registerMetrics(config.Registry, node, server.metrics, server.public.connections)
}

// Shutdown stops accepting connections, and waits for the requests in progress. When ctx ends first, it
// closes their connections and returns the context's error. Stop the backend only afterwards.
func (server *Server) Shutdown(ctx context.Context) error {
	defer server.cancel()
	return cmp.Or(server.public.shutdown(ctx), server.admin.shutdown(ctx))
}

// GetClientRequestCount returns the number of requests that the public listener has received.
func (server *Server) GetClientRequestCount() uint64 { return server.metrics.requestCount.Load() }

// GetPublicAddress returns the address that the public listener is bound to.
func (server *Server) GetPublicAddress() string { return server.public.socket.Addr().String() }

// GetAdminAddress returns the address that the administration listener is bound to.
func (server *Server) GetAdminAddress() string { return server.admin.socket.Addr().String() }
