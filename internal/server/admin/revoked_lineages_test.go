package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// untracedHistory has one tombstone, without a lineage.
type untracedHistory struct {
	api.CatalogHistory
	hash wire.Digest
}

func (history untracedHistory) VisitRevokedTokens(yield func(wire.Digest, string) bool) {
	yield(history.hash, "")
}

func TestRevocationByIDMissesNoUntracedDescendant(t *testing.T) {
	named := wire.Token{Hash: wire.Digest{11}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root"}
	unnamed := wire.Token{Hash: wire.Digest{12}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root\nalice"}
	revokedHash, childHash := wire.Digest{13}, wire.Digest{14}
	revokedID := wire.TokenIDList(GetTokenID(revokedHash))
	selectByHash := func(hash wire.Digest, stored ...wire.Token) (tokenSelection, error) {
		request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(hash)}}
		return selectTokens(api.Catalog{History: untracedHistory{hash: revokedHash}}, append(stored, rootToken), rootToken, request, testTime)
	}

	grandchild := wire.Token{Hash: childHash, Holder: "carol", Issuer: "root\nalice\nbob", Ancestors: revokedID, AncestorLineages: revokedID}
	if selection, err := selectByHash(named.Hash, named, grandchild); err != nil || !slices.Contains(selection.tokens, grandchild) {
		t.Errorf("the selection lacks the child of a revoked child: error %v", err)
	}
	renamed := wire.Token{Hash: childHash, Holder: "carol", Issuer: "root\nalice\nbob", EarlierIDs: revokedID, UnnamedOrigin: GetTokenID(childHash)}
	_, err := selectByHash(unnamed.Hash, unnamed, renamed)
	requireRefusal(t, err, GetTokenID(childHash))
	_, err = selectByHash(revokedHash, named)
	requireRefusal(t, err, "cannot tell")
	if _, err = selectByHash(revokedHash); err != nil {
		t.Errorf("a repetition without a possible descendant returned %v", err)
	}
}

func TestRevocationOfAnUnnamedFormat1TokenLeavesNoPossibleChild(t *testing.T) {
	parent := wire.Token{Hash: wire.Digest{12}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root\nalice"}
	stored := []wire.Token{parent, {Hash: wire.Digest{14}, Holder: "bob", Issuer: parent.Issuer}}
	requireRefusal(t, checkFormat1Children(stored, stored[:1], rootToken), GetTokenID(stored[1].Hash))
	if err := checkFormat1Children(stored, stored, rootToken); err != nil {
		t.Errorf("the revocation of both tokens returned %v", err)
	}
}

func TestRevocationWithoutATombstoneReachesAReplacementsChild(t *testing.T) {
	rootID, lineageID, revokedID := wire.TokenIDList(GetTokenID(rootToken.Hash)), GetTokenID(wire.Digest{11}), GetTokenID(wire.Digest{12})
	child := wire.Token{Hash: wire.Digest{21}, IsFromFirstToken: true, Ancestors: rootID.AppendID(revokedID), AncestorLineages: rootID.AppendID(lineageID)}
	laterChild := child
	laterChild.Hash, laterChild.Ancestors = wire.Digest{22}, rootID.AppendID(GetTokenID(wire.Digest{13}))
	catalog, request := api.Catalog{History: untracedHistory{hash: wire.Digest{99}}}, adminapi.RevokeTokensRequest{IDs: []string{revokedID}}
	selection, err := selectTokens(catalog, []wire.Token{rootToken, child, laterChild}, rootToken, request, testTime)
	if err != nil || !slices.Equal(selection.tokens, []wire.Token{child, laterChild}) {
		t.Errorf("selected %d tokens with error %v, expected both children", len(selection.tokens), err)
	}

	// The replacements were made under a format that recorded no lineage.
	for _, token := range []*wire.Token{&child, &laterChild} {
		creatorID := wire.TokenIDList(token.Ancestors.GetIDs()[1])
		token.IsFromFirstToken, token.Ancestors, token.AncestorLineages, token.Issuer = false, creatorID, creatorID, "root\nalice"
	}
	_, err = selectTokens(catalog, []wire.Token{rootToken, child, laterChild}, rootToken, request, testTime)
	requireRefusal(t, err, "cannot tell")
}

// tokenBackend has a catalog with tokens, and cannot update it.
type tokenBackend struct {
	truncatedBackend
	tokens []wire.Token
}

func (backend tokenBackend) Submit(task func(api.Operations)) { task(backend) }

func (backend tokenBackend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{Tokens: slices.Values(backend.tokens)}, nil)
}

func TestRevokeTokensChecksFormat1ChildrenOnlyInAFormat1Cluster(t *testing.T) {
	parent := wire.Token{Hash: wire.Digest{12}, Roles: wire.AllRoles, Holder: "alice", Issuer: "root\nalice"}
	child := wire.Token{Hash: wire.Digest{14}, Holder: "bob", Issuer: parent.Issuer}
	service := &Service{Backend: tokenBackend{tokens: []wire.Token{rootToken, parent, child}}}
	request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(parent.Hash)}, IsDryRun: true}
	_, err := service.RevokeTokens(t.Context(), rootToken, request)
	requireRefusal(t, err, "under format version 1, such as "+GetTokenID(child.Hash))
	service.Genesis.FirstVersion = 1
	if _, err = service.RevokeTokens(t.Context(), rootToken, request); err != nil {
		t.Errorf("with FirstVersion 1, RevokeTokens returned %v", err)
	}
}
