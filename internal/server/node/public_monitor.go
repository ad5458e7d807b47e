package node

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxPublicProbeInterval is twice the least time between two probes. A failure does not shorten it.
const maxPublicProbeInterval = 40 * time.Second

// publicMonitor probes the public URL of the next active node in the roster, so each node sends and receives one probe at any
// cluster size. A probe of its own URL would pass no firewall outside the machine.
type publicMonitor struct {
	logger *slog.Logger
	latest atomic.Pointer[publicProbeResult]
}

type publicProbeResult struct {
	peer      wire.NodeID
	isServing bool
}

// run returns when ctx ends.
func (m *publicMonitor) run(ctx context.Context, getStatus func(context.Context) (api.NodeStatus, error)) {
	const spread = maxPublicProbeInterval / 2
	for delay := rand.N(spread); sleepUntilDone(ctx, delay); delay = spread + rand.N(spread) {
		if status, err := getStatus(ctx); err == nil {
			m.probeSuccessor(ctx, status)
		}
	}
}

func (m *publicMonitor) probeSuccessor(ctx context.Context, status api.NodeStatus) {
	active := slices.DeleteFunc(slices.Clone(status.Nodes), func(node wire.Node) bool { return node.IsDraining || node.PendingSteps.HasJoin() })
	index := slices.IndexFunc(active, func(node wire.Node) bool { return node.ID == status.ID })
	if index < 0 {
		m.latest.Store(nil)
		return
	}
	peer := active[(index+1)%len(active)]
	err := failover.Network{Resolver: new(failover.Resolver)}.ProbePublicURL(ctx, hex.EncodeToString(status.ClusterID[:]), peer.PublicURL)
	// A node does not know which authorities the clients trust.
	result := publicProbeResult{peer: peer.ID, isServing: err == nil || errors.Is(err, failover.ErrUnknownAuthority)}
	if previous := m.latest.Swap(&result); !result.isServing && ctx.Err() == nil && (previous == nil || *previous != result) {
		m.logger.Info("the public URL of a peer fails from this node", "peer", peer.ID, "url", peer.PublicURL, "error", err)
	}
}

func (m *publicMonitor) collectMetrics(metrics chan<- prometheus.Metric) {
	result, value := m.latest.Load(), 0.0
	if result == nil {
		return
	}
	if result.isServing {
		value = 1
	}
	metricSink(metrics).addMetric(prometheus.GaugeValue, "peer_public_url_up",
		"1 if the public URL of the node with the ID peer has answered this node's last probe, with a current certificate for its host.",
		value, prometheus.Labels{"peer": strconv.Itoa(int(result.peer))})
}
