package publichandler

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A client that resolves or repeats a derived ID sends nothing else, so identical requests must never share one. Its
// nonce is therefore a tick: the time within the interval, with the node's ID in the low bits. The ticks that differ
// only in those bits form a time slot. A node uses a slot once for a request, and not before the slot starts, so a
// restart needs no stored state.
const (
	// ticksPerInterval leaves the nonce's last bit zero. The ID of a late result has that bit inverted.
	ticksPerInterval = 1 << 23
	// maxNonceDelay bounds the wait for a free time slot.
	maxNonceDelay = time.Second
	// maxSlotAge lets a burst of requests use past time slots without a delay. A restart takes longer.
	maxSlotAge       = 5 * time.Millisecond
	nonceBucketCount = 4096
)

// nonceAllocator allocates the nonces of one process.
type nonceAllocator struct {
	mutex sync.Mutex
	// lastTicks is indexed by a hash of the request.
	lastTicks [nonceBucketCount]int64
}

func convertTimeToTick(now time.Time) int64 {
	start := now.Truncate(wire.DerivedIDInterval)
	return start.UnixMilli()/wire.DerivedIDInterval.Milliseconds()*ticksPerInterval + int64(now.Sub(start)*ticksPerInterval/wire.DerivedIDInterval)
}

func convertTickToTime(tick int64) time.Time {
	start := time.UnixMilli(tick / ticksPerInterval * wire.DerivedIDInterval.Milliseconds())
	return start.Add(time.Duration(tick%ticksPerInterval) * wire.DerivedIDInterval / ticksPerInterval)
}

// computeTicksPerSlot returns a power of two, so nodes with different rosters can share only a tick of the same moment.
func computeTicksPerSlot(status api.NodeStatus) int64 {
	maxID := status.ID
	if count := len(status.Nodes); count > 0 {
		maxID = max(maxID, status.Nodes[count-1].ID)
	}
	return 1 << bits.Len16(uint16(maxID))
}

// allocateNonce returns the source for wire.DeriveWriteID, which must not be used before delay has passed.
func (allocator *nonceAllocator) allocateNonce(status api.NodeStatus, now time.Time, requestHash uint64) (source wire.WriteID, delay time.Duration, err error) {
	allocator.mutex.Lock()
	defer allocator.mutex.Unlock()
	lastTick, ticksPerSlot := &allocator.lastTicks[requestHash%nonceBucketCount], computeTicksPerSlot(status)
	slotStart := max(convertTimeToTick(now.Add(-maxSlotAge)), *lastTick) &^ (ticksPerSlot - 1)
	if slotStart+int64(status.ID) <= *lastTick {
		slotStart += ticksPerSlot
	}
	switch delay = convertTickToTime(slotStart).Sub(now); {
	case delay > 2*maxNonceDelay:
		// The cluster time has stepped backward, so the current slot may be used. An odd nonce equals no tick's.
		return newNonceSource(now, rand.Uint32()|1), 0, nil
	case delay > maxNonceDelay:
		return source, 0, api.ErrOverloaded
	}
	*lastTick = slotStart + int64(status.ID)
	return newNonceSource(convertTickToTime(slotStart), uint32(*lastTick%ticksPerInterval)<<1), max(0, delay), nil
}

// newNonceSource returns a write ID with the time now and the low 24 bits of nonce.
func newNonceSource(now time.Time, nonce uint32) (source wire.WriteID) {
	copy(source[wire.DerivedIDPrefixSize:], []byte{byte(nonce >> 16), byte(nonce >> 8), byte(nonce)})
	return source.WithTimestamp(wire.NewTimestamp(now))
}

// deriveWriteID returns the ID of a request that has none. It blocks for up to maxNonceDelay.
func (handler *Handler) deriveWriteID(write *api.WriteRequest) (wire.WriteID, error) {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return wire.WriteID{}, api.ErrUnavailable
	}
	fingerprint := write.ComputeFingerprint()
	source, delay, err := handler.nonces.allocateNonce(status, handler.node.EstimateClusterTime(), fingerprint^uint64(wire.HashKey(write.Key)))
	if err != nil {
		return wire.WriteID{}, err
	}
	time.Sleep(delay)
	return wire.DeriveWriteID(source, write.Key, fingerprint), nil
}
