package catalogtable

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRevocationCommitsDespiteConcurrentCreationsAndCoversThem(t *testing.T) {
	table := newEmptyTable()
	apply := func(change wire.CatalogChange) wire.Status { return table.Apply(&change) }
	storeToken := func(hash byte, parent *wire.Token) *wire.Token {
		token := &wire.Token{Hash: wire.Digest{hash}}
		if parent != nil {
			token.AncestorLineages = parent.AncestorLineages.AppendID(parent.GetLineageID())
		}
		apply(wire.CatalogChange{Records: []wire.Record{{Key: GetTokenKey(token.Hash), Inline: wire.AppendValue(nil, token)}}})
		return token
	}
	stolen := storeToken(1, nil)
	operator := storeToken(2, stolen)
	revocation := wire.CatalogChange{
		Records: []wire.Record{{Key: GetTokenKey(stolen.Hash), IsTombstone: true}}, RequiredTokens: []wire.Digest{operator.Hash},
		RevokedLineages: wire.TokenIDList(stolen.GetLineageID()), SparedLineages: wire.TokenIDList(operator.GetLineageID()),
		PlannedVersion: table.version,
	}
	child, spared := storeToken(3, stolen), storeToken(4, operator)
	grandchild := storeToken(5, child)
	replacement := &wire.Token{Hash: wire.Digest{6}, EarlierIDs: wire.TokenIDList(wire.GetTokenID(wire.Digest{6})).AppendID(stolen.GetLineageID())}
	apply(wire.CatalogChange{Records: []wire.Record{{Key: GetTokenKey(replacement.Hash), Inline: wire.AppendValue(nil, replacement)}}})
	if status := apply(revocation); status != wire.StatusApplied {
		t.Fatalf("the revocation has the status %d", status)
	}
	opposite := wire.CatalogChange{Records: []wire.Record{{Key: GetTokenKey(operator.Hash), IsTombstone: true}}, RequiredTokens: []wire.Digest{stolen.Hash}}
	if status := apply(opposite); status != wire.StatusPreconditionFailed {
		t.Errorf("the revocation by the revoked token has the status %d", status)
	}
	for token, expected := range map[*wire.Token]bool{stolen: false, replacement: false, child: false, grandchild: false, operator: true, spared: true} {
		if table.hasTokens([]wire.Digest{token.Hash}) != expected {
			t.Errorf("the existence of token %d is not %t", token.Hash[0], expected)
		}
	}
}
