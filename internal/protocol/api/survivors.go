package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// SurvivorScanRequest asks for the keys of Shard from Start on, in the newest committed state outside LostNodes.
type SurvivorScanRequest struct {
	// ScanID is random. The steps with one ScanID may share a state.
	ScanID uint64
	Shard  wire.ShardID
	Start  string
	// LostNodes are not asked. Every other node of the roster must answer.
	LostNodes []wire.NodeID
	// IsForReset selects the state as a reset does, whose WaivedNodes are LostNodes.
	IsForReset bool
	// BackupVersion and BackupEndVersion are those of ResetRequest.
	BackupVersion, BackupEndVersion wire.Version
}

// UndecidedWrite is a write in a survivor's log that no survivor knows to be committed.
type UndecidedWrite struct {
	ImportEntry
	IsDeletion bool
}

// SurvivorScanResult is one step of a scan. Only Entries and UndecidedWrites have values, and no field has placement.
type SurvivorScanResult struct {
	Entries []ImportEntry
	// NextStart is empty in the last step.
	NextStart string
	// LostRanges covers the keys that are unreadable, except for KnownKeys, which have an entry or are deleted.
	LostRanges []wire.KeyRange
	KnownKeys  []string
	// UndecidedRanges is that of wire.ResetSource, in the last step.
	UndecidedRanges []wire.KeyRange
	// UndecidedWrites has the readable ones of this step's keys, in log order.
	UndecidedWrites []UndecidedWrite
	// Version is the state's counter. It is zero if no state is as new as the backup and the last restore that replaced all keys.
	Version wire.Version
	// Generation is at least that of the catalog and of the state.
	Generation wire.Generation
	// The state has every commit before DrawnAt. NewestWriteTime is that of ShardStatus.
	DrawnAt, NewestWriteTime wire.Timestamp
	// LacksRestoredKeys means that the state is from before the end of a restore.
	LacksRestoredKeys bool
	IsDiverged        bool
	// IsOfEarlierGroup means that a later group was established, of which no survivor has a state. It needs IsForReset.
	IsOfEarlierGroup bool
}
