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
	var violation error
	if !newIDMatcher([]wire.Token{renamed, child}, rootToken, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(renamed.Hash)}})(child) {
		violation = errors.New("the revocation does not select the child")
	}
	knownbug.ExpectFailure(t, "bug-renamed-token-keeps-stored-descendants", violation)
}

func TestKeepCreatedSparesConcurrentCreations(t *testing.T) {
	parent := issueToken(t, rootToken, "bob", wire.AllRoles)
	request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(parent.Hash)}, KeepsCreated: true}
	_, update, err := planRevocation(api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, parent})}, rootToken, request, testTime)
	if err != nil || !slices.Equal(update.SparedLineages, request.IDs) {
		t.Errorf("planned %+v, with error %v", update, err)
	}
}
