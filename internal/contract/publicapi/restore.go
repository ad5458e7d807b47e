package publicapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// RestorePath is the route of the cluster's record of its last restore of all shards.
const RestorePath = "/v1/restore"

// MaxRestoreIDSize limits RestoreRun.ID and RestoreRun.Job.
const MaxRestoreIDSize = 64

// RestoreRun describes one run of a restore of all shards.
type RestoreRun struct {
	Generation uint64 `json:"generation"`
	// ID is drawn for each run. Job identifies the backup and the options, and is equal in a repetition.
	ID    string            `json:"id"`
	Job   string            `json:"job"`
	Phase wire.RestorePhase `json:"phase"`
	// Previous is the GetRevision of the run that this one replaces. Only a request has it.
	Previous string `json:"-"`
	// DeletesExtraKeys means that the run deletes the keys that its backup lacks. Only a request has it.
	DeletesExtraKeys bool `json:"-"`
	// SourceIDs is wire.Restore.SourceIDs. Only a request has it.
	SourceIDs string `json:"-"`
	// SourceChangeCount is wire.Restore.SourceChangeCount. Only the request that advances to wire.RestoreOpening has it.
	SourceChangeCount wire.ChangeCount `json:"-"`
}

// GetRevision changes with each run and each phase.
func (run RestoreRun) GetRevision() string { return fmt.Sprintf("%d.%d", run.Generation, run.Phase) }

// RestoreResponse is the body of a successful GET or POST /v1/restore.
type RestoreResponse struct {
	Run RestoreRun `json:"run"`
	// ReplacedRuns is that of wire.Restore.
	ReplacedRuns []wire.ReplacedRestore `json:"replaced_runs,omitempty"`
	// MaxGeneration is the greatest generation that was started in any shard. A new run needs a greater one.
	MaxGeneration uint64         `json:"max_generation"`
	ClusterTime   wire.Timestamp `json:"time"`
	// IsDiskFull, in the response to a GET, reports that too few disks have space for an import.
	IsDiskFull bool `json:"is_disk_full"`
	// AreHoldersUnavailable reports likewise that too few nodes, or those of only one zone, stored a copy in time.
	AreHoldersUnavailable bool `json:"are_holders_unavailable,omitempty"`
}
