package tstore

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxSnapshotWriteBytes bounds the time for which encoding holds the event loop, and the size of one disk write.
const maxSnapshotWriteBytes = 768 << 10

// snapshotWriter stores a state as pieces, whose keys have the applied index. The last write has the header, which
// makes them the log's snapshot. A crash before it leaves pieces that nothing reads, until the group is deleted.
type snapshotWriter struct {
	log        *raftLog
	state      *index.State
	cursor     index.PieceCursor
	pieceCount uint32
	byteCount  int
}

func (l *raftLog) getPieceKey(appliedIndex uint64, pieceIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(l.getKey(pieceSuffix), appliedIndex), pieceIndex)
}

// getMutations returns the next pieces, up to about maxSize bytes, and after the last piece the header.
func (w *snapshotWriter) getMutations(maxSize int) (mutations []env.Mutation) {
	for previousCount := w.byteCount; w.cursor.HasMore() && w.byteCount-previousCount < maxSize; w.pieceCount++ {
		value := wire.EncodeDiskRecord(new(w.state.EncodePiece(&w.cursor)))
		mutations = append(mutations, env.Mutation{Key: w.log.getPieceKey(w.state.Applied.Index, w.pieceCount), Value: value})
		w.byteCount += len(value)
	}
	if w.cursor.HasMore() {
		return mutations
	}
	header := w.state.GetHeader()
	header.Successor, header.TermEnds, header.PieceCount = w.state.Successor, w.state.TermEnds, w.pieceCount
	return append(mutations, env.Mutation{Key: w.log.getKey(snapshotSuffix), Value: wire.EncodeDiskRecord(header)})
}

// writeSnapshot cancels any earlier call, and stores state with one write in progress at a time. It passes the
// mutations of the last write to commit, which may run at once.
func (l *raftLog) writeSnapshot(state *index.State, commit func([]env.Mutation)) {
	w := &snapshotWriter{log: l, state: state}
	l.snapshotWriter = w
	var writeNext func()
	writeNext = func() {
		if l.snapshotWriter != w {
			return
		}
		if mutations := w.getMutations(maxSnapshotWriteBytes); w.cursor.HasMore() {
			l.writeToDisk(mutations, writeNext)
		} else {
			l.snapshotWriter, l.snapshotBytes = nil, w.byteCount
			commit(mutations)
		}
	}
	writeNext()
}

// getReplacedRanges deletes the pieces of the snapshots before base, and the entries up to lastIndex.
func (l *raftLog) getReplacedRanges(base *index.State, lastIndex uint64) []env.Mutation {
	if l.writtenIndex == 0 {
		return nil
	}
	return []env.Mutation{
		{Kind: env.MutationDeleteRange, Key: l.getPieceKey(0, 0), End: l.getPieceKey(base.Applied.Index, 0)},
		{Kind: env.MutationDeleteRange, Key: l.getEntryKey(0), End: l.getEntryKey(lastIndex + 1)},
	}
}

// snapshotLoader holds a snapshot whose pieces have not all been read. A header of format version 1 has all items.
type snapshotLoader struct {
	header     *wire.State
	builder    *index.Builder
	pieceCount uint32
}

// loadSnapshotRecord reads the header or a piece. It skips a piece that is not the next one of that header.
func (l *raftLog) loadSnapshotRecord(key, value []byte) (err error) {
	loader := l.snapshotLoader
	switch {
	case key[groupPrefixSize] == snapshotSuffix && loader == nil && l.base == nil:
		loader = new(snapshotLoader)
		if loader.header, err = index.DecodeStoredHeader(value); err == nil {
			loader.builder, err = statetransfer.NewGroupBuilder(loader.header, l.descriptor.Group)
		}
	case loader != nil && bytes.Equal(key, l.getPieceKey(loader.header.Applied.Index, loader.pieceCount)):
		var piece wire.StatePiece
		if err = wire.DecodeDiskRecord(value, &piece); err == nil {
			err = loader.builder.AddPiece(piece)
		}
		loader.pieceCount++
	default:
		return nil
	}
	l.snapshotLoader, l.snapshotBytes = loader, l.snapshotBytes+len(value)
	if err != nil || loader.pieceCount < loader.header.PieceCount {
		return err
	}
	base, err := loader.builder.GetState(wire.Checkpoint{})
	if err == nil {
		l.resetStorage(base)
		l.snapshotLoader, l.writtenIndex = nil, l.last.Index
	}
	return err
}

// EncodeInitialGroup returns the disk records of a member of a new cluster's group that starts from state.
func EncodeInitialGroup(descriptor *wire.Descriptor, state *index.State) []env.Mutation {
	w := &snapshotWriter{log: newLog(nil, nil, descriptor), state: state}
	return append(w.getMutations(math.MaxInt), w.log.getDescriptorMutation())
}
