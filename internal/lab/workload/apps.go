package workload

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

const (
	// appCount is the number of long-lived reader apps of one generator.
	appCount = 2048
	// One in retryingAppPeriod apps repeats a failed read at once.
	retryingAppPeriod = 10
	// appEndpointCount is small, because a client has a goroutine for each endpoint that it uses.
	appEndpointCount = 8
)

// appFactory creates reader apps, which share no window, budget or suspicion.
type appFactory struct{ template client.Config }

// newAppFactory requires endpoints that client.New accepts.
func newAppFactory(template client.Config) appFactory { return appFactory{template} }

func (f appFactory) createApp() *client.Client {
	config := f.template
	if len(config.Endpoints) > appEndpointCount {
		config.Endpoints = make([]string, appEndpointCount)
		for index := range config.Endpoints {
			config.Endpoints[index] = f.template.Endpoints[rand.IntN(len(f.template.Endpoints))]
		}
	}
	return mustCreateClient(config)
}

func (f appFactory) createApps() clientSet {
	apps := make(clientSet, appCount)
	for index := range apps {
		apps[index] = f.createApp()
	}
	return apps
}

// createPooledApps returns apps that send plain HTTP to pool, which adds TLS if the nodes need it.
func createPooledApps(endpoints []string, pool *dialing.Pool) clientSet {
	plainEndpoints := make([]string, len(endpoints))
	for index, endpoint := range endpoints {
		plainEndpoints[index] = strings.Replace(endpoint, "https://", "http://", 1)
	}
	return newAppFactory(client.Config{Endpoints: plainEndpoints, DialContext: pool.DialContext}).createApps()
}

// readerApps holds the legitimate readers of one generator.
type readerApps struct {
	dialer *dialing.Dialer
	pool   *dialing.Pool
	// unpooled creates apps that open a connection for each attempt.
	unpooled             appFactory
	pooled, reconnecting clientSet
}

func newReaderApps(config Config) *readerApps {
	dialer := config.newDialer(config.ClientAddresses)
	apps := &readerApps{
		dialer: dialer, pool: dialing.NewPool(dialer, len(config.Endpoints)),
		unpooled: newAppFactory(client.Config{
			Endpoints: config.Endpoints, TLSConfig: config.TLSConfig, DialContext: dialer.DialContext, DisableKeepAlives: true,
		}),
	}
	apps.pooled = createPooledApps(config.Endpoints, apps.pool)
	if config.Scenario.Workload.NewConnectionShare > 0 {
		apps.reconnecting = apps.unpooled.createApps()
	}
	return apps
}

func (a *readerApps) close() {
	a.pooled.close()
	a.reconnecting.close()
	a.pool.Close()
}

// appRead is one read of the load.
type appRead struct {
	key       history.KeyIndex
	scheduled time.Time
	phase     history.Phase
	// app is nil for a cold read.
	app        *client.Client
	isRetrying bool
}

func (g *Generator) drawAppRead(random *rand.Rand, scheduled time.Time) appRead {
	appIndex := random.IntN(appCount)
	read := appRead{key: g.drawReadKey(random, scheduled), scheduled: scheduled, phase: history.PhaseLoad, isRetrying: appIndex%retryingAppPeriod == 0}
	switch {
	case random.Float64() < g.workload.ColdClientShare:
		read.phase = history.PhaseColdLoad
	case random.Float64() < g.workload.NewConnectionShare:
		read.app = g.readers.reconnecting[appIndex]
	default:
		read.app = g.readers.pooled[appIndex]
	}
	return read
}

// sendAppRead returns the error of the first call. A retry is another operation, so it cannot undo a miss.
func (g *Generator) sendAppRead(ctx context.Context, read appRead) error {
	if read.app == nil {
		read.app = g.readers.unpooled.createApp()
		defer read.app.Close()
	}
	err := g.readKey(ctx, read.app, read.key, read.phase, read.scheduled)
	if err != nil && read.isRetrying {
		_ = g.readKey(ctx, read.app, read.key, history.PhaseRetry, time.Now())
	}
	return err
}
