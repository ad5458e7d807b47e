package hedging

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// First attempts go to the near zones. Every repeat goes to the zone that its call has tried least, so blocking the near zones
// costs a read one hedge. An attacker can make a zone seem farther, but none nearer. journal/client-zones.md has the measurements.
const (
	// A client ignores the zones of a list with more than maxZoneCount, which are racks rather than regions.
	maxZoneCount = 16
	// The near zones have at least 1/nearShareDivisor of the nodes, so a small zone does not get all readers. They include those
	// that are at most nearMargin farther.
	nearShareDivisor = 4
	nearMargin       = 10 * time.Millisecond
	// A zone is down after maxZoneLossCount losses with no answer in between. It then ranks as if a call had tried it that often.
	maxZoneLossCount = 3
	// A zone is probed again after zoneProbeInterval, or after zoneRetryInterval if it is down, the probe was lost, or its
	// only sample may exclude it from the near zones.
	zoneProbeInterval, zoneRetryInterval = 5 * time.Minute, 10 * time.Second
)

type zone struct {
	nodes []string
	// preferred holds nodes that were drawn at random and have not been late since. First attempts share its first elements.
	preferred []string
	// roundTrip is the lesser of the last two samples, because a retransmission may have delayed one. It is zero before the first.
	roundTrip, lastSample, nextProbeAt time.Duration
	lossCount                          int
	isNear                             bool
}

func (z *zone) isDown() bool { return z.lossCount >= maxZoneLossCount }

// findZone returns nil for a node that has left the list.
func (s *Selector) findZone(node string) *zone {
	for _, candidate := range s.zones {
		if _, isListed := slices.BinarySearch(candidate.nodes, node); isListed {
			return candidate
		}
	}
	return nil
}

// StartZoneProbe follows an answered call. It returns a node to which the owner sends two probes in a row. The first opens the
// connection, and the owner passes the latency of the second to RecordRoundTrip. A client that makes one call sends none.
func (s *Selector) StartZoneProbe(class *Class, now time.Duration) (node string, isDue bool) {
	if len(s.zones) == 1 || s.answerCount < 2 || class.throttle.isActive(now) {
		return "", false
	}
	for _, probed := range s.zones {
		if now >= probed.nextProbeAt {
			probed.nextProbeAt = now + zoneRetryInterval
			return s.selectFromZone(probed, 1, now, func(string) bool { return true })
		}
	}
	return "", false
}

// RecordRoundTrip counts an answered probe. The owner passes the node of any other to RecordLoss.
func (s *Selector) RecordRoundTrip(node string, roundTrip, now time.Duration) {
	if probed := s.findZone(node); probed != nil {
		sample, interval := max(roundTrip, time.Millisecond), zoneProbeInterval
		if probed.lastSample == 0 && sample > nearMargin {
			interval = zoneRetryInterval
		}
		probed.roundTrip, probed.lastSample = min(sample, cmp.Or(probed.lastSample, sample)), sample
		probed.nextProbeAt, probed.lossCount = now+interval, 0
		s.updateNearZones()
	}
}

func (s *Selector) recordZoneLoss(lost *zone, now time.Duration) {
	if lost == nil {
		return
	}
	if lost.lossCount++; lost.lossCount == maxZoneLossCount {
		lost.nextProbeAt = min(lost.nextProbeAt, now+zoneRetryInterval)
		s.updateNearZones()
	}
}

func (s *Selector) recordZoneAnswer(answering *zone) {
	if answering == nil {
		return
	}
	wasDown := answering.isDown()
	if answering.lossCount = 0; wasDown {
		s.updateNearZones()
	}
}

// updateNearZones leaves at least one zone near. One that is not measured yet is near.
func (s *Selector) updateNearZones() {
	available := slices.DeleteFunc(slices.Clone(s.zones), (*zone).isDown)
	if len(available) == 0 {
		available = slices.Clone(s.zones)
	}
	slices.SortStableFunc(available, func(first, second *zone) int { return cmp.Compare(first.roundTrip, second.roundTrip) })
	limit, nodeCount := time.Duration(math.MaxInt64), 0
	for _, measured := range available {
		if measured.roundTrip == 0 {
			continue
		}
		if nodeCount += len(measured.nodes); nodeCount*nearShareDivisor >= len(s.nodes) {
			limit = measured.roundTrip + nearMargin
			break
		}
	}
	for _, candidate := range s.zones {
		candidate.isNear = candidate.roundTrip <= limit && slices.Contains(available, candidate)
	}
}

// selectNearZone draws one of width fixed positions among the nodes of the near zones. It returns that position's zone, and the
// zone's share of width.
func (s *Selector) selectNearZone() (selected *zone, width int) {
	if len(s.zones) == 1 {
		return s.zones[0], s.width
	}
	nodeCount := 0
	for _, candidate := range s.zones {
		if candidate.isNear {
			nodeCount += len(candidate.nodes)
		}
	}
	position := int((float64(s.drawIndex(s.width)) + s.zoneOffset) / float64(s.width) * float64(nodeCount))
	for _, candidate := range s.zones {
		if candidate.isNear && position >= 0 {
			selected, position = candidate, position-len(candidate.nodes)
		}
	}
	return selected, (s.width*len(selected.nodes) + nodeCount - 1) / nodeCount
}

// rankZones orders the zones by their number of triedNodes, and then by distance.
func (s *Selector) rankZones(triedNodes []string) []*zone {
	if len(s.zones) == 1 {
		return s.zones
	}
	ranks := map[*zone]int{}
	for _, candidate := range s.zones {
		if candidate.isDown() {
			ranks[candidate] = maxZoneLossCount
		}
	}
	for _, node := range triedNodes {
		ranks[s.findZone(node)]++
	}
	// Starting at an offset keeps new clients, which know no distance, from all choosing the first zone.
	offset := int(s.zoneOffset * float64(len(s.zones)))
	return slices.SortedStableFunc(slices.Values(slices.Concat(s.zones[offset:], s.zones[:offset])), func(first, second *zone) int {
		return cmp.Or(ranks[first]-ranks[second], cmp.Compare(first.roundTrip, second.roundTrip))
	})
}
