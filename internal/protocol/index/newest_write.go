package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetNewestWriteTime returns the latest time in the ID of a recorded write, or now if that is later.
func (s *State) GetNewestWriteTime(now wire.Timestamp) wire.Timestamp {
	newest := now
	s.results.Reverse(func(result wire.WriteRecord) bool {
		// Only a write has a fingerprint.
		if result.Fingerprint != 0 {
			newest = max(newest, result.ID.GetTimestamp())
		}
		return result.ID.GetTimestamp() > newest
	})
	return newest
}
