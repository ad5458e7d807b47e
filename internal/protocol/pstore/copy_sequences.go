package pstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	holderStateDiskPrefix = "holder/"
	// maxWaitingPuts bounds the copies that wait in memory for the verification of their shard.
	maxWaitingPuts = 16
	// maxWaitingBundledPuts replaces maxWaitingPuts for the small copies that arrive together.
	maxWaitingBundledPuts = 256
	// replacementSequenceGap exceeds the uncommitted copy sequences of a disk that was replaced, and may return later.
	replacementSequenceGap = wire.CopySequenceStep << 10
)

// shardState detects an old disk without reading the index.
//
// A holder numbers the copies that it syncs for a shard, and stores the number in the same write. The command
// that proposes the reference commits that copy sequence in the shard. A disk holds a prefix of its writes, so it
// has every listed copy if it has issued the committed number. A process syncs no copy before it has
// compared the two, because new copy sequences would hide the difference. A copy sequence of the previous process may still
// commit after that, so each number has the tag of its process, and the shard raises its own far ahead if two conflict.
type shardState struct {
	wire.HolderState
	isVerified bool
	isFinished bool
	// hasRefillEnded overrides NeedsRefill in this process, between EndRefill and ConfirmRefill.
	hasRefillEnded bool
	// firstSequence is wire.CopySequence.FirstSequence, or zero if the next copy sequence is the first.
	firstSequence uint64
	// loadedSequence is the Sequence that this process found on the disk.
	loadedSequence uint64
	// pendingGap is added once, to the next copy sequence.
	pendingGap  uint64
	waitingPuts []func()
}

// LoadHolderStates reads the disk. It must be called before the node handles a message.
func (s *Store) LoadHolderStates() error {
	s.shards = make([]shardState, s.directory.GetShardCount()+1)
	for shard := range s.shards {
		s.shards[shard].Shard = wire.ShardID(shard)
	}
	s.shards[wire.SystemShard].isVerified = true
	return s.endpoint.Disk.Scan([]byte(holderStateDiskPrefix), func(key, value []byte) error {
		var stored wire.HolderState
		if err := wire.DecodeDiskRecord(value, &stored); err != nil {
			return fmt.Errorf("holder record %q: %w", key, err)
		}
		if !s.directory.HasShard(stored.Shard) {
			return fmt.Errorf("holder record %q names shard %d, which the cluster does not have", key, stored.Shard)
		}
		s.shards[stored.Shard].HolderState, s.shards[stored.Shard].loadedSequence = stored, stored.Sequence
		return nil
	})
}

// coversSequence reports whether the disk has every copy up to committed. A greater number on the disk proves that only
// for the process that issued it: another image of the disk may have committed fewer copies than this one took in vain.
func (state *shardState) coversSequence(committed uint64) bool {
	isIssuedBefore := func(sequence uint64) bool {
		return committed <= sequence && committed%wire.CopySequenceStep == sequence%wire.CopySequenceStep
	}
	return committed <= cmp.Or(state.CoveredSequence, state.Sequence) || isIssuedBefore(state.Sequence) || isIssuedBefore(state.loadedSequence)
}

func (s *Store) getStateMutation(shard wire.ShardID) env.Mutation {
	state := s.shards[shard].HolderState
	if s.endpoint.GetActiveFormat() < wire.SafetyFormat {
		state.CoveredSequence = 0
	}
	key := binary.BigEndian.AppendUint16([]byte(holderStateDiskPrefix), uint16(state.Shard))
	return env.Mutation{Key: key, Value: wire.EncodeDiskRecord(&state)}
}

// IsVerified reports whether this process has called VerifySequence for shard.
func (s *Store) IsVerified(shard wire.ShardID) bool { return s.shards[shard].isVerified }

// NeedsRefill reports whether the disk is known to be older than the references of shard.
func (s *Store) NeedsRefill(shard wire.ShardID) bool {
	return s.shards[shard].NeedsRefill && !s.shards[shard].hasRefillEnded
}

// SetNeedsRefill stores the result of NeedsRefill.
func (s *Store) SetNeedsRefill(shard wire.ShardID, needsRefill bool) {
	s.shards[shard].NeedsRefill, s.shards[shard].hasRefillEnded = needsRefill, false
	s.endpoint.Disk.Write([]env.Mutation{s.getStateMutation(shard)}, nil)
}

// EndRefill clears NeedsRefill only for this process. A restart before ConfirmRefill repeats the refill.
func (s *Store) EndRefill(shard wire.ShardID) { s.shards[shard].hasRefillEnded = true }

// ConfirmRefill stores the effect of EndRefill, if there is one.
func (s *Store) ConfirmRefill(shard wire.ShardID) {
	if s.shards[shard].hasRefillEnded {
		s.SetNeedsRefill(shard, false)
	}
}

// VerifySequence compares the disk with the sequence of this node's newest committed copy sequence in shard.
func (s *Store) VerifySequence(shard wire.ShardID, committed uint64) (isBehind bool) {
	state := &s.shards[shard]
	isBehind = !state.coversSequence(committed)
	if state.CoveredSequence = max(state.CoveredSequence, committed, 1); isBehind {
		state.Sequence, state.firstSequence = max(state.Sequence, committed), 0
		s.SetNeedsRefill(shard, true)
	}
	if !state.isVerified {
		// The disk may lack the AddedEpoch of an earlier process. The group that has just answered is no older than it.
		state.AddedEpoch = max(state.AddedEpoch, s.directory.GetDescriptor(shard).Group.Epoch)
		if state.NeedsRefill {
			state.pendingGap = replacementSequenceGap
		}
	}
	state.isVerified = true
	for _, resume := range state.waitingPuts {
		resume()
	}
	s.DropWaitingPuts(shard)
	return isBehind
}

// FinishVerification follows the VerifySequence that has seen every copy sequence of earlier processes.
func (s *Store) FinishVerification(shard wire.ShardID) {
	s.shards[shard].isFinished = true
}

// IsVerificationFinished reports whether this process has called FinishVerification for shard.
func (s *Store) IsVerificationFinished(shard wire.ShardID) bool {
	return s.shards[shard].isFinished
}

// DropWaitingPuts frees the copies that wait for the verification of shard.
func (s *Store) DropWaitingPuts(shard wire.ShardID) {
	s.waitingPutCount -= len(s.shards[shard].waitingPuts)
	s.shards[shard].waitingPuts = nil
}

// syncCopy stores the copy of request, and replies with its copy sequence.
func (s *Store) syncCopy(caller rpc.Caller, request *wire.PutRequest) {
	waitingLimit := maxWaitingPuts
	if request.SyncDelayMillis > 0 {
		waitingLimit = maxWaitingBundledPuts
	}
	switch state := &s.shards[request.Object.Shard]; {
	case !state.isVerified && s.waitingPutCount >= waitingLimit:
		caller.Refuse(wire.RefusalOverloaded)
	case !state.isVerified:
		s.waitingPutCount++
		if state.waitingPuts = append(state.waitingPuts, func() { s.syncCopy(caller, request) }); len(state.waitingPuts) == 1 {
			s.OnUnverifiedPut(request.Object.Shard)
		}
	default:
		// The lowest bit of an incarnation is constant.
		processTag := uint64(s.endpoint.Incarnation>>1) % wire.CopySequenceStep
		state.Sequence, state.pendingGap = (state.Sequence/wire.CopySequenceStep+1)*wire.CopySequenceStep+state.pendingGap+processTag, 0
		state.firstSequence = cmp.Or(state.firstSequence, state.Sequence)
		reply := &wire.PutReply{Sequence: state.Sequence, FirstSequence: state.firstSequence}
		mutations := []env.Mutation{{Key: getDiskKey(request.Object), Value: request.Data}, s.getStateMutation(state.Shard)}
		if delay := getSyncDelay(request); delay > 0 {
			s.endpoint.WriteWithDeferredSync(mutations, delay, func() { caller.ReplyBundled(reply) })
		} else {
			s.writeCopy(caller, request, mutations, reply)
		}
	}
}

// getCopySequence returns the copy sequence of reply, if that confirms a synced copy.
func getCopySequence(holder wire.NodeID, reply wire.Value) (_ wire.CopySequence, isSynced bool) {
	synced, isSynced := reply.(*wire.PutReply)
	if !isSynced {
		return wire.CopySequence{}, false
	}
	return wire.CopySequence{Node: holder, Sequence: synced.Sequence, FirstSequence: synced.FirstSequence}, true
}

// CompactCopySequences returns what one command must carry for copySequences: the newest of each process of each holder.
// They ascend, so a holder that restarted with an intact disk during the operation causes no conflict.
func CompactCopySequences(copySequences []wire.CopySequence) (compacted []wire.CopySequence) {
	for _, next := range slices.SortedFunc(slices.Values(copySequences), func(first, second wire.CopySequence) int {
		return cmp.Or(cmp.Compare(first.Node, second.Node), cmp.Compare(first.Sequence, second.Sequence))
	}) {
		if last := len(compacted) - 1; last >= 0 && compacted[last].Node == next.Node && compacted[last].GetProcessTag() == next.GetProcessTag() {
			compacted = compacted[:last]
		}
		compacted = append(compacted, next)
	}
	return compacted
}
