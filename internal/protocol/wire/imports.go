package wire

import (
	"slices"
	"strings"
)

//msgp:vartuple ImportCommand ImportRun ImportCounts ImportTable

// ImportAction selects what an ImportCommand does.
type ImportAction uint8

// The actions. Each is idempotent, and only ImportStart creates a run.
const (
	// ImportStart creates the run, unless it exists or has ended.
	ImportStart ImportAction = iota
	// ImportResume stops the swaps with a lower Fence, ends a restore's suspension, and checks that the run can store keys.
	ImportResume
	// ImportRenew postpones the run's expiry, and checks that the shard still has the keys that it stored.
	ImportRenew
	// ImportFinish is ImportRenew, and also ends the run.
	ImportFinish
	// ImportAbort ends the run, also before its start has arrived. See AbortedJobSuffix.
	ImportAbort
	// ImportRetainTombstones names no run. It makes the version counter a valid MaxVersion for later runs.
	ImportRetainTombstones
	// ImportCancelAttempts cancels the attempts PreviousIDs, and passes their counts to the attempt ID.
	ImportCancelAttempts
	// ImportSuspend stops the swaps with Fence or a lower one, and leaves the run open.
	ImportSuspend
)

// AbortedJobSuffix ends the Job of an aborted run in ImportTable.FinishedRuns, and sorts after every other extension. An
// ImportAbort that has the run's Job discards the run instead.
const AbortedJobSuffix = "~aborted"

// RestoreRunID is no valid ID of a request. A restore adds a finished run with it, which collects the LaterChanges.
var RestoreRunID = WriteID{15: 1}

// ImportChanges is a set of the ways in which runs have changed keys.
type ImportChanges uint8

// The elements.
const (
	ImportCreatedKeys ImportChanges = 1 << iota
	ImportOverwroteKeys
	// ImportWroteKeys follows ImportCommand.WritesKeys.
	ImportWroteKeys
)

// ImportFence numbers the processes that use a run one after another, so that the delayed requests of one can be stopped.
type ImportFence uint32

// ImportCommand changes one run of a shard's ImportTable. The fields after PreviousIDs are for ImportStart.
type ImportCommand struct {
	Action ImportAction
	ID     WriteID
	Fence  ImportFence
	// PreviousIDs lists the runs that a new run ends. It takes the least of their start versions.
	PreviousIDs []WriteID
	IsTransient bool
	// MaxVersion, unless zero, is an upper bound on the start version.
	MaxVersion Version
	// AttemptDigest, unless zero, is equal in all attempts of a request that is its own run.
	AttemptDigest uint64
	// Job, unless empty, extends ImportRun.Job. ImportAbort only compares it.
	Job string `format:"8"`
	// Scope becomes ImportRun.Scope with the run's start, and is merged into it with each Job.
	Scope PrefixList `format:"8"`
	// WritesKeys announces that the run's process changes keys by ordinary writes.
	WritesKeys bool `format:"8"`
}

// ImportCounts counts stored keys. CreatedCount of them were absent, and OverwrittenCount had another value.
type ImportCounts struct {
	StoredCount      int
	CreatedCount     int
	OverwrittenCount int
}

// Add returns the sum of c and other.
func (c ImportCounts) Add(other ImportCounts) ImportCounts {
	return ImportCounts{c.StoredCount + other.StoredCount, c.CreatedCount + other.CreatedCount, c.OverwrittenCount + other.OverwrittenCount}
}

// GetChanges returns the kinds of change that c counts.
func (c ImportCounts) GetChanges() (changes ImportChanges) {
	if c.CreatedCount > 0 {
		changes |= ImportCreatedKeys
	}
	if c.OverwrittenCount > 0 {
		changes |= ImportOverwroteKeys
	}
	return changes
}

// ImportRun is a shard's record of an import, which skips every key that was written or deleted after StartVersion.
type ImportRun struct {
	ID           WriteID
	Token        TokenTag
	StartVersion Version
	// RenewedAt is the write ID floor at the run's last command or swap.
	RenewedAt Timestamp
	Counts    ImportCounts
	// IsTransient means that no process can resume the run, so it expires sooner.
	IsTransient bool
	// IsSuspended is set by a restore.
	IsSuspended bool
	// MinFence is the least fence whose swaps the run accepts.
	MinFence ImportFence
	// Job is a client's record of the command that uses the run. It changes only by appending.
	Job string `format:"8"`
	// OverlappingRun, which only a run with a Job has, is the last run that has stored keys since this one started, among
	// the earlier ones that are not transient, and have its token or a key of its Scope. It is ID once two unfinished ones have.
	OverlappingRun WriteID `format:"8"`
	// Scope covers the GetImportScope of the token that has started the run, and of each one that has sent its Job.
	Scope PrefixList `format:"8"`
	// LaterChanges, which only a run with a Job has, is what later runs with a key of its Scope have done, and earlier ones after its end.
	LaterChanges ImportChanges `format:"8"`
}

// MayShareKey reports whether both runs may store one key. A run from before SafetyFormat has no Scope, and may store any.
func (run *ImportRun) MayShareKey(other *ImportRun) bool {
	return run.Token == other.Token || run.Scope == "" || other.Scope == "" || run.Scope.SharesKey(other.Scope)
}

// maxImportScopeSize limits ImportRun.Scope, because a shard keeps hundreds of runs.
const maxImportScopeSize = 256

// GetImportScope returns prefixes that cover every key of the token. They are its own, unless those must be shortened.
func (token *Token) GetImportScope() PrefixList {
	for maxSize := maxImportScopeSize; ; maxSize /= 2 {
		prefixes := token.GetPrefixes()
		for index, prefix := range prefixes {
			prefixes[index] = prefix[:min(len(prefix), maxSize)]
		}
		if scope := NewPrefixList(slices.Compact(prefixes)); len(scope) <= maxImportScopeSize {
			return scope
		}
	}
}

// MergeImportScopes returns the prefixes of first and second, or the empty prefix if those exceed maxImportScopeSize.
func MergeImportScopes(first, second PrefixList) PrefixList {
	prefixes := slices.Concat(first.GetPrefixes(), second.GetPrefixes())
	slices.Sort(prefixes)
	if scope := NewPrefixList(slices.Compact(prefixes)); len(scope) <= maxImportScopeSize {
		return scope
	}
	return NewPrefixList([]string{""})
}

// SharesKey reports whether some key starts with a prefix of each list.
func (list PrefixList) SharesKey(other PrefixList) bool {
	otherPrefixes := other.GetPrefixes()
	return slices.ContainsFunc(list.GetPrefixes(), func(prefix string) bool {
		return slices.ContainsFunc(otherPrefixes, func(otherPrefix string) bool {
			return strings.HasPrefix(prefix, otherPrefix) || strings.HasPrefix(otherPrefix, prefix)
		})
	})
}

// ImportTable is the part of index.ImportTable that has a bounded size.
type ImportTable struct {
	OpenRuns []ImportRun
	// FinishedRuns, oldest first, accept no keys. They let a repeated ImportFinish succeed.
	FinishedRuns []ImportRun
	// MinStartVersion is the version after which every deletion is in State.Tombstones, or zero if none are retained.
	MinStartVersion Version
	// MaxStartVersion is at least the start version of every run that is open, or that a retry or MaxVersion may start.
	MaxStartVersion Version
	// RetainedUntil is the write ID floor after which a table without open runs drops its tombstones.
	RetainedUntil Timestamp
	// RestoredVersion is the greatest version that a restore has assigned.
	RestoredVersion Version
	// RevertedVersion is the version counter at the last change or loss of a key in a restore.
	RevertedVersion Version
	// UpdatedAt is the latest write ID floor that the table has seen.
	UpdatedAt Timestamp
}
