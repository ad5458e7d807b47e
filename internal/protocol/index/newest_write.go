package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetNewestWriteTime returns the latest time in a client's ID of a recorded write, or now if that is later.
func (s *State) GetNewestWriteTime(now wire.Timestamp) wire.Timestamp {
	newest := now
	s.results.Reverse(func(result wire.WriteRecord) bool {
		timestamp := result.ID.GetTimestamp()
		// selectCancelStatus covers a derived ID of the current interval. Only getLateResultID exceeds the greatest lead.
		isExempt := result.ID.MayBeDerived() && timestamp < now.Add(wire.DerivedIDInterval) || timestamp > now.Add(wire.MaxWriteIDLead+wire.DerivedIDInterval)
		// Only a write has a fingerprint.
		if result.Fingerprint != 0 && !isExempt {
			newest = max(newest, timestamp)
		}
		return timestamp > newest
	})
	return newest
}
