package admin

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func replaceOwnToken(t *testing.T, token wire.Token, request adminapi.RevokeTokensRequest) wire.Token {
	t.Helper()
	request.ReplacementSHA256 = formatHash("replacement of " + token.Holder)
	replacement, err := buildReplacement(token, request, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return replacement
}

func TestReviewListsWhatDepartingPersonMayControl(t *testing.T) {
	contractor, colleague := issueToken(t, rootToken, "contractor", wire.AllRoles), issueToken(t, rootToken, "colleague", wire.AllRoles)
	unnamed := issueToken(t, rootToken, "", wire.AllRoles)
	descendant := issueToken(t, issueToken(t, unnamed, "revoked child", wire.AllRoles), "grandchild", wire.RoleWrite)
	renamed := replaceOwnToken(t, contractor, adminapi.RevokeTokensRequest{Holders: []string{"contractor"}, ReplacementHolder: "alias"})
	renewed := replaceOwnToken(t, colleague, adminapi.RevokeTokensRequest{})

	// Node 0 is original. Under format version 1, node 1 was replaced and node 2 added.
	genesisNodes := []wire.Node{{ID: 0, PublicKeys: []wire.PublicKey{{1}}}, {ID: 1, PublicKeys: []wire.PublicKey{{2}}}}
	catalog := api.Catalog{
		Nodes:  []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}},
		Tokens: slices.Values([]wire.Token{rootToken, contractor, renewed, unnamed, descendant, renamed}),
		InitialKeys: slices.Values([]api.InitialKey{
			{Key: wire.PublicKey{1}}, {Key: wire.PublicKey{2}, Node: 1}, {Key: wire.PublicKey{3}, Node: 1}, {Key: wire.PublicKey{4}, Node: 2},
		}),
	}
	for offset, sponsor := range []wire.Token{contractor, renewed, unnamed, colleague} {
		recordSponsor(&catalog.Nodes[3+offset], sponsor)
	}
	request := adminapi.ReviewRequest{Holders: []string{"contractor"}}
	requireUndecided := func(actor wire.Token, expectedTokens []wire.Token, expectedNodes ...wire.NodeID) api.CatalogUpdate {
		t.Helper()
		review, update, err := planReview(catalog, genesisNodes, actor, request)
		if err != nil || !slices.EqualFunc(review.Nodes, expectedNodes, func(node adminapi.Node, id wire.NodeID) bool { return node.ID == id }) ||
			!slices.EqualFunc(review.Tokens, expectedTokens, func(listed adminapi.Token, token wire.Token) bool { return listed.ID == GetTokenID(token.Hash) }) {
			t.Fatalf("got %+v and error %v, expected %d tokens and nodes %v", []any{review.Tokens, review.Nodes}, err, len(expectedTokens), expectedNodes)
		}
		return update
	}
	requireUndecided(rootToken, []wire.Token{unnamed, descendant, renamed}, 1, 2, 3, 5, 6)
	requireUndecided(renewed, []wire.Token{rootToken, unnamed, descendant, renamed}, 1, 2, 3, 5, 6)

	request.KeepTokens, request.KeepNodes = []string{GetTokenID(unnamed.Hash)}, []wire.NodeID{3}
	catalog.Nodes[3] = requireUndecided(rootToken, []wire.Token{renamed}, 1, 2, 6).PutNodes[0]
	request.KeepNodes = nil
	requireUndecided(rootToken, []wire.Token{renamed}, 1, 2, 6)

	// A correction by a trusted token does not vouch for the machine of node 6.
	for nodeIndex, editor := range map[int]wire.Token{0: contractor, 6: rootToken} {
		if err := planCorrection(new(api.CatalogUpdate), catalog.Nodes, nodeIndex, wire.Node{PublicURL: editor.Holder, SponsorToken: GetTokenID(editor.Hash)}); err != nil {
			t.Fatal(err)
		}
	}
	requireUndecided(rootToken, []wire.Token{renamed}, 0, 1, 2, 6)

	request.KeepTokens = []string{GetTokenID(contractor.Hash)}
	_, _, err := planReview(catalog, genesisNodes, rootToken, request)
	requireRefusal(t, err, "no remaining token")
}

func TestReplicatedAuditEntryIsBoundedAndKeepsItsHolder(t *testing.T) {
	entry := adminapi.AuditEntry{Holder: strings.Repeat(`"`, maxHolderSize), Detail: strings.Repeat("\x00\xff\u00e5", 10000), Result: strings.Repeat("r", 10000)}
	encoded, err := encodeAuditEntry(entry)
	var decoded adminapi.AuditEntry
	if err != nil || len(encoded) > catalogtable.MaxAuditEntrySize || json.Unmarshal(encoded, &decoded) != nil ||
		decoded.Holder != entry.Holder || !strings.HasSuffix(decoded.Detail, "...") {
		t.Fatalf("got %d bytes and error %v: %s", len(encoded), err, encoded)
	}
}
