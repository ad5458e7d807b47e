package admin

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// truncatedHistory has dropped every revocation up to version 10.
type truncatedHistory struct{ api.CatalogHistory }

func (truncatedHistory) GetCompactionVersion() wire.Version { return 10 }

func (truncatedHistory) GetSubjectVersion(string) wire.Version { return 0 }

func TestDelayedCreationCannotRestoreAForgottenToken(t *testing.T) {
	for ticket, isAccepted := range map[Ticket]bool{{Version: 9}: false, {Version: 11, IsImplicit: true}: false, {Version: 11}: true} {
		ctx := context.WithValue(t.Context(), orderingKey{}, ordering{ticket: ticket})
		if err := orderUpdate(ctx, api.Catalog{History: truncatedHistory{}}, &api.CatalogUpdate{PutTokens: []wire.Token{{}}}); (err == nil) != isAccepted {
			t.Errorf("the creation with the ticket %#v returned %v", ticket, err)
		}
	}
}

// truncatedBackend has a catalog with truncatedHistory, and cannot update it.
type truncatedBackend struct{ api.Operations }

func (backend truncatedBackend) Submit(task func(api.Operations)) { task(backend) }

func (truncatedBackend) GetNodeStatus() api.NodeStatus { return api.NodeStatus{Time: testTime} }

func (truncatedBackend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{Tokens: slices.Values([]wire.Token{rootToken}), History: truncatedHistory{}}, nil)
}

func TestImportAfterATombstoneCompactionListsOnlyTheNewTokens(t *testing.T) {
	stored, absent := issueToken(t, predecessorRootToken, "stored", wire.RoleWrite), issueToken(t, predecessorRootToken, "absent", wire.RoleWrite)
	catalog := getTableCatalog(newTableBackend(rootToken, stored))
	catalog.History, catalog.Succession.Predecessors = truncatedHistory{catalog.History}, []string{modelPredecessorID}
	if err := checkTokenSource(catalog, modelPredecessorID); err != nil {
		t.Fatal(err)
	}
	for keptID, expectedCount := range map[string]int{"": 1, GetTokenID(absent.Hash): 0} {
		update, result := planTokenImport(catalog, []wire.Token{stored, absent}, idSet{keptID: true})
		if len(result.UndecidedIDs) != expectedCount || len(update.PutTokens) != 1-expectedCount {
			t.Errorf("with keep_tokens=%q, the result is %+v, expected %d undecided tokens", keptID, result, expectedCount)
		}
	}
}

func TestCreationFromBeforeTheTombstoneCompactionCannotBeResumed(t *testing.T) {
	service := &Service{Backend: truncatedBackend{}}
	specification := adminapi.TokenSpecification{SHA256: strings.Repeat("ab", 32), Roles: []string{"write"}}
	_, err := service.CreateTokens(t.Context(), rootToken, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{specification}, IsResumed: true, StartVersion: 9})
	requireRefusal(t, err, "cannot be resumed")
}
