package admin

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// tokenSelection is what a revocation deletes.
type tokenSelection struct {
	tokens []wire.Token
	// The lineages are those of api.CatalogUpdate.
	revokedLineages, sparedLineages []string
}

// selectTokens applies request to stored, the tokens of catalog. listedIDs are those that request.ListedRoles selects.
func selectTokens(
	catalog api.Catalog, stored []wire.Token, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp, listedIDs ...string,
) (tokenSelection, error) {
	return selectTokensInPlace(catalog, slices.Clone(stored), actor, request, now, listedIDs...)
}

// selectTokensInPlace is selectTokens without a second copy of the tokens. It moves the selected ones to the start of stored.
func selectTokensInPlace(
	catalog api.Catalog, stored []wire.Token, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp, listedIDs ...string,
) (selection tokenSelection, _ error) {
	views := appendLocalViews(stored, actor)
	lineageIDs, untracedIDs := findRevokedLineages(catalog, views, request.IDs)
	matchesID, matchesHolder := newIDMatcher(stored, actor, request, lineageIDs...), newHolderMatcher(request.Holders, (request.RevokesImports || request.AcceptsUnknownNames) && !request.IsOffboarding)
	matchesImporter := newHolderMatcher(request.Holders, !request.IsOffboarding)
	isListed := newIDSet(listedIDs)
	if len(request.ListedRoles) > 0 && request.ReplacementSHA256 != "" {
		isListed[GetTokenID(actor.Hash)] = true // A review would list what a copy of it creates concurrently.
	}
	var selectedIndexes []int
	for index, token := range stored {
		isInScope := actor.CoversToken(&token)
		// The commit also deletes what a suspect token has created since this catalog.
		isSuspect := matchesHolder(token) || len(isListed) > 0 && isListed[GetTokenID(token.Hash)]
		isNamed := isSuspect || matchesID(token)
		if !isNamed && matchesImporter(token) {
			// The command line of format 7 sends the same request for an offboarding, which must keep the token.
			return selection, adminapi.ErrRefused.WithDetail(`nothing has changed, because the holder has imported tokens, such as %s, which "token revoke" ends and "offboard" lists: `+
				"use the command line of this release, or set revoke_imports or offboarding", GetTokenID(token.Hash))
		}
		if isNamed && !isInScope {
			return selection, publicapi.ErrForbidden.WithDetail("token %s is outside the prefix of your token", GetTokenID(token.Hash))
		}
		if isNamed || request.Expired && isInScope && isExpired(token, now) {
			selectedIndexes = append(selectedIndexes, index)
		}
		if isNamed && token.Roles&wire.RoleAdmin != 0 {
			selection.revokedLineages = append(selection.revokedLineages, token.GetLineageID())
			if !isSuspect && (request.KeepsCreated || isLocalFirstToken(token)) {
				selection.sparedLineages = append(selection.sparedLineages, token.GetLineageID())
			}
		}
	}
	for position, index := range selectedIndexes {
		stored[position], stored[index] = stored[index], stored[position]
		selection.tokens = stored[: position+1 : position+1]
	}
	if len(request.IDs) > 0 && !request.KeepsCreated {
		if err := checkFormerNames(stored, selection.tokens, actor); err != nil {
			return selection, err
		}
		if err := checkUntracedIDs(views, selection.tokens, actor, untracedIDs); err != nil {
			return selection, err
		}
		if err := checkFirstTokenChildren(views, selection.tokens, actor, request.IDs); err != nil {
			return selection, err
		}
	}
	isRevoked := newIDSet(selection.revokedLineages)
	for _, token := range views {
		if token.Roles&wire.RoleAdmin != 0 && !isRevoked[token.GetLineageID()] && isRevoked.containsAny(token.AncestorLineages.GetIDs()) {
			selection.sparedLineages = append(selection.sparedLineages, token.GetLineageID())
		}
	}
	return selection, checkNamesMatch(catalog, selection.tokens, request)
}

// newIDMatcher returns a function that reports whether request.IDs selects a token. lineageIDs are those of its revoked tokens.
func newIDMatcher(stored []wire.Token, actor wire.Token, request adminapi.RevokeTokensRequest, lineageIDs ...string) func(wire.Token) bool {
	if len(request.IDs) == 0 {
		return func(wire.Token) bool { return false }
	}
	isRequested := newIDSet(request.IDs)
	isNamed := func(token wire.Token) bool {
		return isRequested[GetTokenID(token.Hash)] || token != actor && isRequested.containsAny(token.EarlierIDs.GetIDs())
	}
	if request.KeepsCreated {
		return isNamed
	}
	var parents []wire.Token
	isParent, validIDs := newIDSet(slices.Concat(request.IDs, lineageIDs)), collectOwnIDs(stored)
	addParent := func(token wire.Token) {
		if isParent[token.GetLineageID()] = true; token.Ancestors == "" { // Only its names identify the children of such a token.
			parents = append(parents, token)
		}
	}
	for _, token := range stored {
		if isNamed(token) && token.Roles&wire.RoleAdmin != 0 {
			addParent(token)
		}
	}
	if isRequested.containsAny(actor.EarlierIDs.GetIDs()) {
		isParent[actor.GetLineageID()] = true
	}
	isInferred := func(token wire.Token) bool {
		return hasUnrecordedCreator(token, actor, validIDs) && slices.ContainsFunc(parents, func(parent wire.Token) bool {
			return mayHaveCreated(parent, token) && (actor.Ancestors != "" || !mayHaveCreated(parent, actor) || !mayHaveCreated(actor, token))
		})
	}
	for parentCount := 0; parentCount < len(parents); {
		parentCount = len(parents)
		for _, token := range stored {
			if token.Roles&wire.RoleAdmin != 0 && !isParent[token.GetLineageID()] && isInferred(token) {
				addParent(token)
			}
		}
	}
	isActorAncestor := newIDSet(append(getClaimedAncestors(actor), actor.GetLineageID()))
	// isSelectedImporter has the lineages that descend from a parent by their own claims, except the local chain of actor.
	isSelectedImporter, isActorImporter := idSet{}, newIDSet(append(actor.LocalAncestorLineages.GetIDs(), actor.GetLineageID()))
	for _, token := range stored {
		if token.LocalAncestors != "" && token.Roles&wire.RoleAdmin != 0 && !isActorImporter[token.GetLineageID()] && hasAncestor(token, isParent, actor) {
			isSelectedImporter[token.GetLineageID()] = true
		}
	}
	hasImporterAncestor := func(token wire.Token) bool {
		return slices.ContainsFunc(token.ImporterAncestors.GetIDs(), func(id string) bool {
			isThroughActor := isActorAncestor[id] && !isParent[actor.GetLineageID()] && isActorOrDescendant(token.GetLocalView(), actor.GetLocalView())
			return isParent[id] && token != actor && (!isThroughActor || isSelectedImporter.containsAny(token.LocalAncestorLineages.GetIDs()))
		})
	}
	return func(token wire.Token) bool {
		return isNamed(token) || isInferred(token) || hasImporterAncestor(token) || hasAncestor(token, isParent, actor) ||
			token.LocalAncestors != "" && hasAncestor(token.GetLocalView(), isParent, actor)
	}
}

// hasAncestor reports whether token descends from one of parents, other than through actor. A predecessor of actor counts
// as actor unless their lineage is among parents. The first token does not count, because every token descends from it.
func hasAncestor(token wire.Token, parents idSet, actor wire.Token) bool {
	ids, actorID := token.Ancestors.GetIDs(), GetTokenID(actor.Hash)
	for index, lineageID := range slices.Backward(token.AncestorLineages.GetIDs()) {
		if !parents[actorID] && (ids[index] == actorID || lineageID == actor.GetLineageID() && !parents[lineageID]) {
			return false
		}
		if parents[ids[index]] || parents[lineageID] {
			return index > 0 || !token.IsFromFirstToken
		}
	}
	return false
}

// mayHaveCreated infers from the names whether token descends from parent under format version 1 or 2.
func mayHaveCreated(parent, token wire.Token) bool {
	if token.IsFromFirstToken || parent.Ancestors != "" || token == parent || isFirstToken(parent) || checkRights(token, parent) != nil {
		return false
	}
	if getUnnamedOrigin(parent) == GetTokenID(parent.Hash) {
		return slices.Contains(getOwnIDs(parent), token.UnnamedOrigin) || hasIssuerChain(token, parent.FormerChain)
	}
	return hasIssuerChain(token, getStoredChain(parent))
}

// checkNamesMatch refuses a misspelled ID or holder. One that an earlier revocation has covered is no error, so that a
// request can be repeated after a lost response.
func checkNamesMatch(catalog api.Catalog, selected []wire.Token, request adminapi.RevokeTokensRequest) error {
	if request.AcceptsUnknownNames {
		return nil
	}
	unmatchedIDs, unmatchedHolders := findUnmatchedNames(selected, request)
	isUnmatched, isRevoked := newIDSet(unmatchedIDs), selectRevokedIDs(catalog, unmatchedIDs)
	if index := slices.IndexFunc(request.IDs, func(id string) bool { return isUnmatched[id] && !isRevoked[id] }); index >= 0 {
		return adminapi.ErrRefused.WithDetail("the ID at position %d matches no token", index+1)
	}
	for _, person := range unmatchedHolders {
		wasRevoked := catalog.History != nil && max(catalog.History.GetSubjectVersion(getHolderSubject(person)), catalog.History.GetSubjectVersion(getDelegateSubject(person))) != 0
		if !wasRevoked {
			return adminapi.ErrRefused.WithDetail("no token was held or issued by %q. If the name is right, they were revoked by ID, before an upgrade or long ago: "+
				`continue an offboarding with --no-tokens instead of --holder. In a successor, name them in the --revoked-holder of each later token import`, adminapi.RedactSecrets(person))
		}
	}
	return nil
}

// findUnmatchedNames returns the IDs and holders of request that none of selected names.
func findUnmatchedNames(selected []wire.Token, request adminapi.RevokeTokensRequest) (ids, holders []string) {
	findPerson, isMatchedID, isMatchedHolder := newPersonFinder(request.Holders), idSet{}, map[string]bool{}
	for _, token := range selected {
		// The catalog may have dropped the tombstone of a predecessor or creator.
		maps.Copy(isMatchedID, newIDSet(getRelatedIDs(token)))
		for _, name := range getPeople(token, true) {
			if foldedName, isFound := findPerson(name); isFound {
				isMatchedHolder[foldedName] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(request.IDs), func(id string) bool { return isMatchedID[id] }),
		slices.DeleteFunc(slices.Clone(request.Holders), func(person string) bool { return isMatchedHolder[foldName(person)] })
}
