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
	// appsPerNode spreads the reads evenly, although each app keeps to a few nodes.
	appsPerNode = 64
	// One in retryingAppPeriod apps repeats a failed read at once.
	retryingAppPeriod = 10
)

// appFactory creates reader apps, which share no window, budget or suspicion.
type appFactory struct{ template client.Config }

// newAppFactory requires endpoints that newWriterClients has accepted. Every app has the whole list, and never refreshes it.
func newAppFactory(template client.Config) appFactory {
	list, err := client.NewEndpointList(template.ClusterID, template.Endpoints)
	if err != nil {
		panic(err)
	}
	template.EndpointList, template.Endpoints, template.DisableEndpointRefresh = list, nil, true
	return appFactory{template}
}

func (f appFactory) createApp() *client.Client { return mustCreateClient(f.template) }

// createApps returns the part of the long-lived apps that belongs to the generator of config.
func (f appFactory) createApps(config Config) clientSet {
	apps := make(clientSet, max(appsPerNode*len(config.Endpoints)/config.Count, retryingAppPeriod))
	for index := range apps {
		apps[index] = f.createApp()
	}
	return apps
}

// createPooledApps returns apps that send plain HTTP to pool, which adds TLS if the nodes need it.
func createPooledApps(config Config, pool *dialing.Pool) clientSet {
	plainEndpoints := make([]string, len(config.Endpoints))
	for index, endpoint := range config.Endpoints {
		plainEndpoints[index] = strings.Replace(endpoint, "https://", "http://", 1)
	}
	return newAppFactory(client.Config{ClusterID: config.ClusterID, Endpoints: plainEndpoints, DialContext: pool.DialContext}).createApps(config)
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
			ClusterID: config.ClusterID, Endpoints: config.Endpoints, TLSConfig: config.TLSConfig,
			DialContext: dialer.DialContext, DisableKeepAlives: true,
		}),
	}
	apps.replaceApps(config)
	return apps
}

// replaceApps keeps the pooled connections. No read may be in progress.
func (a *readerApps) replaceApps(config Config) {
	a.pooled.close()
	a.reconnecting.close()
	a.pooled = createPooledApps(config, a.pool)
	if config.Scenario.Workload.NewConnectionShare > 0 {
		a.reconnecting = a.unpooled.createApps(config)
	}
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
	appIndex := random.IntN(len(g.readers.pooled))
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
