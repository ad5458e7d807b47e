package wire

//msgp:vartuple ShardMetadata CatalogFloor WriteIDFloor GenesisFloorCorrection DivergenceReport DivergenceAcknowledgement RestoreStart RestoreEnd Retirement
//msgp:ignore MetadataUpdate

// ShardMetadata is the scalar part of a shard's state. Unless its comment says otherwise, a field never decreases.
type ShardMetadata struct {
	NextFormatMetadata `msg:",flatten"`

	// Format selects the rules of the state machine. It is that of the group, except that in a group of format 7 it is
	// zero until the first command of that format, also in a new state.
	Format Format
	// CatalogVersion refuses writes that were authorized by an older catalog. A revocation is complete
	// once every data shard has committed its version.
	CatalogVersion Version
	// Version is the version counter. It is less than the version of every later write.
	Version Version
	// WriteIDTime expires the write IDs that are older. Only a GenesisFloorCorrection or WriteIDFloor.IsCorrection lowers it.
	WriteIDTime Timestamp
	// ReplacedWriteIDTime, unless zero, is the floor that a GenesisFloorCorrection has lowered. There is no second one.
	ReplacedWriteIDTime Timestamp
	// CancelledIDTime fails each client's write ID before it that has no result. A correction of WriteIDTime clears it.
	CancelledIDTime Timestamp
	// Until the cluster time CatchUpTime, a lagging WriteIDTime advances only gradually. It may decrease.
	CatchUpTime Timestamp

	// RestoringGeneration closes the shard to clients until RestoredGeneration reaches it.
	RestoringGeneration Generation
	RestoredGeneration  Generation
	// OpeningVersion is the version counter at the end of the last reset's restore.
	OpeningVersion Version
	// A derived ID before DerivedIDTime may belong to a copy of a request whose result a reset has lost.
	DerivedIDTime Timestamp
	// StrictDerivedIDTime refuses the older ones of those IDs even for a key that is unchanged since the reset.
	StrictDerivedIDTime Timestamp
	// LegacyDerivedIDTime is the time in the newest derived ID of formats 3 to 6 that had a result at the upgrade.
	LegacyDerivedIDTime Timestamp
	// KeyMarkerTime is the time in the ID of the newest key marker. A correction of WriteIDTime clears it.
	KeyMarkerTime Timestamp

	// DivergedEpoch is the newest epoch in which a node found that replicas of the shard differ. The shard
	// reports that until an administrator raises AcknowledgedEpoch to it.
	DivergedEpoch     Epoch
	AcknowledgedEpoch Epoch

	// IsRetired closes the shard to readers permanently, because the cluster's successor may have later values.
	IsRetired bool

	// CorrectionEpoch is the last epoch in which WriteIDFloor.IsCorrection has lowered WriteIDTime, to CorrectedIDTime.
	CorrectionEpoch Epoch     `format:"8"`
	CorrectedIDTime Timestamp `format:"8"`

	// RecentLimit, unless zero, lowers the size of the unflushed records at which the shard refuses writes.
	RecentLimit uint32 `format:"8"`
}

// MetadataUpdate is a command that changes ShardMetadata, and no record. Its result is always StatusApplied.
type MetadataUpdate interface {
	CommandBody
	updatesMetadata()
}

// CatalogFloor raises ShardMetadata.CatalogVersion.
type CatalogFloor struct {
	CatalogVersion Version
}

// Retirement is a CatalogFloor that also sets ShardMetadata.IsRetired, so every read waits for it.
type Retirement struct {
	CatalogVersion Version
}

// WriteIDFloor raises ShardMetadata.WriteIDTime, and deletes the results that are older.
type WriteIDFloor struct {
	WriteIDTime Timestamp
	// IsCorrection instead lowers a floor that wrong clocks have moved into the future, at most to WriteIDTime.
	IsCorrection bool `format:"8"`
}

// GenesisFloorCorrection lowers the write ID floor to WriteIDTime, if it has always been GenesisTime.
type GenesisFloorCorrection struct {
	GenesisTime Timestamp
	WriteIDTime Timestamp
}

// DivergenceReport raises ShardMetadata.DivergedEpoch, at most to the shard's epoch.
type DivergenceReport struct {
	Epoch Epoch
}

// DivergenceAcknowledgement raises ShardMetadata.AcknowledgedEpoch.
type DivergenceAcknowledgement struct {
	Epoch Epoch
}

// RestoreStart raises these fields of ShardMetadata. The results of requests without an ID outlast its WriteIDTime.
type RestoreStart struct {
	Version     Version
	WriteIDTime Timestamp
	// RestoringGeneration is zero for a restore that leaves the shard open to clients.
	RestoringGeneration Generation
}

// RestoreEnd raises these fields of ShardMetadata. The results of requests without an ID outlast its WriteIDTime.
type RestoreEnd struct {
	RestoredGeneration Generation
	CatalogVersion     Version
	WriteIDTime        Timestamp
	// DerivedIDTime is zero unless the restore follows a reset.
	DerivedIDTime Timestamp
}

func (*CatalogFloor) updatesMetadata()              {}
func (*Retirement) updatesMetadata()                {}
func (*WriteIDFloor) updatesMetadata()              {}
func (*GenesisFloorCorrection) updatesMetadata()    {}
func (*DivergenceReport) updatesMetadata()          {}
func (*DivergenceAcknowledgement) updatesMetadata() {}
func (*RestoreStart) updatesMetadata()              {}
func (*RestoreEnd) updatesMetadata()                {}
