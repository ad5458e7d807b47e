package directory

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getAuditLog(records *btree.Map[string, wire.Record]) api.AuditLog {
	log := readAuditRing(records, catalogtable.GetAuditRing(false))
	log.Restricted = new(readAuditRing(records, catalogtable.GetAuditRing(true)))
	return log
}

func readAuditRing(records *btree.Map[string, wire.Record], ring catalogtable.AuditRing) api.AuditLog {
	counter, _ := records.Get(ring.KeyPrefix)
	count := catalogtable.DecodeAuditCount(&counter)
	var entries []wire.Record
	for overflow, slot := ring.GetOverflow(), uint64(0); slot < overflow.Capacity; slot++ {
		if record, exists := records.Get(overflow.GetKey(slot)); exists {
			entries = append(entries, record)
		}
	}
	slices.SortFunc(entries, func(first, second wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	firstSequence := count - min(count, ring.Capacity)
	log := api.AuditLog{EvictedCount: firstSequence - uint64(len(entries)), OverflowCount: len(entries)}
	for sequence := firstSequence; sequence < count; sequence++ {
		record, _ := records.Get(ring.GetKey(sequence))
		entries = append(entries, record)
	}
	for _, record := range entries {
		entry, _, _ := bytes.Cut(record.Inline, []byte(catalogtable.AuditOwnerSeparator))
		log.Entries = append(log.Entries, entry)
	}
	return log
}
