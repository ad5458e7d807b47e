package admin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getTableCatalog(backend *tableBackend) (catalog api.Catalog) {
	backend.GetCatalog(true, func(result api.Catalog, _ error) { catalog = result })
	return catalog
}

// commitLegacyRevocation stores the tombstone of token without a marker, and then the subjects of a finalization.
func commitLegacyRevocation(backend *tableBackend, token wire.Token) {
	update := api.CatalogUpdate{DeleteTokens: []wire.Digest{token.Hash}, TombstoneLineages: map[wire.Digest]string{token.Hash: token.GetLineageID()}}
	backend.UpdateCatalog(update, func(wire.Version, error) {})
	catalog := getTableCatalog(backend)
	catalog.Settings.Format = wire.SafetyFormat - 1
	backend.UpdateCatalog(api.CatalogUpdate{Subjects: planFinalizationSubjects(catalog)}, func(wire.Version, error) {})
}

func isTokenStored(backend *tableBackend, token wire.Token) bool {
	return slices.ContainsFunc(backend.listTokens(), func(stored wire.Token) bool { return stored.Hash == token.Hash })
}

func TestImportListsATokenThatMayHaveBeenRevokedUnlessItsOwnIDIsKept(t *testing.T) {
	creator := issueToken(t, predecessorRootToken, "bob", wire.AllRoles)
	record, delegate := issueHeraldToken(t, creator, "writer-0", wire.RoleWrite), issueHeraldToken(t, rootToken, "herald", wire.AllRoles)
	delegate.SetPrefixes([]string{"herald/", "herald.org/"})
	stored, holders := []wire.Token{rootToken, delegate}, []string{}
	for index := range maxScopeSubjectCount/2 + 1 {
		holders = append(holders, fmt.Sprint("writer-", index))
		stored = append(stored, issueHeraldToken(t, delegate, holders[index], wire.RoleWrite))
	}
	record.Hash[0]++
	for name, revokeTokens := range map[string]func(*testing.T, *tableBackend){
		"format 7": func(_ *testing.T, backend *tableBackend) { commitLegacyRevocation(backend, creator) },
		"many holders": func(t *testing.T, backend *tableBackend) {
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: holders})
		},
		"before the succession": func(t *testing.T, backend *tableBackend) {
			backend.predecessors = nil
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: holders[:1]})
			backend.predecessors = []string{modelPredecessorID}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backend := newTableBackend(stored...)
				revokeTokens(t, backend)
				for keptID, expectedCount := range map[string]int{"": 1, GetTokenID(creator.Hash): 1, GetTokenID(record.Hash): 0} {
					update, result := planTokenImport(getTableCatalog(backend), []wire.Token{record}, idSet{keptID: true})
					if len(result.UndecidedIDs) != expectedCount || len(update.PutTokens) != 1-expectedCount {
						t.Errorf("with keep_tokens=%q, the result is %+v, expected %d undecided tokens", keptID, result, expectedCount)
					}
				}
			})
		})
	}
}

func TestRevocationOfAnAbsentCreatorCountsOnlyWithinThePrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		creator, delegate := issueToken(t, predecessorRootToken, "bob", wire.AllRoles), issueHeraldToken(t, rootToken, "herald", wire.AllRoles)
		later, outside := issueHeraldToken(t, creator, "later", wire.RoleWrite), issueToken(t, creator, "outside", wire.RoleWrite)
		backend := newTableBackend(rootToken, delegate)
		importRecords(t, backend, rootToken, false, issueHeraldToken(t, creator, "earlier", wire.RoleWrite))
		backend.beforeCommit = sync.OnceFunc(func() {
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(creator.Hash)}})
		})
		importRecords(t, backend, rootToken, true, creator, later, outside)
		requireStored(t, backend, creator, true)
		requireStored(t, backend, later, false)
		requireStored(t, backend, outside, true)
	})
}

func TestImportedCallerSparesNoImportOfARevokedImporter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contractor, backend := issueToken(t, predecessorRootToken, "contractor", wire.AllRoles), newTableBackend(rootToken)
		importToken := func(actor, creator wire.Token, holder string) wire.Token {
			tokens := importRecords(t, backend, actor, true, issueToken(t, creator, holder, wire.AllRoles))
			return tokens[slices.IndexFunc(tokens, func(token wire.Token) bool { return token.Holder == holder })]
		}
		alice := importToken(rootToken, contractor, "alice")
		direct, indirect := importToken(alice, predecessorRootToken, "direct"), importToken(importToken(alice, contractor, "bot"), predecessorRootToken, "indirect")
		requireRevocation(t, backend, alice, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(contractor.Hash)}, ReplacementSHA256: formatHash("replacement")})
		requireStored(t, backend, direct, true)
		requireStored(t, backend, indirect, false)
	})
}

func TestConcurrentImportObeysARevocationWithinANestedPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delegate, record := issueToken(t, rootToken, "desk", wire.AllRoles), issueToken(t, predecessorRootToken, "writer", wire.RoleWrite)
		local := issueToken(t, delegate, "Writer", wire.RoleWrite)
		delegate.Prefix, local.Prefix, record.Prefix = "herald/desk/", "herald/desk/", "herald/desk/a/"
		backend := newTableBackend(rootToken, delegate, local)
		backend.beforeCommit = sync.OnceFunc(func() {
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: []string{"writer"}})
		})
		var violation error
		if importRecords(t, backend, rootToken, true, record); isTokenStored(backend, record) {
			violation = errors.New("the import has stored a token of the revoked holder")
		}
		knownbug.ExpectFailure(t, "bug-import-races-nested-prefix", violation)
	})
}

func TestImportObeysAnOffboardingByAnEarlierCommandLine(t *testing.T) {
	for _, isDryRun := range []bool{true, false} {
		backend, record := newTableBackend(rootToken), issueToken(t, predecessorRootToken, "herald", wire.RoleWrite)
		if _, err := (&Service{Backend: backend}).ReviewAccess(t.Context(), rootToken, adminapi.ReviewRequest{IsDryRun: isDryRun}); err != nil {
			t.Fatal(err)
		}
		importRecords(t, backend, rootToken, true, record)
		requireStored(t, backend, record, isDryRun)
	}
}

// The command line of format 7 sends step 1 of an offboarding without is_offboarding.
func TestOffboardingByAnEarlierCommandLineKeepsImportedTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		importer, record := issueToken(t, rootToken, "alice", wire.AllRoles), issueToken(t, predecessorRootToken, "herald", wire.RoleWrite)
		backend := newTableBackend(rootToken, importer)
		importRecords(t, backend, importer, true, record)
		requireRevocation(t, backend, rootToken, adminapi.RevokeTokensRequest{Holders: []string{"alice"}})
		var violation error
		if !isTokenStored(backend, record) {
			violation = errors.New("step 1 has revoked an imported token before the review")
		}
		knownbug.ExpectFailure(t, "bug-earlier-command-line-revokes-imports", violation)
	})
}

func TestFinalImportRestoresTheKeptTokensOfAnEarlierImporter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record, backend := issueToken(t, predecessorRootToken, "herald", wire.RoleWrite), newTableBackend(rootToken)
		record.Importers = "alice"
		selection, err := SelectImportedTokens([]wire.Token{record}, adminapi.RevokeTokensRequest{Holders: []string{"alice"}})
		if err != nil {
			t.Fatal(err)
		}
		requireRevocation(t, backend, rootToken, selection.Revocation)
		var violation error
		if importRecords(t, backend, rootToken, true, record); !isTokenStored(backend, record) {
			violation = errors.New("the final import has left out a token that is valid in its file")
		}
		knownbug.ExpectFailure(t, "bug-revoked-holder-drops-kept-imports", violation)
	})
}
