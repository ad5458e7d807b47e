package legacy

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Upgrade prepares s for its first current command. It adds no result for a write, because the shard may be nearly full.
func (s *Shard) Upgrade() {
	s.endImports()
	s.AscendResults(wire.WriteID{}, func(record wire.WriteRecord) bool {
		if _, isOld := UpgradeDerivedID(record.ID); isOld {
			s.Metadata.LegacyDerivedIDTime = record.ID.GetTimestamp()
		}
		return true
	})
}

// UpgradeDerivedID reports whether formats 3 to 6 may have derived id, and returns its current form. Those formats gave a
// derived ID the UUID version of a client's, and returned it. One in 60,000 IDs of clients has the same form.
func UpgradeDerivedID(id wire.WriteID) (_ wire.WriteID, isOld bool) {
	isOld = mayBeDerived(id) && id[6]>>4 == 7
	id[6] = 0x80 | id[6]&0x0f
	return id, isOld
}

// DowngradeDerivedID reverses UpgradeDerivedID.
func DowngradeDerivedID(id wire.WriteID) wire.WriteID {
	id[6] = 0x70 | id[6]&0x0f
	return id
}
