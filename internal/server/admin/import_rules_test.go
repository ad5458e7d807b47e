package admin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func sendOrderedRevocation(t *testing.T, backend *tableBackend, actor wire.Token, version wire.Version, request adminapi.RevokeTokensRequest) error {
	service := &Service{Backend: backend}
	ctx, err := service.StartAction(t.Context(), actor, Ticket{Version: version, Time: testTime}, request)
	if err == nil {
		_, err = service.RevokeTokens(ctx, actor, request)
	}
	return err
}

func requireRevocation(t *testing.T, backend *tableBackend, actor wire.Token, request adminapi.RevokeTokensRequest) {
	t.Helper()
	if err := sendOrderedRevocation(t, backend, actor, backend.table.GetVersion(), request); err != nil {
		t.Fatal(err)
	}
}

func requireStored(t *testing.T, backend *tableBackend, token wire.Token, isExpected bool) {
	t.Helper()
	if slices.ContainsFunc(backend.listTokens(), func(stored wire.Token) bool { return stored.Hash == token.Hash }) != isExpected {
		t.Errorf("the token of %q has is_stored=%t, expected %t", token.Holder, !isExpected, isExpected)
	}
}

func issueHeraldToken(t *testing.T, parent wire.Token, holder string, roles wire.Roles) wire.Token {
	parent.Prefix = ""
	token := issueToken(t, parent, holder, roles)
	token.Prefix = "herald/"
	return token
}

func TestOffboardingOfAnImporterListsItsImportsUnlessItIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		importer, record := issueToken(t, rootToken, "alice", wire.AllRoles), issueToken(t, predecessorRootToken, "herald", wire.RoleWrite)
		keptIDs := []string{GetTokenID(predecessorRootToken.Hash), GetTokenID(importer.Hash)}
		for _, request := range []adminapi.RevokeTokensRequest{
			{}, {ListedRoles: []string{"write"}}, {ListedRoles: []string{"write"}, KeepTokens: keptIDs},
		} {
			backend := newTableBackend(rootToken, importer)
			importRecords(t, backend, importer, true, record)
			request.Holders, request.IsOffboarding = []string{"alice"}, true
			requireRevocation(t, backend, rootToken, request)
			requireStored(t, backend, record, request.ListedRoles == nil || request.KeepTokens != nil)
		}
	})
}

func TestImportConflictsOnlyWithARevocationThatMaySelectItsTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delegate := issueHeraldToken(t, rootToken, "herald", wire.AllRoles)
		creator := issueToken(t, predecessorRootToken, "bob", wire.AllRoles)
		record := issueHeraldToken(t, creator, "freelancer", wire.RoleWrite)
		backend, commitCount := newTableBackend(rootToken, delegate), 0
		backend.beforeCommit = func() {
			if commitCount++; commitCount > 1 {
				t.Fatal("the import was outdated by another holder's creation and revocation")
			}
			backend.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{issueHeraldToken(t, delegate, "desk", wire.RoleWrite)}}, func(wire.Version, error) {})
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: []string{"desk"}})
		}
		importRecords(t, backend, rootToken, true, record)
		requireStored(t, backend, record, true)
		for index, request := range []adminapi.RevokeTokensRequest{
			{Holders: []string{"freelancer"}}, {Holders: []string{"bob"}, AcceptsUnknownNames: true}, {IsOffboarding: true},
			{IDs: []string{GetTokenID(creator.Hash)}, AcceptsUnknownNames: true},
		} {
			backend, actor := newTableBackend(rootToken, delegate, issueHeraldToken(t, delegate, "Freelancer", wire.RoleWrite)), rootToken
			if index == 0 {
				actor = delegate
			}
			backend.beforeCommit = sync.OnceFunc(func() { requireRevocation(t, backend, actor, request) })
			importRecords(t, backend, rootToken, true, record)
			requireStored(t, backend, record, false)
		}
	})
}

func TestImportRefusesMalformedIDLists(t *testing.T) {
	for _, list := range []wire.TokenIDList{"1111111111111111\t2222222222222222", " 1111111111111111", "11", "AAAAAAAAAAAAAAAA"} {
		record := publicapi.NewTokenRecord(issueToken(t, predecessorRootToken, "monitor", wire.RoleWrite))
		record.EarlierIDs = list
		request := adminapi.ImportTokensRequest{ClusterID: modelPredecessorID, AcceptsLaterRevocations: true, Tokens: []publicapi.TokenRecord{record}}
		if _, err := (&Service{Backend: newTableBackend(rootToken)}).ImportTokens(t.Context(), rootToken, request); !errors.Is(err, publicapi.ErrMalformedRequest) {
			t.Errorf("earlier_ids=%q has the error %v, expected a malformed request", list, err)
		}
	}
}

func TestOffboardingIsOutdatedOnlyByAnotherOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thief := issueToken(t, rootToken, "thief", wire.AllRoles)
		backend := newTableBackend(rootToken, thief, issueToken(t, rootToken, "herald", wire.RoleWrite))
		version, request := backend.table.GetVersion(), adminapi.RevokeTokensRequest{Holders: []string{"herald"}, IsOffboarding: true}
		requireRevocation(t, backend, thief, request)
		for _, expected := range []error{nil, adminapi.ErrOutdatedAction} {
			if err := sendOrderedRevocation(t, backend, rootToken, version, request); !errors.Is(err, expected) {
				t.Errorf("got the error %v, expected %v", err, expected)
			}
		}
	})
}

func TestImportRecordsARevocationThatKeepsCreatedTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, creator := newTableBackend(rootToken), issueToken(t, predecessorRootToken, "bob", wire.AllRoles)
		child, request := issueToken(t, creator, "herald", wire.RoleWrite), adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(creator.Hash)}, KeepsCreated: true}
		for _, request.AcceptsUnknownNames = range []bool{true, false} {
			requireRevocation(t, backend, rootToken, request)
		}
		importRecords(t, backend, rootToken, true, creator, child)
		requireStored(t, backend, creator, false)
		requireStored(t, backend, child, true)
	})
}

func TestCreationRefusesADuplicateOrReservedID(t *testing.T) {
	service := &Service{Backend: newTableBackend(rootToken)}
	for _, hash := range []string{fmt.Sprintf("%s%048d", GetTokenID(rootToken.Hash), 77), fmt.Sprintf("%064d", 1)} {
		_, err := service.CreateTokens(t.Context(), rootToken, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{{SHA256: hash, Roles: []string{"write"}}}})
		requireRefusal(t, err, "expected the hash of a random secret")
	}
}

func TestKeepingARevokedCreatorKeepsNoForgedRecordWithItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thief, creator := issueToken(t, rootToken, "thief", wire.AllRoles), issueToken(t, predecessorRootToken, "bob", wire.AllRoles)
		backend, forged, ids := newTableBackend(rootToken, thief), creator, []string{GetTokenID(creator.Hash)}
		importRecords(t, backend, rootToken, true, creator, issueToken(t, creator, "herald", wire.RoleWrite))
		requireRevocation(t, backend, rootToken, adminapi.RevokeTokensRequest{IDs: ids, KeepsCreated: true})
		forged.Hash[wire.TokenIDSize]++
		importRecords(t, backend, thief, true, forged)
		requireRevocation(t, backend, rootToken, adminapi.RevokeTokensRequest{IsOffboarding: true, Holders: []string{"thief"}, ListedRoles: []string{"admin"}, KeepTokens: ids})
		requireStored(t, backend, forged, false)
	})
}

func TestRelayoutOfASuccessorBeforeTheSafetyFormatCountsAsAnOffboarding(t *testing.T) {
	for format, expected := range map[wire.Format][]string{wire.SafetyFormat - 1: {getOffboardingSubject(testTime)}, wire.SafetyFormat: nil} {
		catalog := api.Catalog{Settings: wire.Settings{Format: format, RelayoutCutoff: testTime}, History: modelHistory{}}
		catalog.Succession.Predecessors = []string{modelPredecessorID}
		if subjects := planLegacyOffboarding(catalog); !slices.Equal(subjects, expected) {
			t.Errorf("in format %d, the subjects are %v, expected %v", format, subjects, expected)
		}
	}
}

func TestFinalRecordOfAProvisionalTokenEndsWithItsImporter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contractor := issueToken(t, rootToken, "contractor", wire.AllRoles)
		importer, record := issueToken(t, contractor, "deploy-bot", wire.AllRoles), issueToken(t, predecessorRootToken, "writer", wire.RoleWrite)
		backend := newTableBackend(rootToken, contractor, importer)
		importRecords(t, backend, rootToken, false, record)
		importRecords(t, backend, importer, true, record)
		requireRevocation(t, backend, rootToken, adminapi.RevokeTokensRequest{Holders: []string{"contractor"}, RevokesImports: true})
		requireStored(t, backend, record, false)
	})
}

func TestImportRecordsARevokedIDThatAnotherTokenHadHere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := issueToken(t, predecessorRootToken, "bob", wire.AllRoles)
		duplicate := issueHeraldToken(t, rootToken, "bob", wire.RoleWrite)
		duplicate.Hash[wire.TokenIDSize]++
		backend, request := newTableBackend(rootToken, duplicate), adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(record.Hash)}, KeepsCreated: true}
		for _, request.AcceptsUnknownNames = range []bool{false, true} {
			requireRevocation(t, backend, rootToken, request)
		}
		importRecords(t, backend, rootToken, true, record)
		requireStored(t, backend, record, false)
	})
}
