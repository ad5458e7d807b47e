package admin

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// surveyInterval is the mean time between two surveys in the whole cluster, if every node is scraped.
	surveyInterval = 5 * time.Second
	// surveyLifetime is how long a node exports the result of its survey.
	surveyLifetime = time.Minute
	// scrapeTimeout bounds how long a scrape waits for the event loop and for a survey.
	scrapeTimeout = 2 * time.Second
)

// Surveyor gives scrapes the status of all shards. Each node surveys at an interval that grows with the node count,
// so the cluster's rate of surveys is constant, and which nodes report says nothing about placement. It is goroutine-safe.
type Surveyor struct {
	service *Service
	// mutex guards attemptedAt. A scrape holds it while it waits for its survey, so that a concurrent one has the result too.
	mutex       sync.Mutex
	attemptedAt time.Time
	last        atomic.Pointer[survey]
}

type survey struct {
	status     adminapi.ClusterStatus
	finishedAt time.Time
}

// NewSurveyor returns a surveyor on the node of service.
func NewSurveyor(service *Service) *Surveyor { return &Surveyor{service: service} }

// Scrape returns the status of the node, and the result of its last survey, or nil if that is older than surveyLifetime.
func (s *Surveyor) Scrape(ctx context.Context) (api.NodeStatus, *adminapi.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	status, err := s.service.GetNodeStatus(ctx)
	if err != nil {
		return status, nil, err
	}
	// An unready node surveys too, because no node is ready while all shards wait for a recovery.
	s.runSurveyIfDue(ctx, status)
	if last := s.last.Load(); last != nil && time.Since(last.finishedAt) < surveyLifetime {
		return status, &last.status, nil
	}
	return status, nil, nil
}

// computeTurnAge returns the time since this node's last turn to survey. Multiples of the golden ratio spread the turns
// of any consecutive nodes evenly over the cycle, so some node has a result even while many are down.
// Joining and draining nodes may all be down, so the active nodes have a cycle without them.
func computeTurnAge(status api.NodeStatus) time.Duration {
	isSelf := func(node wire.Node) bool { return node.ID == status.ID }
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node wire.Node) bool { return node.IsDraining })
	if !slices.ContainsFunc(nodes, isSelf) {
		nodes = status.Nodes
	}
	cycle := (surveyInterval * time.Duration(max(1, len(nodes)))).Milliseconds()
	rank := slices.IndexFunc(nodes, isSelf)
	return time.Duration((int64(status.Time)+int64(float64(rank)*math.Phi*float64(cycle)))%cycle) * time.Millisecond
}

// runSurveyIfDue waits for the survey until ctx ends. A slower one serves the next scrape.
func (s *Surveyor) runSurveyIfDue(ctx context.Context, status api.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.attemptedAt.IsZero() {
		s.attemptedAt = now.Add(-surveyLifetime)
	}
	if now.Sub(s.attemptedAt) <= computeTurnAge(status) {
		return
	}
	s.attemptedAt = now
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		surveyContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyLifetime)
		defer cancel()
		if status, err := s.service.GetClusterStatus(surveyContext, wire.Token{}); err == nil {
			s.last.Store(&survey{status: status, finishedAt: time.Now()})
		}
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
