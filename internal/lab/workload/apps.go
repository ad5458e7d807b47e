package workload

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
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
type appFactory struct {
	template client.Config
	zone     uint8
}

// attachEndpointList gives template the zones of its endpoints, which newWriterClients must have accepted. The client never
// refreshes that list.
func (c Config) attachEndpointList(template client.Config) client.Config {
	urlsByZone, nodeZones := make([][]string, c.getZoneCount()), c.Scenario.AssignZones()
	for index, url := range template.Endpoints {
		zone := 0
		if nodeZones != nil {
			zone = nodeZones[index]
		}
		urlsByZone[zone] = append(urlsByZone[zone], url)
	}
	list, err := client.NewZonedEndpointList(template.ClusterID, urlsByZone)
	if err != nil {
		panic(err)
	}
	template.EndpointList, template.Endpoints, template.DisableEndpointRefresh = list, nil, true
	return template
}

func newAppFactory(config Config, template client.Config, zone uint8) appFactory {
	return appFactory{config.attachEndpointList(template), zone}
}

func (f appFactory) createApp() zonedClient { return zonedClient{mustCreateClient(f.template), f.zone} }

// createApps returns the part of the long-lived apps that belongs to one zone of the generator of config.
func (f appFactory) createApps(config Config) clientSet {
	apps := make(clientSet, max(appsPerNode*len(config.Endpoints)/config.Count/config.getZoneCount(), retryingAppPeriod))
	for index := range apps {
		apps[index] = f.createApp()
	}
	return apps
}

// createPooledApps returns apps that send plain HTTP to pool, which adds TLS if the nodes need it.
func createPooledApps(config Config, pool *dialing.Pool, zone uint8) clientSet {
	plainEndpoints := make([]string, len(config.Endpoints))
	for index, endpoint := range config.Endpoints {
		plainEndpoints[index] = strings.Replace(endpoint, "https://", "http://", 1)
	}
	return newAppFactory(config, client.Config{ClusterID: config.ClusterID, Endpoints: plainEndpoints, DialContext: pool.DialContext}, zone).createApps(config)
}

// readerApps holds the legitimate readers of one generator in one zone.
type readerApps struct {
	dialer *dialing.Dialer
	pool   *dialing.Pool
	// unpooled creates apps that open a connection for each attempt.
	unpooled             appFactory
	pooled, reconnecting clientSet
	// isolatedUntil is a history.Time. takenPreventedCount is dialer.FileLimitCount at the last takeDialCounts.
	isolatedUntil, takenPreventedCount atomic.Int64
}

func newReaderApps(config Config, zone int) *readerApps {
	dialer := config.newZoneDialer(zone)
	apps := &readerApps{
		dialer: dialer, pool: dialing.NewPool(dialer, len(config.Endpoints), config.getZoneCount()),
		unpooled: newAppFactory(config, client.Config{
			ClusterID: config.ClusterID, Endpoints: config.Endpoints, TLSConfig: config.TLSConfig,
			DialContext: dialer.DialContext, DisableKeepAlives: true,
		}, uint8(zone)),
	}
	apps.replaceApps(config)
	return apps
}

func (a *readerApps) isIsolatedAt(instant history.Time) bool {
	return int64(instant) < a.isolatedUntil.Load()
}

// takeDialCounts returns the pool's own dials, and those that lacked a descriptor, since its last call.
func (a *readerApps) takeDialCounts() (redialCount, preventedCount int64) {
	preventedCount = a.dialer.FileLimitCount.Load()
	return a.pool.TakeRedialCount(), preventedCount - a.takenPreventedCount.Swap(preventedCount)
}

// replaceApps requires that no read is in progress.
func (a *readerApps) replaceApps(config Config) {
	a.pooled.close()
	a.reconnecting.close()
	a.pooled = createPooledApps(config, a.pool, a.unpooled.zone)
	if config.Scenario.Workload.NewConnectionShare > 0 {
		a.reconnecting = a.unpooled.createApps(config)
	}
}

func (a *readerApps) close() {
	a.pooled.close()
	a.reconnecting.close()
}

// appRead is one read of the load.
type appRead struct {
	key       history.KeyIndex
	scheduled time.Time
	phase     history.Phase
	// app has no Client for a cold read.
	app        zonedClient
	isRetrying bool
}

func (g *Generator) pickReaders(random *rand.Rand) *readerApps {
	return g.readers[random.IntN(len(g.readers))]
}

func (g *Generator) drawAppRead(random *rand.Rand, scheduled time.Time) appRead {
	readers := g.pickReaders(random)
	appIndex := random.IntN(len(readers.pooled))
	read := appRead{key: g.drawReadKey(random, scheduled), scheduled: scheduled, phase: history.PhaseLoad, isRetrying: appIndex%retryingAppPeriod == 0}
	switch {
	case random.Float64() < g.workload.ColdClientShare:
		read.phase, read.app.zone = history.PhaseColdLoad, readers.unpooled.zone
	case random.Float64() < g.workload.NewConnectionShare:
		read.app = readers.reconnecting[appIndex]
	default:
		read.app = readers.pooled[appIndex]
	}
	return read
}

// sendAppRead returns the error of the first call. A retry is another operation, so it cannot undo a miss.
func (g *Generator) sendAppRead(ctx context.Context, read appRead) error {
	if read.app.Client == nil {
		read.app = g.readers[read.app.zone].unpooled.createApp()
		defer read.app.Close()
	}
	g.scheduledReadCount.Add(1)
	err := g.readKey(ctx, read.app, read.key, read.phase, read.scheduled)
	if err != nil && read.isRetrying {
		_ = g.readKey(ctx, read.app, read.key, history.PhaseRetry, time.Now())
	}
	return err
}
