package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxAuditOwnerDepth is the number of tokens in an owner path. Later descendants use the share of the last.
const maxAuditOwnerDepth = 8

// GetAuditOwnerPath starts with the creators of actor, so that creating or replacing tokens gains no larger share.
func GetAuditOwnerPath(actor wire.Token, action string) string {
	lineages := append(actor.AncestorLineages.GetIDs(), actor.GetLineageID())
	return strings.Join(append(lineages[:min(len(lineages), maxAuditOwnerDepth)], action), " ")
}

// ReplicateAuditEntry appends entry to the audit log in the system shard. After an error, it may still be appended.
func (s *Service) ReplicateAuditEntry(ctx context.Context, entry adminapi.AuditEntry) error {
	encoded, err := encodeAuditEntry(entry)
	if err == nil {
		_, err = s.CommitUpdate(ctx, 0, api.CatalogUpdate{AuditEntry: encoded, IsAuditEntryRestricted: entry.IsRestricted})
	}
	return err
}

type auditEntryKey struct{}

// WithAuditEntry returns the context of the action that entry records.
func WithAuditEntry(ctx context.Context, entry adminapi.AuditEntry) context.Context {
	return context.WithValue(ctx, auditEntryKey{}, entry)
}

// attachOwnRemovalOutcome makes update record the success of the action in ctx, if it removes this node, which can
// commit nothing afterwards.
func (s *Service) attachOwnRemovalOutcome(ctx context.Context, update *api.CatalogUpdate, result fmt.Stringer) error {
	entry, exists := ctx.Value(auditEntryKey{}).(adminapi.AuditEntry)
	if !exists {
		return nil
	}
	self, err := s.GetNodeStatus(ctx)
	if err == nil && slices.Contains(update.DeleteNodes, self.ID) {
		entry.Outcome, entry.Result = adminapi.AuditSucceeded, result.String()
		update.AuditEntry, err = encodeAuditEntry(entry)
	}
	return err
}

// encodeAuditEntry truncates the longest texts of entry until it fits catalogtable.MaxAuditEntrySize.
func encodeAuditEntry(entry adminapi.AuditEntry) ([]byte, error) {
	for maxLength := catalogtable.MaxAuditEntrySize; ; maxLength = maxLength * 7 / 8 {
		encoded, err := json.Marshal(entry, jsontext.AllowInvalidUTF8(true))
		if entry.OwnerPath != "" {
			encoded = append(encoded, catalogtable.AuditOwnerSeparator+entry.OwnerPath...)
		}
		if err != nil || len(encoded) <= catalogtable.MaxAuditEntrySize || maxLength == 0 {
			return encoded, err
		}
		for _, text := range []*string{&entry.Detail, &entry.Result} {
			if truncated := fmt.Sprintf("%.*s", maxLength, *text); truncated != *text {
				*text = truncated + "..."
			}
		}
	}
}

// GetClusterAuditLog returns the current replicated audit log.
func (s *Service) GetClusterAuditLog(ctx context.Context, actor wire.Token) (adminapi.ClusterAuditLog, error) {
	if err := CheckClusterScope(actor); err != nil {
		return adminapi.ClusterAuditLog{}, err
	}
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil {
		return adminapi.ClusterAuditLog{}, err
	}
	log := adminapi.ClusterAuditLog{Entries: []adminapi.AuditEntry{}}
	for stored := new(catalog.GetAuditLog()); stored != nil; stored = stored.Restricted {
		log.EvictedEntryCount += stored.EvictedCount
		// An outcome has the time of its action's start, which may precede evicted entries. Only a start follows all of them.
		isCoverageKnown := stored.EvictedCount == 0
		for position, encoded := range stored.Entries {
			var entry adminapi.AuditEntry
			if err := json.Unmarshal(encoded, &entry); err != nil {
				return log, publicapi.ErrInternal.WithDetail("decode audit entry %d: %v", position, err)
			}
			if !isCoverageKnown && entry.Time.After(log.CompleteSince) {
				log.CompleteSince = entry.Time
			}
			isCoverageKnown = isCoverageKnown || position >= stored.OverflowCount && entry.Outcome == adminapi.AuditStarted
			log.Entries = append(log.Entries, entry)
		}
	}
	return log, nil
}
