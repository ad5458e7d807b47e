package index

import (
	"bytes"
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// itemCoder encodes or decodes each field of an item as its difference from the previous item. One function lists
// the fields of a type for both directions. The encoding is stored, so a change to a list needs a new itemKind.
type itemCoder struct {
	// data is the output so far, or the remaining input.
	data        []byte
	isDecoding  bool
	isMalformed bool
	// hasUnpackedHolders is set while a run from before format 7 is decoded.
	hasUnpackedHolders bool
}

func (c *itemCoder) codePage(page, previous *wire.Page) {
	codeText(c, &page.Start, previous.Start)
	c.codeReference(&page.Object, &previous.Object)
	codeInteger(c, &page.RecordCount, previous.RecordCount)
	codeInteger(c, &page.OldestEpoch, page.Object.Epoch)
	codeInteger(c, &page.OldestPlacedAt, page.Object.PlacedAt)
	// Before wire.SafetyFormat, this integer has only the count.
	const fewHoldersBit, drainedBit = 1 << 8, 1 << 9
	packCount := func(row *wire.Page) uint16 {
		packed := uint16(row.MinCopyCount)
		if row.HasFewHolders {
			packed |= fewHoldersBit
		}
		if row.IsDrained {
			packed |= drainedBit
		}
		return packed
	}
	packed := packCount(page)
	codeInteger(c, &packed, packCount(previous))
	page.MinCopyCount, page.HasFewHolders, page.IsDrained = uint8(packed), packed&fewHoldersBit != 0, packed&drainedBit != 0
	codeInteger(c, &page.CountedVersion, previous.CountedVersion)
	codeText(c, &page.Substitutes, previous.Substitutes)
	codeInteger(c, &page.Revision, 0)
}

func (c *itemCoder) codeReference(reference, previous *wire.Reference) {
	c.codeArray(reference.Digest[:])
	codeInteger(c, &reference.Size, previous.Size)
	c.codeArray(reference.Seed[:])
	c.codeHolders(&reference.Holders, previous.Holders)
	codeInteger(c, &reference.Epoch, previous.Epoch)
	codeInteger(c, &reference.PlacedAt, previous.PlacedAt)
}

func (c *itemCoder) codeHolders(holders *wire.Holders, previous wire.Holders) {
	if c.hasUnpackedHolders {
		codeText(c, holders, "")
		return
	}
	layout := holders.GetLayout()
	if codeInteger(c, &layout, previous.GetLayout()); c.isDecoding {
		*holders = layout.UnpackHolders(c.readBytes(layout.GetPackedSize()))
	} else {
		c.data = holders.AppendPacked(c.data, layout)
	}
}

func (c *itemCoder) codeRecord(record, previous *wire.Record) {
	const tombstoneFlag, referenceFlag, inlineSizeShift = 1, 2, 2
	codeText(c, &record.Key, previous.Key)
	codeInteger(c, &record.Version, previous.Version)
	flags := uint64(len(record.Inline)) << inlineSizeShift
	if record.IsTombstone {
		flags |= tombstoneFlag
	}
	if record.Value != nil {
		flags |= referenceFlag
	}
	if flags = c.codeVarint(flags); c.isDecoding {
		record.IsTombstone, record.Inline = flags&tombstoneFlag != 0, bytes.Clone(c.readBytes(flags>>inlineSizeShift))
		if flags&referenceFlag != 0 {
			record.Value = new(wire.Reference)
		}
	} else {
		c.data = append(c.data, record.Inline...)
	}
	if record.Value != nil && previous.Value != nil {
		c.codeReference(record.Value, previous.Value)
	} else if record.Value != nil {
		c.codeReference(record.Value, &wire.Reference{})
	}
}

func (c *itemCoder) codeResult(result, previous *wire.WriteRecord) {
	const timestampSize = 6
	timestamp := result.ID.GetTimestamp()
	if codeInteger(c, &timestamp, previous.ID.GetTimestamp()); c.isDecoding {
		binary.BigEndian.PutUint64(result.ID[:], uint64(timestamp)<<16)
	}
	c.codeArray(result.ID[timestampSize:])
	codeHash(c, &result.Fingerprint)
	// Before format 5, this integer has only the status.
	const lateBit = 1 << 40
	packed := uint64(result.IDSalt)<<8 | uint64(result.Status)
	if result.IsLate {
		packed |= lateBit
	}
	codeInteger(c, &packed, 0)
	result.IsLate, result.IDSalt, result.Status = packed&lateBit != 0, uint32(packed>>8), wire.Status(packed)
	codeInteger(c, &result.Version, previous.Version)
}

func (c *itemCoder) codeCopySequence(copySequence, previous *wire.CopySequence) {
	codeInteger(c, &copySequence.Node, previous.Node)
	codeInteger(c, &copySequence.Sequence, previous.Sequence)
}

func (c *itemCoder) codeSegment(segment, previous *wire.Segment) {
	codeInteger(c, &segment.FirstSequence, previous.LastSequence)
	codeInteger(c, &segment.LastSequence, segment.FirstSequence)
	codeInteger(c, &segment.LastTime, previous.LastTime)
	c.codeReference(&segment.Object, &previous.Object)
	codeInteger(c, &segment.OldestEpoch, segment.Object.Epoch)
	codeInteger(c, &segment.CountedVersion, previous.CountedVersion)
}

func (c *itemCoder) codeChange(change, previous *wire.Change) {
	codeInteger(c, &change.Sequence, previous.Sequence)
	c.codeRecord(&change.Record, &previous.Record)
	c.codeFlag(&change.IsOverwritten)
	codeInteger(c, &change.Token, previous.Token)
	codeInteger(c, &change.Time, previous.Time)
}

func (c *itemCoder) codeChangedKey(changed, previous *wire.ChangedKey) {
	codeInteger(c, &changed.Sequence, previous.Sequence)
	codeHash(c, &changed.Key)
	codeInteger(c, &changed.Time, previous.Time)
}

// codeHash codes 64 random bits, which no difference would shorten.
func codeHash[Hash ~uint64](c *itemCoder, hash *Hash) {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(*hash))
	if c.codeArray(encoded[:]); c.isDecoding {
		*hash = Hash(binary.BigEndian.Uint64(encoded[:]))
	}
}

func (c *itemCoder) codeFlag(isSet *bool) {
	var value uint64
	if *isSet {
		value = 1
	}
	*isSet = c.codeVarint(value) != 0
}

// codeVarint returns value, or the decoded value.
func (c *itemCoder) codeVarint(value uint64) uint64 {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, value)
		return value
	}
	value, size := binary.Uvarint(c.data)
	c.data, c.isMalformed = c.data[max(0, size):], c.isMalformed || size <= 0
	return value
}

// readBytes returns nil if size is zero, or exceeds the input.
func (c *itemCoder) readBytes(size uint64) (data []byte) {
	if size > uint64(len(c.data)) {
		c.isMalformed = true
	} else if size > 0 {
		data, c.data = c.data[:size], c.data[size:]
	}
	return data
}

func (c *itemCoder) codeArray(array []byte) {
	if c.isDecoding {
		copy(array, c.readBytes(uint64(len(array))))
	} else {
		c.data = append(c.data, array...)
	}
}

// codeInteger codes the wrapping difference, in zigzag form.
func codeInteger[Integer ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *itemCoder, value *Integer, previous Integer) {
	difference := int64(*value) - int64(previous)
	if zigzag := c.codeVarint(uint64(difference<<1 ^ difference>>63)); c.isDecoding {
		*value = previous + Integer(zigzag>>1^-(zigzag&1))
	}
}

// codeText codes the size of the prefix that text shares with a previous text that is not empty, and then the rest.
func codeText[Text ~string](c *itemCoder, text *Text, previous Text) {
	// The limit bounds what a decoder allocates for one byte of input.
	previous = previous[:min(len(previous), wire.MaxKeySize)]
	var sharedSize uint64
	for limit := uint64(min(len(*text), len(previous))); sharedSize < limit && (*text)[sharedSize] == previous[sharedSize]; {
		sharedSize++
	}
	if previous != "" {
		sharedSize = min(c.codeVarint(sharedSize), uint64(len(previous)))
	}
	if suffixSize := c.codeVarint(uint64(len(*text)) - sharedSize); c.isDecoding {
		*text = previous[:sharedSize] + Text(c.readBytes(suffixSize))
	} else {
		c.data = append(c.data, (*text)[sharedSize:]...)
	}
}
