package api

import (
	"errors"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The reasons for which a shard refuses an import run. Each wraps ErrImportRefused.
var (
	ErrImportRefused  = errors.New("continuing could undo a later write")
	ErrImportEnded    = fmt.Errorf("the run was closed, resumed by another process, unused for too long, or ended by a restore or by too many deletions, so %w", ErrImportRefused)
	ErrImportOutdated = fmt.Errorf("since the import started, a restore has changed keys or reset a shard, or a shard has not retained all deleted keys, so %w", ErrImportRefused)
	ErrImportRestored = fmt.Errorf("since the import started, a restore has stored another value of one of its keys, so %w", ErrImportRefused)
)

// ErrAssumedStartOutdated is the only ErrImportRefused after which a part does not count as final.
var ErrAssumedStartOutdated = fmt.Errorf("an earlier part has not reported its input, and since it started, a restore has changed keys or reset a shard, "+
	"or a shard has not retained all deleted keys, so %w", ErrImportRefused)

// ErrImportPartUndecided delays a part until it can tell which runs belong to its import.
var ErrImportPartUndecided = errors.New("another part is still reading its input, or was killed while reading in the last 10 minutes")

// ErrImportUnconfirmed refuses to prepare a part that may have skipped keys which it should have stored.
var ErrImportUnconfirmed = errors.New("this part has skipped keys that changed before it started, but after the start of an earlier part " +
	"that has not reported the same input")

// ErrImportPrepared refuses a part that may be either a repetition or a new import.
var ErrImportPrepared = errors.New("every part of an earlier import of this input has been refused or has processed its keys, but not each has reported its success")

// PreparedImportError is ErrImportPrepared with the wire.ImportCommand.ReimportID that replaces the earlier import.
type PreparedImportError struct{ ImportID uint64 }

func (e PreparedImportError) Error() string {
	return fmt.Sprintf("import ID %d: %v", e.ImportID, ErrImportPrepared)
}

func (PreparedImportError) Unwrap() error { return ErrImportPrepared }

// ImportRunRequest commits Command in each of Shards.
type ImportRunRequest struct {
	Shards    []wire.ShardID
	Command   wire.ImportCommand
	TokenHash wire.Digest
	// StartCatalogVersion, unless zero, is the catalog's version at the confirmed start of a divided import.
	StartCatalogVersion wire.Version
	// AssumedCatalogVersion, unless zero, is that version at the assumed start of a part that is being opened with its input digest.
	AssumedCatalogVersion wire.Version
}

// ImportRunResult describes a run in the shards that have it.
type ImportRunResult struct {
	StartVersions map[wire.ShardID]wire.Version
	Counts        wire.ImportCounts
	// StartCatalogVersion is the confirmed start of a part in the system shard.
	StartCatalogVersion wire.Version
}
