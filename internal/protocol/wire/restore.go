package wire

import (
	"slices"
	"time"
)

//msgp:vartuple Restore ReplacedRestore

// RestorePhase is the progress of a restore of all shards. It only grows within one run.
type RestorePhase uint8

// The phases.
const (
	RestoreNotStarted RestorePhase = iota
	// RestoreClosing means that no key has changed.
	RestoreClosing
	RestoreImporting
	// RestoreOpening means that every key is stored, so open shards may have later writes.
	RestoreOpening
	RestoreEnded
)

// Restore is the catalog's record of the generations, and of the last restore of all shards.
type Restore struct {
	// MaxGeneration is committed before any shard uses it. RaisedAt is the cluster time of that commit.
	MaxGeneration Generation
	RaisedAt      Timestamp
	// Generation belongs to the run RunID. Job identifies its backup and options, and is equal in a repetition.
	Generation Generation
	RunID      string
	Job        string
	Phase      RestorePhase
	// ImportedGeneration is that of the last run that stored every key, and ReplacedGeneration that of the last such run
	// that also deleted the other keys. Zero means that no run has recorded it.
	ImportedGeneration Generation
	ReplacedGeneration Generation
	// MaxWriteIDLead is at least the time by which any client's ID was ahead of the cluster time, if that was over 2 s.
	MaxWriteIDLead time.Duration
	// DerivedIDResolvedAt is unused. It reserves the position of a field of formats 4 to 6.
	DerivedIDResolvedAt Timestamp
	// SourceIDs has the ID of the cluster whose backup the run stores, and then those of its predecessors, separated by spaces.
	SourceIDs string
	// SourceChangeCount, unless zero, is the ChangeCount at which that cluster had exactly the keys that the run has left.
	SourceChangeCount ChangeCount
	// ReplacedRuns has the last run of each earlier Job, oldest first.
	ReplacedRuns []ReplacedRestore `format:"8"`
}

// MaxReplacedRestoreCount limits Restore.ReplacedRuns.
const MaxReplacedRestoreCount = 128

// ReplacedRestore has the fields of a Restore that a run of another Job has replaced, in any phase.
type ReplacedRestore struct {
	RunID string `json:"id"`
	Job   string `json:"job"`
}

// AddReplacedRun records the run of previous, unless r has the same Job. It does not modify the slice that they share.
func (r *Restore) AddReplacedRun(previous Restore) {
	if previous.Job == "" || previous.Job == r.Job {
		return
	}
	runs := slices.DeleteFunc(slices.Clone(r.ReplacedRuns), func(run ReplacedRestore) bool { return run.Job == previous.Job })
	runs = append(runs, ReplacedRestore{previous.RunID, previous.Job})
	r.ReplacedRuns = runs[max(0, len(runs)-MaxReplacedRestoreCount):]
}

// ChangeCount is the sum of the version counters of a cluster's data shards, modulo 2^64. Each change of a key raises one
// of them, so two moments with an equal count have equal keys.
type ChangeCount uint64

// AdvancePhase raises the Phase of the current run to phase.
func (r *Restore) AdvancePhase(phase RestorePhase, deletesExtraKeys bool) {
	if r.Phase < RestoreOpening && phase == RestoreOpening {
		if r.ImportedGeneration = r.Generation; deletesExtraKeys {
			r.ReplacedGeneration = r.Generation
		}
	}
	r.Phase = max(r.Phase, phase)
}

// RaiseGeneration raises MaxGeneration to generation at the cluster time now.
func (r *Restore) RaiseGeneration(generation Generation, now Timestamp) {
	if generation > r.MaxGeneration {
		r.MaxGeneration, r.RaisedAt = generation, now
	}
}

// RefusesWrites reports that the restore, or its repetition, could overwrite a write even in an open shard.
func (r *Restore) RefusesWrites() bool {
	return r.Phase == RestoreClosing || r.Phase == RestoreImporting
}
