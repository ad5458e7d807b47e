package tstore

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
)

const (
	// requestRateWindow is the time constant of a node's request rate.
	requestRateWindow = 5 * time.Second
	// A member that has not been asked for loadRefreshInterval counts as idle, so the next barrier asks it.
	loadRefreshInterval = 4 * groupclient.SlotDuration
)

// requestRateEstimator smooths the growth of the node's counter of peer requests.
type requestRateEstimator struct {
	rate      float64
	count     uint64
	sampledAt time.Duration
}

// measureRequestRate returns the peer requests that this node receives each second.
func (s *Store) measureRequestRate() uint32 {
	e, now, count := &s.requestRate, s.endpoint.Clock.Now(), s.endpoint.Counters.PeerRequests
	if elapsed := now - e.sampledAt; elapsed >= groupclient.SlotDuration {
		weight := -math.Expm1(-float64(elapsed) / float64(requestRateWindow))
		*e = requestRateEstimator{rate: e.rate + weight*(float64(count-e.count)/elapsed.Seconds()-e.rate), count: count, sampledAt: now}
	}
	return uint32(e.rate)
}

// memberLoad is what barriers have learned of a member. They ask the least loaded members, which spares the
// leader and the nodes that are in several groups.
type memberLoad struct {
	requestRate  uint32
	refreshAt    time.Duration
	isRecovering bool
}

func (m memberLoad) getRequestRate(now time.Duration) uint32 {
	if now >= m.refreshAt {
		return 0
	}
	return m.requestRate
}
