package index

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (s *State) applyMetadataUpdate(update wire.MetadataUpdate) {
	m := &s.Metadata
	switch update := update.(type) {
	case *wire.CatalogFloor:
		m.CatalogVersion = max(m.CatalogVersion, update.CatalogVersion)
	case *wire.Retirement:
		m.CatalogVersion, m.IsRetired = max(m.CatalogVersion, update.CatalogVersion), true
	case *wire.WriteIDFloor:
		if update.IsCorrection {
			s.correctWriteIDFloor(update.WriteIDTime)
		} else {
			s.raiseWriteIDFloor(update.WriteIDTime, false)
		}
	case *wire.GenesisFloorCorrection:
		if s.HasGenesisFloor(update.GenesisTime) && update.WriteIDTime < update.GenesisTime {
			m.WriteIDTime, m.ReplacedWriteIDTime = update.WriteIDTime, update.GenesisTime
		}
	case *wire.DivergenceReport:
		if m.DivergedEpoch = max(m.DivergedEpoch, min(update.Epoch, s.Epoch)); s.Shard == wire.SystemShard {
			m.Version = max(m.Version, m.DivergedEpoch.GetFirstCatalogVersion())
		}
	case *wire.DivergenceAcknowledgement:
		m.AcknowledgedEpoch = max(m.AcknowledgedEpoch, update.Epoch)
	case *wire.RestoreStart:
		m.RestoringGeneration = max(m.RestoringGeneration, update.RestoringGeneration)
		s.raiseVersion(update.Version)
		s.raiseWriteIDFloor(update.WriteIDTime, true)
	case *wire.RestoreEnd:
		s.applyDerivedIDTime(update)
		m.CatalogVersion = max(m.CatalogVersion, update.CatalogVersion)
		if m.RestoredGeneration = max(m.RestoredGeneration, update.RestoredGeneration); !s.IsRestoring() {
			s.salvage = nil
		}
		s.raiseWriteIDFloor(update.WriteIDTime, true)
	default:
		panic(fmt.Sprintf("the state machine has no rule for %T, which is in the table of command kinds", update))
	}
}

// raiseVersion raises the version counter for a restore or a reset.
func (s *State) raiseVersion(version wire.Version) {
	if version.GetGeneration() > s.Metadata.Version.GetGeneration() {
		// Another restore makes the writes since the last reset indistinguishable from earlier ones.
		s.Metadata.StrictDerivedIDTime = s.Metadata.DerivedIDTime
	}
	s.Metadata.Version = max(s.Metadata.Version, version)
}

// raiseWriteIDFloor deletes the results below floor. A floor that jumps needs retainsDerivedResults.
func (s *State) raiseWriteIDFloor(floor wire.Timestamp, retainsDerivedResults bool) {
	if s.Metadata.WriteIDTime = max(s.Metadata.WriteIDTime, floor); retainsDerivedResults {
		s.recordLostIDTimes()
		s.renewDerivedResults()
	}
	s.results.EvictRecords(s.Metadata.WriteIDTime)
	s.cancelledPrefixes = s.cancelledPrefixes.dropExpired(s.Metadata.WriteIDTime)
}

// HasGenesisFloor reports that the write ID floor has always been genesisFloor, and that no restore relies on it. The
// shard has then evicted no result, so a lower floor cannot apply a write twice.
func (s *State) HasGenesisFloor(genesisFloor wire.Timestamp) bool {
	return s.Metadata.WriteIDTime == genesisFloor && s.Metadata.ReplacedWriteIDTime == 0 && s.Metadata.RestoringGeneration == 0 && s.Epoch.GetGeneration() == 0
}
