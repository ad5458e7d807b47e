package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestTokensOfFormat1NeedADecision(t *testing.T) {
	renamed := wire.Token{Hash: wire.Digest{1}, Roles: wire.RoleAdmin, Holder: "deploy-bot", Issuer: "root"}
	catalog := api.Catalog{Tokens: addFirstAncestor(slices.Values([]wire.Token{rootToken, renamed}), wire.Genesis{Tokens: []wire.Token{rootToken}})}
	for expectedCount, kept := range [][]string{{format1AncestorID}, nil} {
		if review, _ := reviewTokens(catalog, rootToken, adminapi.ReviewRequest{KeepTokens: kept}); len(review.Tokens) != expectedCount {
			t.Errorf("with keep_tokens=%v, the review lists %+v, expected %d tokens", kept, review.Tokens, expectedCount)
		}
	}
}

func TestRevocationByIDInfersTheDescendantsOfStoredTokens(t *testing.T) {
	parent := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "bob", Issuer: "root"}
	child := wire.Token{Hash: wire.Digest{2}, Roles: wire.AllRoles, Holder: "carol", Issuer: "root\nbob"}
	other := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleWrite, Holder: "dave", Issuer: "root\nbobby"}
	expected := []wire.Token{parent, child, issueToken(t, child, "grandchild", wire.RoleWrite)}
	catalog := api.Catalog{Tokens: slices.Values(append([]wire.Token{rootToken, other}, expected...))}
	revoked, _, err := planRevocation(catalog, rootToken, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(parent.Hash)}}, testTime)
	if err != nil || !slices.Equal(revoked, expected) {
		t.Fatalf("revoked %+v, with error %v", revoked, err)
	}
}
