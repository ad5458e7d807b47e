package rpc

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// An attacker who blocks 30% of one zone owns silentPeerCount random peers there with odds below 1%.
	silentPeerCount = 4
	// minZoneSilence exceeds the time for which a peer usually holds a read.
	minZoneSilence = 50 * time.Millisecond
)

// silentZones suspects another zone as a whole once several of its peers are overdue, and until any of them replies.
//
// Suspicion of single peers would take a loss timeout for each node of a lost zone, and expire again. Meanwhile the hedges
// to that zone use up the repeat budget. Like all suspicion, this only orders candidates. See journal/zone-loss.md.
type silentZones struct {
	// zoneNumbers is indexed by node ID. It has 0 for this node's zone, and otherwise an index in zones plus 1.
	zoneNumbers []uint16
	zones       []zoneSilence
}

// zoneSilence describes the requests to one zone since its last reply.
type zoneSilence struct {
	// askedPeers holds the first silentPeerCount distinct ones. The reply of the last is due at dueAt.
	askedPeers []wire.NodeID
	dueAt      time.Duration
}

func newSilentZones(nodes []wire.Node, ownZone string) (s silentZones) {
	numbers := map[string]uint16{}
	for index := range nodes {
		node := &nodes[index]
		if node.Zone == ownZone {
			continue
		}
		if numbers[node.Zone] == 0 {
			s.zones = append(s.zones, zoneSilence{})
			numbers[node.Zone] = uint16(len(s.zones))
		}
		s.zoneNumbers = append(s.zoneNumbers, make([]uint16, int(node.ID)+1-len(s.zoneNumbers))...)
		s.zoneNumbers[node.ID] = numbers[node.Zone]
	}
	return s
}

// findZone returns nil for a peer in this node's zone, or outside the roster.
func (s *silentZones) findZone(peer wire.NodeID) *zoneSilence {
	if int(peer) >= len(s.zoneNumbers) || s.zoneNumbers[peer] == 0 {
		return nil
	}
	return &s.zones[s.zoneNumbers[peer]-1]
}

// recordZoneRequest allows the distance twice, because a first contact needs a handshake.
func (e *Endpoint) recordZoneRequest(request *call) {
	zone := e.detector.silentZones.findZone(request.to)
	if zone != nil && len(zone.askedPeers) < silentPeerCount && !slices.Contains(zone.askedPeers, request.to) {
		zone.askedPeers = append(zone.askedPeers, request.to)
		zone.dueAt = request.sentAt + max(minZoneSilence, e.RoundTrip.Excess.GetTimeout()) + 2*request.distance + e.GetBackoff()
	}
}

func (s *silentZones) recordReply(peer wire.NodeID) {
	if zone := s.findZone(peer); zone != nil {
		zone.askedPeers = zone.askedPeers[:0]
	}
}

// IsInSilentZone reports that peer is in another zone, of which several peers are overdue and none has replied since.
func (e *Endpoint) IsInSilentZone(peer wire.NodeID) bool {
	return e.isInSilentZone(peer, e.Clock.Now())
}

// isInSilentZone is false while this node is impaired, because its losses then say nothing about its peers.
func (e *Endpoint) isInSilentZone(peer wire.NodeID, now time.Duration) bool {
	zone := e.detector.silentZones.findZone(peer)
	return zone != nil && len(zone.askedPeers) == silentPeerCount && now >= max(zone.dueAt, e.health.impairedUntil)
}
