package wire

import (
	"encoding/binary"
	"math/bits"
)

const (
	// nodeIDWidth is the number of bits of an ID in Holders.
	nodeIDWidth = 16
	// maxPackedHolderCount bounds what UnpackHolders allocates for a few bytes of input.
	maxPackedHolderCount = 64
)

// HolderLayout describes Holders that are stored without the leading zero bits that all their IDs have, which saves a
// quarter with 4,096 nodes. It is the size of the Holders times nodeIDWidth, plus the number of those bits.
type HolderLayout uint64

// GetLayout returns the layout with which AppendPacked stores h.
func (h Holders) GetLayout() HolderLayout {
	usedBits := uint16(1)
	for offset := 0; offset+1 < len(h); offset += 2 {
		usedBits |= uint16(h[offset])<<8 | uint16(h[offset+1])
	}
	return HolderLayout(len(h)*nodeIDWidth + bits.LeadingZeros16(usedBits))
}

func (l HolderLayout) getUnpackedSize() uint64 { return uint64(l) / nodeIDWidth }

// getIDWidth returns the stored bits of an ID. A long list, and one that ends within an ID, are stored unchanged.
func (l HolderLayout) getIDWidth() uint64 {
	if size := l.getUnpackedSize(); size%2 != 0 || size > 2*maxPackedHolderCount {
		return nodeIDWidth
	}
	return nodeIDWidth - uint64(l)%nodeIDWidth
}

// GetPackedSize returns the number of bytes that AppendPacked adds, and that UnpackHolders needs.
func (l HolderLayout) GetPackedSize() uint64 {
	bitCount := l.getUnpackedSize() * l.getIDWidth() / 2
	return (bitCount + 7) / 8
}

// AppendPacked appends the IDs of h to data, most significant bit first. layout must be h.GetLayout().
func (h Holders) AppendPacked(data []byte, layout HolderLayout) []byte {
	width := layout.getIDWidth()
	if width == nodeIDWidth {
		return append(data, h...)
	}
	var pending, pendingBitCount uint64
	for offset := 0; offset < len(h); offset += 2 {
		pending = pending<<width | uint64(h[offset])<<8 | uint64(h[offset+1])
		for pendingBitCount += width; pendingBitCount >= 8; pendingBitCount -= 8 {
			data = append(data, byte(pending>>(pendingBitCount-8)))
		}
	}
	if pendingBitCount > 0 {
		data = append(data, byte(pending<<(8-pendingBitCount)))
	}
	return data
}

// UnpackHolders reverses AppendPacked. It returns no holders unless packed has l.GetPackedSize() bytes.
func (l HolderLayout) UnpackHolders(packed []byte) Holders {
	width := l.getIDWidth()
	switch {
	case uint64(len(packed)) != l.GetPackedSize():
		return ""
	case width == nodeIDWidth:
		return Holders(packed)
	}
	unpacked := make([]byte, 0, 2*maxPackedHolderCount)
	var pending, pendingBitCount uint64
	for range l.getUnpackedSize() / 2 {
		for ; pendingBitCount < width; pendingBitCount += 8 {
			pending, packed = pending<<8|uint64(packed[0]), packed[1:]
		}
		pendingBitCount -= width
		unpacked = binary.BigEndian.AppendUint16(unpacked, uint16(pending>>pendingBitCount&(1<<width-1)))
	}
	return Holders(unpacked)
}
