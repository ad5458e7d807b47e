package wire

import "encoding/binary"

// PrefixList packs key prefixes, each after its big-endian 16-bit length. Unlike a slice, it is comparable.
type PrefixList string

// NewPrefixList packs prefixes of at most MaxKeySize bytes.
func NewPrefixList(prefixes []string) PrefixList {
	var packed []byte
	for _, prefix := range prefixes {
		packed = append(binary.BigEndian.AppendUint16(packed, uint16(len(prefix))), prefix...)
	}
	return PrefixList(packed)
}

// GetPrefixes unpacks the list.
func (list PrefixList) GetPrefixes() (prefixes []string) {
	for len(list) >= 2 {
		end := min(len(list), 2+int(list[0])<<8+int(list[1]))
		prefixes, list = append(prefixes, string(list[2:end])), list[end:]
	}
	return prefixes
}
