package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetNewestWriteTime returns the latest time in a client's ID that the shard may have decided, or now if that is later.
// The cluster time is at most upperBound.
func (s *State) GetNewestWriteTime(now, upperBound wire.Timestamp) wire.Timestamp {
	newest := now
	s.results.DescendRecords(s.results.GetNewestID(), func(result wire.WriteRecord) bool {
		timestamp := result.ID.GetTimestamp()
		// No client can resolve a derived ID, and the client's ID of a late result is in the past.
		isExempt := result.ID.IsDerived() || result.IsLate || timestamp > upperBound.Add(wire.MaxWriteIDLead+wire.DerivedIDInterval)
		// Only a write has a fingerprint.
		if (result.Fingerprint != 0 || result.Status == wire.StatusCancelled) && !isExempt {
			newest = max(newest, timestamp)
		}
		return timestamp > newest
	})
	return newest
}
