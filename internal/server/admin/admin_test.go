package admin

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const testTime = wire.Timestamp(1000)

var rootToken = wire.Token{Hash: auth.HashSecret("root"), Roles: wire.AllRoles, Holder: "root"}

func formatHash(secret string) string {
	hash := auth.HashSecret(secret)
	return hex.EncodeToString(hash[:])
}

func issueToken(t *testing.T, issuer wire.Token, holder string, roles wire.Roles) wire.Token {
	t.Helper()
	token, err := buildToken(adminapi.TokenSpecification{SHA256: formatHash(holder), Roles: config.FormatRoles(roles), Holder: holder}, issuer, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func requireRefusal(t *testing.T, err error, detail string) {
	t.Helper()
	if !errors.Is(err, adminapi.ErrRefused) || !strings.Contains(err.Error(), detail) {
		t.Fatalf("got %v, expected a refusal that contains %q", err, detail)
	}
}

func TestTokenCannotExceedItsIssuer(t *testing.T) {
	issuer := wire.Token{Roles: wire.RoleAdmin | wire.RoleWrite, Prefix: "a/", ExpiresAt: testTime + 100, RateLimit: 5}
	allowed := adminapi.TokenSpecification{SHA256: formatHash("x"), Roles: []string{"write"}, Prefix: "a/b", LifetimeMilliseconds: 100, RateLimit: 5}
	if _, err := buildToken(allowed, issuer, testTime); err != nil {
		t.Fatal(err)
	}
	for name, widen := range map[string]func(*adminapi.TokenSpecification){
		"role":        func(token *adminapi.TokenSpecification) { token.Roles = []string{"write", "backup"} },
		"prefix":      func(token *adminapi.TokenSpecification) { token.Prefix, token.IsPrefixLiteral = "a", true },
		"late expiry": func(token *adminapi.TokenSpecification) { token.LifetimeMilliseconds = 101 },
		"no expiry":   func(token *adminapi.TokenSpecification) { token.LifetimeMilliseconds = 0 },
		"higher rate": func(token *adminapi.TokenSpecification) { token.RateLimit = 6 },
		"no rate":     func(token *adminapi.TokenSpecification) { token.RateLimit = 0 },
	} {
		specification := allowed
		widen(&specification)
		if _, err := buildToken(specification, issuer, testTime); !errors.Is(err, publicapi.ErrForbidden) {
			t.Errorf("%s: got %v, expected a refusal", name, err)
		}
	}
}

func TestIssuerCanRepeatItsOwnPrefixWithoutTheSeparator(t *testing.T) {
	issuer := wire.Token{Roles: wire.RoleAdmin | wire.RoleWrite, Prefix: "a/"}
	token, err := buildToken(adminapi.TokenSpecification{SHA256: formatHash("x"), Roles: []string{"write"}, Prefix: "a"}, issuer, testTime)
	if err != nil || token.Prefix != issuer.Prefix {
		t.Errorf("got the prefix %q and the error %v, expected %q", token.Prefix, err, issuer.Prefix)
	}
}

func TestCreationIsIdempotentAndOverwritesNothing(t *testing.T) {
	token := issueToken(t, rootToken, "newsroom", wire.RoleWrite)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, token})}
	token.CreatedAt++
	if update, err := planCreation(catalog, []wire.Token{token}); err != nil || len(update.PutTokens) > 0 {
		t.Fatalf("a repeated creation planned %+v, with error %v", update, err)
	}
	token.Hash = rootToken.Hash
	_, err := planCreation(catalog, []wire.Token{token})
	requireRefusal(t, err, "a different token")
}

func TestRevocationReachesPastARevokedIntermediate(t *testing.T) {
	contractor := issueToken(t, rootToken, "contractor", wire.AllRoles)
	hidden := issueToken(t, issueToken(t, contractor, "intermediate", wire.AllRoles), "hidden", wire.RoleAdmin)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, contractor, hidden, issueToken(t, rootToken, "other", wire.RoleWrite)})}
	revoked, _, err := planRevocation(catalog, rootToken, adminapi.RevokeTokensRequest{Holders: []string{"Contractor"}}, testTime)
	if err != nil || !slices.Equal(revoked, []wire.Token{contractor, hidden}) {
		t.Fatalf("revoked %+v, with error %v", revoked, err)
	}
	_, _, err = planRevocation(catalog, rootToken, adminapi.RevokeTokensRequest{Holders: []string{"contractor", "misspelled"}}, testTime)
	requireRefusal(t, err, "misspelled")
}

func TestNamesThatLookAlikeAreOnePerson(t *testing.T) {
	if !IsSamePerson("\u00c5se Berg", "a\u030ase\u00a0berg") || IsSamePerson("\u00c5se", "Ase") {
		t.Fatal("unexpected comparison")
	}
}

func TestLastAdministratorIsProtected(t *testing.T) {
	limited := issueToken(t, rootToken, "limited", wire.RoleAdmin)
	request := adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(rootToken.Hash)}}
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, limited})}
	_, _, err := planRevocation(catalog, limited, request, testTime)
	requireRefusal(t, err, "the last token that has every role")
	_, _, err = planRevocation(api.Catalog{Tokens: slices.Values([]wire.Token{limited})}, limited, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(limited.Hash)}}, testTime)
	requireRefusal(t, err, "the last token with the admin role")

	request = adminapi.RevokeTokensRequest{Holders: []string{"root"}, ReplacementSHA256: formatHash("new")}
	_, _, err = planRevocation(catalog, rootToken, request, testTime)
	requireRefusal(t, err, "--new-holder")
	request.ReplacementHolder = "successor"
	_, update, err := planRevocation(catalog, rootToken, request, testTime)
	if err != nil || len(update.DeleteTokens) != 2 || !isUnrestricted(update.PutTokens[0]) || newHolderMatcher([]string{"root"}, true)(update.PutTokens[0]) {
		t.Fatalf("planned %+v, with error %v", update, err)
	}
}

func TestRemovalNeedsEveryShardToHaveLeft(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0}, {ID: 1, IsDraining: true}}}
	catalog.InitialKeys = slices.Values([]api.InitialKey{})
	plan := func(id wire.NodeID, shard adminapi.ShardStatus) error {
		_, err := planRemoval(catalog, adminapi.ClusterStatus{NodeCount: 5, HolderVersion: 7, Shards: []adminapi.ShardStatus{shard}}, adminapi.NodeSelection{IDs: []wire.NodeID{id}})
		return err
	}
	drained := adminapi.ShardStatus{IsAvailable: true, Members: []wire.NodeID{0}, Copies: adminapi.CopySummary{HolderVersion: 7, MinCopyCount: 3}}
	if err := plan(1, drained); err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, plan(0, drained), "not draining")
	unavailable, withMember, withFewCopies, uncounted, withOldRoster := drained, drained, drained, drained, drained
	unavailable.IsAvailable, withMember.Members = false, []wire.NodeID{0, 1}
	withFewCopies.Copies.MinCopyCount, uncounted.Copies.UncountedPageCount, withOldRoster.Copies.HolderVersion = 2, 1, 6
	for _, shard := range []adminapi.ShardStatus{unavailable, withMember, withFewCopies, uncounted, withOldRoster} {
		requireRefusal(t, plan(1, shard), "has not confirmed")
	}
}

func TestAdditionNeverRestoresRetiredKey(t *testing.T) {
	// Node 0 entered with key 1, was replaced with key 2, and then generated key 3. Node 1 was removed.
	catalog := api.Catalog{
		Nodes: []wire.Node{{Address: "first", PublicURL: "first", PublicKeys: []wire.PublicKey{{3}}}}, NextNodeID: 2,
		InitialKeys: slices.Values([]api.InitialKey{{Key: wire.PublicKey{1}}, {Key: wire.PublicKey{4}, Node: 1}, {Key: wire.PublicKey{2}}}),
	}
	planEntry := func(address string, key byte, replaces ...wire.NodeID) ([]wire.NodeID, api.CatalogUpdate, error) {
		return planAddition(catalog, []wire.Node{{Address: address, PublicURL: address, PublicKeys: []wire.PublicKey{{key}}}}, replaces)
	}
	for _, replaces := range [][]wire.NodeID{nil, {0}} {
		if ids, update, err := planEntry("first", 2, replaces...); err != nil || !slices.Equal(ids, []wire.NodeID{0}) || len(update.PutNodes) > 0 {
			t.Errorf("a repeated request returned IDs %v, update %+v and error %v, expected node 0 and no change", ids, update, err)
		}
		_, _, err := planEntry("second", 4, replaces...)
		requireRefusal(t, err, "a retired key of node 1")
	}
	_, _, err := planEntry("first", 1, 0)
	requireRefusal(t, err, "a retired key of node 0")

	_, update, err := planEntry("second", 5)
	if err != nil || !slices.Equal(update.PutInitialKeys, []api.InitialKey{{Key: wire.PublicKey{5}, Node: 2}}) {
		t.Fatalf("planned %+v with error %v, expected a record of the new key", update, err)
	}
	catalog.Nodes, catalog.InitialKeys = append(catalog.Nodes, update.PutNodes...), slices.Values(update.PutInitialKeys)
	if steps := catalog.Nodes[1].PendingSteps; steps != wire.KeyReplacementSteps|wire.StepJoin {
		t.Errorf("the added node has the steps %b, expected a key replacement and a join", steps)
	}
	// Once the node has published a new key, its key file may no longer have key 5.
	for index, keys := range [][]wire.PublicKey{{{5}}, {{5}, {6}}, {{6}}} {
		catalog.Nodes[1].PendingSteps, catalog.Nodes[1].PublicKeys = 0, keys
		update, err = planRemoval(catalog, adminapi.ClusterStatus{}, adminapi.NodeSelection{IDs: []wire.NodeID{2}})
		if isReleased := len(update.DeleteInitialKeys) > 0; err != nil || isReleased != (index == 0) {
			t.Errorf("with the keys %x, the removal planned %+v with error %v", keys, update, err)
		}
	}
}
