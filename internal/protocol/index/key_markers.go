package index

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A key marker is a result with the version of a write without an ID. Any later change of the key deletes it, so it
// proves to an identical request that the key is unchanged. Without one, that request needs the key's page.
const (
	keyMarkerInterval = wire.Timestamp(4 * time.Minute / time.Millisecond)
	// keyMarkerIntervalCount intervals cover the lifetime of a result.
	keyMarkerIntervalCount = 7
)

func getKeyMarkerID(hash wire.KeyHash, timestamp wire.Timestamp) (id wire.WriteID) {
	binary.BigEndian.PutUint64(id[8:], uint64(hash))
	return id.WithTimestamp(timestamp)
}

func (s *State) findKeyMarker(hash wire.KeyHash) (marker wire.WriteRecord, isFound bool) {
	oldest := max(1, s.Metadata.WriteIDTime, s.Metadata.KeyMarkerTime-(keyMarkerIntervalCount-1)*keyMarkerInterval)
	for timestamp := s.Metadata.KeyMarkerTime; timestamp >= oldest && !isFound; timestamp -= keyMarkerInterval {
		marker, isFound = s.results.GetRecord(getKeyMarkerID(hash, timestamp))
	}
	return marker, isFound
}

func (s *State) deleteKeyMarker(hash wire.KeyHash) {
	if marker, isFound := s.findKeyMarker(hash); isFound {
		s.results.DeleteRecord(marker.ID)
	}
}

// updateKeyMarker follows a write that has stored the newest version. Markers take at most 1/16 of the result limit.
func (s *State) updateKeyMarker(write *wire.Write) {
	hash := wire.HashKey(write.Record.Key)
	s.deleteKeyMarker(hash)
	if s.results.GetCount() >= s.results.GetLimit()/8 || !write.ID.IsDerived() {
		return
	}
	s.Metadata.KeyMarkerTime = max(s.Metadata.KeyMarkerTime, (write.ID.GetTimestamp()/keyMarkerInterval+1)*keyMarkerInterval)
	s.recordResult(wire.WriteRecord{ID: getKeyMarkerID(hash, s.Metadata.KeyMarkerTime), Version: s.Metadata.Version})
}

// isLastChange reports whether recent or a marker proves that key has not changed since version.
func (s *State) isLastChange(key string, version wire.Version) bool {
	if recent := s.FindRecent(key); recent != nil {
		return recent.Version == version
	}
	marker, isFound := s.findKeyMarker(wire.HashKey(key))
	return isFound && marker.Version == version && version.GetGeneration() == s.Metadata.Version.GetGeneration()
}
