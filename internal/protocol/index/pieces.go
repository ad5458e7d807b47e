package index

import (
	"encoding/binary"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A piece ends with the item that reaches either limit. It thus needs no stream, and takes about 1 ms to load.
const (
	targetPieceSize   = 48 << 10
	maxPieceItemCount = 2048
)

// itemKind starts a run of items in a piece. A 16-bit item count follows it.
type itemKind uint8

const (
	kindPage itemKind = iota
	kindRecord
	kindResult
	kindCopySequence
	kindLegacyTombstone
	kindTombstone
	kindSegment
	kindChange
	kindChangedKey
	kindCount
)

// packedHoldersFlag is set in the kind of every run from format 7 on.
const packedHoldersFlag itemKind = 0x80

var errMalformedPiece = errors.New("state piece is malformed")

// PieceCursor is the first item of a piece. The zero value starts the first piece.
type PieceCursor struct {
	kind     itemKind
	key      string
	resultID wire.WriteID
	node     wire.NodeID
	sequence uint64
}

// HasMore reports that the cursor is before the end of its state.
func (c *PieceCursor) HasMore() bool { return c.kind < kindCount }

type pieceEncoder struct {
	itemCoder
	itemCount int
}

// newRunEncoder returns a function that encodes the next item of a run, or returns false if the piece is full.
func newRunEncoder[Item any](e *pieceEncoder, codeItem func(item, previous *Item)) func(Item) bool {
	var current, previous Item
	return func(item Item) bool {
		if len(e.data) >= targetPieceSize || e.itemCount == maxPieceItemCount {
			return false
		}
		current, previous = item, current
		codeItem(&current, &previous)
		e.itemCount++
		return true
	}
}

// EncodePiece returns the piece at cursor, and moves cursor to the next one.
func (s *State) EncodePiece(cursor *PieceCursor) wire.StatePiece {
	e := new(pieceEncoder)
	for hasRoom := true; hasRoom && cursor.HasMore(); {
		e.data = append(e.data, byte(cursor.kind|packedHoldersFlag), 0, 0)
		countOffset, previousCount := len(e.data)-2, e.itemCount
		if hasRoom = s.encodeRun(e, cursor); hasRoom {
			*cursor = PieceCursor{kind: cursor.kind + 1}
		}
		binary.BigEndian.PutUint16(e.data[countOffset:], uint16(e.itemCount-previousCount))
	}
	return wire.StatePiece{Items: e.data}
}

// encodeRun encodes the items of one kind. If one does not fit, it leaves cursor there and returns false.
func (s *State) encodeRun(e *pieceEncoder, cursor *PieceCursor) (hasRoom bool) {
	hasRoom = true
	switch cursor.kind {
	case kindPage:
		encodeItem := newRunEncoder(e, e.codePage)
		s.pages.Ascend(cursor.key, func(key string, page *wire.Page) bool {
			cursor.key, hasRoom = key, encodeItem(*page)
			return hasRoom
		})
	case kindRecord, kindTombstone, kindLegacyTombstone:
		encodeItem, ascend := newRunEncoder(e, e.codeRecord), s.recent.AscendRecords
		switch cursor.kind {
		case kindTombstone:
			ascend = s.imports.AscendTombstones
		case kindLegacyTombstone:
			ascend = s.legacyImports.AscendTombstones
		}
		ascend(cursor.key, func(key string, record *wire.Record) bool {
			cursor.key, hasRoom = key, encodeItem(*record)
			return hasRoom
		})
	case kindResult:
		encodeItem := newRunEncoder(e, e.codeResult)
		s.results.AscendRecords(cursor.resultID, func(result wire.WriteRecord) bool {
			cursor.resultID, hasRoom = result.ID, encodeItem(result)
			return hasRoom
		})
	case kindSegment:
		cursor.sequence, hasRoom = s.changes.segments.encodeItems(cursor.sequence, newRunEncoder(e, e.codeSegment))
	case kindChange:
		encodeItem := newRunEncoder(e, e.codeTailItem)
		cursor.sequence, hasRoom = s.changes.tail.encodeItems(cursor.sequence, func(change wire.Change) bool {
			return encodeItem(newTailItem(change, &s.recent))
		})
	case kindChangedKey:
		cursor.sequence, hasRoom = s.changes.window.encodeItems(cursor.sequence, newRunEncoder(e, e.codeChangedKey))
	default:
		encodeItem := newRunEncoder(e, e.codeCopySequence)
		s.copySequences.Ascend(cursor.node, func(node wire.NodeID, sequence uint64) bool {
			cursor.node, hasRoom = node, encodeItem(wire.CopySequence{Node: node, Sequence: sequence})
			return hasRoom
		})
	}
	return hasRoom
}

// Builder assembles a state from its header and its pieces, in any order.
type Builder struct {
	state *State
	// unresolvedItems have arrived before the piece with their records.
	unresolvedItems []tailItem
	// changedKeys is the window so far, in any order.
	changedKeys []wire.ChangedKey
}

// NewBuilder retains header and does not modify it.
func NewBuilder(header *wire.State) (_ *Builder, err error) {
	state := newState(header)
	state.legacyImports, err = legacy.DecodeImports(header.LegacyImports, header.LegacyTombstones)
	return &Builder{state: state, changedKeys: state.changes.window.keys}, err
}

// AddPiece must be called once for each piece. After an error the builder is unusable.
func (b *Builder) AddPiece(piece wire.StatePiece) error {
	const runHeaderSize = 3
	s, c := b.state, &itemCoder{data: piece.Items, isDecoding: true}
	for totalCount := 0; len(c.data) >= runHeaderSize && !c.isMalformed; {
		header := c.readBytes(runHeaderSize)
		kind, count := itemKind(header[0]), int(binary.BigEndian.Uint16(header[1:]))
		if totalCount += count; totalCount > maxPieceItemCount {
			return errMalformedPiece
		}
		c.hasUnpackedHolders = kind&packedHoldersFlag == 0
		switch kind &^ packedHoldersFlag {
		case kindPage:
			decodeRun(c, count, c.codePage, func(page wire.Page) { s.storePage(&page) })
		case kindRecord:
			decodeRun(c, count, c.codeRecord, func(record wire.Record) { s.recent.StoreRecord(&record) })
		case kindTombstone:
			decodeRun(c, count, c.codeRecord, func(record wire.Record) { s.imports.storeTombstone(&record) })
		case kindLegacyTombstone:
			decodeRun(c, count, c.codeRecord, func(record wire.Record) { s.legacyImports.StoreTombstone(&record) })
		case kindResult:
			results := make([]wire.WriteRecord, 0, count)
			decodeRun(c, count, c.codeResult, func(result wire.WriteRecord) { results = append(results, result) })
			s.results.LoadRecords(results)
		case kindCopySequence:
			decodeRun(c, count, c.codeCopySequence, func(copySequence wire.CopySequence) { s.storeCopySequences(copySequence) })
		case kindSegment:
			decodeRun(c, count, c.codeSegment, s.changes.storeSegment)
		case kindChange:
			decodeRun(c, count, c.codeTailItem, b.storeTailItem)
		case kindChangedKey:
			decodeRun(c, count, c.codeChangedKey, func(changed wire.ChangedKey) { b.changedKeys = append(b.changedKeys, changed) })
		default:
			return errMalformedPiece
		}
	}
	if c.isMalformed || len(c.data) > 0 {
		return errMalformedPiece
	}
	return nil
}

func (b *Builder) storeTailItem(item tailItem) {
	if change, isResolved := item.resolveChange(&b.state.recent); isResolved {
		b.state.changes.storeChange(change)
	} else {
		b.unresolvedItems = append(b.unresolvedItems, item)
	}
}

func decodeRun[Item any](c *itemCoder, count int, codeItem func(item, previous *Item), storeItem func(Item)) {
	var current, previous, zero Item
	for ; count > 0 && !c.isMalformed; count-- {
		current, previous = zero, current
		codeItem(&current, &previous)
		storeItem(current)
	}
}

// GetState returns the state, unless it is invalid or differs from an expected checkpoint that is not zero.
func (b *Builder) GetState(expected wire.Checkpoint) (*State, error) {
	items := b.unresolvedItems
	b.unresolvedItems, b.state.changes.window = nil, newKeyWindow(b.changedKeys)
	for _, item := range items {
		b.storeTailItem(item)
	}
	switch _, hasFirstPage := b.state.pages.Get(""); {
	case len(b.unresolvedItems) > 0:
		return nil, errors.New("a change of the snapshot refers to a recent record that the snapshot lacks")
	case !hasFirstPage:
		return nil, errors.New("the page table of the snapshot does not start at the empty key")
	case b.state.Successor != nil && !isSuccessor(b.state.Successor, b.state.Shard, b.state.Epoch):
		return nil, errors.New("the successor in the snapshot is not a later group of its shard")
	case expected != wire.Checkpoint{} && b.state.GetCheckpoint() != expected:
		return nil, errors.New("the digest of the snapshot differs from its checkpoint")
	}
	return b.state, nil
}
