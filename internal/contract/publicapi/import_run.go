package publicapi

import (
	"crypto/sha256"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// RunPath starts an import run with GET, and continues or ends it with POST.
	RunPath = "/v1/shards/run"
	// OpenRunsPath lists the open runs.
	OpenRunsPath = "/v1/shards/runs"
	// MaxRunShards limits the shards that one request to either path lists.
	MaxRunShards = 256
	// MaxJobSize limits the parameter "job" of RunPath.
	MaxJobSize = 128
)

// The values of the parameter "action" of POST /v1/shards/run.
const (
	RunResume   = "resume"
	RunRenew    = "renew"
	RunSuspend  = "suspend"
	RunComplete = "complete"
	RunAbort    = "abort"
)

// ErrImportEnded is the ErrWriteCancelled of an import.
var ErrImportEnded = &Problem{Type: ErrWriteCancelled.Type, Status: ErrWriteCancelled.Status, Title: "The import cannot continue"}

// RunCounts counts the keys that a run has stored. CreatedCount of them were absent, and OverwrittenCount had another value.
type RunCounts struct {
	StoredCount      int `json:"stored_count"`
	CreatedCount     int `json:"created_count"`
	OverwrittenCount int `json:"overwritten_count"`
}

// Add returns the sum of counts and other.
func (counts RunCounts) Add(other RunCounts) RunCounts {
	return RunCounts(wire.ImportCounts(counts).Add(wire.ImportCounts(other)))
}

// RunResponse is the body of a successful request to RunPath. It covers the listed shards that had the run.
type RunResponse struct {
	// StartVersions is indexed by shard.
	StartVersions map[int]string `json:"start_versions"`
	RunCounts
}

// OpenRunsResponse is the body of GET /v1/shards/runs, oldest first.
type OpenRunsResponse struct {
	Runs []OpenRun `json:"runs"`
	// FinishedJobs has the token's runs that some listed shard has finished or aborted. Those are not in Runs.
	FinishedJobs []OpenRun `json:"finished_jobs,omitempty"`
	// SharedJobs has the runs of other tokens with shared prefixes, unless they are in Runs.
	SharedJobs []OpenRun `json:"shared_jobs,omitempty"`
	// RecordsJobs means that the cluster accepts the parameter "job", which needs wire.SafetyFormat.
	RecordsJobs bool `json:"records_jobs,omitempty"`
}

// OpenRun describes a run in the ShardCount listed shards in which it is open.
type OpenRun struct {
	ID string `json:"id"`
	// StartedAt is the time in ID.
	StartedAt time.Time `json:"started_at"`
	// IsOwn means that the request's token started the run.
	IsOwn      bool `json:"is_own"`
	ShardCount int  `json:"shard_count"`
	RunCounts
	// IsFinished means that some listed shard has finished or aborted the run, and has kept its job.
	IsFinished bool `json:"is_finished,omitempty"`
	// Refusal, unless empty, says why one of those shards accepts none of its keys.
	Refusal string `json:"refusal,omitempty"`
	// Job is the longest of the shards, and JobShardCount the number of shards that have all of it.
	Job           string `json:"job,omitempty"`
	JobShardCount int    `json:"job_shard_count,omitempty"`
	// Fence is the least one that all of those shards accept.
	Fence uint32 `json:"fence,omitempty"`
	// OverlappingRuns names earlier runs with shared prefixes that have stored keys since the start of this job. ID
	// stands for several that are not named.
	OverlappingRuns []string `json:"overlapping_runs,omitempty"`
	// LaterChanges is what later runs with shared prefixes have done, and earlier ones after the end of this job.
	LaterChanges wire.ImportChanges `json:"later_changes,omitempty"`
}

// IsAborted reports that some shard has aborted a run with a job.
func (run OpenRun) IsAborted() bool { return strings.HasSuffix(run.Job, wire.AbortedJobSuffix) }

// ResolveRepeatedKeys returns a copy of entries in which each has the last value of its key. A run stores a key
// only once, and the entries may be divided between its requests.
func ResolveRepeatedKeys(entries []entrycodec.Entry) []entrycodec.Entry {
	lastIndexes, resolved := make(map[string]int, len(entries)), make([]entrycodec.Entry, len(entries))
	for index, entry := range entries {
		lastIndexes[entry.Key] = index
	}
	for index, entry := range entries {
		resolved[index] = entries[lastIndexes[entry.Key]]
	}
	return resolved
}

// GetRunAlias returns an ID with the time of the valid ID runID, from which runID cannot be derived.
func GetRunAlias(runID string) string {
	const timeSize = 6
	id, _ := uuid.Parse(runID) // The alias of a malformed ID matches no run.
	hash := sha256.Sum256(id[:])
	copy(id[timeSize:], hash[:])
	return id.String()
}
