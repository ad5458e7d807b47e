package placement

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	rootCount  = 4
	levelCount = 4
	// maxRegionDraws bounds the search for an unused node in a region, which may have none.
	maxRegionDraws = 8
)

// Order is the ring of nodes over which regions extend. Neighbours are on different hosts where possible.
type Order []wire.NodeID

// NewOrder spreads the nodes of each host evenly around the ring. It leaves out draining nodes.
func NewOrder(nodes []wire.Node) Order {
	type position struct {
		id       wire.NodeID
		fraction float64
		hostHash wire.KeyHash
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node wire.Node) bool { return node.IsDraining })
	hostSizes, hostRanks := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		hostSizes[node.Host]++
	}
	positions := make([]position, len(nodes))
	for index, node := range nodes {
		fraction := (float64(hostRanks[node.Host]) + 0.5) / float64(hostSizes[node.Host])
		positions[index] = position{node.ID, fraction, wire.HashKey(node.Host)}
		hostRanks[node.Host]++
	}
	slices.SortStableFunc(positions, func(first, second position) int {
		return cmp.Or(cmp.Compare(first.fraction, second.fraction), cmp.Compare(first.hostHash, second.hostHash))
	})
	order := make(Order, len(positions))
	for index := range positions {
		order[index] = positions[index].id
	}
	return order
}

// HolderSequence yields the distinct candidate holders of one object: the four public roots of its name,
// then one random node in each of the regions of n/64, n/4 and n nodes around each root, then spares that
// are uniform over the ring.
type HolderSequence struct {
	order  Order
	roots  [rootCount]int
	random *rand.Rand
	used   []int
}

// NewHolderSequence returns the sequence of the object with the given name and seed.
func (order Order) NewHolderSequence(name string, seed wire.Seed) *HolderSequence {
	var key [32]byte
	copy(key[:], seed[:])
	sequence := &HolderSequence{order: order, random: rand.New(rand.NewChaCha8(key)), used: make([]int, 0, MaxCopyCount)}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(wire.HashKey(name)))
	for root := range rootCount {
		start, end := root*len(order)/rootCount, (root+1)*len(order)/rootCount
		hash := wire.HashKey(string(append(encoded[:], byte(root))))
		sequence.roots[root] = start + int(uint64(hash)%uint64(max(1, end-start)))
	}
	return sequence
}

// DrawNext returns the next candidate, or false once it has returned every node.
func (s *HolderSequence) DrawNext() (wire.NodeID, bool) {
	nodeCount := len(s.order)
	if len(s.used) == nodeCount {
		return 0, false
	}
	root, regionSize := s.roots[len(s.used)%rootCount], nodeCount
	if level := len(s.used) / rootCount; level < levelCount {
		regionSize = max(1, [levelCount]int{1, nodeCount / 64, nodeCount / 4, nodeCount}[level])
	}
	for drawCount := 0; ; drawCount++ {
		if drawCount == maxRegionDraws {
			regionSize = nodeCount
		}
		index := (root - regionSize/2 + s.random.IntN(regionSize) + nodeCount) % nodeCount
		if !slices.Contains(s.used, index) {
			s.used = append(s.used, index)
			return s.order[index], true
		}
	}
}
