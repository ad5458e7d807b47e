package adminapi

import (
	"context"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ClusterAuditPath is the route of ClusterAuditLog.
const ClusterAuditPath = "/v1/audit/cluster"

// ClusterAuditLog is the replicated audit log.
type ClusterAuditLog struct {
	// Entries is in the order of commitment, with those of tokens with a prefix last.
	Entries []AuditEntry `json:"entries"`
	// EvictedEntryCount counts the older entries, which remain only in the files of the nodes that served them.
	EvictedEntryCount uint64 `json:"evicted_entry_count"`
	// CompleteSince is the time before which entries were evicted.
	CompleteSince time.Time `json:"complete_since,omitzero"`
}

// GetClusterAuditLog returns the latest actions, whichever nodes served them.
func (client *Client) GetClusterAuditLog(ctx context.Context) (ClusterAuditLog, error) {
	return getDocument[ClusterAuditLog](ctx, client, ClusterAuditPath)
}

// The outcomes of an AuditEntry.
const (
	// AuditStarted precedes each action. Without a later entry of the same ID, the outcome is unknown.
	AuditStarted   = "started"
	AuditSucceeded = "succeeded"
	AuditRefused   = "refused"
	AuditUnknown   = "unknown"
	// AuditAccepted stands for a series of requests, whose outcomes are not recorded.
	AuditAccepted = "accepted"
)

// AuditEntry is one line of a node's audit log.
type AuditEntry struct {
	ID      string      `json:"id"`
	Time    time.Time   `json:"time"`
	Node    wire.NodeID `json:"node"`
	Holder  string      `json:"holder"`
	TokenID string      `json:"token_id"`
	Address string      `json:"address"`
	Action  string      `json:"action"`
	Detail  string      `json:"detail"`
	Outcome string      `json:"outcome"`
	// IsRestricted means that the token has a prefix.
	IsRestricted bool `json:"is_restricted,omitzero"`
	// OwnerPath selects the share of the replicated log that the entry uses.
	OwnerPath string `json:"-"`
	// Result summarizes the result or the error.
	Result string `json:"result,omitempty"`
}

// AuditPage is the body of GET /v1/audit.
type AuditPage struct {
	Entries          []AuditEntry `json:"entries"`
	DamagedLineCount int          `json:"damaged_line_count"`
	// NextOffset continues the log. It is zero at its end.
	NextOffset int64 `json:"next_offset"`
}
