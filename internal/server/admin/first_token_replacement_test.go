package admin

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRevocationOfAnEarlyReplacementOfTheFirstTokenSparesNoChild(t *testing.T) {
	// Format version 2 replaced only the hash.
	replacement := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: rootToken.Holder}
	operator := wire.Token{Hash: wire.Digest{2}, Roles: wire.AllRoles, Holder: "operator", Issuer: rootToken.Holder}
	storedChild := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleWrite, Holder: "thief", Issuer: rootToken.Holder}
	revoke := func(named, current, child wire.Token, request adminapi.RevokeTokensRequest) error {
		service := &Service{
			Backend: tokenBackend{tokens: []wire.Token{current, operator, child}}, Genesis: wire.Genesis{FirstVersion: 1, Tokens: []wire.Token{rootToken}},
		}
		request.IDs, request.IsDryRun = append(request.IDs, GetTokenID(named.Hash)), true
		_, err := service.RevokeTokens(t.Context(), operator, request)
		return err
	}
	for _, current := range []wire.Token{replacement, replaceOwnToken(t, replacement, adminapi.RevokeTokensRequest{})} {
		for _, child := range []wire.Token{storedChild, issueToken(t, replacement, "thief", wire.RoleWrite)} {
			requireRefusal(t, revoke(replacement, current, child, adminapi.RevokeTokensRequest{}), "such as "+GetTokenID(child.Hash))
			for _, request := range []adminapi.RevokeTokensRequest{{KeepsCreated: true}, {IDs: []string{GetTokenID(child.Hash)}}} {
				if err := revoke(replacement, current, child, request); err != nil {
					t.Errorf("the request %+v returned %v", request, err)
				}
			}
		}
	}
	child := issueToken(t, rootToken, "thief", wire.RoleWrite)
	requireRefusal(t, revoke(rootToken, rootToken, child, adminapi.RevokeTokensRequest{}), "such as "+GetTokenID(child.Hash))
	if err := revoke(rootToken, rootToken, issueToken(t, operator, "publisher", wire.RoleWrite), adminapi.RevokeTokensRequest{}); err != nil {
		t.Errorf("the revocation of a first token whose other descendants are the caller's returned %v", err)
	}
}
