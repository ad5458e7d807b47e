package admin

import (
	"errors"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestListedRevocationCoversConcurrentDescendantsOfRevokedTokensOnly(t *testing.T) {
	operator, copied, kept := issueToken(t, rootToken, "operator", wire.AllRoles), issueToken(t, rootToken, "copied", wire.AllRoles), issueToken(t, rootToken, "kept", wire.AllRoles)
	writer := issueToken(t, copied, "writer", wire.RoleWrite)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, operator, copied, kept, writer}), InitialKeys: slices.Values([]api.InitialKey{})}
	request := adminapi.RevokeTokensRequest{ListedRoles: []string{"admin"}, KeepTokens: []string{GetTokenID(kept.Hash)}, ReplacementSHA256: formatHash("new")}
	listedIDs, err := new(Service).selectListedTokens(catalog, operator, request)
	if err != nil {
		t.Fatal(err)
	}
	revoked, update, err := planRevocation(catalog, operator, request, testTime, listedIDs...)
	if err != nil || !slices.Equal(revoked, []wire.Token{rootToken, operator, copied}) {
		t.Fatalf("got %v and the error %v, expected the first, own and copied tokens", describeTokens(revoked), err)
	}
	expectedLineages := []string{rootToken.GetLineageID(), operator.GetLineageID(), copied.GetLineageID()}
	if !slices.Equal(update.RevokedLineages, expectedLineages) || !slices.Equal(update.SparedLineages, []string{kept.GetLineageID()}) {
		t.Errorf("RevokedLineages is %v and SparedLineages %v, expected %v and only the kept token's", update.RevokedLineages, update.SparedLineages, expectedLineages)
	}
}

func TestImportRefusesARecordWithALocalAncestor(t *testing.T) {
	replacement := replaceOwnToken(t, rootToken, adminapi.RevokeTokensRequest{})
	child, foreignRoot := issueToken(t, replacement, "operator", wire.AllRoles), wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "old"}
	catalog, firstIDs := api.Catalog{Tokens: slices.Values([]wire.Token{child, replacement, foreignRoot})}, collectOwnIDs([]wire.Token{rootToken})
	for _, ancestor := range []wire.Token{rootToken, replacement, child} {
		record := wire.Token{Hash: wire.Digest{2}, Ancestors: wire.TokenIDList(GetTokenID(ancestor.Hash))}
		requireRefusal(t, checkImportedAncestors(catalog, firstIDs, []wire.Token{record}), "names a token of this cluster")
	}
	if err := checkImportedAncestors(catalog, firstIDs, []wire.Token{foreignRoot, issueToken(t, foreignRoot, "writer", wire.RoleWrite)}); err != nil {
		t.Error(err)
	}
}

func TestReviewListsAForgedChildOfAnImportedToken(t *testing.T) {
	imported := issueToken(t, wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "old"}, "operator", wire.AllRoles)
	forged := issueToken(t, imported, "deploy-bot", wire.AllRoles)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, imported})}
	importErr := checkImportedAncestors(catalog, collectOwnIDs([]wire.Token{rootToken}), []wire.Token{forged})
	catalog.Tokens = slices.Values([]wire.Token{imported, forged})
	var violation error
	if review, _ := reviewTokens(catalog, imported, adminapi.ReviewRequest{}); importErr == nil && len(review.Tokens) == 0 {
		violation = errors.New("the import accepts the record, and the review does not list it")
	}
	knownbug.ExpectFailure(t, "bug-import-escapes-offboarding", violation)
}

func TestAnyRelayoutBeforeTheSafetyFormatIsAKeyCutoff(t *testing.T) {
	for format, expected := range map[wire.Format]wire.Timestamp{wire.SafetyFormat - 1: testTime, wire.SafetyFormat: 0} {
		if cutoff := getKeyCutoff(wire.Settings{Format: format, RelayoutCutoff: testTime}); cutoff != expected {
			t.Errorf("in format %d, the key cutoff is %d, expected %d", format, cutoff, expected)
		}
	}
}

func TestOffboardingBeforeTheFinalizationSetsTheKeyCutoff(t *testing.T) {
	request := adminapi.MaintenanceRequest{Rotate: true, Relocate: true, SetsKeyCutoff: true}
	settings, err := planMaintenance(wire.Settings{Format: wire.SafetyFormat - 1}, request, testTime, 1)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if settings.Format = wire.SafetyFormat; describeSettings(settings).KeyCutoff.IsZero() {
		violation = errors.New("the finalized settings have no key cutoff")
	}
	knownbug.ExpectFailure(t, "bug-unfinalized-offboarding-is-forgotten", violation)
}
