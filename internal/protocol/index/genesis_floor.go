package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// HasGenesisFloor reports that the write ID floor has always been genesisFloor, and that no restore relies on it. The
// shard has then evicted no result, so a lower floor cannot apply a write twice.
func (s *State) HasGenesisFloor(genesisFloor wire.Timestamp) bool {
	return s.Floors.WriteIDTime == genesisFloor && s.Floors.ReplacedWriteIDTime == 0 && s.Floors.RestoringGeneration == 0 && s.Epoch.GetGeneration() == 0
}

func (s *State) replaceGenesisFloor(floors *wire.Floors) {
	if floors.ReplacedWriteIDTime != 0 && s.HasGenesisFloor(floors.ReplacedWriteIDTime) {
		s.Floors.WriteIDTime, s.Floors.ReplacedWriteIDTime = floors.WriteIDTime, floors.ReplacedWriteIDTime
	}
}
