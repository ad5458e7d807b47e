package legacy

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// StartReset raises the version counter to version, and the write ID floor to the draw of the reset group of descriptor.
func (s *Shard) StartReset(version wire.Version, descriptor *wire.Descriptor) {
	s.Imports.storeTable(nil)
	s.applyFloors(&floors{Version: version, WriteIDTime: descriptor.DrawnAt, RetainsDerivedResults: descriptor.Source.RetainsDerivedResults})
}

func (s *Shard) applyFloors(command *floors) {
	m := s.Metadata
	isNeverRestored := m.RestoringGeneration == 0 && s.Epoch.GetGeneration() == 0
	if replaced := command.ReplacedWriteIDTime; replaced != 0 && replaced == m.WriteIDTime && m.ReplacedWriteIDTime == 0 && isNeverRestored {
		m.WriteIDTime, m.ReplacedWriteIDTime = command.WriteIDTime, replaced
	}
	s.applyDerivedIDTime(command)
	m.CatalogVersion = max(m.CatalogVersion, command.CatalogVersion)
	m.Version = max(m.Version, command.Version)
	m.RestoringGeneration = max(m.RestoringGeneration, command.RestoringGeneration)
	m.RestoredGeneration = max(m.RestoredGeneration, command.RestoredGeneration)
	if !s.IsRestoring() {
		s.SetSalvage(nil)
	}
	m.DivergedEpoch = max(m.DivergedEpoch, min(command.DivergedEpoch, s.Epoch))
	if s.ID == wire.SystemShard {
		m.Version = max(m.Version, m.DivergedEpoch.GetFirstCatalogVersion())
	}
	m.AcknowledgedEpoch = max(m.AcknowledgedEpoch, command.AcknowledgedEpoch)
	m.WriteIDTime = max(m.WriteIDTime, command.WriteIDTime)
	s.expireResults(command.RetainsDerivedResults)
}

func (s *Shard) applyDerivedIDTime(command *floors) {
	m := s.Metadata
	if command.Version.GetGeneration() > m.Version.GetGeneration() {
		m.StrictDerivedIDTime = m.DerivedIDTime
	}
	if command.DerivedIDTime == 0 || !s.IsRestoring() {
		return
	}
	m.DerivedIDTime, m.OpeningVersion = max(m.DerivedIDTime, command.DerivedIDTime), m.Version
	m.StrictDerivedIDTime = max(m.StrictDerivedIDTime, command.StrictDerivedIDTime)
	if !s.GetSalvage().KeepsDerivedResults {
		m.StrictDerivedIDTime = m.DerivedIDTime
	}
}
