package watch

import (
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/watches.md compares other values of these constants.
const (
	// pollInterval is the time between two polls of one bundle.
	pollInterval = 250 * time.Millisecond
	// maxBundleSize is the number of shards that share a poll.
	maxBundleSize = 32
	// One of nodesPerRelay nodes is a relay at a time. A smaller cluster has none, so each node asks the members itself.
	nodesPerRelay = 16
	// ticksPerTurn is the number of polls for which a node stays a relay. The first poll of a turn may go to a blocked
	// node, and a longer turn would load single nodes more.
	ticksPerTurn = 4
	// maxRelayDrawCount draws almost certainly include a near node.
	maxRelayDrawCount = 64
)

// bundleIndex names up to maxBundleSize consecutive shards.
type bundleIndex int

// relaySelector lets the nodes of one lane agree on a relay without a message. It affects only the cost.
//
// Each turn takes the next relays from a secret permutation of the roster, so no node is one twice within nodesPerRelay
// turns. The permutation follows the IDs of two groups, which an insider does not know, and of which one still rotates
// if the other's shard is down.
type relaySelector struct {
	endpoint                *rpc.Endpoint
	directory               *directory.Directory
	bundleCount, bundleSize int
}

func newRelaySelector(endpoint *rpc.Endpoint, shards *directory.Directory) *relaySelector {
	bundleCount := (shards.GetShardCount() + maxBundleSize - 1) / maxBundleSize
	return &relaySelector{endpoint: endpoint, directory: shards, bundleCount: bundleCount, bundleSize: (shards.GetShardCount() + bundleCount - 1) / bundleCount}
}

func (s *relaySelector) getBundle(shard wire.ShardID) bundleIndex {
	return bundleIndex((int(shard) - 1) / s.bundleSize)
}

// getShardRange returns the first and the last shard of bundle.
func (s *relaySelector) getShardRange(bundle bundleIndex) (first, last wire.ShardID) {
	return wire.ShardID(int(bundle)*s.bundleSize + 1), wire.ShardID(min(int(bundle+1)*s.bundleSize, s.directory.GetShardCount()))
}

// getTick returns the number of the current poll interval of bundle, and the time since its start. All nodes poll a bundle
// at about the same time, so that they share a batch and a barrier. Each bundle has a phase of its own.
func (s *relaySelector) getTick(bundle bundleIndex) (tick uint64, elapsed time.Duration) {
	intervalMillis := uint64(pollInterval.Milliseconds())
	millis := s.endpoint.GetSlotTimestamp() + uint64(bundle)*intervalMillis/uint64(s.bundleCount)
	return millis / intervalMillis, time.Duration(millis%intervalMillis) * time.Millisecond
}

// getTurn staggers the bundles, so that their relays do not change at once.
func (s *relaySelector) getTurn(bundle bundleIndex, tick uint64) uint64 {
	return (tick + uint64(bundle)*ticksPerTurn/uint64(s.bundleCount)) / ticksPerTurn
}

// selectRelay returns the relay of this node's lane, or for a standbyIndex above zero a replacement. The first ones are near.
func (s *relaySelector) selectRelay(bundle bundleIndex, turn uint64, standbyIndex int) (relay wire.NodeID) {
	order := s.directory.Catalog.Roster.Order
	if len(order) < nodesPerRelay {
		return s.endpoint.Self
	}
	// Each site has relays of its own, and so fewer lanes.
	laneCount := uint64(max(1, len(order)/(nodesPerRelay*s.bundleCount*s.endpoint.RoundTrip.GetSiteCount())))
	slot := (turn*uint64(s.bundleCount)+uint64(bundle))*laneCount + uint64(s.endpoint.Self)%laneCount
	secret := s.directory.GetDescriptor(wire.SystemShard).Group.ID ^ s.directory.GetDescriptor(1).Group.ID<<1
	permutations := rand.NewPCG(uint64(secret), uint64(standbyIndex))
	for range maxRelayDrawCount {
		relay = order[permuteSlot(permutations, slot, uint64(len(order)))]
		if standbyIndex >= groupclient.NearAttemptCount || s.endpoint.RoundTrip.IsNear(relay) {
			break
		}
	}
	return relay
}

// permuteSlot draws an affine permutation of the numbers below size, and applies it to slot modulo size.
func permuteSlot(source *rand.PCG, slot, size uint64) uint64 {
	stride := source.Uint64() % size
	for computeCommonDivisor(stride, size) != 1 {
		stride = source.Uint64() % size
	}
	return (source.Uint64()%size + slot%size*stride) % size
}

func computeCommonDivisor(first, second uint64) uint64 {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}
