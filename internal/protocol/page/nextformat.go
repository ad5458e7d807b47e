//go:build nextformat

package page

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// This file is test code, and part of the worked example of docs/formats.md. A page names its own format, so its
// reader needs no other, and the pages of earlier formats stay until a flush or a relocation rewrites them.

// appendNextFormatChecksum completes the record at start, which is the last in data.
func appendNextFormatChecksum(data Data, start int) Data {
	if data[0] < wire.WriteStatisticsFormat {
		return data
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
}

// trimNextFormatChecksum returns nil for a record of p that fails its checksum.
func (p Data) trimNextFormatChecksum(record []byte) []byte {
	if p[0] < wire.WriteStatisticsFormat {
		return record
	}
	if end := len(record) - crc32.Size; end >= 0 && crc32.ChecksumIEEE(record[:end]) == binary.BigEndian.Uint32(record[end:]) {
		return record[:end]
	}
	return nil
}
