package index

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DecodeStoredHeader decodes the disk record of a snapshot's header, in any readable format.
func DecodeStoredHeader(data []byte) (*wire.State, error) {
	if legacy.IsDiskRecord(data) {
		return legacy.DecodeSnapshotHeader(data)
	}
	header := new(wire.State)
	return header, wire.DecodeDiskRecord(data, header)
}

// replayLegacyEntry is Apply for an entry of formats 1 to 6. No proposer waits for it, so its effect has only Changed.
func (s *State) replayLegacyEntry(entry wire.Entry) (Effect, error) {
	command, err := legacy.DecodeCommand(entry.Command)
	if err != nil {
		return Effect{}, err
	}
	s.advancePosition(entry.Position)
	s.applyCommand(command.GetUnchangedPart())
	return Effect{Changed: s.getLegacyShard().Apply(command)}, nil
}

// isLegacy reports that the state has applied no current command, so that old entries may still follow.
func (s *State) isLegacy() bool { return s.Metadata.Format == 0 }

// upgradeLegacyState precedes each current command. No old entry can follow one, because no group has both programs at
// once. So the first is the point of the upgrade, and it is at the same index in every member's log.
func (s *State) upgradeLegacyState() {
	if s.isLegacy() {
		s.getLegacyShard().Upgrade()
		s.Metadata.Format = wire.FirstRollingFormat
	}
}

// AdoptFormat makes s, the initial state of a group, follow the rules of the format in that group's descriptor. Every
// member does so before the first entry, so this is also where a format converts the state.
func (s *State) AdoptFormat(descriptor *wire.Descriptor) *State {
	if format := descriptor.GetFormat(); format > wire.FirstRollingFormat {
		s.upgradeLegacyState()
		s.Metadata.Format = max(s.Metadata.Format, format)
	}
	return s
}

func (s *State) getLegacyShard() *legacy.Shard {
	return &legacy.Shard{
		Storage: legacyStorage{s}, Recent: &s.recent, ID: s.Shard, Epoch: s.Epoch, Watermark: s.Watermark,
		Metadata: &s.Metadata, Imports: &s.legacyImports,
	}
}

// legacyStorage implements legacy.Storage.
type legacyStorage struct{ *State }

func (s legacyStorage) GetSalvage() wire.Salvage         { return s.copySalvage() }
func (s legacyStorage) SetSalvage(salvage *wire.Salvage) { s.salvage = salvage }

func (s legacyStorage) StorePage(row *wire.Page)  { s.storePage(row) }
func (s legacyStorage) DeletePage(row *wire.Page) { s.deletePage(row) }

func (s legacyStorage) GetResult(id wire.WriteID) (wire.WriteRecord, bool) {
	return s.results.GetRecord(id)
}

func (s legacyStorage) StoreResult(result wire.WriteRecord) {
	s.results.StoreRecord(result)
}

func (s legacyStorage) DeleteResult(id wire.WriteID) {
	s.results.DeleteRecord(id)
}

func (s legacyStorage) AscendResults(start wire.WriteID, visit func(wire.WriteRecord) bool) {
	s.results.AscendRecords(start, visit)
}

func (s legacyStorage) GetResultLimit() int { return s.results.GetLimit() }

func (s legacyStorage) HasRoomForResult(token wire.TokenTag) bool { return s.results.HasRoom(token) }

func (s legacyStorage) HasRoomForRecord(token wire.TokenTag) bool {
	return s.recentQuota.hasRoom(token, s.recent.GetSize(), MaxRecentSize)
}

func (s legacyStorage) ChargeToken(token wire.TokenTag, oldResultCount, oldRecentSize int) {
	s.chargeToken(token, oldResultCount, oldRecentSize)
}
