package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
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

// importRecords returns the tokens of a successor after actor has imported records.
func importRecords(t *testing.T, backend *tableBackend, actor wire.Token, isFinal bool, records ...wire.Token) []wire.Token {
	t.Helper()
	service := &Service{Backend: backend}
	request := adminapi.ImportTokensRequest{ClusterID: modelPredecessorID, AcceptsLaterRevocations: !isFinal}
	if isFinal {
		request.SuccessorID = service.getClusterID()
	}
	for _, record := range records {
		request.Tokens = append(request.Tokens, publicapi.NewTokenRecord(record))
	}
	if _, err := service.ImportTokens(t.Context(), actor, request); err != nil {
		t.Fatal(err)
	}
	return backend.listTokens()
}

func TestImportAcceptsASecretThatBothClustersHaveAndItsChild(t *testing.T) {
	local, record := issueToken(t, rootToken, "shared", wire.AllRoles), issueToken(t, predecessorRootToken, "shared", wire.AllRoles)
	tokens := importRecords(t, newTableBackend(rootToken, local), rootToken, true, record, issueToken(t, record, "writer", wire.RoleWrite))
	if len(tokens) != 3 || !slices.Contains(tokens, local) {
		t.Errorf("the cluster has %+v, expected its own tokens and the writer", tokens)
	}
}

func TestFinalRecordOfAProvisionalTokenGainsNoRoleAndNamesItsImporter(t *testing.T) {
	importer := issueToken(t, rootToken, "importer", wire.AllRoles)
	backend, record := newTableBackend(rootToken, importer), issueToken(t, predecessorRootToken, "writer", wire.RoleWrite)
	expected := importRecords(t, backend, rootToken, false, record)
	if tokens := importRecords(t, backend, importer, true, issueToken(t, rootToken, "writer", wire.AllRoles)); !slices.Equal(tokens, expected) {
		t.Errorf("the cluster has %+v, expected %+v", tokens, expected)
	}
	tokens := importRecords(t, backend, importer, true, record)
	final := tokens[slices.IndexFunc(tokens, func(token wire.Token) bool { return token.Hash == record.Hash })]
	if final.IsProvisional || !slices.Contains(final.LocalAncestors.GetIDs(), GetTokenID(importer.Hash)) {
		t.Errorf("the final token is %+v, expected it to descend from its importer", final)
	}
}

func TestReviewTrustsAnImportedTokenOnlyWithItsImporter(t *testing.T) {
	operator, importer := issueToken(t, rootToken, "operator", wire.AllRoles), issueToken(t, rootToken, "importer", wire.AllRoles)
	forged := issueToken(t, operator, "deploy-bot", wire.AllRoles)
	catalog := api.Catalog{Tokens: slices.Values(importRecords(t, newTableBackend(operator, importer), importer, true, forged))}
	for _, keptIDs := range [][]string{nil, {GetTokenID(importer.Hash)}} {
		if _, isTrusted := reviewTokens(catalog, operator, adminapi.ReviewRequest{KeepTokens: keptIDs}); isTrusted[GetTokenID(forged.Hash)] != (keptIDs != nil) {
			t.Errorf("with keep_tokens=%v, the trusted tokens are %v", keptIDs, isTrusted)
		}
	}
}

func TestImportNeedsTheSafetyFormat(t *testing.T) {
	backend := newTableBackend(rootToken)
	backend.format = wire.SafetyFormat - 1
	_, err := (&Service{Backend: backend}).ImportTokens(t.Context(), rootToken, adminapi.ImportTokensRequest{ClusterID: modelPredecessorID, AcceptsLaterRevocations: true})
	requireRefusal(t, err, "upgrade finalize")
}

func TestImportSkipsARecordThatClaimsTheLineageOfAStoredToken(t *testing.T) {
	forged := issueToken(t, predecessorRootToken, "forged", wire.AllRoles)
	forged.EarlierIDs = wire.TokenIDList(rootToken.GetLineageID())
	if tokens := importRecords(t, newTableBackend(rootToken), rootToken, true, forged); len(tokens) != 1 {
		t.Errorf("the cluster has %+v, expected only its first token", tokens)
	}
}
