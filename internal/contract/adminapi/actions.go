package adminapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Action is a POST route with JSON in both directions. The audit log records it, and repeating it is safe.
type Action[Request, Result any] struct {
	// Name identifies the action in the audit log.
	Name, Path string
}

// Send performs the action on the client's node.
func (action Action[Request, Result]) Send(ctx context.Context, client *Client, request Request) (Result, error) {
	ticket, err := getDocument[Ticket](ctx, client, TicketPath)
	if err != nil {
		return *new(Result), err
	}
	// net/http does not repeat a POST if the node closes an idle connection just as it is reused.
	client.Close()
	return exchangeDocuments[Result](ctx, client, http.MethodPost, action.Path, ticket, request)
}

// The actions.
var (
	CreateTokens       = Action[CreateTokensRequest, TokenList]{"token.create", "/v1/tokens/create"}
	RevokeTokens       = Action[RevokeTokensRequest, Revocation]{"token.revoke", "/v1/tokens/revoke"}
	AddNodes           = Action[AddNodesRequest, NodeSelection]{"node.add", "/v1/nodes/add"}
	DrainNodes         = Action[NodeSelection, Settings]{"node.drain", "/v1/nodes/drain"}
	UndrainNodes       = Action[NodeSelection, NodeSelection]{"node.undrain", "/v1/nodes/undrain"}
	RemoveNodes        = Action[NodeSelection, NodeSelection]{"node.remove", "/v1/nodes/remove"}
	ReplaceNodeKeys    = Action[NodeSelection, NodeSelection]{"node.rekey", "/v1/nodes/rekey"}
	RequestMaintenance = Action[MaintenanceRequest, Settings]{"maintenance.request", "/v1/maintenance"}
	StartRestore       = Action[ShardRestore, ShardRestore]{"shard.restore.start", "/v1/shards/restore/start"}
	FinishRestore      = Action[ShardRestore, ShardRestore]{"shard.restore.finish", "/v1/shards/restore/finish"}
	ExplainKey         = Action[publicapi.JSONKey, Explanation]{"key.explain", "/v1/explain"}
)

// ErrRefused reports an action that the state of the cluster does not allow. It has changed nothing.
var ErrRefused = &publicapi.Problem{Type: "urn:shiftkv:problem:refused", Title: "The action is refused", Status: http.StatusConflict}

// ErrAccessProofRequired is the answer to RecoverWithoutNodes if no shard can confirm the token. Its detail names a file to create.
var ErrAccessProofRequired = &publicapi.Problem{
	Type: "urn:shiftkv:problem:access-proof-required", Title: "No shard can confirm the token, so the action needs proof of access to a node", Status: http.StatusConflict,
}

// ErrFencePending is the answer to FinishRestore while the lost group may still hold leases. The node has waited.
var ErrFencePending = &publicapi.Problem{Type: "urn:shiftkv:problem:fence-pending", Title: "The leases of the removed nodes have not expired", Status: http.StatusConflict}

// Limits on one action.
const (
	MaxActionSize       = 8 << 20
	MaxTokensPerRequest = 1000
	MaxFirstPrefixes    = 256
)

// TokenSpecification describes a token to create. The caller generates the secret, and sends only its hash.
type TokenSpecification struct {
	SHA256 string   `json:"sha256"`
	Roles  []string `json:"roles"`
	// The token covers Prefix and each of Prefixes. Each gets a final "/" if it ends with a letter or a digit, unless IsPrefixLiteral is set.
	Prefix          string   `json:"prefix"`
	Prefixes        []string `json:"prefixes,omitempty"`
	IsPrefixLiteral bool     `json:"literal_prefix,omitempty"`
	// Holder defaults to the holder of the caller's token.
	Holder string `json:"holder"`
	// LifetimeMilliseconds is zero for a token that does not expire.
	LifetimeMilliseconds int64  `json:"lifetime_ms"`
	RateLimit            uint32 `json:"rate_limit"`
	IsCreateOnly         bool   `json:"create_only,omitempty"`
}

// ListPrefixes returns a new slice with at least one element. An empty Prefix counts only without Prefixes.
func (specification TokenSpecification) ListPrefixes() []string {
	if specification.Prefix == "" && len(specification.Prefixes) > 0 {
		return slices.Clone(specification.Prefixes)
	}
	return append([]string{specification.Prefix}, specification.Prefixes...)
}

// CreateTokensRequest creates all of Tokens or none.
type CreateTokensRequest struct {
	Tokens   []TokenSpecification `json:"tokens"`
	IsDryRun bool                 `json:"dry_run"`
	// IsResumed accepts the tokens that another caller has created with the same hash and rights, and omits revoked
	// ones from the result.
	IsResumed bool `json:"resume,omitempty"`
	// StartVersion is a catalog version from before the first attempt. IsResumed needs it once the catalog has dropped revocations.
	StartVersion wire.Version `json:"start_version,string,omitzero"`
	// CreatorID is the token of the first attempt. IsResumed creates tokens only while it or its replacement exists or, if it
	// is empty, while no token was revoked without a replacement.
	CreatorID string `json:"creator_id,omitempty"`
	// ResumerIDs are the tokens of later attempts. IsResumed creates no token after one was revoked without a replacement.
	ResumerIDs []string `json:"resumer_ids,omitempty"`
}

// Token describes a token without its secret.
type Token struct {
	// ID is the first 16 hexadecimal digits of the secret's SHA-256 hash.
	ID    string   `json:"id"`
	Roles []string `json:"roles"`
	// Prefix is the first of Prefixes. Both are empty for a token that covers every key.
	Prefix       string   `json:"prefix"`
	Prefixes     []string `json:"prefixes,omitempty"`
	IsCreateOnly bool     `json:"create_only,omitempty"`
	Holder       string   `json:"holder"`
	// Issuers names the holders of the chain of tokens that created this one.
	Issuers []string `json:"issuers"`
	// Ancestors has the IDs of that chain, as far as they are known.
	Ancestors []string `json:"ancestors,omitempty"`
	// LocalAncestors is the chain of an imported token or its descendant in this cluster. It includes the importer.
	LocalAncestors []string  `json:"local_ancestors,omitempty"`
	CreatedAt      time.Time `json:"created_at"`
	ExpiresAt      time.Time `json:"expires_at,omitzero"`
	RateLimit      uint32    `json:"rate_limit"`
	// IsProvisional means that the token was imported with AcceptsLaterRevocations.
	IsProvisional bool `json:"provisional,omitempty"`
}

// TokenList is the body of GET /v1/tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// RevokeTokensRequest selects the union of its fields. An empty one only completes earlier revocations.
type RevokeTokensRequest struct {
	// IDs also selects the replacements of these tokens and, unless KeepsCreated is set, every token that they
	// created, directly or not. That spares the caller's token, and does not apply to what the first token created.
	IDs          []string `json:"ids"`
	KeepsCreated bool     `json:"keep_created,omitempty"`
	// Holders selects the tokens that these people held or issued, directly or through other tokens.
	// If those have imported tokens, the request needs RevokesImports or AcceptsUnknownNames, which select them too, or
	// IsOffboarding, whose review lists them.
	Holders        []string `json:"holders"`
	RevokesImports bool     `json:"revoke_imports,omitempty"`
	// ListedRoles selects each token that has one of these roles, and that a review with KeepTokens would list afterwards.
	// What it has created until then is not selected.
	ListedRoles []string `json:"listed_roles,omitempty"`
	KeepTokens  []string `json:"keep_tokens,omitempty"`
	// IsOffboarding records an offboarding. Later imports store only the tokens that they keep.
	IsOffboarding bool `json:"offboarding,omitempty"`
	// AcceptsUnknownNames records the IDs and Holders that match no token, so that no later import stores them.
	AcceptsUnknownNames bool `json:"accept_unknown_names,omitempty"`
	// Expired selects the tokens that have expired.
	Expired bool `json:"expired"`
	// ReplacementSHA256, unless empty, replaces the caller's token by one with equal rights in the same commit.
	// ReplacementHolder defaults to the holder of the caller's token.
	ReplacementSHA256 string `json:"replacement_sha256"`
	ReplacementHolder string `json:"replacement_holder"`
	// IsForced permits the revocation of the last unrestricted token.
	IsForced bool `json:"force"`
	// IsForRetiredCluster permits a revocation in a retired cluster, which changes nothing in its successor.
	IsForRetiredCluster bool `json:"retired,omitempty"`
	IsDryRun            bool `json:"dry_run"`
}

// Revocation is complete when PendingShardCount is zero.
type Revocation struct {
	Tokens []Token `json:"tokens"`
	// ListedCount counts those of Tokens that RevokeTokensRequest.ListedRoles selected.
	ListedCount int `json:"listed_count,omitzero"`
	// PendingShardCount counts the shards that may still accept a revoked token, now or after the loss of a zone.
	PendingShardCount int `json:"pending_shard_count"`
	// Predecessors are the clusters that this one succeeds, in which the tokens stay valid.
	Predecessors []string `json:"predecessors,omitempty"`
	// IsDryRun shortens the audit entry.
	IsDryRun bool `json:"-"`
}

// AddNodesRequest adds Nodes, each with one public key. Their ID, IsDraining and PendingSteps are ignored.
type AddNodesRequest struct {
	Nodes []Node `json:"nodes"`
	// Replaces lists the nodes whose addresses may be reused. A node at such an address inherits its ID.
	Replaces []wire.NodeID `json:"replaces"`
	// CheckedVersion, unless nil, is the ClusterHealth.StopVersion with which the caller has checked that the cluster can
	// spare the nodes at those addresses. Their replacement is refused at any other version.
	CheckedVersion *wire.Version `json:"checked_version,string,omitempty"`
}

// NodeSelection lists nodes.
type NodeSelection struct {
	IDs []wire.NodeID `json:"ids"`
	// LostShards lets DrainNodes and RemoveNodes proceed without these data shards, which may lose their data.
	LostShards []wire.ShardID `json:"lost_shards,omitempty"`
}

// ShardRestore names the restore of one data shard. Generation is a lower bound in the request of
// StartRestore, and otherwise the generation that StartRestore returned.
type ShardRestore struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"generation"`
	// AcceptsDataLoss must be set for StartRestore.
	AcceptsDataLoss bool `json:"accept_data_loss,omitempty"`
	// Time is the importer's clock, which both actions check. FinishRestore expires the write IDs before it.
	Time wire.Timestamp `json:"time,omitempty"`
	// BackupVersion exceeds the version of each state whose changes the backup has. StartRestore keeps no such state.
	BackupVersion wire.Version `json:"backup_version,omitempty"`
	// BackupEndVersion is at least the version of each change that the backup has. StartRestore refuses to choose between
	// the backup and a state from BackupVersion up to it.
	BackupEndVersion wire.Version `json:"backup_end_version,omitempty"`
	// IsDryRun makes StartRestore only check. It then returns the Generation zero, unless the shard is reset already.
	IsDryRun bool `json:"dry_run,omitempty"`
	// WaivedNodes need not answer StartRestore, which then discards any newer state that they have.
	WaivedNodes []wire.NodeID `json:"without_nodes,omitempty"`
}

// MaintenanceRequest asks for work ahead of the schedule, pauses relocation, or changes the tolerated faults.
type MaintenanceRequest struct {
	Rotate   bool `json:"rotate"`
	Relocate bool `json:"relocate"`
	// Prefix limits Relocate, and replaces the prefix of any earlier request. A relocation of all data continues after it.
	// Relocate also rotates, and without a prefix it is a relayout.
	Prefix string `json:"prefix"`
	// FirstPrefixes are the keys that Relocate moves first, in order.
	FirstPrefixes []string `json:"first_prefixes,omitempty"`
	// Cutoff must not be in the future. It limits nothing: a request covers every placement that precedes it.
	Cutoff time.Time `json:"cutoff,omitzero"`
	// Pause, unless nil, pauses or resumes relocation.
	Pause *bool `json:"pause,omitempty"`
	// BlockedPercent and HasZoneLoss, unless nil, replace that part of Settings.Faults. A change rotates every group.
	BlockedPercent *int  `json:"blocked_percent,omitempty"`
	HasZoneLoss    *bool `json:"zone_loss,omitempty"`
	// FeedRetentionSeconds, unless nil, sets how long the change feed keeps a change.
	FeedRetentionSeconds *float64 `json:"feed_retention_seconds,omitempty"`
	// Job, unless nil, replaces Settings.RelayoutJob. It needs Settings.RecordsRelayoutJob.
	Job *string `json:"job,omitempty"`
	// SetsKeyCutoff makes the time of a rotation or relocation the Settings.KeyCutoff.
	SetsKeyCutoff bool `json:"set_key_cutoff,omitzero"`
}

// MaxRelayoutJobSize limits MaintenanceRequest.Job.
const MaxRelayoutJobSize = 32

// SetsFaults reports whether the request names a part of Settings.Faults.
func (request MaintenanceRequest) SetsFaults() bool {
	return request.BlockedPercent != nil || request.HasZoneLoss != nil
}

// Settings is the body of GET /v1/settings.
type Settings struct {
	EpochSeconds            float64   `json:"epoch_seconds"`
	RelocationPeriodSeconds float64   `json:"relocation_period_seconds"`
	FeedRetentionSeconds    float64   `json:"feed_retention_seconds"`
	IsRelocationPaused      bool      `json:"is_relocation_paused"`
	RotateBefore            time.Time `json:"rotate_before,omitzero"`
	RelocateBefore          time.Time `json:"relocate_before,omitzero"`
	RelocatePrefix          string    `json:"relocate_prefix"`
	// Faults are those that the groups are to tolerate.
	Faults placement.Faults `json:"faults"`
	// The versions order the last request of each kind without a clock. A relayout moves every group and all data.
	RotationVersion   wire.Version `json:"rotation_version,string"`
	RelocationVersion wire.Version `json:"relocation_version,string"`
	RelayoutVersion   wire.Version `json:"relayout_version,string"`
	RelayoutCutoff    time.Time    `json:"relayout_cutoff,omitzero"`
	// RelayoutJob identifies the unfinished command that waits for the last relayout. It needs wire.SafetyFormat.
	RelayoutJob        string `json:"relayout_job,omitempty"`
	RecordsRelayoutJob bool   `json:"records_relayout_job,omitempty"`
	// KeyCutoff is the time of the last offboarding, in the response to GET. A former operator may have any node key from before it.
	KeyCutoff time.Time `json:"key_cutoff,omitzero"`
	// EarlierCutoffs are the cutoffs of the last relayouts before that of RelayoutCutoff, newest first.
	EarlierCutoffs []time.Time `json:"earlier_cutoffs,omitempty"`
	// ClusterTime is set only in the response to GET.
	ClusterTime time.Time `json:"cluster_time,omitzero"`
}

// Explanation says where a key is.
type Explanation struct {
	Shard ShardStatus `json:"shard"`
	// Entry is nil if the key does not exist, or if EntryError says why it could not be read.
	Entry      *LayoutEntry `json:"entry"`
	EntryError string       `json:"entry_error,omitempty"`
}

// Roster is the body of GET /v1/nodes.
type Roster struct {
	ClusterID string `json:"cluster_id"`
	Nodes     []Node `json:"nodes"`
	// Each ID below NextNodeID is in Nodes, or was removed.
	NextNodeID wire.NodeID `json:"next_node_id,omitempty"`
}

// ClusterFile is the body of GET /v1/cluster-file.
type ClusterFile struct {
	Content string `json:"content"`
}
