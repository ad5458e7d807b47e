package rpc

import (
	"slices"
	"sort"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// RoundTrips estimates the latency of requests that a peer answers at once, as the sum of two parts:
//
//   - The distance of a peer is its least round trip, or zero below minDistance. Timeouts add it, and reads prefer the
//     peers that have the least.
//   - The excess is the remainder, and is common to all peers. Only its growth indicates congestion.
//
// One estimate for all peers would take a mix of distances for queueing. One for each zone would fail where zones are
// not sites. So each peer is measured, and its zone only supplies the value until then. See journal/distance.md.
type RoundTrips struct {
	// Excess is the Race.Latency of such requests. It has samples only of peers whose distance is measured.
	Excess hedging.Latency

	self        wire.NodeID
	commonDelay commonDelayEstimator
	jitter      jitterEstimator
	// localPeers has the samples of the peers for which isLocal holds. localPingAt is the time of the last ping for it.
	allPeers, localPeers avoidableDelayEstimator
	localPingAt          time.Duration
	// roster is sorted by ID.
	roster []wire.Node
	// peers has self, and the nodes that have answered a request.
	peers map[wire.NodeID]*peerDistance
	// zones has the zones with a measured peer, and cluster summarizes all measured peers. Both are zero in one data
	// center. They lag behind peers while isSummaryOutdated is set.
	zones             map[string]distanceSummary
	cluster           distanceSummary
	isSummaryOutdated bool
	measuredCount     int
	// summarizedSiteLimit is the limit of this node's site at the last update of the summaries.
	summarizedSiteLimit, nextSummaryAt time.Duration
	// nearDistance is that of IsNear. It and siteCount are updated with the summaries.
	nearDistance time.Duration
	siteCount    int
	// minDistances caches GetMinDistance by node ID, because each read needs that of every member. It is empty from a
	// change of roster or of zones until the next update of the summaries.
	minDistances []time.Duration
}

// distanceSummary describes the distances of a set of measured peers.
type distanceSummary struct {
	// A flood can only lengthen a round trip. So an attacker cannot lower minimum, and needs a quarter of the set to
	// raise upperQuartile.
	minimum, upperQuartile, maximum time.Duration
	// isMixed reports that over 1/mixedShareDivisor of the set is at another distance than minimum.
	isMixed bool
}

const (
	// One in mixedShareDivisor is more than the share of the nodes that an attacker floods.
	mixedShareDivisor = 8
	// nearShareDivisor bounds the factor by which the preference for near nodes can concentrate requests.
	nearShareDivisor = 10
	// maxExcessSample bounds the effect of a few slow peers on a mean.
	maxExcessSample = 250 * time.Millisecond
)

// summarizeDistances sorts distances, which must not be empty.
func (r *RoundTrips) summarizeDistances(distances []time.Duration) distanceSummary {
	slices.Sort(distances)
	last := len(distances) - 1
	return distanceSummary{
		minimum: distances[0], upperQuartile: distances[last-last/4], maximum: distances[last],
		isMixed: distances[last-last/mixedShareDivisor] > r.jitter.getSiteLimit(distances[0]),
	}
}

func newRoundTrips(self wire.NodeID) RoundTrips {
	return RoundTrips{
		Excess:   hedging.Latency{Minimum: 15 * time.Millisecond, Maximum: maxExcessSample, DeviationCount: 4},
		allPeers: newAvoidableDelayEstimator(), localPeers: newAvoidableDelayEstimator(),
		self: self, siteCount: 1, peers: map[wire.NodeID]*peerDistance{self: {isMeasured: true}}, zones: map[string]distanceSummary{},
	}
}

// HasDistantPeer reports whether any peer has a distance. Without one, every distance is zero and every peer is near.
func (r *RoundTrips) HasDistantPeer() bool { return r.cluster.maximum > 0 }

// GetTypicalDistance returns the distance that three quarters of the peers do not exceed.
func (r *RoundTrips) GetTypicalDistance() time.Duration { return r.cluster.upperQuartile }

// GetFarthestDistance returns the greatest distance of any measured peer. One slow peer can raise it.
func (r *RoundTrips) GetFarthestDistance() time.Duration { return r.cluster.maximum }

// GetBase returns the round trip without queueing at the typical distance.
func (r *RoundTrips) GetBase() time.Duration { return r.Excess.GetBase() + r.GetTypicalDistance() }

// GetTimeout returns a round trip that few requests exceed at the typical distance.
func (r *RoundTrips) GetTimeout() time.Duration {
	return r.Excess.GetTimeout() + r.GetTypicalDistance()
}

// GetDistance returns the distance that a timeout must allow for peer. It errs upward until peer is measured.
func (r *RoundTrips) GetDistance(peer wire.NodeID) time.Duration {
	if !r.HasDistantPeer() {
		return 0
	}
	if state := r.peers[peer]; state.hasDistance() {
		return state.distance
	}
	if zone, isKnown := r.zones[r.getZone(peer)]; isKnown {
		return zone.upperQuartile
	}
	return r.cluster.upperQuartile
}

// GetMaxDistance returns the greatest GetDistance of nodes.
func (r *RoundTrips) GetMaxDistance(nodes []wire.NodeID) (distance time.Duration) {
	for _, node := range nodes {
		distance = max(distance, r.GetDistance(node))
	}
	return distance
}

// GetMinDistance returns the distance by which peer is compared with others. It errs downward until peer is measured,
// so that no peer is avoided without evidence.
func (r *RoundTrips) GetMinDistance(peer wire.NodeID) time.Duration {
	if !r.HasDistantPeer() {
		return 0
	}
	if int(peer) < len(r.minDistances) {
		return r.minDistances[peer]
	}
	if state := r.peers[peer]; state.hasDistance() {
		return state.distance
	}
	return r.zones[r.getZone(peer)].minimum
}

// GetNthDistance returns the GetMinDistance within which count of nodes are, or all if there are fewer.
func (r *RoundTrips) GetNthDistance(nodes []wire.NodeID, count int) time.Duration {
	if !r.HasDistantPeer() || len(nodes) == 0 {
		return 0
	}
	// In one data center, few peers have a distance.
	distances := make([]time.Duration, 0, 64)
	for _, node := range nodes {
		if distance := r.GetMinDistance(node); distance > 0 {
			distances = append(distances, distance)
		}
	}
	index := min(count, len(nodes)) - 1 - (len(nodes) - len(distances))
	if index < 0 {
		return 0
	}
	slices.Sort(distances)
	return distances[index]
}

// IsWithin reports that peer is at distance, apart from jitter, or nearer.
func (r *RoundTrips) IsWithin(peer wire.NodeID, distance time.Duration) bool {
	return r.GetMinDistance(peer) <= r.jitter.getSiteLimit(distance)
}

// SpansSites reports that the nearest count of nodes, which include this one, are not all as near as the nearest other one.
func (r *RoundTrips) SpansSites(nodes []wire.NodeID, count int) bool {
	return r.GetNthDistance(nodes, count) > r.jitter.getSiteLimit(r.GetNthDistance(nodes, 2))
}

// MoveNearFirst moves the near ones of nodes to the front, in their order, and returns their count. The near ones are
// the nearest sites that together have over 1/nearShareDivisor of nodes. Differences within a site prefer no node, so
// the nodes of one site get the same result, and an attacker cannot narrow it to a few.
func (r *RoundTrips) MoveNearFirst(nodes []wire.NodeID) (nearCount int) {
	if !r.HasDistantPeer() {
		return len(nodes)
	}
	distance, others := r.getNearDistance(nodes), []wire.NodeID(nil)
	for _, node := range nodes {
		if r.IsWithin(node, distance) {
			nodes[nearCount] = node
			nearCount++
		} else {
			others = append(others, node)
		}
	}
	copy(nodes[nearCount:], others)
	return nearCount
}

func (r *RoundTrips) getNearDistance(nodes []wire.NodeID) time.Duration {
	return r.GetNthDistance(nodes, 1+len(nodes)/nearShareDivisor)
}

// IsNear reports whether MoveNearFirst would count peer, among the whole roster.
func (r *RoundTrips) IsNear(peer wire.NodeID) bool { return r.IsWithin(peer, r.nearDistance) }

// GetSiteCount returns the size of the roster over the number of nodes for which IsNear holds. It is rounded, so that
// the nodes of one site agree on it.
func (r *RoundTrips) GetSiteCount() int { return r.siteCount }

func (r *RoundTrips) findNode(id wire.NodeID) *wire.Node {
	index := sort.Search(len(r.roster), func(index int) bool { return r.roster[index].ID >= id })
	if index == len(r.roster) || r.roster[index].ID != id {
		return nil
	}
	return &r.roster[index]
}

func (r *RoundTrips) getZone(peer wire.NodeID) string {
	if node := r.findNode(peer); node != nil {
		return node.Zone
	}
	return ""
}

// addSample records that peer has answered a request at once, after sample. It returns the state of peer.
func (r *RoundTrips) addSample(now time.Duration, peer wire.NodeID, sample time.Duration) *peerDistance {
	state := r.peers[peer]
	if state == nil {
		state = new(peerDistance)
		r.peers[peer] = state
	}
	previous := *state
	if rise, isRise := state.compareWithLastSample(now, sample); isRise {
		r.addJitterSample(now, rise)
	}
	if state.addSample(now, sample, r.isQueueingCommon()); !state.isMeasured && r.isTypicalOfZone(peer, sample) {
		state.setDistance(now, sample)
	}
	if r.recordChange(peer, previous, state); state.isMeasured {
		excess := sample - state.distance
		r.Excess.Observe(excess)
		r.commonDelay.addSample(peer, now-sample, excess)
		r.allPeers.addSample(peer, now-sample, now, excess, r.Excess.GetBase())
		if r.isLocal(peer) {
			r.localPeers.addSample(peer, now-sample, now, excess, r.Excess.GetBase())
		}
	}
	return state
}

// addJitterSample also has the summaries follow the limit of a site.
func (r *RoundTrips) addJitterSample(now, rise time.Duration) {
	r.jitter.addSample(now, rise)
	if r.HasDistantPeer() && !isSameDistance(r.jitter.getSiteLimit(0), r.summarizedSiteLimit) {
		r.isSummaryOutdated = true
	}
}

// limitDistance records that peer has answered any request after latency.
func (r *RoundTrips) limitDistance(now time.Duration, peer wire.NodeID, latency time.Duration) {
	if !r.HasDistantPeer() {
		return
	}
	if state := r.peers[peer]; state.hasDistance() && latency < state.distance {
		previous := *state
		state.setDistance(now, latency)
		r.recordChange(peer, previous, state)
	}
}

// isTypicalOfZone reports that the measured peers of the zone of peer confirm sample.
func (r *RoundTrips) isTypicalOfZone(peer wire.NodeID, sample time.Duration) bool {
	zone, isKnown := r.zones[r.getZone(peer)]
	return isKnown && isSameDistance(sample, zone.minimum)
}

// isQueueingCommon reports that nearly all measured peers are slower than their distances.
func (r *RoundTrips) isQueueingCommon() bool {
	return r.commonDelay.roundTrip-r.Excess.GetBase() > minDistance
}

func (r *RoundTrips) recordChange(peer wire.NodeID, previous peerDistance, state *peerDistance) {
	if state.isMeasured && int(peer) < len(r.minDistances) {
		r.minDistances[peer] = state.distance
	}
	if previous.isMeasured == state.isMeasured && isSameDistance(previous.distance, state.distance) {
		return
	}
	if !previous.isMeasured {
		r.measuredCount++
	}
	zone := r.getZone(peer)
	if _, isKnown := r.zones[zone]; !isKnown {
		r.zones[zone] = distanceSummary{minimum: state.distance, upperQuartile: state.distance, maximum: state.distance}
		r.minDistances = r.minDistances[:0]
	}
	r.cluster.maximum = max(r.cluster.maximum, state.distance)
	r.isSummaryOutdated = r.HasDistantPeer()
}

// updateSummaries takes time in proportion to the roster. It waits longer the more peers are measured, each of which
// then changes less.
func (r *RoundTrips) updateSummaries(now time.Duration) {
	const intervalPerMeasuredPeer = time.Millisecond
	if !r.isSummaryOutdated || now < r.nextSummaryAt {
		return
	}
	r.nextSummaryAt = now + time.Duration(r.measuredCount)*intervalPerMeasuredPeer
	r.summarizedSiteLimit = r.jitter.getSiteLimit(0)
	const unmeasured = -1
	var all []time.Duration
	byZone := map[string][]time.Duration{}
	if r.minDistances = r.minDistances[:0]; r.HasDistantPeer() && len(r.roster) > 0 {
		r.minDistances = append(r.minDistances, make([]time.Duration, int(r.roster[len(r.roster)-1].ID)+1)...)
	}
	for index := range r.roster {
		node, distance := &r.roster[index], time.Duration(unmeasured)
		if state := r.peers[node.ID]; state.hasDistance() {
			if distance = state.distance; node.ID != r.self {
				all, byZone[node.Zone] = append(all, distance), append(byZone[node.Zone], distance)
			}
		}
		if len(r.minDistances) > 0 {
			r.minDistances[node.ID] = distance
		}
	}
	clear(r.zones)
	for zone, distances := range byZone {
		r.zones[zone] = r.summarizeDistances(distances)
	}
	for index := range r.roster {
		if node := &r.roster[index]; len(r.minDistances) > 0 && r.minDistances[node.ID] == unmeasured {
			r.minDistances[node.ID] = r.zones[node.Zone].minimum
		}
	}
	if r.cluster, r.isSummaryOutdated = (distanceSummary{}), false; len(all) > 0 {
		r.cluster = r.summarizeDistances(all)
	}
	if r.nearDistance, r.siteCount = 0, 1; r.HasDistantPeer() {
		nodes := wire.ListNodeIDs(r.roster)
		r.nearDistance = r.getNearDistance(nodes)
		nearCount := len(slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return !r.IsNear(node) }))
		r.siteCount = (len(r.roster) + nearCount/2) / nearCount
	}
}
