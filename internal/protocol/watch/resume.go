package watch

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	checksumSize = 4
	// A changeHistory has up to maxSpanCount spans. Each takes the changes of spanDuration, or maxSpanSize of them.
	maxSpanCount = 10
	spanDuration = 2 * time.Second
	maxSpanSize  = 512
)

// resumeCodec writes and checks api.WatchProof.Resume. That has one claim for each key, in the order of the request: the
// key had the follower's version at or after a position. A claim is a checksum and the position's sequence. The checksum
// covers everything that the claim is about, so a follower cannot misapply one by accident. One that forges a claim
// misleads only itself, because no claim affects another follower.
type resumeCodec struct {
	clusterSeed uint64
	buffer      []byte
}

func (c *resumeCodec) computeChecksum(key wire.KeyHash, version wire.Version, position wire.ChangePosition) uint32 {
	var fields [5 * 8]byte
	for index, field := range [...]uint64{c.clusterSeed, uint64(key), uint64(version), position.Generation, position.Sequence} {
		binary.LittleEndian.PutUint64(fields[8*index:], field)
	}
	return uint32(xxhash.Sum64(fields[:]))
}

// encodeClaims returns bytes that are valid until the next call.
func (c *resumeCodec) encodeClaims(subscriptions []subscription) []byte {
	c.buffer = c.buffer[:0]
	for index := range subscriptions {
		subscribed := &subscriptions[index]
		position := subscribed.key.getProof().position
		c.buffer = binary.LittleEndian.AppendUint32(c.buffer, c.computeChecksum(subscribed.keyHash, subscribed.version, position))
		c.buffer = binary.AppendUvarint(c.buffer, position.Sequence)
	}
	return c.buffer
}

// takeClaim removes the first claim from claims. It reports whether that claim and the history of shard, which may be nil,
// show that key has not changed from version up to the position of shard.
func (c *resumeCodec) takeClaim(claims *[]byte, shard *followedShard, key wire.KeyHash, version wire.Version) bool {
	if len(*claims) <= checksumSize {
		return false
	}
	checksum := binary.LittleEndian.Uint32(*claims)
	sequence, size := binary.Uvarint((*claims)[checksumSize:])
	if size <= 0 {
		*claims = nil
		return false
	}
	if *claims = (*claims)[checksumSize+size:]; shard == nil || shard.proof.position.Generation == 0 {
		return false
	}
	position := wire.ChangePosition{Generation: shard.proof.position.Generation, Sequence: sequence}
	return checksum == c.computeChecksum(key, version, position) && shard.history.isUnchanged(getShortHash(key), sequence)
}

// changeHistory has the changes of a shard that the polls have listed lately, up to the shard's position.
type changeHistory struct {
	// spans are consecutive, oldest first. Only the last one may be empty.
	spans []historySpan
}

// historySpan has the changes after a sequence.
type historySpan struct {
	afterSequence uint64
	startedAt     time.Duration
	hashes        []shortHash
}

// restart forgets the changes up to sequence.
func (h *changeHistory) restart(sequence uint64) { h.spans = []historySpan{{afterSequence: sequence}} }

// appendHashes takes the changes that follow afterSequence, which is the end of the history.
func (h *changeHistory) appendHashes(now time.Duration, afterSequence uint64, hashes []shortHash) {
	for chunk := range slices.Chunk(hashes, maxSpanSize) {
		if last := h.spans[len(h.spans)-1]; now-last.startedAt >= spanDuration || len(last.hashes)+len(chunk) > maxSpanSize {
			h.spans = append(slices.Delete(h.spans, 0, max(0, len(h.spans)+1-maxSpanCount)), historySpan{afterSequence: afterSequence, startedAt: now})
		}
		last := &h.spans[len(h.spans)-1]
		last.hashes, afterSequence = append(last.hashes, chunk...), afterSequence+uint64(len(chunk))
	}
}

// isUnchanged reports whether the history reaches back to sequence, and has no later change of hash.
func (h *changeHistory) isUnchanged(hash shortHash, sequence uint64) bool {
	return sequence >= h.spans[0].afterSequence && !slices.ContainsFunc(h.spans, func(span historySpan) bool {
		skippedCount := min(sequence-min(sequence, span.afterSequence), uint64(len(span.hashes)))
		return slices.Contains(span.hashes[skippedCount:], hash)
	})
}
