package directory

import (
	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getAuditLog(records *btree.Map[string, wire.Record]) api.AuditLog {
	log := readAuditRing(records, index.GetAuditRing(false))
	log.Restricted = new(readAuditRing(records, index.GetAuditRing(true)))
	return log
}

func readAuditRing(records *btree.Map[string, wire.Record], ring index.AuditRing) api.AuditLog {
	counter, _ := records.Get(ring.KeyPrefix)
	count := index.DecodeAuditCount(&counter)
	log := api.AuditLog{EvictedCount: count - min(count, ring.Capacity)}
	for sequence := log.EvictedCount; sequence < count; sequence++ {
		record, _ := records.Get(ring.GetKey(sequence))
		log.Entries = append(log.Entries, record.Inline)
	}
	return log
}
