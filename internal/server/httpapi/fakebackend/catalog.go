package fakebackend

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ConfirmToken implements api.Operations.
func (backend *Backend) ConfirmToken(hash wire.Digest, source api.TokenSource, done func(wire.Token, error)) {
	done(backend.tokens[hash], backend.ConfirmationErrors[source])
}

// GetCatalog implements api.Operations.
func (backend *Backend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{Version: 1, Nodes: backend.Status.Nodes, Tokens: maps.Values(backend.tokens), InitialKeys: slices.Values([]api.InitialKey{})}, nil)
}
