package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Each history lists the holders of the successive replacements of alice's token, before and after the upgrade.
func TestRevocationFindsDescendantsAfterUnrecordedReplacements(t *testing.T) {
	for _, history := range []struct{ format2Holders, laterHolders []string }{
		{[]string{"bob"}, []string{"carol"}},
		{[]string{"bob", "carol"}, nil},
		{[]string{"bob", "alice"}, nil},
		{[]string{"bob", "bob"}, nil},
		{[]string{"bob", "Bob"}, []string{"carol"}},
	} {
		token := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root\nmanager"}
		child := wire.Token{Hash: wire.Digest{2}, Roles: wire.RoleAdmin, Holder: "deploy-bot", Issuer: "root\nmanager\nalice"}
		other := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleWrite, Holder: "herald", Issuer: "root"}
		for _, holder := range history.format2Holders {
			replacement := replaceOwnToken(t, token, adminapi.RevokeTokensRequest{ReplacementHolder: holder})
			if replacement.EarlierIDs, replacement.FormerChain = "", ""; IsSamePerson(holder, token.Holder) {
				replacement.UnnamedOrigin = token.UnnamedOrigin
			}
			token = replacement
		}
		for _, holder := range history.laterHolders {
			token = replaceOwnToken(t, token, adminapi.RevokeTokensRequest{ReplacementHolder: holder})
		}
		catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, token, child, other})}
		request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(token.Hash)}}
		if _, _, err := planRevocation(catalog, rootToken, request, testTime); err == nil || !strings.Contains(err.Error(), "add --holder 'alice'") {
			t.Errorf("%v: got the error %v, expected a refusal with the first name", history, err)
		}
		request.Holders = []string{"alice"}
		if revoked, _, err := planRevocation(catalog, rootToken, request, testTime); !slices.Equal(revoked, []wire.Token{token, child}) {
			t.Errorf("%v: revoked %+v with error %v, expected the token and its child", history, revoked, err)
		}
	}
}

func TestRevocationOfAChildOfAValidUnnamedTokenKeepsItsSiblings(t *testing.T) {
	creator := wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "manager", Issuer: "root\nmanager"}
	token := wire.Token{Hash: wire.Digest{2}, Roles: wire.AllRoles, Holder: "alice", Issuer: creator.Issuer, UnnamedOrigin: GetTokenID(creator.Hash)}
	sibling := token
	sibling.Hash, sibling.Holder = wire.Digest{3}, "bob"
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, creator, token, sibling})}
	revoked, _, err := planRevocation(catalog, rootToken, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(token.Hash)}}, testTime)
	if !slices.Equal(revoked, []wire.Token{token}) {
		t.Errorf("revoked %+v with error %v, expected only the named token", revoked, err)
	}
}

func TestRevocationFindsChildrenOfAnUnnamedPredecessor(t *testing.T) {
	for issuer, holder := range map[string]string{"root": "root", "root\nalice": "alice"} {
		replacement := wire.Token{Hash: wire.Digest{2}, Roles: wire.AllRoles, Holder: holder, Issuer: issuer}
		child := wire.Token{Hash: wire.Digest{3}, Roles: wire.RoleWrite, Holder: "deploy-bot", Issuer: issuer, UnnamedOrigin: GetTokenID(wire.Digest{5})}
		sibling := wire.Token{Hash: wire.Digest{4}, Roles: wire.RoleWrite, Holder: "herald", Issuer: issuer}
		for _, token := range []wire.Token{replacement, replaceOwnToken(t, replacement, adminapi.RevokeTokensRequest{ReplacementHolder: "alias"})} {
			catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, token, child, sibling})}
			request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(token.Hash)}}
			if _, _, err := planRevocation(catalog, rootToken, request, testTime); err == nil || !strings.Contains(err.Error(), GetTokenID(child.Hash)) {
				t.Errorf("issuer %q, holder %q: got the error %v, expected a refusal with the child's ID", issuer, token.Holder, err)
			}
			request.IDs = append(request.IDs, GetTokenID(child.Hash))
			if revoked, _, err := planRevocation(catalog, rootToken, request, testTime); !slices.Equal(revoked, []wire.Token{token, child}) {
				t.Errorf("issuer %q, holder %q: revoked %+v with error %v, expected the token and the child", issuer, token.Holder, revoked, err)
			}
		}
	}
}
