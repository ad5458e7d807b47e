package index

import (
	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// itemHasher reuses one buffer for the encodings that it hashes.
type itemHasher struct{ encodingBuffer []byte }

// hashItem returns the term that a page, a record or a result adds to the digest. A sum needs no
// order, so a change costs one hash, and the pieces of any partition of the state can be summed separately.
func (h *itemHasher) hashItem(item wire.Value) uint64 {
	h.encodingBuffer = wire.AppendValue(h.encodingBuffer[:0], item)
	return h.hashBuffer()
}

// hashBuffer is hashItem for an item that the caller has encoded, so that no interface moves it to the heap.
func (h *itemHasher) hashBuffer() uint64 { return xxhash.Sum64(h.encodingBuffer) }

// GetCheckpoint returns the applied position, and the digest of everything but Successor and TermEnds, in constant time.
func (s *State) GetCheckpoint() wire.Checkpoint {
	sum := s.hashItem(s.GetHeader()) + s.itemHashSum + s.recent.GetHashSum() + s.results.GetHashSum() + s.imports.GetTombstoneHashSum() + s.legacyImports.GetTombstoneHashSum() + s.changes.getHashSum()
	return wire.Checkpoint{Position: s.Applied, Digest: wire.NewStateDigest(sum)}
}

// IsSealedFor reports whether s is the sealed state from which the group of descriptor starts.
func (s *State) IsSealedFor(descriptor *wire.Descriptor) bool {
	return s.Successor != nil && s.Successor.Group == descriptor.Group &&
		!s.StartSuccessor().GetCheckpoint().Digest.Contradicts(descriptor.StateDigest)
}
