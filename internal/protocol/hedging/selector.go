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
	// spareNodeCount nodes that have answered are kept for hedges, because their connections are open.
	spareNodeCount = 3
	// maxDrawCount is also the greatest factor by which the suspicion of other nodes can raise a node's load.
	maxDrawCount = 8
	// promptFactor excludes, in a data center, an answer that needed TCP's retransmission timeout of 200 ms.
	promptFactor = 4
)

// Selector chooses the nodes of one client. Its memory grows with the nodes that it has used, not with the cluster.
type Selector struct {
	random *rand.Rand
	nodes  []string
	// preferred holds nodes that were drawn at random and have not been late since. Calls share its first width elements.
	preferred   []string
	isPreferred map[string]bool
	width       int
	callRate    Rate
	suspicion   Suspicion[string]
}

// NewSelector takes nodes as SetNodes does.
func NewSelector(nodes []string, random *rand.Rand) *Selector {
	selector := &Selector{random: random, isPreferred: map[string]bool{}}
	selector.SetNodes(nodes)
	return selector
}

// SetNodes retains nodes, which must be sorted, distinct and not empty, and does not modify it.
func (s *Selector) SetNodes(nodes []string) {
	s.nodes, s.suspicion.NodeCount = nodes, len(nodes)
	for _, node := range slices.Clone(s.preferred) {
		if _, isListed := slices.BinarySearch(nodes, node); !isListed {
			s.removePreferred(node)
		}
	}
}

// RecordLoss moves on from a node that has refused a request, or has not answered it in time.
func (s *Selector) RecordLoss(node string, sentAt time.Duration) {
	s.suspicion.RecordLoss(node, sentAt)
	s.removePreferred(node)
}

// recordRefusal keeps node as the last spare. If every node refuses, a new one would only add a handshake to the overload.
func (s *Selector) recordRefusal(node string, sentAt time.Duration) {
	wasPreferred := s.isPreferred[node]
	if s.RecordLoss(node, sentAt); wasPreferred && len(s.preferred) <= spareNodeCount {
		s.addPreferred(node)
	}
}

func (s *Selector) recordAnswer(node string, now time.Duration) {
	s.suspicion.RecordReply(node)
	if !s.isPreferred[node] && !s.suspicion.IsSuspected(node, now) {
		s.addPreferred(node)
	}
}

// RecordLateAnswer counts an answer that arrives after its call has ended. One within promptFactor hedge delays shows that
// the read was slow, and not the node, so it cancels a loss.
func (s *Selector) RecordLateAnswer(node string, class *Class, sentAt, now time.Duration) {
	if now-sentAt < promptFactor*class.latency.GetTimeout() {
		for range repliesPerLoss {
			s.recordAnswer(node, now)
		}
	}
}

// DrawNode returns a random eligible node, preferably one that is not suspected.
func (s *Selector) DrawNode(now time.Duration, isEligible func(string) bool) (node string, isFound bool) {
	for range maxDrawCount {
		if node := s.nodes[s.random.IntN(len(s.nodes))]; isEligible(node) && !s.suspicion.IsSuspected(node, now) {
			return node, true
		}
	}
	return findFromIndex(s.nodes, s.random.IntN(len(s.nodes)), isEligible)
}

func (s *Selector) recordCall(now time.Duration, bodySize int) {
	s.width = 1 + int(s.callRate.Add(now, 1+float64(bodySize)/bodySizePerCall)/callRatePerNode)
}

func (s *Selector) selectNode(now time.Duration, isEligible func(string) bool) (node string, isFound bool) {
	if index := s.random.IntN(s.width); index < len(s.preferred) {
		if node, isFound = findFromIndex(s.preferred, index, isEligible); isFound {
			return node, true
		}
	}
	if node, isFound = s.DrawNode(now, isEligible); isFound && !s.isPreferred[node] {
		s.addPreferred(node)
	}
	return node, isFound
}

func (s *Selector) addPreferred(node string) {
	if _, isListed := slices.BinarySearch(s.nodes, node); isListed && len(s.preferred) < s.width+spareNodeCount {
		s.preferred, s.isPreferred[node] = append(s.preferred, node), true
	}
}

func (s *Selector) removePreferred(node string) {
	if s.isPreferred[node] {
		delete(s.isPreferred, node)
		index := slices.Index(s.preferred, node)
		s.preferred = slices.Delete(s.preferred, index, index+1)
	}
}

func findFromIndex(nodes []string, index int, isEligible func(string) bool) (node string, isFound bool) {
	for offset := range nodes {
		if node := nodes[(index+offset)%len(nodes)]; isEligible(node) {
			return node, true
		}
	}
	return "", false
}
