package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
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
	for name, test := range map[string]struct {
		recordPrefixes []string
		// earlierPrefix, unless empty, is the scope of a revocation before the import.
		earlierPrefix string
		// longRecordCount records with long prefixes precede the record.
		longRecordCount int
	}{
		"first revocation": {[]string{"herald/desk/a/"}, "", 0},
		"later revocation": {[]string{"herald/desk/a/"}, "gazette/", 0},
		"second prefix":    {[]string{"gazette/", "herald/desk/a/"}, "gazette/", 0},
		"many scopes":      {[]string{"herald/desk/" + strings.Repeat("x", 1000)}, "gazette/", maxScopeDependencyCount / 1000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				record, backend := issueToken(t, predecessorRootToken, "writer", wire.RoleWrite), newTableBackend(rootToken)
				var records []wire.Token
				for index := range test.longRecordCount {
					long := record
					long.Prefix, long.Hash[1] = fmt.Sprint(index, strings.Repeat("x", 1000)), long.Hash[1]+byte(index+1)
					records = append(records, long)
				}
				record.SetPrefixes(test.recordPrefixes)
				revokeWithinPrefix := func(prefix string) {
					delegate := issueToken(t, rootToken, "desk of "+prefix, wire.AllRoles)
					local := issueToken(t, delegate, "Writer", wire.RoleWrite)
					delegate.Prefix, local.Prefix, local.Hash[0] = prefix, prefix, prefix[0]
					backend.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{delegate, local}}, func(wire.Version, error) {})
					requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: []string{"writer"}})
				}
				if test.earlierPrefix != "" {
					revokeWithinPrefix(test.earlierPrefix)
				}
				backend.beforeCommit = sync.OnceFunc(func() { revokeWithinPrefix("herald/desk/") })
				importRecords(t, backend, rootToken, true, append(records, record)...)
				requireStored(t, backend, record, false)
			})
		})
	}
}

func TestRevocationsWithinEverNewPrefixesFailAnImportOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record, backend, commitCount := issueHeraldToken(t, predecessorRootToken, "writer", wire.RoleWrite), newTableBackend(rootToken), 0
		backend.beforeCommit = func() {
			if commitCount++; commitCount > 2 {
				t.Fatalf("the import needs %d commits, expected 2", commitCount)
			}
			delegate := issueToken(t, rootToken, fmt.Sprint("thief ", commitCount), wire.AllRoles)
			local := issueToken(t, delegate, "Writer", wire.RoleWrite)
			delegate.Prefix = fmt.Sprint("herald/", commitCount, "/")
			local.Prefix, local.Hash[0] = delegate.Prefix, byte(commitCount)
			backend.UpdateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{delegate, local}}, func(wire.Version, error) {})
			requireRevocation(t, backend, delegate, adminapi.RevokeTokensRequest{Holders: []string{"writer"}})
		}
		importRecords(t, backend, rootToken, true, record)
		requireStored(t, backend, record, true)
	})
}

func TestImportObeysAnEarlierReleasesRevocationOfAnySpelling(t *testing.T) {
	for holder, subject := range map[string]string{"Ali  Reza": "holder/ALI  REZA", "Ali\u200cReza": "holder/ALI\u200cREZA"} {
		backend, record := newTableBackend(rootToken), issueToken(t, predecessorRootToken, "name", wire.RoleWrite)
		backend.UpdateCatalog(api.CatalogUpdate{Subjects: []string{subject}}, func(wire.Version, error) {})
		record.Holder = holder
		importRecords(t, backend, rootToken, true, record)
		requireStored(t, backend, record, false)
	}
}

func TestFinalImportStoresTheCreatorsOfWhatAnEarlierReleaseHasImported(t *testing.T) {
	first := wire.Token{Hash: auth.HashSecret("first"), Roles: wire.AllRoles, Holder: "cluster-init"}
	creator := issueToken(t, first, "desk", wire.AllRoles)
	backend := newTableBackend(rootToken, issueToken(t, creator, "writer", wire.RoleWrite))
	importRecords(t, backend, rootToken, true, first, creator)
	requireStored(t, backend, first, true)
	requireStored(t, backend, creator, true)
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
		request := adminapi.RevokeTokensRequest{Holders: []string{"alice"}}
		if err := sendOrderedRevocation(t, backend, rootToken, backend.table.GetVersion(), request); !errors.Is(err, adminapi.ErrRefused) {
			t.Errorf("got %v, expected ErrRefused", err)
		}
		requireStored(t, backend, record, true)
		request.RevokesImports = true
		requireRevocation(t, backend, rootToken, request)
		requireStored(t, backend, record, false)
	})
}

func TestFinalImportRestoresTheKeptTokensOfAnEarlierImporter(t *testing.T) {
	earlierFirst := wire.Token{Hash: auth.HashSecret("earlier"), Roles: wire.AllRoles, Holder: "cluster-init"}
	importer, creator := issueToken(t, earlierFirst, "alice", wire.AllRoles), issueToken(t, predecessorRootToken, "herald", wire.AllRoles)
	file := importRecords(t, newTableBackend(earlierFirst, importer), importer, true, creator)
	creator = file[slices.IndexFunc(file, func(token wire.Token) bool { return token.Hash == creator.Hash })]
	child, importerIDs := issueToken(t, creator, "writer", wire.RoleWrite), []string{GetTokenID(importer.Hash)}
	file = append(file, child)
	for _, keptIDs := range [][]string{nil, {GetTokenID(earlierFirst.Hash)}, {GetTokenID(child.Hash)}} {
		_, err := SelectImportedTokens(file, adminapi.RevokeTokensRequest{Holders: []string{"alice"}, KeepTokens: keptIDs})
		if err == nil || !strings.Contains(err.Error(), "--keep-token "+importerIDs[0]+".") {
			t.Errorf("with KeepTokens %q, got %v, expected a refusal that names the importer", keptIDs, err)
		}
	}
	for isKept, request := range map[bool]adminapi.RevokeTokensRequest{true: {KeepTokens: importerIDs}, false: {IDs: importerIDs}} {
		synctest.Test(t, func(t *testing.T) {
			backend := newTableBackend(rootToken)
			request.Holders = []string{"alice"}
			selection, err := SelectImportedTokens(file, request)
			if err != nil {
				t.Fatal(err)
			}
			requireRevocation(t, backend, rootToken, selection.Revocation)
			importRecords(t, backend, rootToken, true, file...)
			requireStored(t, backend, importer, false)
			requireStored(t, backend, creator, isKept)
			requireStored(t, backend, child, isKept)
		})
	}
}

func replaceToken(t *testing.T, token wire.Token, secret string) wire.Token {
	t.Helper()
	replacement, err := buildReplacement(token, adminapi.RevokeTokensRequest{ReplacementSHA256: formatHash(secret)}, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return replacement
}

func TestIDOfAReplacementSelectsWhatALaterReplacementHasCreated(t *testing.T) {
	stolen := replaceToken(t, issueToken(t, predecessorRootToken, "operator", wire.AllRoles), "stolen")
	child, laterChild := issueToken(t, stolen, "child", wire.RoleWrite), issueToken(t, replaceToken(t, stolen, "later"), "later child", wire.AllRoles)
	ids := []string{GetTokenID(stolen.Hash)}
	for _, file := range [][]wire.Token{{stolen}, {child}} {
		synctest.Test(t, func(t *testing.T) {
			selection, err := SelectImportedTokens(file, adminapi.RevokeTokensRequest{IDs: ids})
			if err != nil {
				t.Fatal(err)
			}
			backend := newTableBackend(rootToken)
			requireRevocation(t, backend, rootToken, selection.Revocation)
			importRecords(t, backend, rootToken, true, laterChild)
			requireStored(t, backend, laterChild, false)
		})
	}
	if matches, err := NewIDMatcher([]wire.Token{rootToken, child, laterChild}, rootToken, ids, false); err != nil || !matches(laterChild) {
		t.Errorf("NewIDMatcher returned %v, or omits the child of the later replacement", err)
	}
}

func TestEveryReviewRecordsAnOffboarding(t *testing.T) {
	backend := newTableBackend(rootToken)
	backend.predecessors = nil
	if _, err := (&Service{Backend: backend}).ReviewAccess(t.Context(), rootToken, adminapi.ReviewRequest{}); err != nil || getKeyCutoff(getTableCatalog(backend)) != testTime {
		t.Errorf("got the key cutoff %d and the error %v, expected %d", getKeyCutoff(getTableCatalog(backend)), err, testTime)
	}
}
