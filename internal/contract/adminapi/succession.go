package adminapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The actions that move clients and tokens to a successor cluster.
var (
	ChangeSuccession = Action[SuccessionChange, Succession]{"cluster.succession", "/v1/succession"}
	ImportTokens     = Action[ImportTokensRequest, ImportedTokens]{"token.import", "/v1/tokens/import"}
)

// SuccessionChange has at most one of Freeze, Predecessors and Successor. An empty one only completes earlier changes.
type SuccessionChange struct {
	// Freeze starts or ends the refusal of writes.
	Freeze *bool `json:"freeze,omitempty"`
	// Predecessors makes the cluster their successor. The first must be the source of its last restore.
	Predecessors []string `json:"predecessors,omitempty"`
	// PredecessorState, unless empty, accompanies Predecessors. Without it, a new successor awaits the retirement.
	PredecessorState PredecessorState `json:"predecessor_state,omitempty"`
	// Successor retires the cluster permanently. It must name the cluster among its predecessors.
	Successor *SuccessorList `json:"successor,omitempty"`
	// AcceptsDataLoss lets Successor retire a cluster that is not frozen, or whose keys are not at its SourceChangeCount.
	AcceptsDataLoss bool `json:"accept_data_loss,omitempty"`
}

// PredecessorState says why a successor may accept writes.
type PredecessorState string

// The states.
const (
	// PredecessorUnreachable means that no client reaches the predecessor, although it may return.
	PredecessorUnreachable PredecessorState = "unreachable"
	// PredecessorRetired means that the clusters in the change's Predecessors can never answer again.
	PredecessorRetired PredecessorState = "retired"
)

// SuccessorList is a successor's endpoint list, with the state of the predecessor that it has restored.
type SuccessorList struct {
	publicapi.EndpointList
	// SourceChangeCount is that of the successor's wire.Restore.
	SourceChangeCount wire.ChangeCount `json:"source_change_count,string,omitempty"`
}

func (change SuccessionChange) String() string {
	switch {
	case change.Freeze != nil:
		return fmt.Sprintf("freeze=%t", *change.Freeze)
	case change.Successor != nil:
		return fmt.Sprintf("successor=%.32s accept_data_loss=%t", change.Successor.ClusterID, change.AcceptsDataLoss)
	default:
		return fmt.Sprintf("predecessors=%.32s predecessor_state=%.16s", change.Predecessors, change.PredecessorState)
	}
}

// Succession is the state after a SuccessionChange, which is complete when PendingShardCount is zero.
type Succession struct {
	ClusterID         string   `json:"cluster_id"`
	Predecessors      []string `json:"predecessors,omitempty"`
	IsFrozen          bool     `json:"is_frozen"`
	AwaitsRetirement  bool     `json:"awaits_retirement,omitempty"`
	MayPredecessorRun bool     `json:"may_predecessor_run,omitempty"`
	SuccessorID       string   `json:"successor_id,omitempty"`
	PendingShardCount int      `json:"pending_shard_count"`
	// Endpoints is the cluster's list, if the change has Predecessors.
	Endpoints *SuccessorList `json:"endpoints,omitempty"`
}

func (succession Succession) String() string {
	return fmt.Sprintf("frozen=%t successor=%s pending_shards=%d", succession.IsFrozen, succession.SuccessorID, succession.PendingShardCount)
}

// ImportTokensRequest stores up to MaxTokensPerRequest tokens of the cluster whose backup was restored.
type ImportTokensRequest struct {
	ClusterID string `json:"cluster_id"`
	// SuccessorID is that of the snapshot. Unless it names the importing cluster, the request needs AcceptsLaterRevocations,
	// and each token must have only the role write.
	SuccessorID             string                  `json:"successor_id"`
	AcceptsLaterRevocations bool                    `json:"accept_later_revocations"`
	Tokens                  []publicapi.TokenRecord `json:"tokens"`
	IsDryRun                bool                    `json:"dry_run"`
	// IsRetirementPending and RetiredPredecessors are those of the snapshot.
	IsRetirementPending bool     `json:"is_retirement_pending,omitempty"`
	RetiredPredecessors []string `json:"retired_predecessors,omitempty"`
	// Jobs and Restores are those of the snapshot. Only the first request needs them.
	Jobs     []publicapi.JobRecord  `json:"jobs,omitempty"`
	Restores []wire.ReplacedRestore `json:"restores,omitempty"`
	// KeepTokens selects the tokens, with their descendants, that the cluster stores although it has had an offboarding.
	KeepTokens []string `json:"keep_tokens,omitempty"`
}

func (request ImportTokensRequest) String() string {
	return fmt.Sprintf("cluster=%.32s accept_later_revocations=%t dry_run=%t tokens=%d", request.ClusterID, request.AcceptsLaterRevocations, request.IsDryRun, len(request.Tokens))
}

// ImportedTokens counts the tokens of an ImportTokensRequest.
type ImportedTokens struct {
	// StoredCount includes the tokens that an earlier request has stored.
	StoredCount int `json:"stored_count"`
	// RevokedCount counts those that a revocation in the importing cluster covers.
	RevokedCount int `json:"revoked_count"`
	// UndecidedIDs are the tokens that were not stored, because no offboarding of the importing cluster has reviewed them.
	UndecidedIDs []string `json:"undecided_ids,omitempty"`
	// ConflictingIDs are the tokens that were not stored, because a different token with a prefix has their ID.
	ConflictingIDs []string `json:"conflicting_ids,omitempty"`
	// AwaitsRetirement and MayPredecessorRun are those of Succession, except in a dry run.
	AwaitsRetirement  bool `json:"awaits_retirement,omitempty"`
	MayPredecessorRun bool `json:"may_predecessor_run,omitempty"`
}

func (result ImportedTokens) String() string {
	return fmt.Sprintf("stored=%d revoked=%d", result.StoredCount, result.RevokedCount)
}

// AwaitedRetirementText describes a cluster with AwaitsRetirement.
const AwaitedRetirementText = `a successor, and refuses writes while its predecessor may answer reads: retire that and import its tokens, ` +
	`or repeat "shiftkv cluster succeed" with --predecessor`

// DescribeSuccession says why the cluster refuses writes, or returns "".
func (status ClusterStatus) DescribeSuccession() string {
	switch {
	case status.SuccessorID != "":
		return "retired, and sends its clients to " + status.SuccessorID
	case status.IsFrozen:
		return `frozen, and refuses writes until "shiftkv cluster unfreeze"`
	case status.AwaitsRetirement:
		return AwaitedRetirementText
	default:
		return ""
	}
}
