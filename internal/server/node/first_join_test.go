package node

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// joinBackend has a constant catalog, and records whether an update completes a join.
type joinBackend struct {
	*fakebackend.Backend
	catalog                      api.Catalog
	areStreamsBlocked, hasJoined bool
}

func (b *joinBackend) Submit(task func(api.Operations)) { task(b) }

func (b *joinBackend) GetCatalog(_ bool, done func(api.Catalog, error)) { done(b.catalog, nil) }

func (b *joinBackend) CheckOwnStreams(done func(bool, error)) { done(b.areStreamsBlocked, nil) }

func (b *joinBackend) UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error)) {
	b.hasJoined = slices.ContainsFunc(update.PutNodes, func(node wire.Node) bool { return !node.IsDraining })
	done(b.catalog.Version+1, nil)
}

func TestNewNodeJoinsOnlyWithPeerTCP(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	roster := []wire.Node{{ID: 0}, {ID: 1, IsDraining: true, PendingSteps: wire.StepJoin, PublicKeys: []wire.PublicKey{config.GetPublicKey(key)}}}
	for _, test := range []struct {
		unjoinedNodes               []wire.NodeID
		areStreamsBlocked, expected bool
	}{{[]wire.NodeID{1}, true, false}, {[]wire.NodeID{1}, false, true}, {nil, true, true}} {
		backend := &joinBackend{Backend: fakebackend.New(), catalog: api.Catalog{Version: 1, Nodes: roster, UnjoinedNodes: test.unjoinedNodes}, areStreamsBlocked: test.areStreamsBlocked}
		backend.Status.ID, backend.Status.Nodes, backend.Status.IsReady, backend.Status.CatalogVersion = 1, roster, true, 1
		agent := &rosterAgent{service: &admin.Service{Backend: backend}, logger: slog.New(slog.DiscardHandler), privateKey: key, savedVersion: 1}
		if err := agent.pollRoster(t.Context()); backend.hasJoined != test.expected || (err == nil) != test.expected {
			t.Errorf("%+v: hasJoined is %t, with error %v", test, backend.hasJoined, err)
		}
	}
}
