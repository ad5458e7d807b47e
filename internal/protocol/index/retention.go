package index

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxFloorLag is the retention plus the greatest lead of a write ID. No result of a current ID is further above a current floor.
	maxFloorLag = DefaultResultRetention + 5*time.Minute
	// catchUpResultCount results more than maxFloorLag above the floor show that the floor lags, and that no clock has jumped briefly.
	catchUpResultCount = 1 << 14
	// resultMemorySize is the heap size of one result in a half-full node of the B-tree.
	resultMemorySize = 96
)

// getLateResultID returns the ID under which the result of a write with IsIDOld is stored. It expires one retention
// period after id. The changed nonce separates it from a client's ID that differs from id only in its timestamp.
func getLateResultID(id wire.WriteID) wire.WriteID {
	for index := wire.DerivedIDPrefixSize; index < len(id); index++ {
		id[index] ^= 0xa5
	}
	return id.WithTimestamp(id.GetTimestamp().Add(DefaultResultRetention))
}

// hasRoomForLateResult keeps results that last up to twice as long from displacing the others.
func (s *State) hasRoomForLateResult() bool { return s.results.Len() < s.getResultLimit()/2 }

func getResultID(write *wire.Write) wire.WriteID {
	id := applyIDScope(write.ID, write.Record.Key, write.IDScope)
	if write.IsIDOld {
		return getLateResultID(id)
	}
	return id
}

// findWriteResult is findResult for the write of key with id. It also finds a result of format 2, which had no scope.
func (s *State) findWriteResult(id wire.WriteID, key string, scope uint64) (recorded wire.WriteRecord, hasResult bool) {
	scoped := applyIDScope(id, key, scope)
	for _, resultID := range [...]wire.WriteID{scoped, getLateResultID(scoped)} {
		if recorded, hasResult = s.results.Get(wire.WriteRecord{ID: resultID}); hasResult {
			return s.expireRestoredResult(recorded), true
		}
	}
	return s.findResult(scopeWriteID(id, key))
}

// expireRestoredResult expires a write that was saved before the last restore, which may have erased it. The restore's
// write ID floor misses late results, and those of IDs that are ahead of it.
func (s *State) expireRestoredResult(recorded wire.WriteRecord) wire.WriteRecord {
	if s.precedesRestore(recorded) && !s.hasGenerationMarker(recorded) {
		return wire.WriteRecord{Status: wire.StatusIDExpired}
	}
	return recorded
}

// GetCatchUpFloor returns how far the write ID floor must advance at once, if the clocks agree, before the shard fills.
// After an outage, no new result would otherwise expire for 0.8 times the outage's duration.
func (s *State) GetCatchUpFloor() wire.Timestamp {
	result, _ := s.results.GetAt(s.results.Len() - max(catchUpResultCount, s.getResultLimit()*3/8))
	return s.computeCatchUpFloor(result.ID)
}

// GetClientCatchUpFloor is GetCatchUpFloor for a shard that has space. Only a client's clock proves a lag then,
// because the timestamps of derived IDs and key markers come from the nodes' clocks.
func (s *State) GetClientCatchUpFloor() wire.Timestamp {
	result, _ := s.results.GetAt(s.results.Len() - catchUpResultCount)
	if result.ID.MayBeDerived() || result.ID.GetTimestamp()%keyMarkerInterval == 0 {
		return s.Metadata.WriteIDTime
	}
	return s.computeCatchUpFloor(result.ID)
}

// postponeCatchUp replaces a later time too, which a wrong clock may have set.
func (s *State) postponeCatchUp(until wire.Timestamp) {
	if until != 0 {
		s.Metadata.CatchUpTime = until
	}
}

// computeCatchUpFloor returns the floor that many results from id on justify.
func (s *State) computeCatchUpFloor(id wire.WriteID) wire.Timestamp {
	switch floor, timestamp := s.Metadata.WriteIDTime, id.GetTimestamp(); {
	case timestamp > floor.Add(maxFloorLag+DefaultResultRetention):
		return timestamp
	case timestamp > floor.Add(maxFloorLag) && !s.hasRoomForLateResult():
		// These may be late results above a current floor, so they count only when space is short, and with their original time.
		return timestamp.Add(-DefaultResultRetention)
	default:
		return floor
	}
}

func (s *State) getResultLimit() int {
	if s.resultLimit == 0 {
		return MaxResultCount
	}
	return min(s.resultLimit, MaxResultCount)
}

// ComputeResultLimit divides 3/8 of memoryLimit between the results of groupCount shards. A memoryLimit of zero means none.
func ComputeResultLimit(memoryLimit int64, groupCount int) int {
	if memoryLimit == 0 {
		return MaxResultCount
	}
	return int(min(max(memoryLimit*3/8/resultMemorySize/int64(groupCount), 2*catchUpResultCount), MaxResultCount))
}
