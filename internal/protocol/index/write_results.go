package index

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// scopeWriteID mixes the key into id, and keeps the timestamp first so that results sort by age.
func scopeWriteID(id wire.WriteID, key string) wire.WriteID { return applyIDScope(id, key, 0) }

// applyIDScope is scopeWriteID with the IDScope of a command.
func applyIDScope(id wire.WriteID, key string, scope uint64) wire.WriteID {
	if scope == 0 {
		scope = uint64(wire.HashKey(key))
	}
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^scope)
	return id
}

// findResult returns the result of an ID that has one or has expired.
func (s *State) findResult(id wire.WriteID) (recorded wire.WriteRecord, hasResult bool) {
	if recorded, hasResult = s.findInternalResult(id); !hasResult && s.isExpiredByCorrection(id) {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return recorded, hasResult
}

// findInternalResult is findResult for an ID whose time is not that of a client's ID.
func (s *State) findInternalResult(id wire.WriteID) (recorded wire.WriteRecord, hasResult bool) {
	if id.GetTimestamp() < s.Metadata.WriteIDTime {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return s.results.GetRecord(id)
}

func (s *State) recordResult(record wire.WriteRecord) wire.Result {
	s.results.StoreRecord(record)
	return getResult(record)
}

// recordWriteResult takes the result of a command of token, for which HasRoomForWrite holds.
func (s *State) recordWriteResult(record wire.WriteRecord, token wire.TokenTag) {
	if s.recordResult(record); record.IsLate && token != 0 && s.Metadata.Format >= wire.SafetyFormat {
		s.results.ChargeLateResult(token)
	}
}

func getResult(record wire.WriteRecord) wire.Result {
	return wire.Result{Status: record.Status, Version: record.Version}
}

// getLateResultID returns the ID under which the result of a write with IsIDOld is stored. It expires one retention
// period after id. The changed nonce separates it from a client's ID that differs from id only in its timestamp.
func getLateResultID(id wire.WriteID) wire.WriteID {
	for index := wire.DerivedIDPrefixSize; index < len(id); index++ {
		id[index] ^= 0xa5
	}
	return id.WithTimestamp(id.GetTimestamp().Add(DefaultResultRetention))
}

// newWriteResult returns a result without its outcome, for the write of key with id.
func newWriteResult(id wire.WriteID, key string, scope uint64, isIDOld bool) wire.WriteRecord {
	if id = applyIDScope(id, key, scope); isIDOld {
		id = getLateResultID(id)
	}
	return wire.WriteRecord{ID: id, IsLate: isIDOld}
}

// findWriteResult is findResult for the write of key with id. It also finds a result of format 2, which had no scope.
func (s *State) findWriteResult(id wire.WriteID, key string, scope uint64) (recorded wire.WriteRecord, hasResult bool) {
	scoped := applyIDScope(id, key, scope)
	for _, resultID := range [...]wire.WriteID{scoped, getLateResultID(scoped)} {
		if recorded, hasResult = s.results.GetRecord(resultID); hasResult {
			return s.expireRestoredResult(recorded), true
		}
	}
	return s.findResult(scopeWriteID(id, key))
}

// expireRestoredResult expires a write that was saved before the last restore, which may have erased it. The restore's
// write ID floor misses late results, and those of IDs that are ahead of it.
func (s *State) expireRestoredResult(recorded wire.WriteRecord) wire.WriteRecord {
	if recorded.Status == wire.StatusApplied && recorded.Version.GetGeneration() < max(s.Epoch.GetGeneration(), s.Metadata.RestoringGeneration) {
		return wire.WriteRecord{Status: wire.StatusIDExpired}
	}
	return recorded
}

// MaxCurrentIDAge leaves the result of a write 15 minutes of the retention, and one for its commit. An older ID needs IsIDOld.
const MaxCurrentIDAge = 3 * time.Minute

// minCancelledIDAge is the age of an ID from which a cancellation without a result may cover it. That fails other unfinished
// writes too, so it must exceed the time for which a client waits.
const minCancelledIDAge = 3 * time.Minute

// findFinalResult is findWriteResult, but includes the cancellations that have no result of their own. Those omit derived
// IDs, because a copy of such a request could still be saved.
func (s *State) findFinalResult(id wire.WriteID, key string, scope uint64) (recorded wire.WriteRecord, hasResult bool) {
	recorded, hasResult = s.findWriteResult(id, key, scope)
	if !hasResult && !id.IsDerived() && (id.GetTimestamp() < s.Metadata.CancelledIDTime || s.cancelledPrefixes.coversWrite(id.GetTimestamp(), key)) {
		return wire.WriteRecord{Status: wire.StatusCancelled}, true
	}
	return recorded, hasResult
}

// applyCancel gives every ID a final result from minCancelledIDAge on, also in a full shard, which may have no room
// before the ID expires. An ID that has neither a result nor expired was never applied, so one timestamp can cancel any number.
func (s *State) applyCancel(cancel *wire.Cancel, token wire.TokenTag) wire.Result {
	if recorded, hasResult := s.findWriteResult(cancel.ID, cancel.Key, cancel.IDScope); hasResult {
		return getResult(recorded)
	}
	// Both the node's clock and the floor must show the age, because a clock may be wrong, and a restore raises the floor to
	// its own time. The attempts of an import have no key.
	timestamp := cancel.ID.GetTimestamp()
	isOldWrite := cancel.Key != "" && cancel.IsIDOld && timestamp <= s.Metadata.WriteIDTime.Add(DefaultResultRetention-minCancelledIDAge)
	hasRoom := s.results.HasRoomForWrite(token, cancel.IsIDOld)
	status := s.cancelLegacyCopies(cancel, hasRoom)
	switch {
	case hasRoom:
		record := newWriteResult(cancel.ID, cancel.Key, cancel.IDScope, cancel.IsIDOld)
		record.Status = status
		s.recordWriteResult(record, token)
	case isOldWrite && status == wire.StatusCancelled && s.Metadata.Format >= wire.SafetyFormat:
		s.cancelledPrefixes = s.cancelledPrefixes.addWrite(timestamp, cancel.Key)
	case isOldWrite && status == wire.StatusCancelled:
		s.Metadata.CancelledIDTime = max(s.Metadata.CancelledIDTime, timestamp+1)
	default:
		return wire.Result{Status: wire.StatusFull}
	}
	s.postponeCatchUp(cancel.RetainedUntil)
	return wire.Result{Status: status}
}
