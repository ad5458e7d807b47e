package rpc

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A round pings up to probesPerRound peers. Rounds are minProbeInterval apart, and twice as far after each round
	// without a reply, up to maxProbeInterval.
	probesPerRound                     = 8
	minProbeInterval, maxProbeInterval = 250 * time.Millisecond, 8 * time.Second
	// minMeasuredCount random peers show whether a cluster without zones has several sites.
	minMeasuredCount = 16
	// On slow machines most first samples look like a distance, and thousands of peers would keep every round full. So
	// probes have a budget, which only a peer at another site refills fast: enough for a mixed zone with few distant peers.
	probesPerSecond, probesPerDistance, maxProbeBalance = 1, 2 * mixedShareDivisor, 128
)

// distanceProber pings the peers whose distance neither requests nor their zone reveal. Where each zone is one site,
// it stops after minMeasuredCount peers. Otherwise it measures every peer of the zones that are not.
type distanceProber struct {
	isStarted bool
	// timer is nil between the last round and the next reason for one.
	timer    env.Timer
	interval time.Duration
	hasReply bool
	budget   hedging.Limiter
	// unconfirmed lists the peers that have a candidate to confirm, oldest first.
	unconfirmed []wire.NodeID
	// The scan of the roster advances by stride, which is coprime to its size. Consecutive IDs are often at one site.
	scanIndex, stride int
}

// StartDistanceProbes measures the peers of the current roster and of each later one, without waiting for requests to them.
func (e *Endpoint) StartDistanceProbes() {
	e.prober.isStarted = true
	e.scheduleProbes()
}

// observeRoundTrip records the latency of a request that peer has just answered without waiting.
func (e *Endpoint) observeRoundTrip(peer wire.NodeID, sample time.Duration) {
	p, r := &e.prober, &e.RoundTrip
	wasMeasured := r.peers[peer].hasDistance()
	state := r.addSample(e.Clock.Now(), peer, sample)
	if !wasMeasured && state.distance > r.jitter.getSiteLimit(r.cluster.minimum) {
		p.budget.RecordCall()
	}
	isUnconfirmed := state.needsConfirmation() && !r.isQueueingCommon()
	if isUnconfirmed && len(p.unconfirmed) < 4*probesPerRound && !slices.Contains(p.unconfirmed, peer) {
		p.unconfirmed = append(p.unconfirmed, peer)
	}
	if isUnconfirmed || r.isSummaryOutdated {
		e.scheduleProbes()
	}
}

// limitDistance records the latency of a request for which peer may have waited.
func (e *Endpoint) limitDistance(peer wire.NodeID, latency time.Duration) {
	if e.RoundTrip.limitDistance(e.Clock.Now(), peer, latency); e.RoundTrip.isSummaryOutdated {
		e.scheduleProbes()
	}
}

// scheduleProbes starts a round within minProbeInterval.
func (e *Endpoint) scheduleProbes() {
	p := &e.prober
	if p.timer != nil {
		if p.interval == minProbeInterval {
			return
		}
		p.timer.Stop()
	}
	p.interval, p.timer = minProbeInterval, e.Clock.RunAfter(minProbeInterval, e.runProbeRound)
}

func (e *Endpoint) runProbeRound() {
	p, r := &e.prober, &e.RoundTrip
	r.updateSummaries(e.Clock.Now())
	peers, hasLaterWork := e.selectProbedPeers()
	for _, peer := range peers {
		p.budget.RecordRepeat()
		e.pingPeer(peer, func() { p.hasReply = true })
	}
	if p.timer, p.interval = nil, min(2*p.interval, maxProbeInterval); p.hasReply {
		p.hasReply, p.interval = false, minProbeInterval
	}
	if hasLaterWork || len(peers) > 0 || r.isSummaryOutdated {
		p.timer = e.Clock.RunAfter(p.interval, e.runProbeRound)
	}
}

// selectProbedPeers returns the peers of one round, and reports whether a later round may have others.
func (e *Endpoint) selectProbedPeers() (peers []wire.NodeID, hasLaterWork bool) {
	p, r, now := &e.prober, &e.RoundTrip, e.Clock.Now()
	if r.isQueueingCommon() || !p.budget.AllowsRepeat(now, probesPerRound-1) {
		return nil, true
	}
	for len(p.unconfirmed) > 0 && len(peers) < probesPerRound {
		if peer := p.unconfirmed[0]; r.peers[peer].needsConfirmation() {
			peers = append(peers, peer)
		}
		p.unconfirmed = p.unconfirmed[1:]
	}
	for remaining := len(r.roster); remaining > 0 && len(peers) < probesPerRound; remaining-- {
		p.scanIndex = (p.scanIndex + p.stride) % len(r.roster)
		node := &r.roster[p.scanIndex]
		zone, isZoneKnown := r.zones[node.Zone]
		switch state := r.peers[node.ID]; {
		case slices.Contains(peers, node.ID):
		case !state.hasDistance():
			if !isZoneKnown || zone.isMixed || r.measuredCount < minMeasuredCount || state != nil {
				peers = append(peers, node.ID)
			}
		case state.distance > r.jitter.getSiteLimit(zone.minimum):
			// Reads avoid this peer, so nothing else would show that it was only slow.
			if hasLaterWork = true; now >= state.recheckAt {
				state.postponeRecheck(now)
				peers = append(peers, node.ID)
			}
		}
	}
	return peers, hasLaterWork
}

func (e *Endpoint) setProbedRoster(nodes []wire.Node) {
	p, r := &e.prober, &e.RoundTrip
	r.roster, r.isSummaryOutdated, r.minDistances = nodes, true, r.minDistances[:0]
	if len(nodes) > 1 {
		p.scanIndex, p.stride = e.Random.IntN(len(nodes)), 1+e.Random.IntN(len(nodes))
		for !isCoprime(p.stride, len(nodes)) {
			p.stride++
		}
	}
	if p.isStarted {
		e.scheduleProbes()
	}
}

func isCoprime(first, second int) bool {
	for second != 0 {
		first, second = second, first%second
	}
	return first == 1
}

// pingPeer takes one sample of peer, and then calls onReply. A missing reply raises no suspicion.
func (e *Endpoint) pingPeer(peer wire.NodeID, onReply func()) {
	sentAt := e.Clock.Now()
	race := &Race{Class: wire.ClassBackground, Delay: pingTimeout, Deadline: sentAt + pingTimeout}
	race.RunRound = func(int) {
		race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
			race.Finish()
			e.observeRoundTrip(peer, e.Clock.Now()-sentAt)
			onReply()
		})
	}
	e.StartRace(race)
}
