package legacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	resultRetention = 19 * time.Minute
	// A derived ID has the last millisecond of a derivedIDInterval, a hash of its request up to derivedIDPrefixSize, and a nonce.
	derivedIDInterval   = time.Minute
	derivedIDPrefixSize = 13

	keyMarkerInterval      = wire.Timestamp(4 * time.Minute / time.Millisecond)
	keyMarkerIntervalCount = 7
)

func scopeWriteID(id wire.WriteID, key string) wire.WriteID { return applyIDScope(id, key, 0) }

func applyIDScope(id wire.WriteID, key string, scope uint64) wire.WriteID {
	if scope == 0 {
		scope = uint64(wire.HashKey(key))
	}
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^scope)
	return id
}

// getResultID returns the ID under which the result of a write is stored. A late result lasts a second retention period.
func getResultID(id wire.WriteID, key string, scope uint64, isLate bool) wire.WriteID {
	if id = applyIDScope(id, key, scope); !isLate {
		return id
	}
	for index := derivedIDPrefixSize; index < len(id); index++ {
		id[index] ^= 0xa5
	}
	return id.WithTimestamp(id.GetTimestamp().Add(resultRetention))
}

// findResult returns the result of an ID that has one or has expired.
func (s *Shard) findResult(id wire.WriteID) (recorded wire.WriteRecord, hasResult bool) {
	if id.GetTimestamp() < s.Metadata.WriteIDTime {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return s.GetResult(id)
}

func (s *Shard) hasWriteResult(id wire.WriteID, key string, scope uint64) bool {
	_, hasResult := s.GetResult(getResultID(id, key, scope, false))
	_, hasLateResult := s.GetResult(getResultID(id, key, scope, true))
	_, hasUnscopedResult := s.findResult(scopeWriteID(id, key))
	return hasResult || hasLateResult || hasUnscopedResult
}

func (s *Shard) hasRoomForWriteResult(token wire.TokenTag, isLate bool) bool {
	return s.HasRoomForResult(token) && (!isLate || s.GetResultCount() < s.GetResultLimit()/2)
}

// expireResults deletes the results below the write ID floor. With retainsDerived, it first copies the newest one of
// each request without an ID into the floor's interval.
func (s *Shard) expireResults(retainsDerived bool) {
	var visited []wire.WriteRecord
	floor := wire.WriteID{}.WithTimestamp(s.Metadata.WriteIDTime)
	s.AscendResults(wire.WriteID{}, func(record wire.WriteRecord) bool {
		isVisited := bytes.Compare(record.ID[:], floor[:]) <= 0
		if isVisited {
			visited = append(visited, record)
		}
		return isVisited
	})
	for _, record := range slices.Backward(visited) {
		if record.ID.GetTimestamp() < s.Metadata.WriteIDTime {
			s.DeleteResult(record.ID)
		}
		if retainsDerived && mayBeDerived(record.ID) {
			record.ID = record.ID.WithTimestamp(getIntervalEnd(floor))
			if _, isFound := s.findRecordedIdenticalResult(record.ID); !isFound {
				s.StoreResult(record)
			}
		}
	}
}

func getIntervalEnd(id wire.WriteID) wire.Timestamp {
	interval := wire.Timestamp(derivedIDInterval.Milliseconds())
	return (id.GetTimestamp()/interval+1)*interval - 1
}

func mayBeDerived(id wire.WriteID) bool { return id.GetTimestamp() == getIntervalEnd(id) }

func isDerivedFrom(id wire.WriteID, key string, fingerprint uint64) bool {
	derived, hash := id, sha256.Sum256(binary.BigEndian.AppendUint64([]byte(key), fingerprint))
	copy(derived[6:derivedIDPrefixSize], hash[:])
	derived[6], derived[8] = 0x70|derived[6]&0x0f, 0x80|derived[8]&0x3f
	return mayBeDerived(id) && id == derived
}

func (write *writeCommand) hasDerivedID() bool {
	return isDerivedFrom(write.ID, write.Record.Key, write.Fingerprint)
}

// findIdenticalWrite returns the result of a request of which write may be a copy.
func (s *Shard) findIdenticalWrite(write *writeCommand) (identical wire.WriteRecord, isFound bool) {
	if !write.hasDerivedID() {
		return identical, false
	}
	return s.findIdenticalResult(applyIDScope(write.ID, write.Record.Key, write.IDScope))
}

// findIdenticalResult is findRecordedIdenticalResult, but returns an expired result if a reset may have lost one.
func (s *Shard) findIdenticalResult(id wire.WriteID) (identical wire.WriteRecord, isFound bool) {
	if identical, isFound = s.findRecordedIdenticalResult(id); !isFound && id.GetTimestamp() < s.Metadata.DerivedIDTime {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return identical, isFound
}

// findRecordedIdenticalResult returns a result with the hash of the scoped id, from the newest interval that has one.
func (s *Shard) findRecordedIdenticalResult(id wire.WriteID) (identical wire.WriteRecord, isFound bool) {
	const window = resultRetention + derivedIDInterval
	pivot, oldest := id, max(id.GetTimestamp().Add(-window), s.Metadata.WriteIDTime)
	clear(pivot[derivedIDPrefixSize:])
	for timestamp := id.GetTimestamp().Add(window); timestamp >= oldest && !isFound; timestamp = timestamp.Add(-derivedIDInterval) {
		pivot = pivot.WithTimestamp(timestamp)
		s.AscendResults(pivot, func(record wire.WriteRecord) bool {
			identical, isFound = record, bytes.HasPrefix(record.ID[:], pivot[:derivedIDPrefixSize])
			return false
		})
	}
	return identical, isFound
}

// A key marker is a result with the version of a write without an ID. Any later change of the key deletes it.

func getKeyMarkerID(hash wire.KeyHash, timestamp wire.Timestamp) (id wire.WriteID) {
	binary.BigEndian.PutUint64(id[8:], uint64(hash))
	return id.WithTimestamp(timestamp)
}

func (s *Shard) findKeyMarker(hash wire.KeyHash) (marker wire.WriteRecord, isFound bool) {
	newest := s.Metadata.KeyMarkerTime
	oldest := max(1, s.Metadata.WriteIDTime, newest-(keyMarkerIntervalCount-1)*keyMarkerInterval)
	for timestamp := newest; timestamp >= oldest && !isFound; timestamp -= keyMarkerInterval {
		marker, isFound = s.GetResult(getKeyMarkerID(hash, timestamp))
	}
	return marker, isFound
}

func (s *Shard) deleteKeyMarker(hash wire.KeyHash) {
	if marker, isFound := s.findKeyMarker(hash); isFound {
		s.DeleteResult(marker.ID)
	}
}

func (s *Shard) updateKeyMarker(write *writeCommand) {
	m, hash := s.Metadata, wire.HashKey(write.Record.Key)
	if s.deleteKeyMarker(hash); write.RenewsRecord && s.GetResultCount() < s.GetResultLimit()/8 && write.hasDerivedID() {
		m.KeyMarkerTime = max(m.KeyMarkerTime, (write.ID.GetTimestamp()/keyMarkerInterval+1)*keyMarkerInterval)
		s.StoreResult(wire.WriteRecord{ID: getKeyMarkerID(hash, m.KeyMarkerTime), Version: m.Version})
	}
}

func (s *Shard) hasKeyMarker(key string, identical wire.WriteRecord) bool {
	marker, isFound := s.findKeyMarker(wire.HashKey(key))
	return isFound && marker.Version == identical.Version && marker.Version.GetGeneration() == s.Metadata.Version.GetGeneration()
}

func getHashedID(data []byte, timestamp wire.Timestamp) wire.WriteID {
	hash := sha256.Sum256(data)
	return wire.WriteID(hash[:]).WithTimestamp(timestamp)
}

// getDeletionMarkerID returns the ID of the result that records a deletion of key after the last reset.
func (s *Shard) getDeletionMarkerID(key string) wire.WriteID {
	return getHashedID([]byte(key), s.Metadata.DerivedIDTime)
}

func (s *Shard) recordDeletionMarker(record *wire.Record) {
	if record.IsTombstone && s.Metadata.DerivedIDTime > max(0, s.Metadata.WriteIDTime) {
		s.StoreResult(wire.WriteRecord{ID: s.getDeletionMarkerID(record.Key)})
	}
}

// recordGenerationMarker marks a result that repeats a version from before the last restore.
func (s *Shard) recordGenerationMarker(write *writeCommand, result wire.WriteRecord) {
	if write.RenewsTombstone && result.Version.GetGeneration() < max(s.Epoch.GetGeneration(), s.Metadata.RestoringGeneration) {
		s.StoreResult(wire.WriteRecord{ID: getHashedID(result.ID[:], result.ID.GetTimestamp()), Version: s.Metadata.Version})
	}
}
