package index

import (
	"crypto/sha256"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A reset loses the results of the entries after its source. Until ShardMetadata.DerivedIDTime, any request without an ID may be
// a copy of one of those. They follow every kept write, so such a copy can undo only a write from after the reset.

// applyDerivedIDTime precedes the other changes of end, because it needs the salvage that an opening deletes.
func (s *State) applyDerivedIDTime(end *wire.RestoreEnd) {
	if end.DerivedIDTime == 0 || !s.IsRestoring() {
		return
	}
	s.Metadata.DerivedIDTime, s.Metadata.OpeningVersion = max(s.Metadata.DerivedIDTime, end.DerivedIDTime), s.Metadata.Version
	if !s.copySalvage().KeepsDerivedResults {
		// A copy may precede a write of the backup.
		s.Metadata.StrictDerivedIDTime = s.Metadata.DerivedIDTime
	}
}

// getDeletionMarkerID returns the ID of the result that records a deletion of key after the reset, because a flush
// drops the tombstone. It expires with the last derived ID that needs it.
func (s *State) getDeletionMarkerID(key string) wire.WriteID {
	hash := sha256.Sum256([]byte(key))
	return wire.WriteID(hash[:]).WithTimestamp(s.Metadata.DerivedIDTime)
}

// recordDeletionAfterReset follows each acknowledged write of record.
func (s *State) recordDeletionAfterReset(record *wire.Record) {
	if !record.IsTombstone || s.Metadata.DerivedIDTime == 0 || s.Metadata.DerivedIDTime <= s.Metadata.WriteIDTime || s.isDeletedAfterReset(record.Key) {
		return
	}
	s.recordResult(wire.WriteRecord{ID: s.getDeletionMarkerID(record.Key)})
}

func (s *State) isDeletedAfterReset(key string) bool {
	_, isDeleted := s.results.GetRecord(s.getDeletionMarkerID(key))
	return isDeleted
}

// mayApplyLostCopy reports whether write, which is unconditional and has a derived ID, may take effect although it may be a copy of a request
// whose result a reset has lost. current is the key's version, or zero if it is absent.
func (s *State) mayApplyLostCopy(write *wire.Write, current wire.Version) bool {
	timestamp, key := write.ID.GetTimestamp(), write.Record.Key
	if timestamp >= s.Metadata.DerivedIDTime || timestamp < s.Metadata.StrictDerivedIDTime {
		return false
	}
	_, hasResult := s.findIdenticalResult(applyIDScope(write.ID, key, write.IDScope))
	return !hasResult && current <= s.Metadata.OpeningVersion && !s.isDeletedAfterReset(key)
}
