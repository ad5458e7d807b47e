package admin

import (
	"context"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// recordSponsor records that actor has chosen the machine behind node.
func recordSponsor(node *wire.Node, actor wire.Token) {
	node.AddedBy, node.SponsorToken = actor.Holder, GetTokenID(actor.Hash)
}

// getUnnamedOrigin returns the ID of the last token in the chain of token, itself included, whose holder no other
// person has named. Such a name does not say who has the secret. It returns "" if there is none.
func getUnnamedOrigin(token wire.Token) string {
	if containsPerson(getIssuers(token), token.Holder) {
		return GetTokenID(token.Hash)
	}
	return token.UnnamedOrigin
}

// ReviewAccess implements adminapi.ReviewAccess.
func (s *Service) ReviewAccess(ctx context.Context, actor wire.Token, request adminapi.ReviewRequest) (review adminapi.Review, err error) {
	_, err = s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if review, update, err = planReview(catalog, s.Genesis.Nodes, actor, request); request.IsDryRun {
			return api.CatalogUpdate{}, err
		}
		return update, err
	})
	return review, err
}

func planReview(
	catalog api.Catalog, genesisNodes []wire.Node, actor wire.Token, request adminapi.ReviewRequest,
) (review adminapi.Review, update api.CatalogUpdate, err error) {
	review, isTrusted := reviewTokens(catalog, actor, request)
	if index := slices.IndexFunc(request.KeepTokens, func(id string) bool { return !isTrusted[id] }); index >= 0 {
		return review, update, adminapi.ErrRefused.WithDetail("the ID to keep at position %d matches no remaining token", index+1)
	}
	if len(request.KeepNodes) > 0 {
		update, err = planNodeChange(catalog, adminapi.NodeSelection{IDs: request.KeepNodes}, func(node *wire.Node) {
			node.SponsorToken, node.EditorToken = GetTokenID(actor.Hash), ""
		})
	}
	isOriginal := findOriginalNodes(catalog, genesisNodes)
	review.Nodes = DescribeNodes(slices.DeleteFunc(slices.Clone(catalog.Nodes), func(node wire.Node) bool {
		isSponsored := isTrusted[node.SponsorToken] || node.SponsorToken == "" && isOriginal[node.ID]
		return isSponsored && (node.EditorToken == "" || isTrusted[node.EditorToken]) || slices.Contains(request.KeepNodes, node.ID)
	}))
	return review, update, err
}

// reviewTokens also returns the IDs of the valid tokens that need no decision.
func reviewTokens(catalog api.Catalog, actor wire.Token, request adminapi.ReviewRequest) (_ adminapi.Review, isTrusted map[string]bool) {
	isKept, isTrusted := map[string]bool{}, map[string]bool{}
	for _, id := range request.KeepTokens {
		isKept[id] = true
	}
	var undecided, kept []wire.Token
	for token := range catalog.Tokens {
		id, origin := GetTokenID(token.Hash), getUnnamedOrigin(token)
		switch {
		case token == actor:
			isTrusted[id] = true
		case isKnownToAny(token, request.Holders):
		case isKept[id]:
			isTrusted[id], kept = true, append(kept, token)
		case token.Issuer != "" && (origin == "" || origin == GetTokenID(actor.Hash) || isKept[origin]):
			isTrusted[id] = true
		default:
			undecided = append(undecided, token)
		}
	}
	return adminapi.Review{Tokens: describeTokens(undecided), KeptTokens: describeTokens(kept)}, isTrusted
}

// findOriginalNodes returns the nodes of the first cluster file that were never replaced. Any other node without
// a sponsor was added under format version 1, by an unknown token.
func findOriginalNodes(catalog api.Catalog, genesisNodes []wire.Node) map[wire.NodeID]bool {
	isOriginal := map[wire.NodeID]bool{}
	for initial := range catalog.InitialKeys {
		node, _ := FindNode(genesisNodes, initial.Node)
		isOriginal[initial.Node] = slices.Contains(node.PublicKeys, initial.Key)
	}
	return isOriginal
}
