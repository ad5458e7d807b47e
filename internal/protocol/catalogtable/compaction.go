package catalogtable

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// TombstoneCompactionKey is the key of the TombstoneCompaction in the system shard.
const TombstoneCompactionKey = "horizon"

// TombstoneCompaction says which tombstones of tokens and holders the catalog has dropped. A copy from before Version may lack
// those deletions, so it is replaced and not updated.
type TombstoneCompaction struct {
	Version wire.Version
	// KeptTokens are those of the cluster file, which every start loads again unless they have a tombstone.
	KeptTokens []wire.Digest
}

// EncodeRecord returns the record whose commit drops the tombstones.
func (compaction TombstoneCompaction) EncodeRecord() wire.Record {
	record := wire.Record{Key: TombstoneCompactionKey, Inline: binary.BigEndian.AppendUint64(nil, uint64(compaction.Version))}
	for _, hash := range compaction.KeptTokens {
		record.Inline = append(record.Inline, hash[:]...)
	}
	return record
}

// DecodeTombstoneCompaction returns the zero tombstone compaction for nil, or a record with another key.
func DecodeTombstoneCompaction(record *wire.Record) (compaction TombstoneCompaction) {
	const versionSize, hashSize = 8, len(wire.Digest{})
	if record == nil || record.Key != TombstoneCompactionKey || len(record.Inline)%hashSize != versionSize {
		return compaction
	}
	compaction.Version = wire.Version(binary.BigEndian.Uint64(record.Inline))
	for hash := range slices.Chunk(record.Inline[versionSize:], hashSize) {
		compaction.KeptTokens = append(compaction.KeptTokens, wire.Digest(hash))
	}
	return compaction
}

// DropsRecord reports whether record is one of the dropped tombstones.
func (compaction TombstoneCompaction) DropsRecord(record *wire.Record) bool {
	if !record.IsTombstone || record.Version > compaction.Version {
		return false
	}
	hash, isToken := strings.CutPrefix(record.Key, TokenKeyPrefix)
	return strings.HasPrefix(record.Key, HolderKeyPrefix) ||
		isToken && !slices.ContainsFunc(compaction.KeptTokens, func(kept wire.Digest) bool { return string(kept[:]) == hash })
}

// storeRecord is StoreRecord, except that a tombstone compaction drops its tombstones and never decreases.
func (t *Table) storeRecord(record *wire.Record) {
	if compaction := DecodeTombstoneCompaction(record); compaction.Version != 0 {
		if compaction.Version < DecodeTombstoneCompaction(t.records.FindRecord(TombstoneCompactionKey)).Version {
			return
		}
		for _, stored := range t.selectDroppedRecords(compaction) {
			t.records.DeleteRecord(stored)
		}
	}
	t.records.StoreRecord(record)
}

func (t *Table) selectDroppedRecords(compaction TombstoneCompaction) (dropped []*wire.Record) {
	t.records.VisitRecords("", "", func(stored *wire.Record) {
		if compaction.DropsRecord(stored) {
			dropped = append(dropped, stored)
		}
	})
	return dropped
}
