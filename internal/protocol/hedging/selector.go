package hedging

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// callRatePerNode is the number of calls a second for which a client uses one more node.
	callRatePerNode = 5
	// bodySizePerCall bytes count as one more call, because a node sends a written value to up to 16 holders.
	bodySizePerCall = 32 << 10
	// spareNodeCount nodes of a zone that have answered are kept for hedges, because their connections are open.
	spareNodeCount = 3
	// maxDrawCount is also the greatest factor by which the suspicion of other nodes can raise a node's load.
	maxDrawCount = 8
)

// Selector chooses the nodes of one client. Its memory grows with the nodes that it has used, not with the cluster.
type Selector struct {
	// Only random.Float64 is used, so that the JavaScript client makes the same choices from the same numbers.
	random *rand.Rand
	nodes  []string
	// zones partitions nodes, and is not empty.
	zones []*zone
	// zoneOffset, from 0 to 1, keeps a small client in one of the near zones.
	zoneOffset  float64
	isPreferred map[string]bool
	// width is the number of nodes that first attempts share.
	width     int
	callRate  Rate
	suspicion Suspicion[string]
	// answerCount counts the answers of all classes.
	answerCount    int
	hasOpenedSpare bool
}

// NewSelector takes nodes as SetNodes does, without zones.
func NewSelector(nodes []string, random *rand.Rand) *Selector {
	selector := &Selector{random: random, isPreferred: map[string]bool{}, width: 1, zoneOffset: random.Float64()}
	selector.SetNodes(nodes, nil)
	return selector
}

// SetNodes retains nodes, which must be sorted, distinct and not empty, and does not modify it. nodesByZone is empty, or
// partitions nodes into such slices.
func (s *Selector) SetNodes(nodes []string, nodesByZone [][]string) {
	if len(nodesByZone) == 0 || len(nodesByZone) > maxZoneCount {
		nodesByZone = [][]string{nodes}
	}
	previousZones := s.zones
	s.nodes, s.suspicion.NodeCount, s.zones = nodes, len(nodes), nil
	for _, zoneNodes := range nodesByZone {
		s.zones = append(s.zones, &zone{nodes: zoneNodes, isNear: true})
	}
	clear(s.isPreferred)
	for _, previous := range previousZones {
		for _, node := range previous.preferred {
			s.RecordSpare(node)
		}
	}
}

// RecordLoss moves on from a node that has refused a request, or has not answered it in time.
func (s *Selector) RecordLoss(node string, sentAt time.Duration) {
	s.suspicion.RecordLoss(node, sentAt)
	s.removePreferred(node)
	s.recordZoneLoss(s.findZone(node), sentAt)
}

// recordRefusal keeps node as the last spare. If every node refuses, a new one would only add a handshake to the overload.
// A node that keeps refusing for its own sake is left, or a client without retries would never find another.
func (s *Selector) recordRefusal(node string, sentAt time.Duration, isClusterOverloaded bool) {
	isKept := isClusterOverloaded || !s.suspicion.IsConfirmed(node, sentAt)
	if s.RecordLoss(node, sentAt); isKept && s.hasFewSpares(node) {
		s.RecordSpare(node)
	}
}

func (s *Selector) hasFewSpares(node string) bool {
	home := s.findZone(node)
	return home != nil && len(home.preferred) <= spareNodeCount
}

func (s *Selector) recordAnswer(node string, now time.Duration) {
	s.answerCount++
	s.suspicion.RecordReply(node)
	s.recordZoneAnswer(s.findZone(node))
	if !s.suspicion.IsSuspected(node, now) {
		s.RecordSpare(node)
	}
}

// preferWinner puts a node that has won a call ahead of the call's other nodes, which may be blocked.
func (s *Selector) preferWinner(node string, now time.Duration) {
	home := s.findZone(node)
	if home == nil || s.suspicion.IsSuspected(node, now) {
		return
	}
	if s.removePreferred(node); len(home.preferred) >= s.width+spareNodeCount {
		s.removePreferred(home.preferred[len(home.preferred)-1])
	}
	home.preferred, s.isPreferred[node] = slices.Insert(home.preferred, 0, node), true
}

// RecordSpare keeps node for later attempts, unless its zone has enough.
func (s *Selector) RecordSpare(node string) {
	if s.isPreferred[node] {
		return
	}
	if home := s.findZone(node); home != nil && len(home.preferred) < s.width+spareNodeCount {
		home.preferred, s.isPreferred[node] = append(home.preferred, node), true
	}
}

func (s *Selector) removePreferred(node string) {
	if s.isPreferred[node] {
		delete(s.isPreferred, node)
		home := s.findZone(node)
		index := slices.Index(home.preferred, node)
		home.preferred = slices.Delete(home.preferred, index, index+1)
	}
}

// DrawNode returns a random eligible node of any zone, preferably one that is not suspected.
func (s *Selector) DrawNode(now time.Duration, isEligible func(string) bool) (node string, isFound bool) {
	return s.drawFromNodes(s.nodes, now, isEligible)
}

func (s *Selector) drawFromNodes(nodes []string, now time.Duration, isEligible func(string) bool) (node string, isFound bool) {
	for range maxDrawCount {
		if node := nodes[s.drawIndex(len(nodes))]; isEligible(node) && !s.suspicion.IsSuspected(node, now) {
			return node, true
		}
	}
	return findFromIndex(nodes, s.drawIndex(len(nodes)), isEligible)
}

func (s *Selector) drawIndex(count int) int { return int(s.random.Float64() * float64(count)) }

func (s *Selector) recordCall(now time.Duration, bodySize int) {
	s.width = 1 + int(s.callRate.Add(now, 1+float64(bodySize)/bodySizePerCall)/callRatePerNode)
}

func (s *Selector) selectFirstNode(now time.Duration) string {
	home, width := s.selectNearZone()
	node, _ := s.selectFromZone(home, width, now, func(string) bool { return true })
	return node
}

// selectNextNode returns a node for a call that has asked triedNodes.
func (s *Selector) selectNextNode(now time.Duration, triedNodes []string, isEligible func(string) bool) (node string, isFound bool) {
	for _, next := range s.rankZones(triedNodes) {
		if node, isFound = s.selectFromZone(next, s.width, now, isEligible); isFound {
			break
		}
	}
	return node, isFound
}

// drawNextNode is selectNextNode for a node that the client need not have used.
func (s *Selector) drawNextNode(now time.Duration, triedNodes []string, isEligible func(string) bool) (node string, isFound bool) {
	for _, next := range s.rankZones(triedNodes) {
		if node, isFound = s.drawFromNodes(next.nodes, now, isEligible); isFound {
			break
		}
	}
	return node, isFound
}

func (s *Selector) selectFromZone(home *zone, width int, now time.Duration, isEligible func(string) bool) (node string, isFound bool) {
	if index := s.drawIndex(width); index < len(home.preferred) {
		if node, isFound = findFromIndex(home.preferred, index, isEligible); isFound {
			return node, true
		}
	}
	if node, isFound = s.drawFromNodes(home.nodes, now, isEligible); isFound {
		s.RecordSpare(node)
	}
	return node, isFound
}

func findFromIndex(nodes []string, index int, isEligible func(string) bool) (node string, isFound bool) {
	for offset := range nodes {
		if node := nodes[(index+offset)%len(nodes)]; isEligible(node) {
			return node, true
		}
	}
	return "", false
}
