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
	// replacementSequenceGap exceeds the uncommitted receipts of a disk that was replaced, and may return later.
	replacementSequenceGap = wire.ReceiptStep << 10
)

// shardState detects an old disk without reading the index.
//
// A holder numbers the copies that it syncs for a shard, and stores the number in the same write. The sender
// commits that receipt in the shard, at the latest with the reference. A disk holds a prefix of its writes, so it
// has every listed copy if its number is not below the committed one. A process syncs no copy before it has
// compared the two, because new receipts would hide the difference. A receipt of the previous process may still
// commit after that, so each number has the tag of its process, and the shard raises its own far ahead if two conflict.
type shardState struct {
	wire.HolderState
	isVerified bool
	isFinished bool
	// firstSequence is wire.Receipt.FirstSequence, or zero if the next receipt is the first.
	firstSequence uint64
	// pendingGap is added once, to the next receipt.
	pendingGap  uint64
	waitingPuts []func()
	// uncommitted has the newest receipt that this node has received from each process of each holder, sorted by node and tag.
	uncommitted []wire.Receipt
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
		s.shards[stored.Shard].HolderState = stored
		return nil
	})
}

func (state *shardState) getMutation() env.Mutation {
	key := binary.BigEndian.AppendUint16([]byte(holderStateDiskPrefix), uint16(state.Shard))
	return env.Mutation{Key: key, Value: wire.EncodeDiskRecord(&state.HolderState)}
}

// IsVerified reports whether this process has called VerifySequence for shard.
func (s *Store) IsVerified(shard wire.ShardID) bool { return s.shards[shard].isVerified }

// NeedsRefill reports whether the disk is known to be older than the references of shard.
func (s *Store) NeedsRefill(shard wire.ShardID) bool { return s.shards[shard].NeedsRefill }

// SetNeedsRefill stores the result of NeedsRefill.
func (s *Store) SetNeedsRefill(shard wire.ShardID, needsRefill bool) {
	s.shards[shard].NeedsRefill = needsRefill
	s.endpoint.Disk.Write([]env.Mutation{s.shards[shard].getMutation()}, nil)
}

// VerifySequence compares the disk with the sequence of this node's newest committed receipt in shard.
func (s *Store) VerifySequence(shard wire.ShardID, committed uint64) (isBehind bool) {
	state := &s.shards[shard]
	if isBehind = committed > state.Sequence; isBehind {
		state.Sequence, state.firstSequence = committed, 0
		s.SetNeedsRefill(shard, true)
	}
	if state.NeedsRefill && !state.isVerified {
		state.pendingGap = replacementSequenceGap
	}
	state.isVerified = true
	for _, resume := range state.waitingPuts {
		resume()
	}
	s.DropWaitingPuts(shard)
	return isBehind
}

// FinishVerification follows the VerifySequence that has seen every receipt of earlier processes.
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

// syncCopy stores the copy of request, and replies with its receipt.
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
		processTag := uint64(s.endpoint.Incarnation>>1) % wire.ReceiptStep
		state.Sequence, state.pendingGap = (state.Sequence/wire.ReceiptStep+1)*wire.ReceiptStep+state.pendingGap+processTag, 0
		state.firstSequence = cmp.Or(state.firstSequence, state.Sequence)
		reply := &wire.PutReply{Sequence: state.Sequence, FirstSequence: state.firstSequence}
		mutations := []env.Mutation{{Key: getDiskKey(request.Object), Value: request.Data}, state.getMutation()}
		if delay := getSyncDelay(request); delay > 0 {
			s.endpoint.WriteWithDeferredSync(mutations, delay, func() { caller.ReplyBundled(reply) })
		} else {
			s.writeCopy(caller, request, mutations, reply)
		}
	}
}

// findReceipt searches for a receipt from the same process as target.
func findReceipt(receipts []wire.Receipt, target wire.Receipt) (index int, exists bool) {
	return slices.BinarySearchFunc(receipts, target, func(receipt, target wire.Receipt) int {
		return cmp.Or(cmp.Compare(receipt.Node, target.Node), cmp.Compare(receipt.Sequence%wire.ReceiptStep, target.Sequence%wire.ReceiptStep))
	})
}

// recordReceipt reports whether reply confirms a synced copy, and if so keeps its receipt for the next proposal.
func (s *Store) recordReceipt(shard wire.ShardID, holder wire.NodeID, reply wire.Value) bool {
	synced, isSynced := reply.(*wire.PutReply)
	if isSynced {
		state := &s.shards[shard]
		receipt := wire.Receipt{Node: holder, Sequence: synced.Sequence, FirstSequence: synced.FirstSequence}
		if index, exists := findReceipt(state.uncommitted, receipt); !exists {
			state.uncommitted = slices.Insert(state.uncommitted, index, receipt)
		} else if receipt.Sequence > state.uncommitted[index].Sequence {
			state.uncommitted[index] = receipt
		}
	}
	return isSynced
}

// GetReceipts returns the receipts that every proposal to shard must carry, until one of them calls onCommitted.
func (s *Store) GetReceipts(shard wire.ShardID) (receipts []wire.Receipt, onCommitted func()) {
	state := &s.shards[shard]
	receipts = slices.Clone(state.uncommitted)
	return receipts, func() {
		state.uncommitted = slices.DeleteFunc(state.uncommitted, func(receipt wire.Receipt) bool {
			index, exists := findReceipt(receipts, receipt)
			return exists && receipts[index].Sequence >= receipt.Sequence
		})
		if len(state.uncommitted) == 0 {
			state.uncommitted = nil
		}
	}
}
