package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetWriteIDHorizon returns the time below which the history that the last generation switch has ended may have decided a client's ID.
func (s *State) GetWriteIDHorizon() wire.Timestamp {
	if s.Metadata.DivergedEpoch == 0 {
		return 0
	}
	// The switch has raised the floor to its own time, which bounds the result if the epoch is ahead of the clocks.
	return min(s.Metadata.DivergedEpoch.GetWriteIDHorizon(), s.Metadata.WriteIDTime.Add(wire.MaxWriteIDLead))
}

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
