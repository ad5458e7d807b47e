// Package httpapi serves a node's public HTTP API and its administration API.
//
// It connects one listener.Listener to a publichandler.Handler, and another to an adminhandler.Handler.
package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/adminhandler"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/publichandler"
)

const maxAdminConnections = 128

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
	PublicTLS, AdminTLS       listener.TLSFiles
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
	public, admin *listener.Listener
	metrics       *listener.RequestMetrics
	cancel        context.CancelFunc
}

// Start binds both listeners, and serves them until Shutdown.
func Start(config Config) (*Server, error) {
	return startServer(config, func(unwrapped listener.Handler) listener.Handler { return unwrapped })
}

// startServer passes each handler through wrapHandler.
func startServer(config Config, wrapHandler func(listener.Handler) listener.Handler) (*Server, error) {
	if config.PublicListen == "" || config.AdminListen == "" {
		return nil, errors.New("both PublicListen and AdminListen must be set")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	lifetime, cancel := context.WithCancel(context.Background())
	server := &Server{metrics: listener.NewRequestMetrics(), cancel: cancel}
	if err := server.bindListeners(lifetime, config, wrapHandler); err != nil {
		cancel()
		for _, bound := range []*listener.Listener{server.public, server.admin} {
			if bound != nil {
				_ = bound.Shutdown(lifetime)
			}
		}
		return nil, err
	}
	server.public.Start()
	server.admin.Start()
	return server, nil
}

func (server *Server) bindListeners(lifetime context.Context, config Config, wrapHandler func(listener.Handler) listener.Handler) (err error) {
	node := nodeaccess.New(lifetime, config.Backend, config.Genesis, config.AllowPlaintextTokens)
	adminHandler := adminhandler.New(node, adminhandler.Config{
		AuditLog: config.AuditLog, DataDirectory: config.DataDirectory, Registry: config.Registry, Logger: config.Logger, MemoryLimit: config.MemoryLimit,
	}, server.metrics)
	publicHandler := publichandler.New(node, publichandler.Config{MemoryLimit: config.MemoryLimit, AuditRestore: adminHandler.AuditRestore}, server.metrics)
	server.public, err = listener.Bind(lifetime, listener.Config{
		Address: config.PublicListen, TLSFiles: config.PublicTLS, Logger: config.Logger, UseNetHTTP: config.UseNetHTTP,
		MaxConnections: cmp.Or(config.MaxConnections, listener.GetDefaultMaxConnections(config.MemoryLimit)),
		MemoryLimit:    config.MemoryLimit,
		Handler:        wrapHandler(publicHandler),
		StartResponses: publicHandler.StartResponses,
	})
	if err != nil {
		return fmt.Errorf("public listener: %w", err)
	}
	_, err = api.Call(lifetime, config.Backend, func(operations api.Operations, done func(struct{}, error)) {
		operations.ObserveSuccession(func(record wire.Succession) {
			if record.IsRetired() {
				go server.public.EndEventStreams(publicHandler.Retire(record))
			}
		})
		done(struct{}{}, nil)
	})
	if err != nil {
		return err
	}
	go adminHandler.MonitorStalls()
	server.admin, err = listener.Bind(lifetime, listener.Config{
		Address: config.AdminListen, TLSFiles: config.AdminTLS, Logger: config.Logger, UseNetHTTP: true,
		MaxConnections: maxAdminConnections,
		Handler:        wrapHandler(adminHandler),
	})
	if err != nil {
		return fmt.Errorf("administration listener: %w", err)
	}
	for _, collector := range append(server.metrics.GetCollectors(server.public.GetConnections()), adminhandler.NewNodeCollector(node)) {
		if err := config.Registry.Register(collector); err != nil {
			return fmt.Errorf("register HTTP metrics: %w", err)
		}
	}
	return nil
}

// Shutdown stops accepting connections, and waits for the requests in progress. When ctx ends first, it
// closes their connections and returns the context's error. Stop the backend only afterwards.
func (server *Server) Shutdown(ctx context.Context) error {
	defer server.cancel()
	return cmp.Or(server.public.Shutdown(ctx), server.admin.Shutdown(ctx))
}

// GetClientRequestCount returns the number of requests that the public listener has received.
func (server *Server) GetClientRequestCount() uint64 { return server.metrics.RequestCount.Load() }

// GetTrafficReport describes the last seconds of the public listener.
func (server *Server) GetTrafficReport() wire.TrafficReport {
	return server.public.GetConnections().GetTrafficMonitor().GetReport(time.Now())
}

// GetPublicAddress returns the address that the public listener is bound to.
func (server *Server) GetPublicAddress() string { return server.public.GetAddress() }

// GetAdminAddress returns the address that the administration listener is bound to.
func (server *Server) GetAdminAddress() string { return server.admin.GetAddress() }

// GetCertificateExpiry returns the earliest expiry in the chains that the listeners serve now, or the zero time
// without TLS. It may read the certificate files.
func (server *Server) GetCertificateExpiry() (time.Time, error) {
	publicExpiries, publicErr := server.public.GetCertificateChainExpiries()
	adminExpiries, adminErr := server.admin.GetCertificateChainExpiries()
	expiries := slices.Concat(publicExpiries, adminExpiries)
	if err := cmp.Or(publicErr, adminErr); err != nil || len(expiries) == 0 {
		return time.Time{}, err
	}
	return slices.MinFunc(expiries, time.Time.Compare), nil
}
