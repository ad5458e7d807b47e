package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var predecessorRootToken = wire.Token{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "old"}

func TestSuccessorKeepsTheTokensOfACreatorWithoutATombstone(t *testing.T) {
	writer := issueToken(t, predecessorRootToken, "writer", wire.RoleWrite)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, writer}), InitialKeys: slices.Values([]api.InitialKey{})}
	catalog.Succession.Predecessors = []string{"predecessor"}
	review, _, err := planReview(catalog, nil, rootToken, adminapi.ReviewRequest{KeepTokens: []string{GetTokenID(predecessorRootToken.Hash)}})
	if err != nil || len(review.Tokens) != 0 {
		t.Errorf("the review lists %v with the error %v, expected no token and no error", review.Tokens, err)
	}
	_, _, err = planReview(catalog, nil, rootToken, adminapi.ReviewRequest{KeepTokens: []string{GetTokenID(wire.Digest{2})}})
	requireRefusal(t, err, "matches no remaining token")
}

func TestImportAcceptsASecretThatBothClustersHave(t *testing.T) {
	local, record := issueToken(t, rootToken, "shared", wire.RoleWrite), issueToken(t, predecessorRootToken, "shared", wire.RoleWrite)
	catalog, firstIDs := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, local})}, collectOwnIDs([]wire.Token{rootToken})
	if err := checkImportedAncestors(catalog, firstIDs, []wire.Token{record}); err != nil {
		t.Error(err)
	}
}

func TestImportRefusesALocalAncestorInTheRecordOfAProvisionalToken(t *testing.T) {
	provisional, forged := issueToken(t, predecessorRootToken, "writer", wire.RoleWrite), issueToken(t, rootToken, "writer", wire.AllRoles)
	provisional.IsProvisional = true
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, provisional})}
	requireRefusal(t, checkImportedAncestors(catalog, collectOwnIDs([]wire.Token{rootToken}), []wire.Token{forged}), "names a token of this cluster")
}

func TestImportAcceptsAChildOfASecretThatBothClustersHave(t *testing.T) {
	local, record := issueToken(t, rootToken, "shared", wire.AllRoles), issueToken(t, predecessorRootToken, "shared", wire.AllRoles)
	catalog, child := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, local})}, issueToken(t, record, "writer", wire.RoleWrite)
	knownbug.ExpectFailure(t, "bug-successor-refuses-valid-tokens", checkImportedAncestors(catalog, collectOwnIDs([]wire.Token{rootToken}), []wire.Token{child}))
}
