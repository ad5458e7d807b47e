package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The cancellation is in flight during the freeze or the retirement, of which its node receives no catalog.
func TestClusterFailsNoWriteIDThatItsSuccessorMaySave(t *testing.T) {
	frozen, retired := wire.Succession{IsFrozen: true}, wire.Succession{IsFrozen: true, SuccessorID: "a"}
	for name, test := range map[string]struct {
		succession wire.Succession
		lead       time.Duration
		canRefresh bool
		expected   error
	}{
		"frozen, current ID":            {frozen, 0, true, nil},
		"frozen, future ID":             {frozen, time.Minute, true, api.ErrFrozen},
		"frozen, future ID, no refresh": {frozen, time.Minute, false, api.ErrUnavailable},
		"retired":                       {retired, 0, true, api.ErrFrozen},
		"retired, no refresh":           {retired, 0, false, api.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			s, others := startDisjointGroups(t, 1)
			stale := others[0]
			proposals := dropMessages(s.fixture, func(_ message, proposal *wire.ProposeRequest) bool {
				return proposal.Command.GetKind() == wire.KindCancel
			})
			request := api.ResolveRequest{ID: s.newLeadingID(test.lead), Key: "key", TokenHash: s.Genesis.Tokens[0].Hash}
			var call future[api.WriteResult]
			sim.StartCall(s.Cluster, stale, func(operations api.Operations, done func(api.WriteResult, error)) { operations.Resolve(request, done) }, call.complete)
			s.waitForMessage("the cancellation", proposals)
			views := dropMessages(s.fixture, func(sent message, view *wire.View) bool { return sent.to == stale && view.Shard == wire.SystemShard })
			version := s.fixture.updateCatalog(api.CatalogUpdate{Succession: &test.succession})
			s.raiseFloors(&wire.CatalogFloor{CatalogVersion: version})
			s.require(s.GetNode(stale).GetNodeStatus().CatalogVersion < version, "the node has the catalog version %d", version)
			if s.removeRules(proposals); test.canRefresh {
				s.removeRules(views)
			}
			s.deliver(proposals.messages...)
			result, err := call.wait(s.fixture)
			s.require(errors.Is(err, test.expected) && (result.Outcome == api.OutcomeFailed) == (test.expected == nil), "Resolve returned %+v and %v, expected %v", result, err, test.expected)
		})
	}
}
