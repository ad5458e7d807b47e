package catalogtable

import (
	"bytes"
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The audit log is a ring of records in the system shard, so an eviction leaves no tombstone. The state machine
// assigns the slots, so an append conflicts with no other change of the catalog.
const (
	// AuditKeyPrefix is also the key of the record that counts all entries ever appended.
	AuditKeyPrefix    = "audit/"
	AuditCapacity     = 4096
	MaxAuditEntrySize = 1024
)

// AuditRing is the key prefix and the capacity of one ring.
type AuditRing struct {
	KeyPrefix string
	Capacity  uint64
}

// GetAuditRing keeps the entries of tokens with a prefix apart, so that they cannot evict the others.
func GetAuditRing(isRestricted bool) AuditRing {
	if isRestricted {
		return AuditRing{AuditKeyPrefix + "restricted/", AuditCapacity / 4}
	}
	return AuditRing{AuditKeyPrefix, AuditCapacity}
}

// GetKey returns the key of the entry with the given sequence number, which starts at zero.
func (ring AuditRing) GetKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint16([]byte(ring.KeyPrefix), uint16(sequence%ring.Capacity)))
}

// DecodeAuditCount decodes the record at AuditKeyPrefix, which is nil or empty before the first entry.
func DecodeAuditCount(record *wire.Record) (count uint64) {
	if record != nil {
		count, _ = binary.Uvarint(record.Inline)
	}
	return count
}

// getAuditRecords returns the records that append entry, or none if it is empty.
func (t *Table) getAuditRecords(entry []byte, ring AuditRing) []wire.Record {
	if len(entry) == 0 {
		return nil
	}
	count := DecodeAuditCount(t.records.FindRecord(ring.KeyPrefix))
	records := []wire.Record{{Key: ring.GetKey(count), Inline: entry}, {Key: ring.KeyPrefix, Inline: binary.AppendUvarint(nil, count+1)}}
	if evicted := t.records.FindRecord(ring.GetKey(count)); evicted != nil && bytes.Contains(entry, []byte(AuditOwnerSeparator)) {
		records = append(records, wire.Record{Key: t.selectOverflowKey(ring.GetOverflow()), Inline: evicted.Inline})
	}
	return records
}
