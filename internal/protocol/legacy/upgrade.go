package legacy

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Upgrade prepares s for its first current command.
func (s *Shard) Upgrade() {
	s.endImports()
	s.upgradeDerivedResults()
}

// upgradeDerivedResults lets a copy of an earlier request without an ID find that request's result, under the UUID version
// that derived IDs have from format 7 on. The old results stay, because their clients may resolve them.
func (s *Shard) upgradeDerivedResults() {
	var upgraded []wire.WriteRecord
	s.AscendResults(wire.WriteID{}, func(record wire.WriteRecord) bool {
		if mayBeDerived(record.ID) && record.ID[6]>>4 == 7 {
			// Any result of an interval stands for all identical requests, so those share one ID.
			record.ID[6] = 0x80 | record.ID[6]&0x0f
			clear(record.ID[derivedIDPrefixSize:])
			upgraded = append(upgraded, record)
		}
		return true
	})
	for _, record := range upgraded {
		s.StoreResult(record)
	}
}
