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
	// ResultMemorySize is the budget of one result. It takes up to 32 bytes in a ResultTable. The rest is for the log, which
	// is compacted only once it is as large as the snapshot.
	ResultMemorySize = 56
)

// GetCatchUpFloor returns how far the write ID floor must advance at once, if the clocks agree, before the shard fills.
// After an outage, no new result would otherwise expire for 0.8 times the outage's duration.
func (s *State) GetCatchUpFloor() wire.Timestamp {
	return s.computeCatchUpFloor(s.findLeadingID(max(catchUpResultCount, s.results.GetLimit()*3/8)))
}

// GetClientCatchUpFloor is GetCatchUpFloor for a shard that has space. Only a client's clock proves a lag then,
// because the timestamps of derived IDs and key markers come from the nodes' clocks.
func (s *State) GetClientCatchUpFloor() wire.Timestamp {
	id := s.findLeadingID(catchUpResultCount)
	if id.MayBeDerived() || id.GetTimestamp()%keyMarkerInterval == 0 {
		return s.Metadata.WriteIDTime
	}
	return s.computeCatchUpFloor(id)
}

// findLeadingID returns the ID that has rank-1 later ones if it is over maxFloorLag above the floor, and otherwise the zero ID.
func (s *State) findLeadingID(rank int) wire.WriteID {
	return s.results.FindNewestID(rank, s.Metadata.WriteIDTime.Add(maxFloorLag)+1)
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
	case timestamp > floor.Add(maxFloorLag) && s.results.GetCount() >= s.results.GetLimit()/2:
		// These may be late results above a current floor, so they count only when space is short, and with their original time.
		return timestamp.Add(-DefaultResultRetention)
	default:
		return floor
	}
}

// ComputeResultLimit divides 3/8 of memoryLimit between the results of groupCount shards. A memoryLimit of zero means none.
func ComputeResultLimit(memoryLimit int64, groupCount int) int {
	if memoryLimit == 0 {
		return MaxResultCount
	}
	return int(min(max(memoryLimit*3/8/ResultMemorySize/int64(groupCount), 2*catchUpResultCount), MaxResultCount))
}
