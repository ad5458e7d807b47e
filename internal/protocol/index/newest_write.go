package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetNewestWriteTime returns the latest time in a client's ID of a recorded write, or now if that is later.
// The cluster time is at most upperBound.
func (s *State) GetNewestWriteTime(now, upperBound wire.Timestamp) wire.Timestamp {
	newest := now
	s.results.DescendRecords(s.results.GetNewestID(), func(result wire.WriteRecord) bool {
		timestamp := result.ID.GetTimestamp()
		// No client can resolve a derived ID. Only getLateResultID exceeds the greatest lead.
		isExempt := result.ID.IsDerived() || timestamp > upperBound.Add(wire.MaxWriteIDLead+wire.DerivedIDInterval)
		// Only a write has a fingerprint.
		if result.Fingerprint != 0 && !isExempt {
			newest = max(newest, timestamp)
		}
		return timestamp > newest
	})
	return newest
}
