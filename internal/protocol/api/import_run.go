package api

import (
	"errors"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The reasons for which a shard refuses an import run. Each wraps ErrImportRefused.
var (
	ErrImportRefused = errors.New("continuing could undo a later write")
	ErrImportUnknown = fmt.Errorf("it has no record of the import, which was aborted, expired, did not start in every shard, "+
		"or was ended by an upgrade or by a reset that may have lost its keys, so %w", ErrImportRefused)
	ErrImportEnded     = fmt.Errorf("the import was finished or aborted, or a retry has replaced it, so %w", ErrImportRefused)
	ErrImportSuspended = fmt.Errorf("its own failure or a restore has stopped the import, and until it is resumed, %w", ErrImportRefused)
	ErrImportOutdated  = fmt.Errorf("it has not retained all keys that were deleted since the import started, so %w", ErrImportRefused)
	ErrImportReverted  = fmt.Errorf("since the import started, a restore has changed keys, so %w", ErrImportRefused)
	ErrImportRestored  = fmt.Errorf("since the import started, a restore has stored another value of one of its keys, so %w", ErrImportRefused)
)

// ErrImportLimit refuses to start a run of a token that has too many open ones.
var ErrImportLimit = errors.New("the token has too many open imports")

// ImportRunRequest commits Command in each of Shards.
type ImportRunRequest struct {
	Shards    []wire.ShardID
	Command   wire.ImportCommand
	TokenHash wire.Digest
}

// ImportRunResult describes a run in the shards that have it.
type ImportRunResult struct {
	StartVersions map[wire.ShardID]wire.Version
	Counts        wire.ImportCounts
}

// OpenImport describes a run in the ShardCount shards in which it is open, and with a Job also in those that have finished it.
type OpenImport struct {
	ID         wire.WriteID
	Token      wire.TokenTag
	Scope      wire.PrefixList
	ShardCount int
	Counts     wire.ImportCounts
	// Refusal, unless nil, says why one of those shards accepts none of its keys, or may have lost those of a finished run.
	Refusal error
	// IsFinished means that some shard has finished the run.
	IsFinished bool
	// Job is the longest of the shards, and JobShardCount the number of shards that have all of it.
	Job           string
	JobShardCount int
	// Fence is the greatest wire.ImportRun.MinFence, and OverlappingRuns has each distinct wire.ImportRun.OverlappingRun.
	Fence           wire.ImportFence
	OverlappingRuns []wire.WriteID
	// LaterChanges is the union of those of the shards.
	LaterChanges wire.ImportChanges
}
