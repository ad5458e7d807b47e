package admin

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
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

func TestOffboardingBeforeTheFinalizationSetsTheKeyCutoff(t *testing.T) {
	backend := newTableBackend(rootToken)
	backend.format = wire.SafetyFormat - 1
	service := &Service{Backend: backend}
	if _, err := service.RequestMaintenance(t.Context(), rootToken, adminapi.MaintenanceRequest{Rotate: true, Relocate: true, SetsKeyCutoff: true}); err != nil {
		t.Fatal(err)
	}
	backend.format = wire.SafetyFormat
	if settings, err := service.GetSettings(t.Context(), rootToken); err != nil || !settings.KeyCutoff.Equal(testTime.ToTime()) {
		t.Errorf("the key cutoff is %v with the error %v, expected %v", settings.KeyCutoff, err, testTime.ToTime())
	}
}

func TestRevocationOfTheSameHolderCannotOutdateAnOffboarding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copied := issueToken(t, rootToken, "colleague", wire.RoleAdmin)
		backend := newTableBackend(rootToken, copied, issueToken(t, rootToken, "contractor", wire.RoleWrite))
		service, ticket := &Service{Backend: backend}, Ticket{Version: backend.table.GetVersion(), Time: testTime}
		for _, actor := range []wire.Token{copied, rootToken} {
			request := adminapi.RevokeTokensRequest{Holders: []string{"contractor"}, IsOffboarding: actor == rootToken}
			ctx, err := service.StartAction(t.Context(), actor, ticket, request)
			if err == nil {
				_, err = service.RevokeTokens(ctx, actor, request)
			}
			if err != nil {
				t.Errorf("the revocation by %s failed: %v", actor.Holder, err)
			}
		}
	})
}
