package tstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A group's disk keys are 'g', the shard, the epoch and one of these suffixes. An entry's key ends with
// its index. The suffixes sort in the order in which a log is loaded.
const (
	groupDiskPrefix  = 'g'
	descriptorSuffix = 'a'
	snapshotSuffix   = 'b'
	pieceSuffix      = 'c'
	entrySuffix      = 'e'
	hardStateSuffix  = 'h'
	waiverSuffix     = 'w'
	endSuffix        = 'z'
	groupPrefixSize  = 11
)

// maxRetainedEntries bounds the compacted entries in memory, which every garbage collection has to scan.
const maxRetainedEntries = 4096

// maxCatchUpFactor, times the size of a snapshot, bounds the entries that a leader keeps for a lagging member. That
// covers a transfer during which the log grows several times as fast. See journal/bug-lagging-member.md.
const maxCatchUpFactor = 8

var errUnknownShard = errors.New("the disk has a group of a shard that the cluster file does not have")

// raftLog is one group's Raft state on the disk. storage, last and base show only what is synced. The
// commit index is not stored, so a restarted member learns it again.
type raftLog struct {
	endpoint    *rpc.Endpoint
	descriptor  *wire.Descriptor
	syncLatency *hedging.Latency

	storage *raft.MemoryStorage
	last    wire.Position
	// acknowledged is the last entry that this process synced while it was in that entry's own term.
	acknowledged wire.Position
	// base is the state at the storage's snapshot. It is nil while the log is empty.
	base *index.State
	// nextBase, unless nil, is the state of a compaction that waits for its entries to be synced.
	nextBase *index.State
	// applied is the newest checkpoint of this or an earlier process. A busy group stores it with the next entries, which costs no sync.
	applied wire.Checkpoint

	// The remaining fields include the writes that are not synced yet.
	hardState        wire.HardState
	hasWaiver        bool
	writtenIndex     uint64
	entryBytes       int
	snapshotBytes    int
	hasDiskRecords   bool
	pendingCallbacks [][]func()
	// unsyncedWrites holds the messages of write that have entries or a snapshot, oldest first.
	unsyncedWrites []*pb.Message
	snapshotWriter *snapshotWriter
	snapshotLoader *snapshotLoader
	// isRestoring is set before the last write of a snapshot that replaces the log. Later writes wait in deferredCalls.
	isRestoring   bool
	deferredCalls []func()
}

func newLog(endpoint *rpc.Endpoint, syncLatency *hedging.Latency, descriptor *wire.Descriptor) *raftLog {
	l := &raftLog{endpoint: endpoint, descriptor: descriptor, syncLatency: syncLatency, storage: raft.NewMemoryStorage()}
	l.resetStorage(nil)
	return l
}

// requireSuccess is for MemoryStorage, which fails only when this package breaks its contract.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func (l *raftLog) getSnapshotMetadata(position wire.Position) *pb.SnapshotMetadata {
	voters := make([]uint64, len(l.descriptor.Members))
	for member := range voters {
		voters[member] = getRaftID(member)
	}
	return &pb.SnapshotMetadata{Term: &position.Term, Index: &position.Index, ConfState: &pb.ConfState{Voters: voters}}
}

// resetStorage replaces the whole log with base.
func (l *raftLog) resetStorage(base *index.State) {
	if l.base = base; base != nil {
		l.last = base.Applied
	}
	requireSuccess(l.storage.ApplySnapshot(&pb.Snapshot{Metadata: l.getSnapshotMetadata(l.last)}))
}

func (l *raftLog) appendStorage(entries []*pb.Entry) {
	if len(entries) > 0 {
		requireSuccess(l.storage.Append(entries))
		l.last = decodeEntry(entries[len(entries)-1]).Position
	}
}

// getTerm returns the term of a synced entry, or zero if the log does not have it.
func (l *raftLog) getTerm(index uint64) uint64 {
	term, _ := l.storage.Term(index)
	return term
}

// getEntries returns the synced entries after afterIndex up to lastIndex, or nil if some are compacted.
func (l *raftLog) getEntries(afterIndex, lastIndex uint64) []*pb.Entry {
	entries, _ := l.storage.Entries(afterIndex+1, lastIndex+1, math.MaxUint64)
	return entries
}

// getWrittenEntries returns the entries after afterIndex, up to at most lastIndex, that the log will have once all its writes
// are synced. afterIndex must not precede the newest snapshot, synced or not.
func (l *raftLog) getWrittenEntries(afterIndex, lastIndex uint64) (entries []*pb.Entry) {
	if syncedIndex := min(lastIndex, l.last.Index); afterIndex < syncedIndex {
		entries = l.getEntries(afterIndex, syncedIndex)
	}
	for _, message := range l.unsyncedWrites {
		// A snapshot replaces every entry, and an entry those from its index on.
		written, keptIndex := message.GetEntries(), afterIndex
		if raft.IsEmptySnap(message.GetSnapshot()) {
			keptIndex = max(afterIndex, written[0].GetIndex()-1)
		}
		entries = slices.Clip(entries[:min(uint64(len(entries)), keptIndex-afterIndex)])
		for _, entry := range written {
			if isNext := entry.GetIndex() == afterIndex+uint64(len(entries))+1; isNext && entry.GetIndex() <= lastIndex {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

func (l *raftLog) getKey(suffix byte) []byte {
	key := binary.BigEndian.AppendUint16(append(make([]byte, 0, groupPrefixSize+9), groupDiskPrefix), uint16(l.descriptor.Group.Shard))
	return append(binary.BigEndian.AppendUint64(key, uint64(l.descriptor.Group.Epoch)), suffix)
}

func (l *raftLog) getEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(l.getKey(entrySuffix), index)
}

func (l *raftLog) getDescriptorMutation() env.Mutation {
	return env.Mutation{Key: l.getKey(descriptorSuffix), Value: wire.EncodeDiskRecord(l.descriptor)}
}

// writeToDisk adds the descriptor to the group's first write.
func (l *raftLog) writeToDisk(mutations []env.Mutation, onDurable func()) {
	if !l.hasDiskRecords {
		l.hasDiskRecords, mutations = true, append(mutations, l.getDescriptorMutation())
	}
	l.endpoint.Disk.Write(mutations, onDurable)
}

// write stores the content of a MsgStorageAppend. base is the state of its snapshot, if it has one.
// onDurable runs once this write and all earlier ones are synced.
func (l *raftLog) write(message *pb.Message, base *index.State, onDurable func()) {
	if base == nil && len(message.GetEntries()) == 0 {
		l.startWrite(message, nil, onDurable)
		return
	}
	if base != nil {
		l.nextBase = nil
	}
	l.unsyncedWrites = append(l.unsyncedWrites, message)
	l.startWrite(message, base, func() {
		l.unsyncedWrites = slices.Delete(l.unsyncedWrites, 0, 1)
		onDurable()
	})
}

func (l *raftLog) startWrite(message *pb.Message, base *index.State, onDurable func()) {
	switch {
	case l.isRestoring:
		l.deferredCalls = append(l.deferredCalls, func() { l.startWrite(message, base, onDurable) })
	case base == nil:
		l.writeEntries(message, nil, nil, onDurable)
	default:
		l.isRestoring = true
		l.writeSnapshot(base, func(mutations []env.Mutation) {
			mutations = append(mutations, l.getReplacedRanges(base, l.writtenIndex)...)
			calls := l.deferredCalls
			l.writtenIndex, l.entryBytes, l.isRestoring, l.deferredCalls = base.Applied.Index, 0, false, nil
			l.writeEntries(message, base, mutations, onDurable)
			for _, call := range calls {
				call()
			}
		})
	}
}

// writeEntries completes startWrite. mutations is the last write of base.
func (l *raftLog) writeEntries(message *pb.Message, base *index.State, mutations []env.Mutation, onDurable func()) {
	entries := message.GetEntries()
	for _, entry := range entries {
		decoded := decodeEntry(entry)
		mutations = append(mutations, env.Mutation{Key: l.getEntryKey(entry.GetIndex()), Value: wire.EncodeDiskRecord(&decoded)})
		l.entryBytes += len(mutations[len(mutations)-1].Value)
	}
	if len(entries) > 0 {
		lastIndex := entries[len(entries)-1].GetIndex()
		if lastIndex < l.writtenIndex {
			mutations = append(mutations, env.Mutation{Kind: env.MutationDeleteRange, Key: l.getEntryKey(lastIndex + 1), End: l.getEntryKey(l.writtenIndex + 1)})
		}
		l.writtenIndex = lastIndex
	}
	hardState := l.hardState
	if message.Term != nil {
		hardState.Term, hardState.Vote = message.GetTerm(), message.GetVote()
	}
	if len(mutations) > 0 {
		hardState.Applied = l.applied
	}
	if hardState != l.hardState {
		l.hardState = hardState
		mutations = append(mutations, l.getHardStateMutation())
	}
	if len(mutations) == 0 {
		l.runAfterSync(onDurable)
		return
	}
	l.pendingCallbacks = append(l.pendingCallbacks, []func(){onDurable})
	startedAt, term := l.endpoint.Clock.Now(), l.hardState.Term
	l.writeToDisk(mutations, func() {
		l.syncLatency.Observe(l.endpoint.Clock.Now() - startedAt)
		if base != nil {
			l.resetStorage(base)
		}
		if l.appendStorage(entries); len(entries) > 0 && l.last.Term == term {
			l.acknowledged = l.last
		}
		l.runPendingCallbacks()
	})
}

// runPendingCallbacks must be called when the oldest write of pendingCallbacks is synced.
func (l *raftLog) runPendingCallbacks() {
	callbacks := l.pendingCallbacks[0]
	l.pendingCallbacks = l.pendingCallbacks[1:]
	for _, callback := range callbacks {
		callback()
	}
}

// writeWaiver stores the key with waiverSuffix, and runAfterSync waits for it. Programs of format 7 skip that key, and
// delete it with the group.
func (l *raftLog) writeWaiver(onDurable func()) {
	l.hasWaiver, l.pendingCallbacks = true, append(l.pendingCallbacks, []func(){onDurable})
	l.writeToDisk([]env.Mutation{{Key: l.getKey(waiverSuffix), Value: wire.EncodeDiskRecord(&wire.HardState{})}}, l.runPendingCallbacks)
}

func (l *raftLog) getHardStateMutation() env.Mutation {
	return env.Mutation{Key: l.getKey(hardStateSuffix), Value: wire.EncodeDiskRecord(&l.hardState)}
}

func (l *raftLog) isSyncing() bool { return len(l.pendingCallbacks) > 0 || l.isRestoring }

// runAfterSync runs callback once every write so far is synced, which may be now.
func (l *raftLog) runAfterSync(callback func()) {
	if l.isRestoring {
		l.deferredCalls = append(l.deferredCalls, func() { l.runAfterSync(callback) })
	} else if last := len(l.pendingCallbacks) - 1; last >= 0 {
		l.pendingCallbacks[last] = append(l.pendingCallbacks[last], callback)
	} else {
		callback()
	}
}

// compactIfDue compacts a log that has outgrown both minimumBytes and its snapshot. A snapshot must be at an entry that Raft
// has handed over, which raftIndex is the last of. state may stay ahead of those, so a copy of it waits for them.
func (l *raftLog) compactIfDue(state *index.State, raftIndex uint64, minimumBytes int, listCatchUpIndexes func() []uint64) {
	if l.entryBytes < max(minimumBytes, l.snapshotBytes) || state.Applied.Index <= l.base.Applied.Index || l.snapshotWriter != nil {
		l.nextBase = nil
		return
	}
	if l.nextBase == nil || l.nextBase.Applied.Index <= l.base.Applied.Index || state.Applied.Index == raftIndex {
		l.nextBase = state.Clone()
	}
	if base := l.nextBase; base.Applied.Index <= raftIndex {
		l.nextBase = nil
		l.compact(base, minimumBytes, listCatchUpIndexes)
	}
}

// compact replaces the log up to base, which must be at a synced and committed entry. Up to maxRetainedEntries since the
// previous snapshot stay in memory, so that a member that lags slightly needs no snapshot. So do the entries after each of
// listCatchUpIndexes, up to maxCatchUpFactor times the size at which the log is compacted.
func (l *raftLog) compact(base *index.State, minimumBytes int, listCatchUpIndexes func() []uint64) {
	previousIndex := l.base.Applied.Index
	l.base, l.entryBytes = base, 0
	l.writeSnapshot(base, func(mutations []env.Mutation) {
		l.writeToDisk(append(mutations, l.getReplacedRanges(base, base.Applied.Index)...), nil)
	})
	_, err := l.storage.CreateSnapshot(base.Applied.Index, nil, nil)
	requireSuccess(err)
	retainedCount := min(base.Applied.Index-previousIndex, maxRetainedEntries)
	for _, afterIndex := range listCatchUpIndexes() {
		if afterIndex+retainedCount < base.Applied.Index && l.hasEntriesWithin(afterIndex, maxCatchUpFactor*max(minimumBytes, l.snapshotBytes)) {
			retainedCount = base.Applied.Index - afterIndex
		}
	}
	if err := l.storage.Compact(base.Applied.Index - retainedCount); !errors.Is(err, raft.ErrCompacted) {
		requireSuccess(err)
	}
}

// deleteRecords removes the group from the disk. The directory has recorded a later epoch before.
func (l *raftLog) deleteRecords() {
	l.snapshotWriter = nil
	if l.hasDiskRecords {
		l.endpoint.Disk.Write([]env.Mutation{{Kind: env.MutationDeleteRange, Key: l.getKey(descriptorSuffix), End: l.getKey(endSuffix)}}, nil)
	}
}

// loadLogs reads every group on the disk. Any damage fails the whole load: a member that ran on part of
// its log would count as intact.
func loadLogs(endpoint *rpc.Endpoint, syncLatency *hedging.Latency) (logs []*raftLog, err error) {
	loadRecord := func(key, value []byte) error {
		if len(key) > groupPrefixSize && key[groupPrefixSize] == descriptorSuffix {
			descriptor := new(wire.Descriptor)
			if err := wire.DecodeDiskRecord(value, descriptor); err != nil {
				return err
			}
			if !descriptor.HasDistinctMembers() || descriptor.FindMember(endpoint.Self) < 0 {
				return fmt.Errorf("node %d is not a member", endpoint.Self)
			}
			logs = append(logs, newLog(endpoint, syncLatency, descriptor))
		}
		if len(logs) == 0 || len(key) <= groupPrefixSize || string(key[:groupPrefixSize]) != string(logs[len(logs)-1].getKey(0)[:groupPrefixSize]) {
			return errors.New("the group's descriptor is missing")
		}
		return logs[len(logs)-1].loadRecord(key, value)
	}
	err = endpoint.Disk.Scan([]byte{groupDiskPrefix}, func(key, value []byte) error {
		if err := loadRecord(key, value); err != nil {
			return fmt.Errorf("group record %x: %w", key, err)
		}
		return nil
	})
	for _, l := range logs {
		if loader := l.snapshotLoader; err == nil && loader != nil {
			err = fmt.Errorf("group record %x is missing", l.getPieceKey(loader.header.Applied.Index, loader.pieceCount))
		}
	}
	return logs, err
}

func (l *raftLog) loadRecord(key, value []byte) error {
	l.hasDiskRecords = true
	switch key[groupPrefixSize] {
	case snapshotSuffix, pieceSuffix:
		return l.loadSnapshotRecord(key, value)
	case entrySuffix:
		var entry wire.Entry
		if err := wire.DecodeDiskRecord(value, &entry); err != nil {
			return err
		}
		if l.base == nil || entry.Position.Index != l.last.Index+1 {
			return fmt.Errorf("entry %d does not follow entry %d", entry.Position.Index, l.last.Index)
		}
		l.appendStorage([]*pb.Entry{encodeEntry(entry)})
		l.entryBytes += len(value)
	case waiverSuffix:
		l.hasWaiver = true
	case hardStateSuffix:
		err := wire.DecodeDiskRecord(value, &l.hardState)
		l.applied = l.hardState.Applied
		return err
	}
	l.writtenIndex = l.last.Index
	return nil
}

// getSyncAllowance returns the time to allow for one sync and one round trip, without its distance.
func (l *raftLog) getSyncAllowance() time.Duration {
	return l.syncLatency.GetTimeout() + l.endpoint.RoundTrip.Excess.GetTimeout()
}

// recordUnverifiedTerm keeps the first term that followed an unverified recovery. The disk gets it no later than a
// checkpoint of that term.
func (l *raftLog) recordUnverifiedTerm(term uint64) {
	l.hardState.UnverifiedTerm = cmp.Or(l.hardState.UnverifiedTerm, term)
}

// hasEntriesWithin reports whether the log has all entries after afterIndex, and they take at most maxBytes.
// afterIndex must be below the last synced index.
func (l *raftLog) hasEntriesWithin(afterIndex uint64, maxBytes int) bool {
	entries, _ := l.storage.Entries(afterIndex+1, l.last.Index+1, uint64(maxBytes))
	return uint64(len(entries)) == l.last.Index-afterIndex
}

func (l *raftLog) writeCheckpoint(onDurable func()) {
	l.hardState.Applied = l.applied
	l.writeToDisk([]env.Mutation{l.getHardStateMutation()}, onDurable)
}

// recordApplied sets the checkpoint that the next write stores.
func (l *raftLog) recordApplied(checkpoint wire.Checkpoint) { l.applied = checkpoint }
