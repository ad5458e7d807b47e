package admin

import (
	"slices"
	"strings"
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

func TestIndirectDescendantsOfFormat2AreListedAndRevoked(t *testing.T) {
	upper := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root\nalice"}
	lower := wire.Token{Hash: wire.Digest{2}, Roles: wire.AllRoles, Holder: "alice", Issuer: upper.Issuer, UnnamedOrigin: GetTokenID(upper.Hash)}
	child := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleAdmin, Holder: "deploy-bot", Issuer: upper.Issuer, UnnamedOrigin: GetTokenID(lower.Hash)}
	if !newIDMatcher([]wire.Token{child, lower, upper}, rootToken, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(upper.Hash)}})(child) {
		t.Error("the revocation does not select the grandchild")
	}
	child.UnnamedOrigin = ""
	tokens := addFirstAncestor(slices.Values([]wire.Token{rootToken, child}), wire.Genesis{FirstVersion: 1, Tokens: []wire.Token{rootToken}})
	if review, _ := reviewTokens(api.Catalog{Tokens: tokens}, rootToken, adminapi.ReviewRequest{}); len(review.Tokens) != 1 {
		t.Error("the review does not list the token with an unknown creator")
	}
}

func TestRevocationOfARenamedTokenReachesItsStoredDescendants(t *testing.T) {
	parent := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root"}
	child := wire.Token{Hash: wire.Digest{2}, Roles: wire.RoleAdmin, Holder: "deploy-bot", Issuer: "root\nalice"}
	renamed := replaceOwnToken(t, parent, adminapi.RevokeTokensRequest{ReplacementHolder: "alias"})
	other := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleWrite, Holder: "herald", Issuer: "root"}
	revokeTokens := func(holders ...string) ([]wire.Token, error) {
		catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, renamed, child, other})}
		revoked, _, err := planRevocation(catalog, rootToken, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(renamed.Hash)}, Holders: holders}, testTime)
		return revoked, err
	}
	if revoked, err := revokeTokens(); !slices.Equal(revoked, []wire.Token{renamed, child}) {
		t.Errorf("revoked %+v with error %v, expected the token and its child", revoked, err)
	}
	renamed.FormerChain = "" // As after a renaming under format version 3.
	if _, err := revokeTokens(); err == nil || !strings.Contains(err.Error(), "--holder 'alice'") {
		t.Errorf("got the error %v, expected a refusal with the earlier name", err)
	}
	if revoked, err := revokeTokens("alice"); !slices.Equal(revoked, []wire.Token{renamed, child}) {
		t.Errorf("revoked %+v with error %v, expected the token and its child", revoked, err)
	}
}

func TestReplacementsOfATokenAreBounded(t *testing.T) {
	token := issueToken(t, rootToken, "bob", wire.RoleAdmin)
	token.EarlierIDs = wire.TokenIDList(strings.Repeat("0123456789abcdef ", 4096))
	if _, err := buildReplacement(token, adminapi.RevokeTokensRequest{ReplacementSHA256: strings.Repeat("ab", 32)}, testTime); err == nil {
		t.Error("a token with 4096 earlier IDs was replaced again")
	}
}

func TestKeepCreatedSparesConcurrentCreations(t *testing.T) {
	parent := issueToken(t, rootToken, "bob", wire.AllRoles)
	request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(parent.Hash)}, KeepsCreated: true}
	_, update, err := planRevocation(api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, parent})}, rootToken, request, testTime)
	if err != nil || !slices.Equal(update.SparedLineages, request.IDs) {
		t.Errorf("planned %+v, with error %v", update, err)
	}
}
