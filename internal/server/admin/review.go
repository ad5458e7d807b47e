package admin

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// recordSponsor records that actor has chosen the machine behind node.
func recordSponsor(node *wire.Node, actor wire.Token) {
	node.AddedBy, node.SponsorToken = actor.Holder, GetTokenID(actor.Hash)
}

// UnknownEditorID stands for whoever changed a node's configuration. It is no token's ID, so only a decision clears it.
const UnknownEditorID = "configuration"

// RecordEditor records that the token with the given ID has changed where node runs, or how it is reached.
func RecordEditor(node *wire.Node, id string) {
	if editors := wire.TokenIDList(node.EditorToken); !slices.Contains(editors.GetIDs(), id) {
		node.EditorToken = string(editors.AppendID(id))
	}
}

// getUnnamedOrigin returns the ID of the last token in the chain of token, itself included, whose holder no other
// person has named. Such a name does not say who has the secret. It returns "" if there is none.
func getUnnamedOrigin(token wire.Token) string { return findUnnamedOrigin(token, IsSamePerson) }

// newCachingComparison returns IsSamePerson with at most one normalization of each name.
func newCachingComparison() func(first, second string) bool {
	foldedNames := map[string]string{}
	getFoldedName := func(name string) string {
		if _, exists := foldedNames[name]; !exists {
			foldedNames[name] = foldName(name)
		}
		return foldedNames[name]
	}
	return func(first, second string) bool {
		return haveSimilarLengths(removeInvisibleCharacters(first), removeInvisibleCharacters(second)) && getFoldedName(first) == getFoldedName(second)
	}
}

func findUnnamedOrigin(token wire.Token, isSamePerson func(first, second string) bool) string {
	if slices.ContainsFunc(getIssuers(token), func(issuer string) bool { return isSamePerson(issuer, token.Holder) }) {
		return GetTokenID(token.Hash)
	}
	return token.UnnamedOrigin
}

// ReviewAccess implements adminapi.ReviewAccess.
func (s *Service) ReviewAccess(ctx context.Context, actor wire.Token, request adminapi.ReviewRequest) (review adminapi.Review, err error) {
	_, err = s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		catalog.Tokens = addFirstAncestor(catalog.Tokens, s.getTokenOrigin(catalog))
		if review, update, err = planReview(catalog, s.Genesis.Nodes, actor, request); request.IsDryRun {
			return api.CatalogUpdate{}, err
		}
		if err == nil {
			// The command line of format 7 marks no revocation as an offboarding, but only an offboarding commits a review.
			var now wire.Timestamp
			now, err = s.estimateClusterTime(ctx)
			update.Subjects = append(update.Subjects, getOffboardingSubject(now))
		}
		return update, err
	})
	review.IsComplete = true
	return review, err
}

// selectListedTokens returns the IDs that request.ListedRoles selects.
func (s *Service) selectListedTokens(catalog api.Catalog, actor wire.Token, request adminapi.RevokeTokensRequest) (ids []string, _ error) {
	if len(request.ListedRoles) == 0 {
		return nil, nil
	}
	for _, name := range request.ListedRoles {
		if _, err := config.ParseRole(name); err != nil {
			return nil, publicapi.ErrMalformedRequest.WithDetail("invalid role %.50q in listed_roles: %v", name, err)
		}
	}
	if err := CheckClusterScope(actor); err != nil {
		return nil, err
	}
	catalog.Tokens = addFirstAncestor(catalog.Tokens, s.getTokenOrigin(catalog))
	review, _, err := planReview(catalog, s.Genesis.Nodes, actor, adminapi.ReviewRequest{
		KeepTokens: request.KeepTokens, Holders: request.Holders, ReplacesOwnToken: request.ReplacementSHA256 != "",
	})
	return SelectTokenIDs(review.Tokens, request.ListedRoles), err
}

// SelectTokenIDs returns the IDs of the tokens that have one of roles.
func SelectTokenIDs(tokens []adminapi.Token, roles []string) (ids []string) {
	for _, token := range tokens {
		if slices.ContainsFunc(token.Roles, func(role string) bool { return slices.Contains(roles, role) }) {
			ids = append(ids, token.ID)
		}
	}
	return ids
}

// format1AncestorID stands for the unknown creators of a token from format version 1, which recorded no origin.
const format1AncestorID = "format-1"

// getTokenOrigin returns the cluster file from which the tokens of formats 1 and 2 descend. A successor does not know
// that of its imported tokens, and so assumes format 1.
func (s *Service) getTokenOrigin(catalog api.Catalog) wire.Genesis {
	if len(catalog.Succession.Predecessors) > 0 {
		return wire.Genesis{}
	}
	return s.Genesis
}

// addFirstAncestor completes the ancestors of the tokens whose chain starts under format version 1 or 2.
func addFirstAncestor(tokens iter.Seq[wire.Token], genesis wire.Genesis) iter.Seq[wire.Token] {
	firstID := format1AncestorID
	if genesis.FirstVersion != 0 && len(genesis.Tokens) > 0 {
		firstID = GetTokenID(genesis.Tokens[0].Hash)
	}
	return func(yield func(wire.Token) bool) {
		for token := range tokens {
			if token.Issuer != "" && token.UnnamedOrigin == "" && !token.IsFromFirstToken {
				ancestors := wire.TokenIDList(firstID)
				if token.Roles != wire.RoleWrite && len(getIssuers(token)) > len(token.Ancestors.GetIDs())+1 {
					ancestors = format1AncestorID // An unknown token lies between the first one and this one.
				}
				token.Ancestors = ancestors.AppendID(string(token.Ancestors))
			}
			if !yield(token) {
				return
			}
		}
	}
}

func planReview(
	catalog api.Catalog, genesisNodes []wire.Node, actor wire.Token, request adminapi.ReviewRequest,
) (review adminapi.Review, update api.CatalogUpdate, err error) {
	review, isTrusted := reviewTokens(catalog, actor, request)
	isKnown := selectRevokedIDs(catalog, request.KeepTokens)
	isKnown[GetTokenID(actor.Hash)], isKnown[format1AncestorID] = true, true
	// A compaction drops tombstones, and an import brings none.
	mayLackTombstones := len(catalog.Succession.Predecessors) > 0 || catalog.History != nil && catalog.History.GetCompactionVersion() != 0
	for token := range catalog.Tokens {
		if isTrusted[GetTokenID(token.Hash)] && mayLackTombstones {
			maps.Copy(isKnown, newIDSet(getRelatedIDs(token)))
		}
	}
	if index := slices.IndexFunc(request.KeepTokens, func(id string) bool { return !isTrusted[id] && !isKnown[id] }); index >= 0 {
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
		hasUntrustedEditor := slices.ContainsFunc(wire.TokenIDList(node.EditorToken).GetIDs(), func(id string) bool { return !isTrusted[id] })
		return isSponsored && !hasUntrustedEditor || slices.Contains(request.KeepNodes, node.ID)
	}))
	return review, update, err
}

// reviewTokens also returns the IDs of the valid tokens that need no decision.
func reviewTokens(catalog api.Catalog, actor wire.Token, request adminapi.ReviewRequest) (_ adminapi.Review, isTrusted map[string]bool) {
	isKept, isValid, isTrusted := newIDSet(request.KeepTokens), idSet{}, map[string]bool{}
	matchesHolder := newHolderMatcher(request.Holders, false)
	tokens := slices.DeleteFunc(collectTokens(catalog), func(token wire.Token) bool {
		if token.Hash == actor.Hash {
			return request.ReplacesOwnToken
		}
		return matchesHolder(token)
	})
	// isVouching has the tokens whose descendants need no decision because of them.
	isVouching := newIDSet(request.KeepTokens)
	for _, token := range tokens {
		id := GetTokenID(token.Hash)
		if isValid[id] = true; token.Hash == actor.Hash {
			isVouching[id] = true
		}
	}
	isSamePerson, isRevoked := newCachingComparison(), selectRevokedIDs(catalog, request.KeepTokens)
	// A token's local creator has a shorter local chain, so it is classified first.
	slices.SortStableFunc(tokens, func(first, second wire.Token) int { return len(first.LocalAncestors) - len(second.LocalAncestors) })
	var undecided, kept []wire.Token
	for _, token := range tokens {
		id, origin := GetTokenID(token.Hash), findUnnamedOrigin(token, isSamePerson)
		// An importer can forge any record, so the ancestors in a record count only if its importer is trusted.
		creatorID := getLastID(token.LocalAncestors)
		isCredible := creatorID == "" || isVouching[creatorID] || isTrusted[creatorID]
		if !isCredible && isRevoked[id] && token.Hash != actor.Hash { // The record may be forged with the ID of a revoked creator that is kept.
			isKept[id], isVouching[id] = false, false
		}
		switch {
		case token.Hash == actor.Hash:
			isTrusted[id] = true
		case isKept[id]:
			isTrusted[id], kept = true, append(kept, token)
		case isCredible && token.Issuer != "" && origin != id && (isKept[origin] || hasTrustedAncestors(token, isVouching, isValid)):
			isTrusted[id] = true
		default:
			undecided = append(undecided, token)
		}
	}
	return adminapi.Review{Tokens: describeTokens(undecided), KeptTokens: describeTokens(kept)}, isTrusted
}

// hasTrustedAncestors follows the creators of token back to one that vouches for it. A creator that was revoked or
// replaced may have been the person's, as may one whose holder nobody else named, such as the first token.
func hasTrustedAncestors(token wire.Token, isVouching, isValid idSet) bool {
	for _, id := range slices.Backward(token.Ancestors.GetIDs()) {
		if isVouching[id] || !isValid[id] || id == token.UnnamedOrigin {
			return isVouching[id]
		}
	}
	return token.UnnamedOrigin != "" && isVouching[token.UnnamedOrigin]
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
