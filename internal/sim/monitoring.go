package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

const (
	// scrapeInterval is that of deploy/prometheus.yaml.
	scrapeInterval = 15 * time.Second
	// monitoringDrainTimeout exceeds the timeout of a survey, which outlasts its scrape.
	monitoringDrainTimeout = 2 * time.Minute
)

// Monitoring scrapes every node and checks the cluster's health, through the code that serves those requests. It must be
// used in a synctest bubble, whose clock it advances together with the cluster's.
type Monitoring struct {
	// ScrapeCounts and HealthCheckCounts count the requests that have ended.
	ScrapeCounts, HealthCheckCounts RequestCounts

	cluster *Cluster
	clients []monitoringClient
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// RequestCounts counts requests by their outcome.
type RequestCounts struct{ Succeeded, Failed atomic.Int64 }

// monitoringClient has the tasks of one goroutine, which are thus in a deterministic order.
type monitoringClient struct {
	node    wire.NodeID
	backend *queuedBackend
}

// StartMonitoring scrapes each node every scrapeInterval, and runs "status --check" as often through each of checkedNodes.
func (c *Cluster) StartMonitoring(checkedNodes []wire.NodeID) *Monitoring {
	m, token := &Monitoring{cluster: c}, c.Genesis.Tokens[0]
	m.ctx, m.cancel = context.WithCancel(context.Background())
	confirmReader := func(service *admin.Service) error {
		_, err := service.ConfirmToken(m.ctx, token, api.SourcePeerSample)
		return err
	}
	for index, id := range c.ListNodes() {
		surveyor, service := admin.NewSurveyor(m.addService(id)), m.addService(id)
		m.repeatRequest(index, len(c.nodes), &m.ScrapeCounts, func() error {
			if _, _, err := surveyor.Scrape(m.ctx); err != nil {
				return err
			}
			return confirmReader(service)
		})
	}
	for index, id := range checkedNodes {
		statusService, healthService := m.addService(id), m.addService(id)
		m.repeatRequest(index, len(checkedNodes), &m.HealthCheckCounts, func() error {
			if _, err := statusService.GetClusterStatus(m.ctx, token); err != nil {
				return err
			}
			return confirmReader(statusService)
		})
		m.repeatRequest(index, len(checkedNodes), &m.HealthCheckCounts, func() error {
			if _, err := healthService.GetRecentClusterHealth(m.ctx, token); err != nil {
				return err
			}
			return confirmReader(healthService)
		})
	}
	return m
}

func (m *Monitoring) addService(id wire.NodeID) *admin.Service {
	backend := new(queuedBackend)
	m.clients = append(m.clients, monitoringClient{id, backend})
	return &admin.Service{Backend: backend, Genesis: m.cluster.Genesis}
}

// repeatRequest spreads the requests of clientCount clients evenly over scrapeInterval, by clientIndex.
func (m *Monitoring) repeatRequest(clientIndex, clientCount int, counts *RequestCounts, sendRequest func() error) {
	m.running.Go(func() {
		for nextAt := time.Now().Add(scrapeInterval * time.Duration(clientIndex) / time.Duration(clientCount)); ; nextAt = nextAt.Add(scrapeInterval) {
			select {
			case <-m.ctx.Done():
				return
			case <-time.After(time.Until(nextAt)):
			}
			if sendRequest() == nil {
				counts.Succeeded.Add(1)
			} else {
				counts.Failed.Add(1)
			}
		}
	})
}

// RunFor replaces Cluster.RunFor while the monitoring runs.
func (m *Monitoring) RunFor(duration time.Duration) {
	for range duration / adminPollInterval {
		time.Sleep(adminPollInterval)
		synctest.Wait()
		for _, client := range m.clients {
			client.backend.startTasks(m.cluster.nodes[client.node])
		}
		m.cluster.RunFor(adminPollInterval)
	}
}

// Stop waits for the end of every goroutine.
func (m *Monitoring) Stop() {
	m.cancel()
	m.running.Wait()
	time.Sleep(monitoringDrainTimeout)
}
