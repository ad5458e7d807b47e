package tstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
)

const (
	// requestRateWindow is the time constant of a node's request rate.
	requestRateWindow = 5 * time.Second
	// A member that has not been asked for loadRefreshInterval counts as idle, so the next barrier asks it.
	loadRefreshInterval = 4 * groupclient.SlotDuration
	// A barrier first asks the group size divided by spareDivisor members more than it needs, or by
	// hedgedSpareDivisor once one has had to hedge. See journal/probing.md.
	spareDivisor       = 8
	hedgedSpareDivisor = 3
)

// requestRateEstimator smooths the growth of the node's counter of peer requests.
type requestRateEstimator struct {
	rate      float64
	count     uint64
	sampledAt time.Duration
}

// measureRate returns the peer requests that this node receives each second.
func (e *requestRateEstimator) measureRate(endpoint *rpc.Endpoint) uint32 {
	now, count := endpoint.Clock.Now(), endpoint.Counters.PeerRequests
	if elapsed := now - e.sampledAt; elapsed >= groupclient.SlotDuration {
		weight := -math.Expm1(-float64(elapsed) / float64(requestRateWindow))
		*e = requestRateEstimator{rate: e.rate + weight*(float64(count-e.count)/elapsed.Seconds()-e.rate), count: count, sampledAt: now}
	}
	return uint32(e.rate)
}

// memberLoad is what barriers have learned of a member.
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

// memberSelector chooses the members that a barrier asks. It prefers the least loaded ones, which spares the leader and
// the nodes that are in several groups. Any majority is correct, so the choice affects only the cost.
type memberSelector struct {
	*membership
	// loads is indexed by member.
	loads []memberLoad
	// spareCount is the number of members that the first round asks beyond a majority.
	spareCount int
}

// getMajorityDistance returns the distance of the nearest majority. It is zero in one data center. After probing, it
// is the distance of three quarters of the members, because a faster reply would reveal that few of the nearest are blocked.
func (s *memberSelector) getMajorityDistance() time.Duration {
	if !s.descriptor.AllowsNearMembers() {
		return s.endpoint.RoundTrip.GetNthDistance(s.nodes, len(s.nodes)*3/4)
	}
	return s.endpoint.RoundTrip.GetNthDistance(s.nodes, s.majority)
}

func (s *memberSelector) isDoubtful(member int) bool {
	return s.loads[member].isRecovering || s.endpoint.IsSuspected(s.nodes[member])
}

// listSiteMembers returns the other members at this one's site that are neither suspected nor recovering.
func (s *memberSelector) listSiteMembers() (members []int) {
	for member, node := range s.nodes {
		if member != s.selfIndex && s.endpoint.RoundTrip.GetMinDistance(node) == 0 && s.endpoint.RoundTrip.GetDistance(node) == 0 && !s.isDoubtful(member) {
			members = append(members, member)
		}
	}
	return members
}

// orderMembers returns the other members that satisfy isEligible. Those within getMajorityDistance come first, by load,
// and equal ones in ring order from this one. Those that are suspected, recovering or set in isAsked come last.
func (s *memberSelector) orderMembers(isAsked []bool, isEligible func(member int) bool) []int {
	members, now := make([]int, 0, len(s.nodes)), s.endpoint.Clock.Now()
	var reserves []int
	for offset := 1; offset < len(s.nodes); offset++ {
		switch member := (s.selfIndex + offset) % len(s.nodes); {
		case !isEligible(member):
		case isAsked[member] || s.isDoubtful(member):
			reserves = append(reserves, member)
		default:
			members = append(members, member)
		}
	}
	roundTrip, majorityDistance := &s.endpoint.RoundTrip, s.getMajorityDistance()
	getDetour := func(member int) time.Duration {
		if roundTrip.IsWithin(s.nodes[member], majorityDistance) {
			return 0
		}
		return roundTrip.GetMinDistance(s.nodes[member])
	}
	slices.SortStableFunc(members, func(first, second int) int {
		return cmp.Or(cmp.Compare(getDetour(first), getDetour(second)), cmp.Compare(s.loads[first].getRequestRate(now), s.loads[second].getRequestRate(now)))
	})
	return append(members, reserves...)
}

// recordRequest counts a member that has never answered in time as loaded with ownRate.
func (s *memberSelector) recordRequest(member int, ownRate uint32) {
	load := &s.loads[member]
	load.requestRate, load.refreshAt = cmp.Or(load.requestRate, ownRate), s.endpoint.Clock.Now()+loadRefreshInterval
}

func (s *memberSelector) recordReply(member int, requestRate uint32) {
	s.loads[member].requestRate, s.loads[member].isRecovering = requestRate, false
}

func (s *memberSelector) recordRefusal(member int) { s.loads[member].isRecovering = true }

// recordHedge makes later barriers ask nearly everyone at first. A hedge delays its readers, which tells an attacker
// that the blocked set holds several members, so each member hedges about once in a group.
func (s *memberSelector) recordHedge() { s.spareCount = len(s.nodes) / hedgedSpareDivisor }
