package index

import (
	"cmp"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ResultTable holds the results of a shard's recent commands, in the order of their IDs. An ID starts with its time, so
// the oldest results are evicted first.
//
// Its size is bounded because a command asks HasRoom before it adds a result.
type ResultTable struct {
	records resultList
	// lateQuota shares the limit of the late results.
	quota, lateQuota quota
	// limit is the ResultLimit of the last command. It is not part of a snapshot.
	limit int
	// hashSum is the sum of hashItem over records, and lateCount the number of those with IsLate.
	hashSum   uint64
	lateCount int
	// hashedRecord and hasher keep updateTotals from allocating.
	hashedRecord wire.WriteRecord
	hasher       itemHasher
}

func newResultTable(charges, lateCharges []wire.Charge) ResultTable {
	return ResultTable{records: newResultList(), quota: charges, lateQuota: lateCharges}
}

// Clone returns an independent copy in constant time.
func (t *ResultTable) Clone() ResultTable {
	return ResultTable{records: t.records.clone(), quota: t.quota, lateQuota: t.lateQuota, limit: t.limit, hashSum: t.hashSum, lateCount: t.lateCount}
}

// updateTotals takes a sign of 1 for an added record, and -1 for a removed one.
func (t *ResultTable) updateTotals(record wire.WriteRecord, sign int) {
	t.hashedRecord = record
	t.hashSum += uint64(sign) * t.hasher.hashItem(&t.hashedRecord)
	if record.IsLate {
		t.lateCount += sign
	}
}

// GetHashSum returns the table's term in the digest of the state.
func (t *ResultTable) GetHashSum() uint64 { return t.hashSum }

// GetCount returns the number of results.
func (t *ResultTable) GetCount() int { return t.records.count }

// GetRecord returns the result with id.
func (t *ResultTable) GetRecord(id wire.WriteID) (_ wire.WriteRecord, isFound bool) {
	return t.records.getRecord(id)
}

// GetNewestID returns the last ID, or the zero ID if the table is empty.
func (t *ResultTable) GetNewestID() wire.WriteID { return t.FindNewestID(1, 0) }

// FindNewestID returns the ID that has rank-1 later ones, or the zero ID if fewer than rank results are from minTime on.
func (t *ResultTable) FindNewestID(rank int, minTime wire.Timestamp) wire.WriteID {
	return t.records.findNewestID(rank, minTime)
}

// EstimateCountSince returns the number of results from minTime on, less at most those of one chunk.
func (t *ResultTable) EstimateCountSince(minTime wire.Timestamp) (count int) {
	t.records.chunks.Ascend(resultChunk{first: newResultRow(wire.WriteRecord{ID: wire.WriteID{}.WithTimestamp(minTime)})}, func(chunk resultChunk) bool {
		count += chunk.getCount()
		return true
	})
	return count
}

// ListRecords returns every result, in ascending order.
func (t *ResultTable) ListRecords() []wire.WriteRecord {
	records := make([]wire.WriteRecord, 0, t.GetCount())
	t.AscendRecords(wire.WriteID{}, func(record wire.WriteRecord) bool {
		records = append(records, record)
		return true
	})
	return records
}

// AscendRecords visits the results from start on, until visit returns false. visit must not change t.
func (t *ResultTable) AscendRecords(start wire.WriteID, visit func(wire.WriteRecord) bool) {
	t.records.visitRecords(start, 1, visit)
}

// DescendRecords is AscendRecords in the opposite direction.
func (t *ResultTable) DescendRecords(start wire.WriteID, visit func(wire.WriteRecord) bool) {
	t.records.visitRecords(start, -1, visit)
}

// StoreRecord adds record, or replaces the result with its ID.
func (t *ResultTable) StoreRecord(record wire.WriteRecord) {
	if previous, isReplaced := t.records.storeRecord(record); isReplaced {
		t.updateTotals(previous, -1)
	}
	t.updateTotals(record, 1)
}

// LoadRecords is StoreRecord for each of records. It is fastest for a run of a snapshot.
func (t *ResultTable) LoadRecords(records []wire.WriteRecord) {
	isAdded := t.records.addRun(records)
	for _, record := range records {
		if isAdded {
			t.updateTotals(record, 1)
		} else {
			t.StoreRecord(record)
		}
	}
}

// DeleteRecord does nothing if id has no result.
func (t *ResultTable) DeleteRecord(id wire.WriteID) {
	if deleted, isFound := t.records.deleteRecord(id); isFound {
		t.updateTotals(deleted, -1)
	}
}

// EvictRecords deletes the results whose time precedes floor.
func (t *ResultTable) EvictRecords(floor wire.Timestamp) {
	t.records.deleteOlderRecords(floor, func(record wire.WriteRecord) { t.updateTotals(record, -1) })
}

// SetLimit takes the ResultLimit of the command that is being applied.
func (t *ResultTable) SetLimit(limit int) { t.limit = limit }

// GetLimit returns the number of results at which the table refuses every token.
func (t *ResultTable) GetLimit() int { return min(cmp.Or(t.limit, MaxResultCount), MaxResultCount) }

// HasRoom reports whether a command of token may add its results.
func (t *ResultTable) HasRoom(token wire.TokenTag) bool {
	return t.quota.hasRoom(token, t.GetCount(), t.GetLimit())
}

// HasRoomForWrite is HasRoom for the result of a write ID. Late results last up to twice as long, so they may take only
// half of the limit. Other results do not count toward that half, or a busy shard would refuse every late retry.
func (t *ResultTable) HasRoomForWrite(token wire.TokenTag, isLate bool) bool {
	return t.HasRoom(token) && (!isLate || t.lateQuota.hasRoom(token, t.lateCount, t.GetLimit()/2))
}

// ChargeLateResult charges token with the late result that was stored last.
func (t *ResultTable) ChargeLateResult(token wire.TokenTag) {
	t.lateQuota = t.lateQuota.addCharge(token, t.lateCount-1, t.lateCount, t.GetLimit()/2)
}

// ChargeToken charges token with the growth from oldCount results.
func (t *ResultTable) ChargeToken(token wire.TokenTag, oldCount int) {
	t.quota = t.quota.addCharge(token, oldCount, t.GetCount(), t.GetLimit())
}

// GetCharges returns the tokens' shares of the table. The caller must not modify them.
func (t *ResultTable) GetCharges() []wire.Charge { return t.quota }
