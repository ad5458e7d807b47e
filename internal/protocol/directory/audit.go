package directory

import (
	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getAuditLog(records *btree.Map[string, wire.Record]) api.AuditLog {
	counter, _ := records.Get(index.AuditKeyPrefix)
	count := index.DecodeAuditCount(&counter)
	log := api.AuditLog{EvictedCount: count - min(count, index.AuditCapacity)}
	for sequence := log.EvictedCount; sequence < count; sequence++ {
		record, _ := records.Get(index.GetAuditKey(sequence))
		log.Entries = append(log.Entries, record.Inline)
	}
	return log
}
