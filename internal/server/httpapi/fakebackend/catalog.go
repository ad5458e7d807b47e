package fakebackend

import (
	"bytes"
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ConfirmToken implements api.Operations.
func (backend *Backend) ConfirmToken(hash wire.Digest, source api.TokenSource, done func(wire.Token, error)) {
	done(backend.tokens[hash], backend.ConfirmationErrors[source])
}

// GetCatalog implements api.Operations.
func (backend *Backend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	log := api.AuditLog{Entries: slices.Clone(backend.AuditEntries)}
	done(api.Catalog{
		Version: 1, Nodes: backend.Status.Nodes, Tokens: maps.Values(backend.tokens), InitialKeys: slices.Values([]api.InitialKey{}),
		History:     emptyHistory{},
		Succession:  backend.Status.Succession,
		GetAuditLog: func() api.AuditLog { return log },
	}, nil)
}

// UpdateCatalog implements api.Operations. It stores only the audit entry.
func (backend *Backend) UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error)) {
	if backend.UpdateError == nil && len(update.AuditEntry) > 0 {
		entry, _, _ := bytes.Cut(update.AuditEntry, []byte(catalogtable.AuditOwnerSeparator))
		backend.AuditEntries = append(backend.AuditEntries, entry)
	}
	done(1, backend.UpdateError)
}

type emptyHistory struct{}

func (emptyHistory) VisitRevokedTokens(func(wire.Digest, string) bool) {}

func (emptyHistory) GetTombstoneVersion(wire.Digest) wire.Version { return 0 }

func (emptyHistory) GetSubjectVersion(string) wire.Version { return 0 }

func (emptyHistory) FindLatestSubject(string) string { return "" }

func (emptyHistory) GetCompactionVersion() wire.Version { return 0 }

// ObserveSuccession implements api.Operations.
func (backend *Backend) ObserveSuccession(observe func(wire.Succession)) {
	observe(backend.Status.Succession)
}
