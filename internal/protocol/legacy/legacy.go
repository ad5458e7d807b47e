// Package legacy decodes the snapshots and replays the log entries of formats 1 to 6. Only package index imports it.
//
// The members of a group have snapshots at different indexes, so each must get from an old entry exactly the state that
// the old program got. The rules here are therefore frozen, defects included, and the current
// rules may change. They compute only the state, because no proposer waits for the result of an old entry. An
// object that such an entry supersedes is deleted by the watermark. See journal/command-kinds.md.
package legacy

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxResultCount is the limit of formats 1 to 6 on the results of a shard.
const maxResultCount = 1 << 20

const (
	lastFormatVersion = 6
	// An old command starts with its barrier scope, from 0 to maxScope, and an 8-byte key hash. A later one starts with its format version.
	maxScope          = 2
	commandHeaderSize = 9
)

// IsDiskRecord reports whether data has one of the old formats.
func IsDiskRecord(data []byte) bool { return len(data) > 0 && data[0] <= lastFormatVersion }

// DecodeSnapshotHeader converts a disk record for which IsDiskRecord is true.
func DecodeSnapshotHeader(data []byte) (*wire.State, error) {
	var old snapshotHeader
	if err := wire.DecodeDiskRecord(data, &old); err != nil {
		return nil, err
	}
	header := &wire.State{
		Shard: old.Shard, Epoch: old.Epoch, Applied: old.Applied, Metadata: old.Floors.getMetadata(), Watermark: old.Watermark,
		Pages: old.Pages, Recent: old.Recent, Results: old.Results, Successor: old.Successor, CopySequences: old.CopySequences,
		ResultCharges: old.ResultCharges, RecentCharges: old.RecentCharges, PieceCount: old.PieceCount,
		Salvage: old.Salvage, TermEnds: old.TermEnds, LegacyTombstones: old.Tombstones,
	}
	if old.Imports != nil {
		header.LegacyImports = wire.AppendValue(nil, old.Imports)
	}
	return header, nil
}

func (f *floors) getMetadata() wire.ShardMetadata {
	return wire.ShardMetadata{
		CatalogVersion: f.CatalogVersion, Version: f.Version, WriteIDTime: f.WriteIDTime, RestoredGeneration: f.RestoredGeneration,
		DivergedEpoch: f.DivergedEpoch, AcknowledgedEpoch: f.AcknowledgedEpoch, RestoringGeneration: f.RestoringGeneration,
		DerivedIDTime: f.DerivedIDTime, StrictDerivedIDTime: f.StrictDerivedIDTime, OpeningVersion: f.OpeningVersion,
		KeyMarkerTime: f.KeyMarkerTime, ReplacedWriteIDTime: f.ReplacedWriteIDTime, CatchUpTime: f.CatchUpTime,
	}
}

// IsCommand reports whether data, the command of a log entry, has one of the old formats.
func IsCommand(data []byte) bool { return len(data) > 0 && data[0] <= maxScope }

// Command is a decoded command of an old format.
type Command struct{ stored logCommand }

// DecodeCommand decodes data for which IsCommand is true.
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) < commandHeaderSize {
		return nil, errors.New("command of an earlier format is shorter than its header")
	}
	command := new(Command)
	if err := wire.DecodeValue(data[commandHeaderSize:], &command.stored); err != nil {
		return nil, fmt.Errorf("command of an earlier format: %w", err)
	}
	return command, nil
}

// GetUnchangedPart returns, as a current command, the part of c to which the current rules apply. The caller applies
// it, and then passes c to Shard.Apply.
func (c *Command) GetUnchangedPart() *wire.Command {
	old := &c.stored
	command := &wire.Command{CopySequences: old.CopySequences, ResultLimit: min(cmp.Or(old.ResultLimit, maxResultCount), maxResultCount), Body: &wire.NoOp{}}
	switch {
	case old.Catalog != nil:
		command.Body = old.Catalog
	case old.Seal != nil:
		command.Body = &wire.Seal{Successor: *old.Seal}
	case old.ValueOffload != nil:
		offload := *old.ValueOffload
		// Without a catalog version, an offload passes any catalog floor.
		offload.CatalogVersion = cmp.Or(offload.CatalogVersion, math.MaxUint64)
		command.Body = &offload
	case len(old.PageCopies) > 0:
		command.Body = &wire.CopyUpdate{Pages: old.PageCopies}
	}
	return command
}

// Storage gives access to the items of a shard's state, and keeps its sizes and its digest up to date.
type Storage interface {
	IsRestoring() bool
	// GetSalvage returns the zero value if the state has none.
	GetSalvage() wire.Salvage
	SetSalvage(*wire.Salvage)

	FindPage(key string) *wire.Page
	GetPageRun(start string, count int) (pages []wire.Page, end string)
	StorePage(*wire.Page)
	DeletePage(*wire.Page)

	// GetResult and DeleteResult match the stored ID exactly. StoreResult replaces a result with the same ID.
	GetResult(id wire.WriteID) (wire.WriteRecord, bool)
	StoreResult(wire.WriteRecord)
	DeleteResult(id wire.WriteID)
	// AscendResults visits the results from start on, until visit returns false. visit must not change the results.
	AscendResults(start wire.WriteID, visit func(wire.WriteRecord) bool)
	GetResultCount() int
	GetResultLimit() int

	HasRoomForResult(wire.TokenTag) bool
	HasRoomForRecord(wire.TokenTag) bool
	// ChargeToken charges token with the growth from oldResultCount and oldRecentSize.
	ChargeToken(token wire.TokenTag, oldResultCount, oldRecentSize int)
}

// Shard is the state that an old command changes.
type Shard struct {
	Storage
	Recent           page.RecordStore
	ID               wire.ShardID
	Epoch, Watermark wire.Epoch
	Metadata         *wire.ShardMetadata
	Imports          *Imports
}

// Apply applies what c.GetUnchangedPart omits. It returns the keys whose values have changed, or nil.
func (s *Shard) Apply(c *Command) (changed *wire.KeyRange) {
	old, resultCount, recentSize := &c.stored, s.GetResultCount(), s.Recent.GetSize()
	switch version := s.Metadata.Version; {
	case old.Write != nil:
		// Each write charges its own token.
		if s.applyWrites(old); s.Metadata.Version != version {
			changed = new(wire.NewSingleKeyRange(old.Write.Record.Key))
		}
		return changed
	case old.Cancel != nil:
		s.applyCancel(old.Cancel, old.Token)
	case old.Swap != nil:
		changed = s.applySwapOnce(old.Swap, old.Token)
	case old.Import != nil:
		s.applyImportCommand(old.Import, old.Token)
	case old.Floors != nil:
		s.applyFloors(old.Floors)
		s.applyFloorsToImports()
	}
	s.ChargeToken(old.Token, resultCount, recentSize)
	return changed
}
